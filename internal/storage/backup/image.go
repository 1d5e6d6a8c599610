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
	// First is the group's first catalog.
	First  *catalog.Catalog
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
	if backup := image.Backup; backup != nil && backup.Tail != nil && slices.Contains(origin.Without, backup.Tail.Object) {
		backup.Tail = nil
	}
	image.First, err = image.Restored(origin)
	return image, err
}

// ScanTail visits the points that a backup took from the open window, in order of meter.
func (i *Image) ScanTail(visit func(*point.Series) error) error {
	if i.Backup == nil || i.Backup.Tail == nil {
		return nil
	}
	return (&objstore.Labour{Store: i.source.Store}).ScanCopy(*i.Backup.Tail, visit)
}
