package cold

import (
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Leftover describes an object in a group's folder, or an old version of one, that may have data which the group had dropped by some
// revision of its catalog. It returns "" if there is none. Such an object is not live, and is from before then or of another history.
func (t *Tier) Leftover(folder string, revision uint64, current func() *catalog.Catalog) (found string, err error) {
	left := func(o objstore.Object) bool {
		c := current()
		return !o.Manifest && !strings.Contains(o.Name, objstore.LabelsSuffix) && (o.Revision <= revision || !c.Committed(o.Stamp)) && !c.InBucket(o.Owner)
	}
	var owner string
	err = t.List(folder+"/", func(o objstore.Object) error {
		if o.Owner != owner && left(o) {
			found = "the object " + o.Name + whyKept(o, current())
			return objstore.ErrFound
		}
		owner = o.Owner
		return nil
	})
	if versioned, ok := t.Bucket.Bucket.(bucket.Versioned); ok && err == nil {
		err = versioned.Purge(folder+"/", func(name string) bool {
			if o, ok := objstore.ParseName(name); ok && found == "" && left(o) {
				found = "an old version of " + name
			}
			return false // Only the sweep may decide to remove it.
		})
	}
	if found != "" {
		return found, nil
	}
	return "", err
}

// whyKept says why no sweep removes an object that is not live until it has expired. It returns "" if one will.
func whyKept(o objstore.Object, c *catalog.Catalog) string {
	switch {
	case !c.Committed(o.Stamp) && !isDead(o, c):
		return ", which is kept for a drill or a lost history"
	case isInherited(o, c):
		return ", which is kept for the cluster's former site"
	}
	return ""
}
