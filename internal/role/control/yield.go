package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Raft keeps a leader that reaches the other members, even if it reaches no other node. A node that
// cannot bring its report to the leader tries another member. That member remembers its callers,
// and the leader gives way to it.

const (
	// A node that is merely searching for the leader calls a member for less than callersFor. One that calls for longer
	// cannot reach the leader.
	callersFor = 2 * time.Second
	// A node that finds no leader calls each member at least once in callersRound, even if most
	// members are silent.
	callersRound = 8 * time.Second
	// There may be no member that reaches every node, so each gives up the lead at most once in
	// yieldGap. It may do so once in urgentYieldGap if it misses half of the stores or routers.
	yieldGap, urgentYieldGap = 10 * time.Minute, 20 * time.Second
)

// callers records, by address, when nodes have brought their reports to this member while it did
// not lead, or from an address that is not on record.
type callers struct {
	mu    sync.Mutex
	calls map[string]calling
}

type calling struct {
	first, last time.Duration
	as          cluster.Identity // what its last report said, if that was looked at
}

func (c *callers) note(addr string, as cluster.Identity, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls == nil {
		c.calls = map[string]calling{}
	}
	call, known := c.calls[addr]
	if !known || now-call.last >= callersRound {
		call.first = now
	}
	c.calls[addr] = calling{call.first, now, as}
}

// identities returns who has called within the last round.
func (c *callers) identities(now time.Duration) (ids []cluster.Identity) {
	addrs := c.recent(now, 0)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, addr := range addrs {
		ids = append(ids, c.calls[addr].as)
	}
	return ids
}

// recent returns the sorted addresses that have called within the last round, and have kept calling
// for atLeast.
func (c *callers) recent(now, atLeast time.Duration) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.calls, func(_ string, call calling) bool { return now-call.last >= callersRound })
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.calls)), func(addr string) bool { return c.calls[addr].last-c.calls[addr].first < atLeast })
}

// yieldLoop hands the lead to another member if that member hears nodes which
// this one does not.
func (l *leader) yieldLoop() {
	for ; l.leads(); sched.Sleep(l.rt, chorePause) {
		waits := l.mayIssue() != nil
		if l.listened() < callersRound || !waits && !slices.ContainsFunc(l.view().Nodes, func(n cluster.Node) bool { return n.Down && !n.Retiring }) {
			continue
		}
		heir, missed := l.betterLeader()
		if len(missed) == 0 {
			continue
		}
		l.log.Warn("another member is to lead control, since it hears nodes that this one does not", "member", heir.Name, "nodes", missed)
		l.yieldedAt.Store(int64(l.rt.Elapsed()))
		if waits { // it may be waiting for those very nodes, and can commit nothing until it hears them
			l.replica.GiveWay(heir.Running.Replica)
			continue
		}
		_ = l.amend(func(d *draft) error { // a later round tries again
			g := d.view.Groups[cluster.ControlGroup]
			g.Leader = heir.Name
			d.setGroup(g)
			return nil
		})
	}
}

// betterLeader returns a member that this one may give way to now, and the nodes that only that one hears.
func (l *leader) betterLeader() (heir founder, missed []string) {
	founders, _ := l.founders()
	view, yieldedAt := l.asHeard(l.view()), time.Duration(l.yieldedAt.Load())
	for _, f := range founders {
		record := view.Node(f.Name)
		if record == nil || f.Name == l.host.Name || !f.Running.CaughtUp || record.Retiring || view.InMaintenance(record) {
			continue
		}
		if gap, missed := yieldGapFor(view, f.Callers); len(missed) > 0 && (yieldedAt == 0 || l.rt.Elapsed()-yieldedAt >= gap) {
			return f, missed
		}
	}
	return founder{}, nil
}

// yieldGapFor returns the least time that must pass between two yields, and the nodes among another member's callers
// that are down in the view.
func yieldGapFor(view *cluster.View, callers []string) (gap time.Duration, missed []string) {
	balance := map[cluster.Role]int{} // the nodes that are missed, less those that are heard
	for _, n := range view.Nodes {
		_, calls := slices.BinarySearch(callers, n.Addr)
		calls = calls && !view.LostItsAddress(&n)
		if n.Down && calls {
			missed = append(missed, n.Name)
		}
		for _, role := range n.Roles {
			if !n.Down {
				balance[role]--
			} else if calls {
				balance[role]++
			}
		}
	}
	if balance[cluster.Store] >= 0 || balance[cluster.Router] >= 0 {
		return urgentYieldGap, missed
	}
	return yieldGap, missed
}
