package cold

import (
	"sync"
	"time"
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
