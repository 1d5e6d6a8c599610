package control

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestACheckpointKeepsThePiecesOfATimeline(t *testing.T) {
	m := &machine{}
	m.view.Store(cluster.EmptyView())
	first := timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}}
	piece, _ := encode(entry{Piece: &cluster.Piece{Schemes: []timeline.Scheme{first}}})
	for range 2 { // A request may be repeated.
		if refusal, _, err := m.Apply(piece); err != nil || refusal != nil {
			t.Fatal(err, string(refusal))
		}
	}
	encoded, _, err := m.Freeze().Write()
	var saved state
	if err != nil || decode(encoded, &saved) != nil || saved.Staged == nil {
		t.Fatalf("the checkpoint is %s: %v", encoded, err)
	}
	again := &machine{}
	if err := again.stage(saved.Staged); err != nil || again.staged.Load().Hash() != m.staged.Load().Hash() || m.view.Load().Formed() {
		t.Errorf("the pieces come back as %+v: %v", again.stagedPiece(), err)
	}
}
