package planner

import (
	"cmp"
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
	Leader string   // the node that should lead; empty for no change
	Reason string
}

// Groups returns the changes that the groups need now, in order of group and at most one for each. Control
// calls it about twice a second, with a view that shows the changes of the last call.
func (p *Planner) Groups(view *cluster.View, now time.Duration) []GroupChange {
	p.watch(view, now)
	p.survey(view)
	var changes []GroupChange
	if len(view.Groups) > 0 && p.hasMajority(view, &view.Groups[cluster.ControlGroup]) {
		if change := controlChange(view); change.Reason != "" {
			changes = append(changes, change)
		}
	}
	r := p.newRoster(view)
	r.repair()
	r.grow()
	r.spreadLeaders()
	r.spreadStandbys()
	for _, t := range r.teams {
		if t.change.Reason != "" {
			changes = append(changes, t.change)
		}
	}
	return changes
}

// A roster is a draft of who holds and leads each data group.
type roster struct {
	planner *Planner
	view    *cluster.View
	hosts   map[string]*host
	ready   []*host  // the stores that can take a replica, in order of name
	zones   []string // theirs, sorted and distinct
	teams   []*team
	cursor  int // where in ready the next search starts
}

// A host is a node in a roster.
type host struct {
	*cluster.Node
	teams  []*team
	leads  int
	copies int // the replicas under construction in its groups
}

// A team is a data group in a roster.
type team struct {
	record  *cluster.Group // nil for a new group
	members []*host        // those that are to stay
	leader  *host
	change  GroupChange
}

func (p *Planner) newRoster(view *cluster.View) *roster {
	r := &roster{planner: p, view: view, hosts: make(map[string]*host, len(view.Nodes))}
	for i := range view.Nodes {
		h := &host{Node: &view.Nodes[i]}
		if r.hosts[h.Name] = h; h.wanted() && !h.Down {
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
		r.teams = append(r.teams, t)
	}
	return r
}

// wanted reports whether the node should hold data.
func (h *host) wanted() bool { return h.Has(cluster.Store) && !h.Retiring }

// lags reports whether a store that shares a running group with h has more groups. Load can be even only if
// stores with the same groups get new ones together.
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

// recruit returns the best store to join t in place of leaver, which may be nil, or nil if none can.
// It takes the emptiest zone, then the fewest groups, then one that lags its peers, then the next in turn. Taking
// turns lays new groups out as a ring, in which a store has the same few peers however large the cluster is.
func (r *roster) recruit(t *team, leaver *host) *host {
	var best *host
	var bestAt, bestCrowd int
	for i := range r.ready {
		at := (r.cursor + i) % len(r.ready)
		h := r.ready[at]
		if !t.admits(h) {
			continue
		}
		crowd := t.inZone(h.Zone, leaver)
		order := -1
		if best != nil {
			order = cmp.Or(crowd-bestCrowd, len(h.teams)-len(best.teams))
		}
		if order < 0 || order == 0 && h.lags() && !best.lags() {
			best, bestAt, bestCrowd = h, at, crowd
		}
	}
	if len(t.members) == 0 || len(r.zones) == 1 {
		r.cursor = bestAt + 1
	}
	return best
}
