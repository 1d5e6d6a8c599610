package coldtest

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// Versioned keeps the names of what is deleted until that is purged.
type Versioned struct {
	bucket.Bucket
	Deleted, Hidden []string
	Locked          bool
}

func (v *Versioned) Delete(name string) error {
	v.Deleted, v.Hidden = append(v.Deleted, name), append(v.Hidden, name)
	return v.Bucket.Delete(name)
}

// Put hides the object that a blank replaces.
func (v *Versioned) Put(name string, data io.Reader, size int64) error {
	if size == 0 && v.ReadAt(name, make([]byte, 1), 0) == nil {
		v.Deleted, v.Hidden = append(v.Deleted, name), append(v.Hidden, name)
	}
	return v.Bucket.Put(name, data, size)
}

func (*Versioned) KeepsVersions() bool { return true }

func (v *Versioned) Purge(prefix string, chosen func(string) bool) error {
	if v.Locked {
		return errors.New("the versions are locked")
	}
	v.Hidden = slices.DeleteFunc(v.Hidden, func(name string) bool { return strings.HasPrefix(name, prefix) && chosen(name) })
	return nil
}
