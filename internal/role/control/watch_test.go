package control

import (
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestControlIsStrandedOnceAllAreThereAndOneHasSetAReplicaAside(t *testing.T) {
	g := cluster.Group{Members: []cluster.Member{{Node: "a", Replica: 4}, {Node: "b", Replica: 5}, {Node: "c", Replica: 3}}}
	bare := func(name string, aside ...uint64) founder {
		return founder{Identity: cluster.Identity{Name: name}, Aside: aside}
	}
	last := bare("c")
	last.Running = cluster.ReplicaReport{Replica: 3, LastIndex: 9, Voters: []uint64{1, 2, 3}}
	for name, c := range map[string]struct {
		founders []founder
		want     bool
	}{
		"one has dropped its earlier replica": {[]founder{bare("a"), bare("b", 2), last}, true},
		"two have nothing":                    {[]founder{bare("a"), bare("b"), last}, false},
		"one is away":                         {[]founder{bare("b", 2), last}, false},
	} {
		if got := stranded(g, c.founders); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
