package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAClusterIsSettledOnlyOnceItsGroupsHaveTheirNewWitness(test *testing.T) {
	play(test, witnessLayouts["no witness"], func(t *trial) {
		t.awaitRecords()
		router := t.addHost("", cluster.Router)
		for deadline := t.Elapsed() + formLimit; t.whole() != nil && t.Elapsed() < deadline; {
			t.Sleep(time.Millisecond)
		}
		for _, g := range t.routersView().Groups[1:] {
			if report := t.leading(g.ID).node.Host.Replica(g.ID).Report(); !report.Witnessed || !slices.Contains(report.Witnesses, router.Name) {
				t.Fail(fmt.Errorf("%s has no record at its new witness", g.Name()))
			}
		}
	})
}
