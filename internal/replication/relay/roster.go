package relay

import (
	"iter"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rival"
)

// Relays cost a write about 10 ms, so they are used only where direct calls would be too many: for a leader from crowdedRouters on,
// and for a router from crowdedGroups on.
const crowdedRouters, crowdedGroups = 16, 64

// A roster is what a view says about relaying. All members of a team work out the same, so they need no messages to agree.
type roster struct {
	view    *cluster.View
	routers map[string]bool // by address
	// stores has a rank for each store's address. Those that are to lead a group with current partitions come first, so that each
	// member of a team gets as many of them.
	stores map[string]int
	// team has the addresses of this router's team. It is empty if calls go by themselves.
	team []string
}

func (r *roster) isRouter(addr string) bool { return r.routers[addr] }

func (r *roster) isStore(addr string) bool {
	_, is := r.stores[addr]
	return is
}

func (r *roster) update(view *cluster.View, self string) {
	old := r.view
	if r.view = view; old != nil && old.Revision == view.Revision && old.Timeline.Version() == view.Timeline.Version() {
		return
	}
	groups, leaders := map[timeline.GroupID]bool{}, map[string]bool{}
	for _, p := range view.Timeline.Current() {
		groups[p.Group] = true
	}
	for _, group := range view.Groups {
		leaders[group.Leader] = leaders[group.Leader] || groups[group.ID]
	}
	r.routers, r.stores, r.team = map[string]bool{}, map[string]int{}, nil
	for _, leads := range [...]bool{true, false} {
		for _, node := range view.Nodes {
			r.routers[node.Addr] = r.routers[node.Addr] || node.Has(cluster.Router)
			if node.Has(cluster.Store) && leaders[node.Name] == leads {
				r.stores[node.Addr] = len(r.stores)
			}
		}
	}
	if r.routers[self] && view.Format >= cluster.FormatRelays {
		r.team = teamOf(self, view.Routers(), len(groups))
	}
}

// relaysOf yields the team's members in the order in which they stand for a store. All its groups share one, so it has as many
// callers however many it leads.
func (r *roster) relaysOf(store string, group ...int) iter.Seq[string] {
	return func(yield func(string) bool) {
		size, rank := len(r.team), r.stores[store]
		if rival.Knob("old") == 1 {
			rank = group[0]
		}
		for i := range size {
			// A member that is left out has its stores spread over all the others.
			skipped := 0
			if i > 0 {
				skipped = 1 + (rank/size+i-1)%(size-1)
			}
			if !yield(r.team[(rank+skipped)%size]) {
				return
			}
		}
	}
}

// teamOf returns the addresses of those of a router's team that are up, or none if relays would not pay. In a team of n, each router
// exchanges frames with its n-1 mates twice, and with one nth of the leaders. With the leaders' own, the messages are fewest when n is
// the square root of the groups.
func teamOf(self string, routers []*cluster.Node, groups int) (team []string) {
	isSelf := func(node *cluster.Node) bool { return node.Addr == self }
	own := slices.IndexFunc(routers, isSelf)
	if own < 0 || len(routers) < crowdedRouters && groups < crowdedGroups {
		return nil
	}
	// A team lies in one zone, so that a cut between zones parts no router from its relays.
	zone := routers[own].Zone
	routers = slices.DeleteFunc(slices.Clone(routers), func(node *cluster.Node) bool { return node.Zone != zone })
	teams := max(1, int(math.Round(float64(len(routers))/math.Sqrt(float64(max(groups, 4))))))
	for i := slices.IndexFunc(routers, isSelf) % teams; i < len(routers); i += teams {
		if !routers[i].Down || isSelf(routers[i]) {
			team = append(team, routers[i].Addr)
		}
	}
	if len(team) < 2 {
		return nil
	}
	return team
}
