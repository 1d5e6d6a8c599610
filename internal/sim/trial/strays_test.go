package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// litter gives each folder of the bucket a marker, as consoles do, and each empty object a copy. It adds format 4's note of a move.
func (t *trial) litter() {
	strays := []string{"wattshed-left-" + t.routersView().Cluster + "-1f-9c0ffee"}
	for name, content := range contentsOf(t.cold.Objects) {
		if len(content) == 0 {
			strays = append(strays, name+".bak")
		}
		for i, letter := range name {
			if letter == '/' {
				strays = append(strays, name[:i+1])
			}
		}
	}
	for _, name := range strays {
		t.check("the bucket", t.cold.Objects.Put(name, strings.NewReader(""), 0))
	}
}

func TestStraysInTheBucketLeaveItAWitness(test *testing.T) {
	play(test, threeBareNodes, func(t *trial) {
		t.awaitColdWitness(true)
		t.litter()
		t.requireNoRefusal(15 * time.Second)
		t.cutPowerAndKill(t.hosts[2])
	})
}

func TestStraysInTheBucketHoldUpNoStoreThatStartsWithoutControl(test *testing.T) {
	playApart(test, func(a *apart) {
		a.check(a.back.Name, a.move(a.back, a.meter))
		a.Sleep(20 * time.Second)
		a.litter()
		a.lose(a.with(cluster.Control)...)
		a.restart(slices.Concat(a.with(cluster.Store), a.with(cluster.Router)), time.Second)
		a.Sleep(2 * a.settings.Reach())
		a.await("serving", 20*time.Second, a.serveAll)
	})
}
