package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A full group's folder has about a million objects, in order of revision, and nearly all that die are among the newest. So a sweep lists
// the folder only from the oldest revision that it may delete. That is enough, since whether a dead object may go depends only on newer
// objects.

// A listing is what a sweep has seen of the folder.
type listing struct {
	// The Inventory has every manifest, and the other objects whose revision is at least from. from is 0 if the whole folder was listed.
	objstore.Inventory
	from      uint64
	timelines []objstore.Object
	// dead are the objects that the sweep's catalog will never need, in the order of their names.
	dead []objstore.Object
	// flagged has the names of the objects whose upload may arrive again.
	flagged map[string]bool
	// blanks has those whose time has not expired, less the flags.
	blanks, expiredBlanks []objstore.Object
	// newest is the last object that was uploaded for any live segment. An older copy of the bucket that lacks part of a dead object's
	// replacement lacks this object too.
	newest objstore.Object
	// alone is set if all the manifests are the group's own.
	alone bool
	// data counts the objects of segments and copies.
	data int

	// owners has one object of each segment and copy in the folder, with those that earlier listings saw below from.
	owners []objstore.Object
	// open is the lowest revision under which an upload may have been under way, or still to come, during the listing.
	open uint64
}

// nextFrom returns the revision from which the next sweep has to list, given the catalog by which it will delete.
func (l *listing) nextFrom(by *catalog.Catalog) uint64 {
	from := min(l.open, l.newest.Revision)
	for _, o := range l.owners {
		if o.Revision < from && isDead(o, by) {
			from = o.Revision
		}
	}
	return from
}

// list lists the folder for a sweep that deletes by a catalog. It lists the whole folder if last is nil, or if the listed part has no
// live segment.
func (s *sweeper) list(by *catalog.Catalog, last *listing) (*listing, error) {
	k := s.keeper
	l := &listing{Inventory: objstore.NewInventory(), flagged: map[string]bool{}, open: k.catalog.Revision + 1}
	for _, intent := range k.catalog.Intents {
		l.open = min(l.open, intent.Revision)
	}
	for _, fallen := range k.catalog.Unsettled {
		l.open = min(l.open, fallen.Revision)
	}
	if last != nil {
		l.from = last.nextFrom(by)
		l.owners = slices.DeleteFunc(slices.Clone(last.owners), func(o objstore.Object) bool { return o.Revision >= l.from })
	}
	lastObjects := map[string]bool{}
	for _, live := range catalog.FilesOf(k.catalog) {
		lastObjects[objstore.LastObjectOf(live)] = !live.Damaged
	}
	// A group that is left with no points never raises its RetainedFrom.
	expired := max(by.RetainedFrom, k.ripe(k.settings.ColdRetention, by.Below))
	var owner string
	var dead bool
	var strays []objstore.Object
	err := k.tier.ListFrom(k.folder, l.from, func(o objstore.Object) {
		if o.IsBlank() {
			l.addBlank(o, expired)
			return
		}
		if l.Add(o); o.Owner != owner {
			if owner, dead = o.Owner, isDead(o, by); !o.Manifest {
				l.owners = append(l.owners, o)
			}
		}
		if dead {
			l.dead = append(l.dead, o)
		} else if !o.Manifest && by.Forgot(o.Stamp) {
			strays = append(strays, o)
		}
		if !o.Manifest {
			l.data++
		}
		if o.Revision > l.newest.Revision && lastObjects[o.Name] {
			l.newest = o
		}
	}, func(o objstore.Object) { l.timelines = append(l.timelines, o) })
	if err == nil && l.from > 0 && l.newest.Name == "" {
		return s.list(by, nil)
	}
	l.alone = !slices.ContainsFunc(l.Manifests, func(m objstore.Object) bool { return !k.catalog.Committed(m.Stamp) })
	l.dead = append(slices.DeleteFunc(strays, func(o objstore.Object) bool { return !l.isStray(o, by) }), l.dead...)
	return l, err
}

func (l *listing) addBlank(o objstore.Object, expired int64) {
	name, isFlag := o.Flags()
	if isFlag {
		l.flagged[name] = true
	}
	if o.Until <= expired {
		l.expiredBlanks = append(l.expiredBlanks, o)
	} else if !isFlag {
		l.blanks = append(l.blanks, o)
	}
}

// isStray reports whether an object is one that was swept before its writer was forgotten, and that a copy of the bucket has brought
// back. Another history's objects come with its manifests.
func (l *listing) isStray(o objstore.Object, c *catalog.Catalog) bool {
	return l.alone && c.Forgot(o.Stamp) && !c.InBucket(o.Owner)
}

// lacks reports whether the listing shows that the bucket lacks some of a segment.
func (l *listing) lacks(s segment) bool { return s.Revision() >= l.from && l.Lacks(s) != nil }

// lacksCopy is like lacks, for the copy of a hot file.
func (l *listing) lacksCopy(c catalog.Copy) bool {
	o, _ := objstore.ParseName(c.Object)
	return o.Revision >= l.from && l.LacksCopy(c) != nil
}
