package editlog

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

func TestADeleteIsDoneOnlyOnEveryStoresProof(t *testing.T) {
	leader := cluster.PurgeReport{Leads: []timeline.GroupID{1}}
	for name, c := range map[string]struct {
		answers []*cluster.PurgeReport
		state   cluster.EditState
		reason  string
	}{
		"all have proved it": {[]*cluster.PurgeReport{&leader, {}}, cluster.EditDone, ""},
		"one is silent":      {[]*cluster.PurgeReport{&leader, nil}, cluster.EditPurging, "store b is away"},
		"one holds it":       {[]*cluster.PurgeReport{&leader, {Held: map[uint64]string{1: "its log"}}}, cluster.EditPurging, "its log"},
		"none leads":         {[]*cluster.PurgeReport{{}, {}}, cluster.EditPurging, "group 1 has no leader"},
		"a bucket was cut":   {[]*cluster.PurgeReport{&leader, {Cut: []uint64{1}}}, cluster.EditFailed, ""},
	} {
		r := newRig(t)
		for _, name := range []string{"a", "b", "retired"} {
			r.view.Nodes = append(r.view.Nodes, cluster.Node{Identity: cluster.Identity{Name: name, Roles: []cluster.Role{cluster.Store}}, Retired: name == "retired"})
		}
		r.view.Groups = []cluster.Group{{}, {ID: 1, Live: true}}
		r.must(deletion("cold", 0, hour, "a"))
		r.must(deletion("hot", 0, math.MaxInt64, "a"))
		round := NewRound(r.view, 800*hour)
		if len(round.Stores) != 2 || !slices.Equal(round.Asked, []uint64{1}) {
			t.Fatalf("%d stores are asked about %v", len(round.Stores), round.Asked)
		}
		changes, found := round.Conclude(c.answers)
		edits, reasons := r.view.Edits.With(changes), found.Held
		if edits.Find(1).State != c.state || !strings.Contains(reasons[1], c.reason) || !strings.Contains(reasons[2], "still hot") {
			t.Errorf("%s: the delete is %s, and the reasons are %v", name, edits.Find(1).State, reasons)
		}
	}
}
