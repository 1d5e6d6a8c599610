package cold

import (
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Leftover describes an object in a group's folder, or an old version of one, that may have data which the group had dropped by some
// revision of its catalog. It returns "" if there is none. Such an object is not live, and is from before then or of another history,
// or else a drill has put it under its own prefix.
// If the first is one that only an operator can remove, kept names up to cluster.MaxKeptObjects of those.
func (t *Tier) Leftover(folder string, revision uint64, current func() *catalog.Catalog) (found string, kept []string, err error) {
	// Once those names are settled, nothing can arrive behind the listing.
	if current().MayStillUpload(revision) {
		return "an upload that was cut short, and may yet arrive", nil, nil
	}
	found, kept, err = t.findLeft(folder, func(o objstore.Object) bool {
		c := current()
		return hasPoints(o) && (o.Revision <= revision || !c.Committed(o.Stamp)) && !c.InBucket(o.Owner)
	}, func(o objstore.Object) bool { return isKept(o, current()) })
	if found != "" || err != nil {
		return found, kept, err
	}
	return t.leftByDrills(folder)
}

// OwnLeftover is Leftover for the objects that this process has put. It serves a replica that no longer leads, and has only an old catalog.
func (t *Tier) OwnLeftover(folder string, revision uint64, c *catalog.Catalog) (string, error) {
	found, _, err := t.findLeft(folder, func(o objstore.Object) bool {
		return hasPoints(o) && o.Revision <= revision && t.signed(o.Writer) && !c.InBucket(o.Owner)
	}, func(objstore.Object) bool { return false })
	return found, err
}

func hasPoints(o objstore.Object) bool {
	return !o.Manifest && !strings.Contains(o.Name, objstore.LabelsSuffix) && !strings.Contains(o.Name, objstore.ExchangesSuffix)
}

func (t *Tier) findLeft(folder string, left, stays func(objstore.Object) bool) (found string, kept []string, err error) {
	owner, keeping := "", false
	err = t.ListWithCopies(folder+"/", "", func(o objstore.Object) error {
		if o.Owner != owner {
			isLeft := left(o)
			if owner, keeping = o.Owner, isLeft && stays(o); isLeft && found == "" {
				found = "the object " + o.Name
			}
		}
		if keeping {
			kept = append(kept, o.Name)
		}
		if found != "" && (len(kept) == 0 || len(kept) == cluster.MaxKeptObjects) {
			return objstore.ErrFound
		}
		return nil
	})
	if len(kept) > 0 {
		return found + ", which is kept for a drill or a lost history", kept, nil
	}
	if versioned, ok := t.Bucket.Bucket.(bucket.Versioned); ok && err == nil {
		err = versioned.Purge(folder+"/", func(name string) bool {
			if o, ok := objstore.ParseName(name); ok && found == "" && left(o) {
				found = "an old version of " + name
			}
			return false // Only the sweep may decide to remove it.
		})
	}
	if found != "" {
		return found, nil, nil
	}
	return "", nil, err
}

// isKept reports whether a sweep keeps an object that is not live until it expires, because a drill or a lost history may need it. It
// is false for a revision that the catalog has not reached, so a stale leader never reports an object of its successor.
func isKept(o objstore.Object, c *catalog.Catalog) bool {
	return o.Revision <= c.Revision && !c.Uploads(o.Revision) && !c.Unsettles(o.Revision) && !c.InBucket(o.Owner) && !isDead(o, c)
}
