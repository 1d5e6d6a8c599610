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
		if list := c.besideMembers(nil); len(c.ways(list)) > 0 {
			return list
		}
		return nodes
	}
	failsWithIt := func(m cluster.Member) bool { return c.view.ColdStoreFailsWith(c.view.Node(m.Node)) }
	outside := slices.DeleteFunc(slices.Clone(nodes), func(name string) bool { return isMember(c.group, name) })
	if c.view.Format < cluster.FormatBucketWitness || !c.lacksProof(nodes, outside) || slices.ContainsFunc(c.group.Members, failsWithIt) {
		return nodes
	}
	list := c.besideMembers(outside)
	if size == 3 || len(slices.Compact(slices.Clone(list))) < len(list) {
		// Some loss then needs the cold store anyway. A lone node outside is left out, since a proof would need it too.
		if len(outside) == 2 {
			list = slices.Sorted(slices.Values(append(outside, c.able.Cold)))
		} else if size == 3 {
			list = []string{c.able.Cold}
		}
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

// besideMembers returns a list of the members that are up and the cold store, on which each member of a bare majority has a proof.
//
// A whole group of five or seven needs one entry more. That is a node outside if one would outlive the loss of a whole minority, and no
// record then needs the cold store. Otherwise it is the cold store again, which the group needs once it is down to a bare majority.
func (c coldStandIn) besideMembers(outside []string) []string {
	members, list := c.group.Staying(), []string{c.able.Cold}
	for _, m := range members {
		if !c.isDown(m) && !slices.Contains(list, m.Node) {
			list = append(list, m.Node)
		}
	}
	if size := len(members); size > 3 && size%2 == 1 && len(list) > size {
		spared := slices.IndexFunc(outside, func(name string) bool {
			beside := 0
			for _, m := range members {
				beside += oneIf(c.view.Node(m.Node).Zone == c.view.Node(name).Zone)
			}
			return beside != size/2
		})
		if list = append(list, c.able.Cold); spared >= 0 {
			list[len(list)-1] = outside[spared]
		}
	}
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
