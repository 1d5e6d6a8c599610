package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A band says how far a resource's load may stray from its fair share, as multiples of that share. The
// autopilot wakes outside the outer pair and stops inside the inner pair, and the gap keeps it from flapping.
type band struct {
	tooLow, low, high, tooHigh float64
}

var (
	storeBand = band{0.70, 0.85, 1.08, 1.17}
	// One task applies each group's log, so the groups must be even too. If every store holds every
	// group, only the groups need balancing. Otherwise the stores come first.
	onlyGroupsBand = band{0, 0, 1.12, 1.25}
	groupBand      = band{0, 0, 1.35, 1.70}
)

// groupImportance is what a group's own imbalance counts for, beside a store's.
const groupImportance = 0.1

// A resource is something whose load the autopilot balances: a store, or the task that applies a group's log.
type resource struct {
	band
	store      string // empty for a group's task
	importance float64
	weight     float64 // a store's fair share, as a part of an equal one
	load, fair float64 // points a second
	chance     float64 // how far the load may swing with no change in the fleet
	groups     []*group
	closed     bool    // it may be given no more load
	before     float64 // its load before the draft
}

func (r *resource) ratio() float64 { return r.load / r.fair }

// astray reports whether the load lies outside the inner band.
func (r *resource) astray() bool { return r.ratio() > r.high || r.ratio() < r.low }

// alarming reports whether the load lies outside the outer band, by more than chance would explain.
func (r *resource) alarming() bool {
	return r.load > max(r.tooHigh*r.fair, r.high*r.fair+r.chance) || r.load < min(r.tooLow*r.fair, r.low*r.fair-r.chance)
}

// A group is a replica group in a layout, to which pieces can be assigned.
type group struct {
	id      timeline.GroupID
	usable  bool        // it can take writes
	whole   bool        // none of its members is missing
	sound   bool        // it is whole, and none of its stores is full, in its disk or its table of meters
	surplus bool        // it is outside the front: the cluster does better if it takes no points
	uses    []*resource // its own task, then its stores
	pieces  []*piece
}

func (g *group) task() *resource     { return g.uses[0] }
func (g *group) stores() []*resource { return g.uses[1:] }

func (g *group) on(store string) bool {
	return slices.ContainsFunc(g.stores(), func(r *resource) bool { return r.store == store })
}

// open reports whether every store of g may be given more load.
func (g *group) open() bool {
	return !slices.ContainsFunc(g.stores(), func(r *resource) bool { return r.closed })
}

// mayTake reports whether load may move to g from another group.
func (g *group) mayTake(from *group) bool {
	return !g.surplus && !slices.ContainsFunc(g.stores(), func(r *resource) bool { return r.closed && !slices.Contains(from.uses, r) })
}

func (g *group) add(rate float64) {
	for _, r := range g.uses {
		r.load += rate
	}
}

// price is what one more point a second on g adds to the imbalance, which is the sum over all resources of
// importance × load² ÷ fair ÷ 2.
func (g *group) price() float64 {
	sum := 0.0
	for _, r := range g.uses {
		sum += r.importance * r.ratio()
	}
	return sum
}

// bestShift returns the load whose move from g to other lowers the imbalance most, and by how much.
func (g *group) bestShift(other *group) (rate, gain float64) {
	stiffness := 0.0
	g.differences(other, func(r *resource, _ float64) { stiffness += r.importance / r.fair })
	gap := g.price() - other.price()
	if gap <= 0 {
		return 0, 0
	}
	return gap / stiffness, gap * gap / stiffness / 2
}

// differences visits the resources that a move from g to other changes, with the sign of the change.
func (g *group) differences(other *group, visit func(r *resource, sign float64)) {
	for _, r := range g.uses {
		if !slices.Contains(other.uses, r) {
			visit(r, -1)
		}
	}
	for _, r := range other.uses {
		if !slices.Contains(g.uses, r) {
			visit(r, 1)
		}
	}
}

// addGroups gives the layout its groups and resources. A store that is down still counts, since a group
// that is short of a member must not look cheap.
func (l *layout) addGroups() {
	stores := map[string]*resource{}
	l.groups = make([]*group, len(l.view.Groups))
	for _, record := range dataGroups(l.view) {
		g := &group{id: record.ID, usable: l.planner.usable(l.view, &record), whole: whole(l.view, &record)}
		g.uses = []*resource{{band: groupBand, importance: groupImportance, fair: 1, groups: []*group{g}}}
		if l.groups[g.id] = g; !g.usable {
			continue
		}
		l.usable, g.sound = append(l.usable, g), g.whole
		for _, m := range record.Staying() {
			if stores[m.Node] == nil {
				stores[m.Node] = l.newStore(l.view.Node(m.Node))
				l.stores = append(l.stores, stores[m.Node])
			}
			stores[m.Node].groups = append(stores[m.Node].groups, g)
			g.uses, g.sound = append(g.uses, stores[m.Node]), g.sound && !l.view.Node(m.Node).Full && !l.planner.fullOfMeters(l.view.Node(m.Node))
		}
	}
}

// newStore returns a store's resource.
func (l *layout) newStore(node *cluster.Node) *resource {
	r := &resource{band: storeBand, store: node.Name, importance: 1, weight: 1 - peek(l.planner.nodes, node.Name).shed}
	if r.closed = !node.Serves() || node.Full || l.planner.fullOfMeters(node) || l.planner.tight(node.Name) || l.planner.untried(node.Name); r.closed {
		r.tooLow, r.low = 0, 0
	}
	if node.Full {
		r.weight = 1 - maxShed
	}
	return r
}

// shareOut sets the fair shares, and lists the resources of the front.
func (l *layout) shareOut() {
	l.resources = slices.DeleteFunc(slices.Clone(l.stores), func(store *resource) bool { return l.narrow && countNeeded(store.groups) == 0 })
	sum, replicas, groups := 0.0, l.view.Settings.Replicas, float64(max(countNeeded(l.usable), 1))
	for _, store := range l.resources {
		sum += store.weight
	}
	for _, store := range l.stores {
		store.fair = store.weight * max(l.total, 1) * float64(replicas) / cmp.Or(sum, 1)
	}
	everywhere := len(l.stores) <= replicas
	for _, g := range l.usable {
		task := g.task()
		task.fair = max(l.total, 1) / groups
		if everywhere {
			task.band = onlyGroupsBand
		} else {
			// A store with few groups can get its share only if those groups carry more than the others.
			for _, store := range g.stores() {
				task.fair = max(task.fair, store.fair/float64(max(countNeeded(store.groups), 1)))
			}
		}
		if needed(g) || !l.narrow {
			l.resources = append(l.resources, task)
		}
	}
	groupSwing := l.planner.unrest.level() * l.total / groups
	for _, r := range l.resources {
		r.chance = 3 * max(math.Sqrt(r.fair/surgeSeconds), groupSwing*math.Sqrt(float64(max(countNeeded(r.groups), 1))))
	}
}

func countNeeded(groups []*group) (count int) {
	for _, g := range groups {
		count += oneIf(needed(g))
	}
	return count
}
