package trial

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAPowerCutThatKillsOneOfThreeBareNodesNeedsNoOperator(test *testing.T) {
	for _, dead := range []int{1, 2} {
		play(test, threeBareNodes, func(t *trial) {
			t.awaitColdWitness(true)
			t.requireNoRefusal(2 * time.Second)
			t.cutPowerAndKill(t.hosts[dead])
		})
	}
}

func TestTheColdStoreStandsInForAZoneThatHasNoWitness(test *testing.T) {
	allRoles := nodes(3, cluster.Control, cluster.Store, cluster.Router)
	for _, zones := range []string{"abca", "abcab"} {
		for dark := range strings.SplitSeq("abc", "") {
			test.Run(zones+", "+dark, func(test *testing.T) {
				play(test, slices.Concat(allRoles, nodes(len(zones)-3, cluster.Router)), func(t *trial) {
					for i, h := range t.hosts {
						h.Zone = zones[i : i+1]
					}
					t.restart(t.hosts, time.Second)
					t.Sleep(10 * time.Second)
					t.awaitColdWitness(true)
					t.requireNoRefusal(2 * time.Second)
					t.cutPowerAndKill(t.where(func(h *host) bool { return h.Zone == dark })...)
				})
			})
		}
	}
}

func TestAFailoverAmongThreeBareNodesRefusesNoWrite(test *testing.T) {
	for name, prepare := range map[string]func(*trial){
		"the cold store is near": func(*trial) {},
		"it is far":              func(t *trial) { t.cold.MaxDelay = 300 * time.Millisecond },
		"it has long been away": func(t *trial) {
			t.cold.Failure, t.cold.MaxDelay = 1, 10*time.Second
			t.awaitColdWitness(false)
		},
	} {
		for _, dead := range []int{1, 2} {
			test.Run(name, func(test *testing.T) {
				play(test, threeBareNodes, func(t *trial) {
					t.awaitColdWitness(true)
					prepare(t)
					t.requireNoRefusal(10 * time.Second)
					t.lose(t.hosts[dead])
					t.requireNoRefusal(15 * time.Second)
				})
			})
		}
	}
}

// The two that are left cannot tell the others that they go on, so they wait until either is back.
func TestAMemberAndTheColdStoreThatFailTogetherNeedOnlyOneOfThemBack(test *testing.T) {
	for name, mend := range map[string]func(*trial){
		"the member":     func(t *trial) { t.hosts[2].keptDown-- },
		"the cold store": func(t *trial) { t.cold.Failure = 0 },
	} {
		test.Run(name, func(test *testing.T) {
			play(test, threeBareNodes, func(t *trial) {
				t.awaitColdWitness(true)
				t.cold.Failure = 1
				t.takeDown(t.hosts[2], true)
				t.Sleep(20 * time.Second)
				mend(t)
				t.await("serving", 20*time.Second, t.serveAll)
			})
		})
	}
}
