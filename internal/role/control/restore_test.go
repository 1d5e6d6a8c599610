package control

import (
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func TestARestoreByAnEarlierReleasesCommandIsRefused(t *testing.T) {
	view := &cluster.View{Format: cluster.NewestFormat, Groups: make([]cluster.Group, 1)}
	for _, format := range []cluster.Format{0, cluster.NewestFormat - 1, cluster.NewestFormat} {
		err := checkRestore(view, &cluster.Restore{Portrait: &cluster.Portrait{Groups: 2}, Version: 1, Format: format})
		if (err == nil) != (format == cluster.NewestFormat) {
			t.Errorf("a command of format %d gets %v", format, err)
		}
	}
}

func TestARestoreOntoANodeOfAnEarlierReleaseIsRefused(t *testing.T) {
	restore := &cluster.Restore{Portrait: &cluster.Portrait{Groups: 2}, Version: 1, Format: cluster.NewestFormat}
	view := &cluster.View{Format: cluster.NewestFormat - 1, Groups: make([]cluster.Group, 1)}
	view.Nodes = []cluster.Node{{Identity: cluster.Identity{Name: "standby", Format: view.Format}}}
	if err := checkRestore(view, restore); rpc.CodeOf(err) != rpc.Conflict || !strings.Contains(err.Error(), "upgrade node standby") {
		t.Errorf("with an old node it gets %v", err)
	}
	view.Nodes[0].Format++
	if err := checkRestore(view, restore); rpc.CodeOf(err) != rpc.Failed {
		t.Errorf("while an old node could still join it gets %v", err)
	}
}
