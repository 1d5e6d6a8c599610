package cluster

import (
	"fmt"
	"maps"
	"slices"
)

// Fragility names a zone whose loss would take a group's majority, given the nodes that are down already, or returns "".
// If all nodes are in one zone, each counts as a zone.
func (v *View) Fragility() string {
	zoned := slices.ContainsFunc(v.Nodes, func(n Node) bool { return !n.Retiring && n.Zone != v.Nodes[0].Zone })
	stopped := map[string][]string{}
	for i := range v.Groups {
		g, living, inZone := &v.Groups[i], 0, map[string]int{}
		members := g.Staying()
		for _, m := range members {
			if n := v.Node(m.Node); !n.Down && zoned {
				inZone[fmt.Sprintf("zone %q", n.Zone)]++
				living++
			} else if !n.Down {
				inZone["node "+n.Name]++
				living++
			}
		}
		for zone, lost := range inZone {
			if 2*living > len(members) && 2*(living-lost) <= len(members) {
				stopped[zone] = append(stopped[zone], g.Name())
			}
		}
	}
	if len(stopped) == 0 {
		return ""
	}
	worst := slices.MaxFunc(slices.Sorted(maps.Keys(stopped)), func(a, b string) int { return len(stopped[a]) - len(stopped[b]) })
	text := fmt.Sprintf("The loss of %s would take the majority of %s", worst, stopped[worst][0])
	if more := len(stopped[worst]) - 1; more > 0 {
		text += fmt.Sprintf(" and %d more", more)
	}
	return text + "."
}
