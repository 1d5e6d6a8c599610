package cold

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// sweeper deletes the objects that a catalog no longer names, once that catalog is a grace period old. An object that is dead in one
// catalog is dead in all later ones, so a stale sweeper is safe.
type sweeper struct {
	keeper *Keeper

	swept   uint64        // the revision of the last catalog whose dead objects are all gone
	last    *listing      // of the last sweep, or nil if the next has to list the whole folder
	wholeAt time.Duration // when a sweep last listed the whole folder
	doubt   bool          // whether to compare the bucket with the catalog at once

	next   *catalog.Catalog // the catalog of the next sweep, or nil
	nextAt time.Duration
	ripe   *catalog.Catalog // that of the last sweep, or nil

	replays replays

	unconfirmed *deletion
	unread      string // the dead object that the last sweep could not read
}

// errPaused lets the other chores have their turn during a long sweep.
var errPaused = errors.New("the sweep has more to delete")

// sweep runs the sweep that is due, if any, and reports whether that has more to delete. It needs no room in the bucket, so it frees a
// full one too.
func (s *sweeper) sweep() (more bool, err error) {
	k := s.keeper
	undoing := s.confirmDeletion()
	state, now := k.catalog, k.tier.Runtime.Elapsed()
	if s.doubt || now-s.wholeAt >= k.ages.sweep {
		s.last = nil
	}
	switch {
	case s.next != nil && now-s.nextAt >= k.ages.grace:
		var finished bool
		finished, err = s.sweepBy(s.next)
		if finished {
			s.swept = s.next.Revision
		}
		if finished || err == nil {
			s.ripe, s.next, s.doubt = s.next, nil, false
		}
	case s.doubt:
		_, err = s.sweepBy(&catalog.Catalog{})
		s.doubt = err != nil
	}
	if s.next == nil && (state.Edition > s.swept || state.Edition > 0 && now-s.wholeAt >= k.ages.sweep) {
		s.next, s.nextAt = k.catalog, now
	}
	if more = errors.Is(err, errPaused); more {
		err = nil
	}
	return more, errors.Join(undoing, err)
}

// verdict says which objects one sweep deletes.
type verdict struct {
	*Keeper
	by   *catalog.Catalog
	held *listing
	// unsoundFrom is the newest revision whose segment the bucket does not hold whole. Anything older may be
	// what that segment was made from, and now the last copy.
	unsoundFrom uint64
	// lastManifest is the revision of the newest manifest that the catalog committed, which stays while the
	// folder holds any data.
	lastManifest       uint64
	contested, settled bool
	// seeksTable is set while the group may lack its labels or exchanges, which any file of those or any other history may lead to.
	seeksTable bool
	lent       objstore.Lent
	// restorable is the bucket's newest manifest, if that is from before the catalog's last change.
	restorable *catalog.Manifest
}

// isDead reports whether a catalog, and every later one, will never need an object.
func isDead(o objstore.Object, c *catalog.Catalog) bool {
	if !c.Committed(o.Stamp) {
		return o.Until < c.RetainedFrom
	}
	return !c.Uploads(o.Revision) && !c.InBucket(o.Owner) && (!c.Unsettles(o.Revision) || o.Until <= c.RetainedFrom)
}

// deletes reports whether an object may go now.
func (v *verdict) deletes(o objstore.Object) bool {
	return (isDead(o, v.by) || v.held.isStray(o, v.by)) && !v.spares(o) && !v.waits(o) && (!o.Manifest || o.Revision != v.lastManifest)
}

// spares reports whether the bucket still needs a dead object, as a last copy or for a restore.
func (v *verdict) spares(o objstore.Object) bool {
	replaced := o.Revision > v.unsoundFrom
	if v.seeksTable && (o.Until == catalog.LabelsUntil || o.Manifest && !v.catalog.Committed(o.Stamp)) {
		return true
	}
	return (!replaced || v.restorable != nil && v.restorable.InBucket(o.Owner)) && o.Until > v.by.RetainedFrom
}

// waits reports whether a rival, or a cluster that was restored from the bucket, may still need an object.
func (v *verdict) waits(o objstore.Object) bool {
	return v.contested || !v.settled && !v.tier.signed(o.Writer) || v.lent.Keeps(o)
}

// hasOtherHistory reports whether some of a folder's manifests are of another history, and have not expired. A group with no data then
// still needs a manifest, or a restore or a rebuilding would take one of those for its own.
func hasOtherHistory(manifests []objstore.Object, c *catalog.Catalog) bool {
	return slices.ContainsFunc(manifests, func(o objstore.Object) bool { return !c.Committed(o.Stamp) && !isDead(o, c) })
}

// sweepBy deletes the objects that are dead in an earlier catalog, and marks the live ones that the bucket lacks as damaged. It reports
// whether it has left no dead object behind.
func (s *sweeper) sweepBy(earlier *catalog.Catalog) (finished bool, err error) {
	k := s.keeper
	if _, err := k.recognize(); err != nil {
		return false, err
	}
	began := k.tier.Runtime.Elapsed()
	held, err := s.list(earlier, s.last)
	if err != nil {
		return false, err
	}
	s.last = &listing{owners: held.owners, open: held.open, newest: held.newest}
	s.replays.note(held.open, began)
	if held.from == 0 && earlier.Revision > 0 {
		s.wholeAt = began
	}
	v, err := s.judge(earlier, held)
	if err != nil {
		return false, err
	}
	k.health.update(func(h *Health) {
		if h.borrowers = ""; slices.ContainsFunc(held.dead, v.lent.Keeps) {
			h.borrowers = strings.Join(v.lent.Borrowers, " and ")
		}
	})
	// The catalog may forget who made an object only once that is gone.
	finished = !slices.ContainsFunc(held.dead, func(o objstore.Object) bool { return v.waits(o) || earlier.Committed(o.Stamp) && v.spares(o) })
	// Each pause costs another listing, so deleting gets at least as long as that took.
	now := k.tier.Runtime.Elapsed()
	pauseAt, remaining := now+max(k.ages.watch, now-began), held.data
	// Segments are listed before manifests.
	for _, o := range held.dead {
		if remaining == 0 && held.from == 0 && !objstore.HoldsData(earlier) && !hasOtherHistory(held.Manifests, k.catalog) {
			v.lastManifest = 0
		}
		if !v.deletes(o) {
			continue
		}
		if k.tier.Runtime.Elapsed() > pauseAt {
			return false, cmp.Or(s.noteMissing(held), errPaused)
		}
		if err := s.remove(o, v); errors.Is(err, objstore.ErrNotPut) {
			finished = false // Deleting the others may make room for its blank.
			continue
		} else if err != nil {
			return false, err
		}
		if !o.Manifest {
			remaining--
		}
	}
	timelines := slices.DeleteFunc(held.timelines, func(o objstore.Object) bool { return !v.deletesTimeline(o) })
	blanks := slices.DeleteFunc(held.blanks, func(o objstore.Object) bool { return s.keepsName(o, v) })
	blanks = append(blanks, slices.DeleteFunc(held.expiredBlanks, s.keepsExpiredName)...)
	for _, o := range slices.Concat(timelines, slices.DeleteFunc(blanks, v.waits)) {
		if err := k.tier.Bucket.Delete(o.Name); err != nil {
			return false, err
		}
	}
	purged := s.purgeVersions(v)
	return finished && purged, s.noteMissing(held)
}

func (s *sweeper) judge(earlier *catalog.Catalog, held *listing) (*verdict, error) {
	k := s.keeper
	if err := k.noteRivals(held.Manifests); err != nil {
		return nil, err
	}
	lent, err := k.tier.LentFrom(k.folder)
	if err != nil {
		return nil, err
	}
	v := &verdict{Keeper: k, by: earlier, held: held, contested: k.contested(), settled: k.settled(), lent: lent}
	v.seeksTable = len(k.rivals.forgotten.histories) > 0 || slices.ContainsFunc(k.catalog.Labels, isMissing)
	for _, live := range catalog.FilesOf(k.catalog) {
		if live.Source == "" && (live.Damaged || held.lacks(live)) {
			v.unsoundFrom = max(v.unsoundFrom, live.Revision())
		}
	}
	rebuilt := k.editor.RebuiltAt()
	if k.group.AwaitedFrom() != math.MaxInt64 || rebuilt != 0 && k.group.Aged()-rebuilt < int64(k.settings.HotRetention) {
		// Everything is spared. The copies and manifests of a lost history may be all that is left of the points of a known loss, or of those
		// that a stale survivor missed.
		v.unsoundFrom = math.MaxUint64
	}
	var newest objstore.Object
	for _, o := range held.Manifests {
		if earlier.Committed(o.Stamp) {
			v.lastManifest = o.Revision
		}
		if k.catalog.Committed(o.Stamp) {
			newest = o
		}
	}
	if newest.Name == "" || newest.Revision >= earlier.Edition {
		return v, nil
	}
	if v.restorable, err = k.tier.ReadManifest(newest); errors.Is(err, objstore.ErrDamaged) {
		v.unsoundFrom, err = math.MaxUint64, nil // A restore would turn to an earlier one.
	}
	return v, err
}

// noteMissing marks as damaged the segments and copies that a listing lacks. A stale catalog does no harm, since the edit ignores objects
// that are no longer live.
func (s *sweeper) noteMissing(held *listing) error {
	k := s.keeper
	missing := slices.DeleteFunc(slices.Concat(catalog.FilesOf(k.catalog), k.catalog.Merging), func(live segment) bool {
		return live.Damaged || !held.lacks(live)
	})
	names := catalog.Names(missing)
	for _, copied := range k.catalog.OwnCopies() {
		if held.lacksCopy(copied) {
			names = append(names, copied.Object)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return k.edit(catalog.Edit{Kind: catalog.Damaged, Inputs: names})
}

// purgeVersions removes what a bucket with versions has kept of deleted objects. If it cannot, Health says why.
func (s *sweeper) purgeVersions(v *verdict) (done bool) {
	k := s.keeper
	versioned, ok := k.tier.Bucket.Bucket.(bucket.Versioned)
	if !ok || v.by.Revision == 0 || v.held.from > 0 && !versioned.KeepsVersions() {
		return true
	}
	err := versioned.Purge(k.folder+"/", func(name string) bool {
		if o, ok := objstore.ParseTimeline(name); ok {
			return v.deletesTimeline(o)
		}
		o, ok := objstore.ParseName(name)
		return ok && v.deletes(o)
	})
	k.health.update(func(h *Health) { h.purging = err })
	return err == nil
}
