package planner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// GroupChange is a change to one group's record.
type GroupChange struct {
	Group  timeline.GroupID
	New    bool     // the group takes the next free id, and Add names its founders
	Add    []string // the nodes that get a new replica, on their present disk
	Remove []uint64 // the replicas to mark as leaving
	Away   bool     // they leave only because their node is away
	Keep   []uint64 // the leaving replicas that are to stay after all
	Leader string   // the node that should lead; empty for no change
	Reason string
}

// Groups returns the changes that the groups need now, in order of group and at most one for each. Control
// calls it about twice a second, with a view that shows the changes of the last call.
func (p *Planner) Groups(view *cluster.View, now time.Duration) []GroupChange {
	p.watch(view, now)
	p.watchFront(view)
	p.survey(view)
	p.problems = nil
	p.watchFitness(view)
	var changes []GroupChange
	if len(view.Groups) > 0 && p.hasMajority(view, &view.Groups[cluster.ControlGroup]) {
		if change := p.controlChange(view); change.Reason != "" {
			changes = append(changes, change)
		}
	}
	r := p.newRoster(view)
	r.repair()
	r.reserveSuccessors()
	r.grow()
	r.level()
	r.relieve()
	r.spreadLeaders()
	r.spreadStandbys()
	p.shed(view)
	for _, t := range r.teams {
		if t.change.Reason != "" {
			changes = append(changes, t.change)
		}
	}
	return changes
}

// A roster is a draft of who holds and leads each data group.
type roster struct {
	planner  *Planner
	view     *cluster.View
	hosts    map[string]*host
	ready    []*host  // the stores that can take a replica, in order of name
	zones    []string // the zones of the ready stores, sorted and distinct
	teams    []*team
	unfilled []*team // the working groups that repair has left short of replicas
	cursor   int     // where in ready the next search starts
}

// A host is a node in a roster.
type host struct {
	*cluster.Node
	state          *nodeState
	maintained     bool
	reserved       bool // it is kept free for the replicas of a store that is away
	teams          []*team
	held, incoming int64 // the bytes of its replicas, and those that it has yet to copy
	outgoing       int64 // the bytes of the replicas that are leaving it, or have only just left
	leads          int
	copies         int // the replicas under construction in its groups
}

// A team is a data group in a roster, with the change that is drafted for it.
type team struct {
	record  *cluster.Group // nil for a new group
	members []*host        // those that are to stay
	leader  *host
	change  GroupChange
	bytes   int64   // the size of a replica
	table   float64 // the size of its table of meters
	fill    float64 // how much of their limit the tables take on its fullest store
}

func (p *Planner) newRoster(view *cluster.View) *roster {
	r := &roster{planner: p, view: view, hosts: make(map[string]*host, len(view.Nodes))}
	for i := range view.Nodes {
		h := &host{Node: &view.Nodes[i], state: p.nodes[view.Nodes[i].Name], maintained: view.Formed() && view.InMaintenance(&view.Nodes[i])}
		if r.hosts[h.Name] = h; h.wanted() && h.Serves() {
			r.ready, r.zones = append(r.ready, h), append(r.zones, h.Zone)
		}
	}
	slices.Sort(r.zones)
	r.zones = slices.Compact(r.zones)
	groups := dataGroups(view)
	for i := range groups {
		t := &team{record: &groups[i], change: GroupChange{Group: groups[i].ID}}
		for _, m := range groups[i].Members {
			if !m.Leaving {
				t.seat(r.hosts[m.Node])
			}
		}
		if leader := r.hosts[groups[i].Leader]; slices.Contains(t.members, leader) {
			t.leader = leader
			leader.leads++
		}
		r.weigh(t)
		r.teams = append(r.teams, t)
	}
	r.weighTables()
	for _, h := range r.ready {
		h.outgoing = h.state.dropped.lingering(h.outgoing, p.now)
	}
	return r
}

// weigh sets a group's size, and adds to each member's held, incoming and outgoing bytes.
func (r *roster) weigh(t *team) {
	copies := r.planner.groups[t.record.ID].copies
	maps.DeleteFunc(copies, func(node string, _ copyState) bool {
		return !slices.ContainsFunc(t.record.Members, func(m cluster.Member) bool { return m.Node == node })
	})
	for _, m := range t.record.Members {
		if t.bytes = max(t.bytes, copies[m.Node].bytes); m.Leaving {
			r.hosts[m.Node].outgoing += copies[m.Node].bytes
		}
	}
	for _, h := range t.members {
		own := copies[h.Name]
		if h.held += own.bytes; !own.caughtUp {
			h.incoming += t.bytes - own.bytes
		}
	}
}

// fits reports whether h can take a copy of t, and still has room for its meters, to merge its files and to grow.
func (h *host) fits(t *team) bool {
	const growth = 5 // one part in this many
	disk, added := h.state.usage, h.incoming+t.bytes
	hasDisk := disk.DiskTotal == 0 || !h.Full && disk.DiskFree-added >= disk.Reserve()*3/2+(h.held+added)/growth
	return t.record == nil || hasDisk && h.hasMemoryFor(t)
}

// wanted reports whether the node should hold data.
func (h *host) wanted() bool { return h.Has(cluster.Store) && !h.Retiring }

// lags reports whether h has fewer groups than some store that shares a running group with it. Load
// can be even only if stores with the same groups get new ones together.
func (h *host) lags() bool {
	return slices.ContainsFunc(h.teams, func(t *team) bool {
		return t.record != nil && slices.ContainsFunc(t.members, func(m *host) bool { return len(m.teams) > len(h.teams) })
	})
}

func (t *team) seat(h *host) {
	t.members, h.teams = append(t.members, h), append(h.teams, t)
}

func (t *team) unseat(h *host) {
	t.members = slices.DeleteFunc(t.members, func(m *host) bool { return m == h })
	h.teams = slices.DeleteFunc(h.teams, func(other *team) bool { return other == t })
	if t.leader == h {
		t.leader = nil
		h.leads--
	}
}

// admits reports whether h can join. A disk holds one replica of a group, so one that is still leaving cannot.
func (t *team) admits(h *host) bool {
	return !slices.Contains(t.members, h) && (t.record == nil || t.record.On(h.Disk) == nil)
}

// inZone counts the members in a zone, leaving one out.
func (t *team) inZone(zone string, except *host) int {
	count := 0
	for _, m := range t.members {
		count += oneIf(m != except && m.Zone == zone)
	}
	return count
}

// recruit returns the best store to join t in place of leaver, which may be nil. It returns nil if
// none can join. In order, it prefers a store that is not full, the emptiest zone, the fewest
// groups, a store in reserve, a store with fewer groups than its peers, and the next in turn. Taking turns lays new
// groups out as a ring, in which a store has the same few peers however large the cluster is.
func (r *roster) recruit(t *team, leaver *host) *host {
	var best, lastResort *host
	var bestAt, bestCrowd int
	awaitedCrowd := len(t.members) // in the best zone that has only a busy store to offer
	for i := range r.ready {
		at := (r.cursor + i) % len(r.ready)
		h := r.ready[at]
		if !t.admits(h) || !h.fits(t) || h.maintained || h.reserved {
			continue
		}
		crowd := t.inZone(h.Zone, leaver)
		if t.record != nil && r.planner.tight(h.Name) {
			awaitedCrowd = min(awaitedCrowd, crowd)
			if h.state.handicap == noHandicap && slices.ContainsFunc(t.members, func(m *host) bool { return len(m.teams) > len(h.teams) }) {
				lastResort = cmp.Or(lastResort, h)
			}
			continue
		}
		order := -1
		if best != nil {
			order = cmp.Or(oneIf(h.Full)-oneIf(best.Full), crowd-bestCrowd, len(h.teams)-len(best.teams), oneIf(best.state.reserve)-oneIf(h.state.reserve))
		}
		// While a store is away its peers have its leads too, and the cluster can least afford to fill another.
		if order == 0 && leaver != nil && !leaver.Serves() && math.Abs(h.state.cpu-best.state.cpu) > cpuMargin/2 {
			order = cmp.Compare(h.state.cpu, best.state.cpu)
		}
		if order < 0 || order == 0 && h.lags() && !best.lags() {
			best, bestAt, bestCrowd = h, at, crowd
		}
	}
	// While the leaver still serves, it is better to wait than to crowd a zone and copy the group a second time.
	if leaver != nil && leaver.Serves() && awaitedCrowd < bestCrowd {
		return nil
	}
	// A group that lacks a member does not wait for a store that only looks busy: it has fewer groups than a member, and
	// keeps no caller waiting.
	if best == nil && leaver != nil && !leaver.Serves() {
		return lastResort
	}
	if len(t.members) == 0 || len(r.zones) == 1 {
		r.cursor = bestAt + 1
	}
	return best
}
