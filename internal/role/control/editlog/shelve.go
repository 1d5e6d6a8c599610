package editlog

import (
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
			shelved := *edit
			shelved.Meters, shelved.Shelved = nil, &cluster.Shelved{Volume: name, Meters: len(list.Meters), Digest: digestOf(list.Meters)}
			changes.Records = append(changes.Records, shelved)
		}
	}
	return changes
}

func digestOf(meters []string) uint64 { return xxhash.Sum64String(strings.Join(meters, "\xff")) }

// hasMeters reports whether those of an edit are the given ones.
func hasMeters(edit *cluster.Edit, meters []string) bool {
	if edit.Shelved == nil {
		return slices.Equal(edit.Meters, meters)
	}
	return edit.Shelved.Meters == len(meters) && edit.Shelved.Digest == digestOf(meters)
}
