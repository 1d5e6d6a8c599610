package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// hasState returns nil if control's status gives a node that state.
func (t *trial) hasState(via, h *host, want cluster.State) error {
	return t.ask(via, func() error {
		status, err := via.node.Agent.Status()
		if err == nil && !slices.ContainsFunc(status.Nodes, func(n cluster.NodeStatus) bool { return n.Name == h.Name && n.State == want }) {
			err = fmt.Errorf("%s is not %s: %+v", h.Name, want, status.Nodes)
		}
		return err
	})
}

func TestARetiredNameReturnsOnlyByCommand(test *testing.T) {
	for name, c := range map[string]struct {
		role   cluster.Role
		change func(d *sim.Disk, earlier sim.Image)
	}{
		"a store on an old disk":   {cluster.Store, (*sim.Disk).Restore},
		"a store on an empty disk": {cluster.Store, func(d *sim.Disk, _ sim.Image) { d.Wipe() }},
		"a router":                 {cluster.Router, func(*sim.Disk, sim.Image) {}},
	} {
		test.Run(name, func(test *testing.T) {
			play(test, slices.Concat(controlApart(4), nodes(1, cluster.Router)), func(t *trial) {
				h, via := t.with(c.role)[1], t.with(cluster.Router)[0]
				earlier := h.machine.Disk.Copy()
				t.requireNoRefusal(3 * time.Second)
				t.retire(h)
				t.await("retiring", recoveryLimit, func() error { return t.hasState(via, h, cluster.Retired) })
				t.takeDown(h, true)
				c.change(h.machine.Disk, earlier)
				t.Sleep(10 * time.Second)
				h.keptDown--
				t.Sleep(30 * time.Second)
				t.check("control", t.hasState(via, h, cluster.Retired))
				t.check("control", t.ask(via, func() error { return via.node.Agent.Reinstate(h.Name) }))
				t.await("serving again", recoveryLimit, func() error { return t.hasState(via, h, cluster.Up) })
			})
		})
	}
}
