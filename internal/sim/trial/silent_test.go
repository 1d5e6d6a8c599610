package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAReadWaitsLongForOnlyOneOfSeveralSilentStores(test *testing.T) {
	for _, replicas := range []int{5, 7} {
		for place := range replicas/2 + 2 {
			play(test, controlApart(replicas), func(t *trial) {
				router, g, leader := t.with(cluster.Router)[0], t.groupOf(t.meters[0]), t.leaderOf(t.meters[0])
				t.await("taking writes", recoveryLimit, t.writeEverywhere)
				others := slices.DeleteFunc(t.membersOf(g), func(h *host) bool { return h == leader })
				for _, h := range append(others[place:][:replicas/2-1], leader) {
					h.process.Pause()
				}
				began, sel := t.Elapsed(), everything()
				sel.To = t.Now()
				t.check(router.Name, t.ask(router, func() error { return t.read(router, sel, false) }))
				if took := t.Elapsed() - began; took > 4500*time.Millisecond {
					t.Fail(fmt.Errorf("with %d replicas, the read took %v", replicas, took))
				}
			}, func(s *cluster.Settings) { s.Replicas = replicas })
		}
	}
}
