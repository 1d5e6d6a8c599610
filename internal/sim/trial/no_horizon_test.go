package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// There are more groups than one router probes.
func TestEachRouterNamesEveryGroupThatItHasNoHorizonFor(test *testing.T) {
	play(test, append(controlApart(30), nodes(4, cluster.Router)...), func(t *trial) {
		for _, h := range t.with(cluster.Control) {
			t.takeDown(h, false)
		}
		t.Sleep(6 * time.Second)
		t.takeDown(t.with(cluster.Store)[14], false)
		t.Sleep(20 * time.Second)
		for _, h := range t.with(cluster.Router) {
			if problems := h.node.Probe.Problems(); !slices.ContainsFunc(problems, func(p cluster.Problem) bool { return p.Kind == "no_horizon" }) {
				t.Fail(fmt.Errorf("%s has the problems %v", h.Name, problems))
			}
		}
	})
}
