package cold

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A listing shows only the objects that have arrived. This file keeps track of those that a process may still be the cause of.

// activity is what a process's Keepers are doing, and have done.
type activity struct {
	mu sync.Mutex
	// began has when the chore of each busy one did.
	began map[*Keeper]time.Duration
	// intents has the last intent of any, by folder.
	intents map[string]uint64
	// fallen has one name for each upload that a change of leader has cut short.
	fallen bucket.Doubts
}

func (a *activity) locked(do func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.began == nil {
		a.began, a.intents = map[*Keeper]time.Duration{}, map[string]uint64{}
	}
	do()
}

// do runs a chore on the group's present settings and catalog.
func (k *Keeper) do(c *chore) (worked bool, _ error) {
	a := &k.tier.activity
	a.locked(func() { a.began[k] = k.tier.Runtime.Elapsed() })
	defer a.locked(func() { delete(a.began, k) })
	k.renew()
	return c.run()
}

func (k *Keeper) noteIntent(revision uint64) {
	a := &k.tier.activity
	a.locked(func() { a.intents[k.folder] = max(a.intents[k.folder], revision) })
}

// Busy reports whether a chore that began before an elapsed time still runs for a folder. It may yet upload what it read then.
func (t *Tier) Busy(folder string, before time.Duration) (busy bool) {
	t.activity.locked(func() {
		for k, began := range t.activity.began {
			busy = busy || k.folder == folder && began < before
		}
	})
	return busy
}

// LastIntent returns the highest revision under which the process may have put an object in a folder, or 0.
func (t *Tier) LastIntent(folder string) (revision uint64) {
	t.activity.locked(func() { revision = t.activity.intents[folder] })
	return revision
}

// NoteEdit takes a group's catalogs before and after an edit. If a new leader made that, the old one's uploads count as unanswered, since
// it may have died and cannot tell.
func (t *Tier) NoteEdit(folder string, before, after *catalog.Catalog) {
	for _, in := range before.Intents {
		if old := before.Stamp().Writer; old != after.Stamp().Writer && before.Uploads(in.Revision) {
			owner := objstore.SegmentName(folder, catalog.Stamp{Revision: in.Revision, Writer: old}, 0)
			t.activity.fallen.Note(owner+".sum.000000", time.Time{}.Add(t.Runtime.Elapsed()))
		}
	}
}

// intentOf returns how the names begin that share an object's intent.
func intentOf(name string) string { return name[:strings.LastIndex(name, "-")+1] }

// unanswered returns those uploads of points to a folder.
func (t *Tier) unanswered(folder string) []bucket.Upload {
	all := append(bucket.Unanswered(t.Bucket.Bucket), t.activity.fallen.At(time.Time{}.Add(t.Runtime.Elapsed()))...)
	return slices.DeleteFunc(all, func(u bucket.Upload) bool {
		o, ok := objstore.ParseName(u.Name)
		return !ok || !strings.HasPrefix(u.Name, folder+"/") || !hasPoints(o)
	})
}

// Expected returns the start of the name of an upload to a folder that went unanswered before an elapsed time, and within the grace period, or "".
// With the default settings, that is as long as S3 honours a request's signature.
func (t *Tier) Expected(folder string, before time.Duration, s *cluster.Settings) string {
	for _, u := range t.unanswered(folder) {
		if u.Age < agesOf(s).grace && t.Runtime.Elapsed()-u.Age <= before {
			return intentOf(u.Name)
		}
	}
	return ""
}

// VoidUploads cancels the requests that are on their way to a folder, whoever sent them, if the service can.
func (t *Tier) VoidUploads(folder string) error { return bucket.VoidUploads(t.Bucket.Bucket, folder) }

// stragglers looks for the objects of unanswered uploads, in case the service carries one out later than it should.
type stragglers struct {
	keeper *Keeper
	due    time.Duration
	next   int
	// swept has those that a sweep has had its chance to delete.
	swept map[string]bool
}

// look checks on one upload that was dead at the last sweep, in turn. If it has an object, the whole folder is swept again at once.
func (g *stragglers) look() (bool, error) {
	k, s := g.keeper, &g.keeper.sweeper
	now := k.tier.Runtime.Elapsed()
	if now < g.due || s.ripe == nil {
		return false, nil
	}
	g.due = now + k.ages.watch
	dead := slices.DeleteFunc(k.tier.unanswered(k.folder), func(u bucket.Upload) bool {
		o, _ := objstore.ParseName(u.Name)
		return !isDead(o, s.ripe) || g.swept[u.Name]
	})
	if g.next++; len(dead) == 0 {
		return false, nil
	}
	name := dead[g.next%len(dead)].Name
	return false, k.tier.Bucket.List(intentOf(name), func(string, int64) error {
		g.swept[name], s.last, s.next, s.nextAt = true, nil, s.ripe, now-k.ages.grace
		return nil
	})
}
