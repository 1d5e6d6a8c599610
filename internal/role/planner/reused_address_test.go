package planner

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAStoreAtARetiredOnesAddressIsFoundUnreachable(t *testing.T) {
	f := steadyFarm(t, 12, 0.7)
	retired := cluster.Identity{Name: "s9999", Addr: "s0004", Roles: []cluster.Role{cluster.Store}}
	f.view.Nodes = append(f.view.Nodes, cluster.Node{Identity: retired, Down: true, Retiring: true, Retired: true})
	f.silent = []string{"s0004"}
	f.until(5*time.Second, "it hands over", func() bool { return f.census().leads["s0004"] == 0 })
}
