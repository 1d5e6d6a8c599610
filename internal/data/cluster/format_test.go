package cluster

import (
	"errors"
	"testing"
)

func TestTheFormatWaitsForEveryNodeThatIsNotRetired(t *testing.T) {
	view := EmptyView()
	view.Nodes = []Node{{Identity: Identity{Name: "new", Format: NewestFormat}}, {Identity: Identity{Name: "old"}, Down: true}}
	view.Groups = []Group{{Members: []Member{{Node: "old"}}}}
	for _, step := range []struct {
		when   string
		change func()
		want   Format
	}{
		{"an old node is down", func() {}, 0},
		{"it is retiring", func() { view.Nodes[1].Retiring = true }, 0},
		{"it is retired", func() { view.Groups[0].Members = nil }, NewestFormat},
	} {
		step.change()
		if view.CommonFormat() != step.want {
			t.Errorf("while %s, the format is %d", step.when, view.CommonFormat())
		}
	}
}

func TestAViewOfANewerFormatIsRefused(t *testing.T) {
	newer := EmptyView()
	newer.Cluster, newer.Revision, newer.Format = "x", 1, NewestFormat+1
	if _, err := EmptyView().With(newer.Since(Position{})); !errors.Is(err, ErrTooOld) {
		t.Errorf("got %v", err)
	}
}
