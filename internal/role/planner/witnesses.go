package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

const (
	// witnessesPerGroup is the fewest witnesses of which any one may fail.
	witnessesPerGroup = 3
	// maxWitnessChanges bounds the groups in one update, which every node must fetch, when a whole zone fails or returns.
	maxWitnessChanges = 64
	// After a full update, lists whose witnesses all work are left as they are for improvementPause. A zone that returns has its
	// replicas to catch up first.
	improvementPause = 4 * time.Second
)

// WitnessChange gives a group another list of witnesses.
type WitnessChange struct {
	Group     timeline.GroupID
	Witnesses []string // in order of name
}

// Able says who can be a witness, by the nodes' reports.
type Able struct {
	Failing func(node string) bool // it cannot write its witness files
	// Cold is the cold store's name as a witness, or "" if it cannot be one. MissesCold reports whether a store cannot use it.
	Cold       string
	MissesCold func(node string) bool
}

// Witnesses returns the lists that should change.
//
// A group with three members or more gets up to three witnesses among the nodes outside it, in distinct zones where it can.
// A group stops if a member fails together with most of its witnesses. So no two of them are in a member's zone, nor, where there is
// a choice, in another group of a member's. Of two witnesses either may fail while the members run, but a proof needs both.
// A node that is away is left out even if none can take its place, since a group does better with fewer witnesses than with dead ones.
//
// Where those nodes could prove nothing after a power cut that leaves the group a majority, the cold store stands in: see coldwitness.go.
func Witnesses(view *cluster.View, able Able) []WitnessChange {
	return witnessChanges(newWitnessPool(view, able), view, able, func(*cluster.Group) bool { return false })
}

// WitnessesDue returns those of the changes from Witnesses that should be made now.
//
// A zone's outage costs every group a witness, and its return would change every list back. Every node fetches each of those changes,
// just when all are busiest. So in a large cluster a list that still has a quorum is left as it is until the outage has lasted the
// repair delay, and then changes at the pace of an improvement. Control and a narrow front are few groups, and do not wait.
func (p *Planner) WitnessesDue(view *cluster.View, able Able, now time.Duration) []WitnessChange {
	pool, hit := newWitnessPool(view, able), 0
	for i := range view.Groups {
		hit += oneIf(pool.lacksOne(&view.Groups[i]))
	}
	p.witnessOutage.note(now, hit > maxWitnessChanges)
	brief := p.witnessOutage.on && !p.witnessOutage.lasted(RepairDelay(&view.Settings))
	changes := witnessChanges(pool, view, able, func(g *cluster.Group) bool {
		vital := g.ID == cluster.ControlGroup || p.front.narrow && peek(p.groups, g.ID).inFront.on
		bearable := pool.works(g) || p.witnessOutage.on && !vital && pool.lacksOne(g)
		return bearable && (brief || now < p.improveAt)
	})
	if len(changes) == maxWitnessChanges {
		p.improveAt = now + improvementPause
	}
	return changes
}

func newWitnessPool(view *cluster.View, able Able) *witnessPool {
	pool := &witnessPool{duties: map[string]int{}, byName: map[string]*cluster.Node{}, zones: map[string]bool{}, seats: map[string][]*cluster.Group{}}
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Serves() && !n.Retiring && !view.InMaintenance(n) && !able.Failing(n.Name) {
			pool.nodes, pool.byName[n.Name], pool.zones[n.Zone] = append(pool.nodes, n), n, true
		}
	}
	for i, g := range view.Groups {
		pool.book(g.Witnesses, 1)
		for _, m := range g.Members {
			pool.seats[m.Node] = append(pool.seats[m.Node], &view.Groups[i])
		}
	}
	return pool
}

func witnessChanges(pool *witnessPool, view *cluster.View, able Able, mayWait func(*cluster.Group) bool) (changes []WitnessChange) {
	for i := 0; i < len(view.Groups) && len(changes) < maxWitnessChanges; i++ {
		g := &view.Groups[i]
		if mayWait(g) || pool.isIdeal(g) {
			continue
		}
		pool.book(g.Witnesses, -1)
		chosen := pool.choose(g)
		if able.Cold != "" {
			chosen = coldStandIn{pool, view, able, g}.complete(chosen)
		}
		pool.book(chosen, 1)
		if !slices.Equal(chosen, g.Witnesses) {
			changes = append(changes, WitnessChange{g.ID, chosen})
		}
	}
	return changes
}

// witnessPool is the nodes that can be witnesses now.
type witnessPool struct {
	nodes  []*cluster.Node
	byName map[string]*cluster.Node
	zones  map[string]bool
	duties map[string]int              // for how many groups each node is a witness
	seats  map[string][]*cluster.Group // the groups of which each node is a member
}

// outlives reports whether the loss of some nodes would cost a group a member, and leave it a majority.
func (p *witnessPool) outlives(g *cluster.Group, lost func(*cluster.Node) bool) bool {
	members, hit, left := g.Staying(), 0, 0
	for _, m := range members {
		if n := p.byName[m.Node]; n != nil && lost(n) {
			hit++
		} else if n != nil {
			left++
		}
	}
	return hit > 0 && 2*left > len(members)
}

func (p *witnessPool) outlivesZone(g *cluster.Group, zone string) bool {
	return p.outlives(g, func(n *cluster.Node) bool { return n.Zone == zone })
}

// shareGroup reports whether a node and another of some witnesses are members of a group that g should outlive.
func (p *witnessPool) shareGroup(g *cluster.Group, node string, witnesses []string) bool {
	return slices.ContainsFunc(p.seats[node], func(other *cluster.Group) bool {
		return slices.ContainsFunc(witnesses, func(w string) bool { return w != node && isMember(other, w) }) &&
			p.outlives(g, func(n *cluster.Node) bool { return isMember(other, n.Name) })
	})
}

func (p *witnessPool) book(names []string, change int) {
	for _, name := range names {
		p.duties[name] += change
	}
}

// works reports whether a group has two witnesses or more, and all of them can serve.
func (p *witnessPool) works(g *cluster.Group) bool {
	return len(g.Witnesses) > 1 && !slices.ContainsFunc(g.Witnesses, func(name string) bool { return p.byName[name] == nil || isMember(g, name) })
}

// lacksOne reports whether a group has a full list of witnesses, of which just one cannot serve. The others are a quorum for any purpose.
func (p *witnessPool) lacksOne(g *cluster.Group) bool {
	serving := 0
	for _, name := range g.Witnesses {
		serving += oneIf(p.byName[name] != nil && !isMember(g, name))
	}
	return len(g.Witnesses) == witnessesPerGroup && serving == witnessesPerGroup-1
}

// isIdeal reports whether no list could be better than the group's. It spares a large cluster a search for each group.
func (p *witnessPool) isIdeal(g *cluster.Group) bool {
	zones := map[string]bool{}
	for _, name := range g.Witnesses {
		n := p.byName[name]
		if n == nil || !n.Has(cluster.Store) || isMember(g, name) || p.shareGroup(g, name, g.Witnesses) || zones[n.Zone] && p.outlivesZone(g, n.Zone) {
			return false
		}
		zones[n.Zone] = true
	}
	return len(g.Witnesses) == witnessesPerGroup && len(g.Staying()) >= witnessesPerGroup && len(zones) == min(witnessesPerGroup, len(p.zones))
}

func (p *witnessPool) choose(g *cluster.Group) (chosen []string) {
	size := len(g.Staying())
	if size < 3 {
		return nil // it cannot go on without a member anyway
	}
	outside := slices.DeleteFunc(slices.Clone(p.nodes), func(n *cluster.Node) bool { return isMember(g, n.Name) })
	chosen = p.spread(g, outside)
	// With too few nodes outside the group, members serve as witnesses too, though none counts its own
	// node. In a group of five or more they all do. A witness that is joining the group stays one for
	// the other members while it copies its replica. And if the only witness is in a member's zone, the
	// members in the other zones do.
	short, lone := len(chosen) < witnessesPerGroup, p.byName[cmp.Or(chosen...)]
	exposed := len(chosen) == 1 && p.outlivesZone(g, lone.Zone)
	for _, m := range g.Members {
		name, n := m.Node, p.byName[m.Node]
		joining := size < len(g.Members) && slices.Contains(g.Witnesses, name)
		if short && n != nil && (size >= 5 || joining || exposed && n.Zone != lone.Zone) {
			chosen = append(chosen, name)
		}
	}
	slices.Sort(chosen)
	return slices.Compact(chosen)
}

// spread picks a group's witnesses among some nodes.
func (p *witnessPool) spread(g *cluster.Group, candidates []*cluster.Node) (chosen []string) {
	inZone := map[string]int{}
	hasOthers := slices.ContainsFunc(candidates, func(n *cluster.Node) bool { return witnessRank(n) != controlOnly })
	for len(chosen) < witnessesPerGroup && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b *cluster.Node) int {
			return cmp.Or(
				inZone[a.Zone]-inZone[b.Zone],
				oneIf(p.shareGroup(g, a.Name, chosen))-oneIf(p.shareGroup(g, b.Name, chosen)),
				witnessRank(a)-witnessRank(b),
				oneIf(slices.Contains(g.Witnesses, b.Name))-oneIf(slices.Contains(g.Witnesses, a.Name)),
				p.duties[a.Name]-p.duties[b.Name],
			)
		})
		chosen, inZone[best.Zone] = append(chosen, best.Name), inZone[best.Zone]+1
		// Control's nodes may fail together, so only one of them is chosen if there are
		// other nodes.
		mixed := slices.ContainsFunc(chosen, func(name string) bool { return witnessRank(p.byName[name]) == controlOnly }) && hasOthers
		zoneTaken := p.outlivesZone(g, best.Zone)
		// A further witness must not spoil a sound pair. One that a zone's loss would break is not sound, since a proof needs both.
		sound := len(chosen) > 1 && !p.shareGroup(g, best.Name, chosen) &&
			!slices.ContainsFunc(chosen, func(name string) bool { return p.outlivesZone(g, p.byName[name].Zone) })
		candidates = slices.DeleteFunc(candidates, func(n *cluster.Node) bool {
			return n == best || mixed && witnessRank(n) == controlOnly || zoneTaken && n.Zone == best.Zone || sound && p.shareGroup(g, n.Name, chosen)
		})
	}
	return chosen
}

const controlOnly = 2

// witnessRank puts stores first, since their disks are made to last, and nodes with only the control role last, since
// the groups must go on while all of control is down.
func witnessRank(n *cluster.Node) int {
	switch {
	case n.Has(cluster.Store):
		return 0
	case n.Has(cluster.Router):
		return 1
	}
	return controlOnly
}

func isMember(g *cluster.Group, node string) bool {
	return slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return m.Node == node })
}
