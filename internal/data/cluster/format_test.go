package cluster

import (
	"errors"
	"testing"
)

func TestTheFormatWaitsForEveryNodeThatIsNotRetired(t *testing.T) {
	const next = NewestFormat + 1
	view := EmptyView()
	view.Nodes = []Node{{Identity: Identity{Name: "new", Format: next}}, {Identity: Identity{Name: "old", Format: NewestFormat}, Down: true}}
	view.Groups = []Group{{Members: []Member{{Node: "old"}}}}
	for _, step := range []struct {
		when   string
		change func()
		want   Format
	}{
		{"an old node is down", func() {}, NewestFormat},
		{"it is retiring", func() { view.Nodes[1].Retiring = true }, NewestFormat},
		{"it is retired", func() { view.Groups[0].Members = nil }, next},
	} {
		step.change()
		if got := view.commonFormat(next); got != step.want {
			t.Errorf("while %s, the format is %d", step.when, got)
		}
	}
}

func TestWhatEarlierReleasesStoredHasTheBaseFormat(t *testing.T) {
	for format := range BaseFormat {
		stored := EmptyView()
		stored.Cluster, stored.Revision, stored.Format = "x", 1, format
		stored.Nodes = []Node{{Identity: Identity{Name: "away", Format: format}, Revision: 1, Down: true}}
		view, err := EmptyView().With(stored.Since(Position{}))
		if err != nil || view.Format != BaseFormat || view.CommonFormat() != BaseFormat {
			t.Errorf("format %d loads as %+v: %v", format, view, err)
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
