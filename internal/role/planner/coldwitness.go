package planner

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// coldStandIn decides whether the cold store is one of a group's witnesses. A failover may then wait for it, so it is one only where it
// is needed, and while it works.
type coldStandIn struct {
	pool  *witnessPool
	view  *cluster.View
	able  Able
	group *cluster.Group
}

// complete returns the group's list, given the nodes that were chosen for it.
func (c coldStandIn) complete(nodes []string) []string {
	size := len(c.group.Staying())
	if size < 3 {
		return nodes
	}
	if len(nodes) == 0 && slices.ContainsFunc(c.group.Members, c.isDown) {
		// Only a replica that starts needs the cold store then, and no election does, so one way to it is enough.
		if list := c.besideMembers(); len(c.ways(list)) > 0 {
			return list
		}
		return nodes
	}
	failsWithIt := func(m cluster.Member) bool { return c.view.ColdStoreFailsWith(c.view.Node(m.Node)) }
	outside := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return isMember(c.group, name) })
	if c.view.Format < cluster.FormatBucketWitness || !c.lacksProof(nodes, outside) || slices.ContainsFunc(c.group.Members, failsWithIt) {
		return nodes
	}
	// A lone node outside is left out, since a proof would need it too.
	list := []string{c.able.Cold}
	if len(outside) == 2 {
		list = slices.Sorted(slices.Values(append(outside, c.able.Cold)))
	} else if size > 3 {
		list = c.besideMembers()
	}
	if !c.alwaysReaches(list) {
		return nodes
	}
	return list
}

func (c coldStandIn) isDown(m cluster.Member) bool { return c.view.Node(m.Node).Down }

// lacksProof reports whether the group, on some nodes as witnesses, would wait after a power cut that leaves it a majority.
// A proof needs more than half of a list, and no member counts its own node.
func (c coldStandIn) lacksProof(nodes, outside []string) bool {
	size := len(c.group.Staying())
	mayGoDark := func(name string) bool { return c.pool.outlivesZone(c.group, c.pool.byName[name].Zone) }
	outvoted := size >= 5 && 2*(size/2+len(outside)) <= len(nodes)
	return len(outside) == 0 || len(outside) < witnessesPerGroup && (outvoted || slices.ContainsFunc(outside, mayGoDark))
}

// besideMembers returns a list of the members that are up and the cold store. That is on it as often as it takes to give each member of a bare
// majority a proof, which is twice in a whole group of five or seven. The members store a record without it after the loss of any one.
func (c coldStandIn) besideMembers() []string {
	var list []string
	for _, m := range c.group.Staying() {
		if !c.isDown(m) {
			list = append(list, m.Node)
		}
	}
	slices.Sort(list)
	list = slices.Compact(list)
	size := len(c.group.Staying())
	twice := size > 3 && size%2 == 1 && len(list) == size
	list = append(list, slices.Repeat([]string{c.able.Cold}, 1+oneIf(twice))...)
	slices.Sort(list)
	return list
}

// ways returns the stores, among the members and a list's nodes, through which the group reaches the cold store.
// Before detours each member needs its own.
func (c coldStandIn) ways(list []string) []string {
	var nodes []string
	for _, m := range c.group.Members {
		if c.view.Format < cluster.FormatColdDetours && (!c.view.HasColdKey(m.Node) || c.able.MissesCold(m.Node)) {
			return nil
		}
		nodes = append(nodes, m.Node)
	}
	nodes = slices.Compact(slices.Sorted(slices.Values(append(nodes, list...))))
	return slices.DeleteFunc(nodes, func(name string) bool {
		return !c.view.HasColdKey(name) || c.view.Node(name).Down || c.able.MissesCold(name)
	})
}

// alwaysReaches reports whether the group keeps a way to the cold store after any loss of members, or of a zone, that leaves it a majority.
func (c coldStandIn) alwaysReaches(list []string) bool {
	ways, size := c.ways(list), len(c.group.Staying())
	mayFail := (size - 1) / 2
	for _, m := range c.group.Staying() {
		mayFail -= oneIf(c.isDown(m))
	}
	if len(ways) == 0 || len(ways) <= mayFail && !slices.ContainsFunc(ways, func(name string) bool { return !isMember(c.group, name) }) {
		return false
	}
	zone := c.view.Node(ways[0]).Zone
	return !c.pool.outlivesZone(c.group, zone) || slices.ContainsFunc(ways, func(name string) bool { return c.view.Node(name).Zone != zone })
}
