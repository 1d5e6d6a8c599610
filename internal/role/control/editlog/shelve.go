package editlog

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

const (
	// Meters leave the view once they fill a volume of volumeBytes.
	volumeBytes = MaxDeleteBytes / 4
	// shelvedBytes is what a record takes to name a volume. A delete whose meters take less keeps them.
	shelvedBytes = 80
)

// NextVolume returns the meters that are next to leave the view, or nil. Only those of cold time do, so MaxDeleteBytes still bounds
// the erasures that hot reads have to work around. No group has cold time from coldBelow on.
func NextVolume(view *cluster.View, coldBelow int64) (volume shelf.Volume) {
	if view.Format < cluster.FormatShelf || !view.HasMarkedBucket() || view.OrdersInDoubt() {
		return nil
	}
	total := 0
	for edit := range view.Edits.Deletes(0) {
		if _, meters := bytesOf(edit); meters > shelvedBytes && edit.To <= coldBelow {
			volume, total = append(volume, shelf.List{Edit: edit.Number, Meters: edit.Meters}), total+meters
		}
		if total >= volumeBytes {
			return volume
		}
	}
	return nil
}

// Shelve returns the changes by which the records name a volume that has been stored, in the place of their meters.
func Shelve(view *cluster.View, volume shelf.Volume) (changes cluster.Edits) {
	name := volume.Name()
	for _, list := range volume {
		if edit := view.Edits.Find(list.Edit); edit != nil && slices.Equal(edit.Meters, list.Meters) {
			changes.Records = append(changes.Records, shelvedIn(name, *edit))
		}
	}
	return changes
}

func shelvedIn(volume cluster.VolumeName, edit cluster.Edit) cluster.Edit {
	edit.Meters, edit.Shelved = nil, &cluster.Shelved{Volume: volume, Meters: len(edit.Meters), Digest: digestOf(edit.Meters)}
	return edit
}

// Room is how many more bytes of meters a view may take. A lost history's deletes may have any number, since it shelved them as it went.
type Room int

// RoomIn returns that of a view.
func RoomIn(view *cluster.View) Room {
	if view.Format < cluster.FormatShelf {
		return math.MaxInt
	}
	room := MaxDeleteBytes
	for edit := range view.Edits.Deletes(0) {
		_, meters := bytesOf(edit)
		room -= meters
	}
	return Room(room)
}

// Fit gives room to the deletes among some entries of one record. It shelves those that get none, and returns their volume.
func (r *Room) Fit(entries []cluster.Order) (volume shelf.Volume) {
	var excess []*cluster.Edit
	for _, o := range entries {
		if o.Edit == nil {
			continue
		}
		// A void order may have the number of the next, and a volume's numbers must rise.
		rises := len(volume) == 0 || o.Edit.Number > volume[len(volume)-1].Edit
		if _, meters := bytesOf(o.Edit); meters <= max(int(*r), shelvedBytes) || !rises {
			*r -= Room(meters)
		} else {
			volume, excess = append(volume, shelf.List{Edit: o.Edit.Number, Meters: o.Edit.Meters}), append(excess, o.Edit)
		}
	}
	name := volume.Name()
	for _, edit := range excess {
		*edit = shelvedIn(name, *edit)
	}
	return volume
}

func digestOf(meters []string) uint64 { return xxhash.Sum64String(strings.Join(meters, "\xff")) }

// hasMeters reports whether those of an edit are the given ones.
func hasMeters(edit *cluster.Edit, meters []string) bool {
	if edit.Shelved == nil {
		return slices.Equal(edit.Meters, meters)
	}
	return edit.Shelved.Meters == len(meters) && edit.Shelved.Digest == digestOf(meters)
}
