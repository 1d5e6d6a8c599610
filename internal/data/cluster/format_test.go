package cluster

import (
	"errors"
	"testing"
)

// test/scenarios checks, with a build of a later format, that a rise waits for every node.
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
