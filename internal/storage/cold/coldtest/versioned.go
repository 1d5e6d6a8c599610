package coldtest

import (
	"errors"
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

func (*Versioned) KeepsVersions() bool { return true }

func (v *Versioned) Purge(prefix string, chosen func(string) bool) error {
	if v.Locked {
		return errors.New("the versions are locked")
	}
	v.Hidden = slices.DeleteFunc(v.Hidden, func(name string) bool { return strings.HasPrefix(name, prefix) && chosen(name) })
	return nil
}
