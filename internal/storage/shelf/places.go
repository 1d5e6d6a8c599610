package shelf

import (
	"bytes"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// An object's name has no cluster's id, since a restored cluster keeps the volumes of its source.
	objectPrefix = "wattshed-deletes-"
	folder       = "deletes"
)

// ObjectName returns that of a volume in a bucket.
func ObjectName(name cluster.VolumeName) string { return objectPrefix + name.String() }

// Listing is the volumes that a bucket had when it was listed.
type Listing struct {
	store *objstore.Store
	Sizes map[cluster.VolumeName]int64
}

// ListBucket returns the volumes of a bucket.
func ListBucket(t *objstore.Store) (Listing, error) {
	l := Listing{t, map[cluster.VolumeName]int64{}}
	return l, t.Bucket.List(objectPrefix, func(object string, size int64) error {
		if name, err := strconv.ParseUint(strings.TrimPrefix(object, objectPrefix), 16, 64); err == nil {
			l.Sizes[cluster.VolumeName(name)] = size
		}
		return nil
	})
}

// Get reads a volume. One that is missing or damaged gives objstore.ErrDamaged.
func (l Listing) Get(name cluster.VolumeName) (Volume, error) {
	size, listed := l.Sizes[name]
	if !listed {
		return nil, fmt.Errorf("%w: %s is gone", objstore.ErrDamaged, ObjectName(name))
	}
	v, err := objstore.ReadWhole(l.store, ObjectName(name), size, func(data []byte) (*Volume, error) {
		v, err := decode(data, name)
		return &v, err
	})
	if err != nil {
		return nil, err
	}
	return *v, nil
}

// Put stores a volume in a bucket, in the place of any other copy.
func Put(b bucket.Bucket, v Volume) error {
	data := v.encode()
	return b.Put(ObjectName(v.Name()), bytes.NewReader(data), int64(len(data)))
}

// ReadFile returns a volume from a node's folder.
func ReadFile(fsys disk.FS, name cluster.VolumeName) (Volume, error) {
	file, err := fsys.Open(path.Join(folder, name.String()))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(size, maxBytes))
	if _, err := file.ReadAt(data, 0); err != nil {
		return nil, err
	}
	return decode(data, name)
}

// WriteFile stores a volume durably in a node's folder. Only one call may run at a time.
func WriteFile(fsys disk.FS, v Volume) error {
	if err := fsys.MakeDir(folder); err != nil {
		return err
	}
	return disk.WriteFile(fsys, path.Join(folder, v.Name().String()), v.encode())
}
