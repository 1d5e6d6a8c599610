package backup

import (
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Image is what one replica of a restored group begins with.
type Image struct {
	*catalog.Manifest
	// First is the group's first catalog, and Files are the copies of its blocks and annexes.
	First  *catalog.Catalog
	Files  []catalog.Copy
	source *Archive
}

// OpenImage reads the manifest of a restored group.
func OpenImage(t *objstore.Store, origin *cluster.Origin) (*Image, error) {
	source, err := t.OpenOther(origin.URL)
	if err != nil {
		return nil, err
	}
	image := &Image{source: NewArchive(t.Runtime, source)}
	var held objstore.Inventory
	if held.Manifests, err = image.source.ListManifests(path.Dir(origin.Manifest)); err == nil {
		image.Manifest, err = image.source.namedManifest(&held, origin.Manifest)
	}
	if err != nil {
		return nil, err
	}
	image.First, err = image.Restored(origin)
	image.Files = slices.Concat(image.Taken(origin), image.Adopted(origin))
	if backup := image.Backup; backup != nil && backup.Tail != nil && slices.Contains(origin.Without, backup.Tail.Object) {
		backup.Tail = nil
	}
	return image, err
}

// roomToOpen returns the disk space that a replica needs for the points whose time is not sealed. It holds them first in the open
// window's files, which are larger than a block, and then for a while in their block too.
func roomToOpen(m *catalog.Manifest, origin *cluster.Origin) (bytes int64) {
	for _, copied := range m.Taken(origin) {
		if copied.To > origin.Sealed && !catalog.IsAnnex(copied.Name) {
			bytes += 2 * copied.Bytes
		}
	}
	if m.Backup != nil && m.Backup.Tail != nil {
		bytes += m.Backup.Tail.Bytes*5/2 + 2*m.Backup.Tail.Points
	}
	return bytes
}

// Floor returns the least floor that the group may have once it holds the tail. That closes the time of every annex and stranded copy,
// since the open window would otherwise store their points a second time.
func (i *Image) Floor() int64 {
	floor := i.First.Sealed
	for _, a := range i.First.Annexes {
		floor = max(floor, a.To)
	}
	for _, s := range i.First.Stranded {
		floor = max(floor, s.To)
	}
	return floor
}

// ScanTail visits the points that a backup took from the open window, in order of meter. It leaves out the partitions and the fields
// that the manifest does not know, of which a backup before cluster format 4 may have points. Those came after the backup began, and
// the restored cluster gives their numbers to others. It must not go by a node's view, or the replicas would begin differently.
func (i *Image) ScanTail(visit func(*point.Series) error) error {
	if i.Backup == nil || i.Backup.Tail == nil {
		return nil
	}
	line, err := i.Cluster.Timeline()
	if err != nil {
		return err
	}
	return (&objstore.Labour{Store: i.source.Store}).ScanCopy(*i.Backup.Tail, len(i.Cluster.Settings.Fields), func(series *point.Series) error {
		if series.Partition >= uint32(line.NextID()) {
			return nil
		}
		return visit(series)
	})
}
