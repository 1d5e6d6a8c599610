package cold

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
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

// unanswered returns those uploads of points to a folder.
func (t *Tier) unanswered(folder string) []bucket.Upload {
	return slices.DeleteFunc(bucket.Unanswered(t.Bucket.Bucket), func(u bucket.Upload) bool {
		o, ok := objstore.ParseName(u.Name)
		return !ok || !strings.HasPrefix(u.Name, folder+"/") || !hasPoints(o)
	})
}

// Expected names an object of a folder whose upload went unanswered before an elapsed time, and within the grace period, or returns "".
// With the default settings, that is as long as S3 honours a request's signature.
func (t *Tier) Expected(folder string, before time.Duration, s *cluster.Settings) string {
	for _, u := range t.unanswered(folder) {
		if u.Age < agesOf(s).grace && t.Runtime.Elapsed()-u.Age <= before {
			return u.Name
		}
	}
	return ""
}

// stragglers looks for the objects of unanswered uploads, in case the service carries one out later than it should.
type stragglers struct {
	keeper *Keeper
	due    time.Duration
	next   int
	// swept has those that a sweep has had its chance to delete.
	swept map[string]bool
}

// look checks on one object that the last sweep has left none of, in turn. If it is there, the whole folder is swept again at once.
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
	found, err := objstore.Has(k.tier.Bucket, name)
	if found {
		g.swept[name], s.last, s.next, s.nextAt = true, nil, s.ripe, now-k.ages.grace
	}
	return false, err
}
