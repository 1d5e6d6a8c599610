package cluster

import "testing"

func TestFragilityNamesAZoneThatHasAMajority(t *testing.T) {
	for _, c := range []struct{ zones, down, want string }{
		{"abc", "", ""},
		{"aaa", "", ""},
		{"aab", "", `The loss of zone "a" would take the majority of control and 1 more.`},
		{"abc", "x", `The loss of zone "b" would take the majority of control and 1 more.`},
		{"aaa", "x", "The loss of node y would take the majority of control and 1 more."},
	} {
		view := &View{Groups: []Group{{}, {ID: 1}}}
		for i, name := range []string{"x", "y", "z"} {
			view.Nodes = append(view.Nodes, Node{Identity: Identity{Name: name, Zone: c.zones[i : i+1]}, Down: name == c.down})
			for g := range view.Groups {
				view.Groups[g].Members = append(view.Groups[g].Members, Member{Node: name})
			}
		}
		if got := view.Fragility(); got != c.want {
			t.Errorf("with the zones %s and %q down: %q", c.zones, c.down, got)
		}
	}
}
