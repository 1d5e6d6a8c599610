package cold

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// fork holds the choice that a rebuilt group waits for when the bucket has several histories that continue from its catalog. Nothing in
// the bucket tells the lost history from that of a drill at the same addresses, so an operator has to choose.
type fork struct {
	mu      sync.Mutex
	offered []cluster.History // empty unless the group waits
	chosen  string            // the id of one of those, cluster.NoHistory, or "" before the choice
	lookDue time.Duration
}

func idOf(s catalog.Stamp) string { return fmt.Sprintf("%d-%016x", s.Revision, s.Writer) }

func (f *fork) clear() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.offered, f.chosen = nil, ""
}

// worthALook reports whether to list the bucket again. While the group waits for the operator, it allows one listing in each pause.
func (f *fork) worthALook(now, pause time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.offered) > 0 && f.chosen == "" && now < f.lookDue {
		return false
	}
	f.lookDue = now + pause
	return true
}

// decide returns the history to take up, or nil for none. It reports false while the operator has yet to choose.
func (f *fork) decide(heads []*catalog.Catalog) (resumed *catalog.Catalog, decided bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.chosen == cluster.NoHistory || len(heads) == 0 {
		return nil, true
	}
	// A copy that still runs has written more manifests since it was offered.
	var s catalog.Stamp
	fitting := heads
	if _, err := fmt.Sscanf(f.chosen, "%d-%x", &s.Revision, &s.Writer); err == nil {
		fitting = slices.DeleteFunc(slices.Clone(heads), func(c *catalog.Catalog) bool { return !c.Committed(s) })
	}
	if len(fitting) == 1 {
		return fitting[0], true
	}
	f.offered, f.chosen = nil, ""
	for _, c := range heads {
		points := c.Usage().Points
		for _, copied := range c.Copies {
			points += copied.Points
		}
		f.offered = append(f.offered, cluster.History{ID: idOf(c.Stamp()), Written: max(c.Written, c.Receipt.Clock), Site: c.Receipt.Site, Points: points})
	}
	return nil, false
}

// Histories returns the histories between which an operator has to choose, or none if the group does not wait for that. A choice that is
// not empty takes effect at the next Step. It is the id of a History, or cluster.NoHistory. Histories may be called from any task.
func (k *Keeper) Histories(choice string) []cluster.History {
	k.fork.mu.Lock()
	defer k.fork.mu.Unlock()
	if choice != "" && len(k.fork.offered) > 0 {
		k.fork.chosen = choice
	}
	return k.fork.offered
}
