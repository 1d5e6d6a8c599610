package trial

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func bareNodes(count int) shape { return nodes(count, cluster.Control, cluster.Store, cluster.Router) }

func TestAPowerCutThatLeavesAMajorityOfOverThreeNeedsNoOperator(test *testing.T) {
	for _, members := range []int{4, 5, 7} {
		test.Run(fmt.Sprint(members), func(test *testing.T) {
			play(test, bareNodes(members), func(t *trial) {
				t.awaitColdWitness(true)
				t.requireNoRefusal(2 * time.Second)
				t.cutPowerAndKill(t.hosts[members/2+1:]...)
			}, func(s *cluster.Settings) { s.Replicas = members })
		})
	}
}

func TestFiveMembersNeedNoColdStoreToLoseOne(test *testing.T) {
	play(test, bareNodes(5), func(t *trial) {
		t.awaitColdWitness(true)
		t.cold.Failure, t.cold.MaxDelay = 1, 10*time.Second
		t.lose(t.hosts[4])
		t.requireNoRefusal(15 * time.Second)
	}, func(s *cluster.Settings) { s.Replicas = 5 })
}

func TestAMemberOfControlWithNoKeyOutlivesAPowerCutThatLeavesAZoneDark(test *testing.T) {
	layout := slices.Concat(bareNodes(2), nodes(1, cluster.Control), nodes(1, cluster.Store))
	play(test, layout, func(t *trial) {
		for i, h := range t.hosts {
			h.Zone = "abcc"[i : i+1]
		}
		t.hosts[2].cold = t.NewBucket()
		t.hosts[2].cold.Failure = 1
		t.restart(t.hosts, time.Second)
		t.Sleep(10 * time.Second)
		t.awaitColdWitness(true)
		t.requireNoRefusal(2 * time.Second)
		t.cutPowerAndKill(t.hosts[1])
	})
}

func TestOneStoreThatMissesTheColdStoreLeavesItAWitness(test *testing.T) {
	for name, fail := range map[string]func(t *trial, misses *host){
		"a power cut kills it":      func(t *trial, misses *host) { t.cutPowerAndKill(misses) },
		"a power cut kills another": func(t *trial, _ *host) { t.cutPowerAndKill(t.hosts[1]) },
		"another dies":              func(t *trial, _ *host) { t.lose(t.hosts[1]); t.requireNoRefusal(15 * time.Second) },
	} {
		test.Run(name, func(test *testing.T) {
			play(test, threeBareNodes, func(t *trial) {
				misses := t.hosts[2]
				misses.cold = t.NewBucket()
				misses.cold.Objects = t.cold.Objects
				t.restart([]*host{misses}, time.Second)
				t.Sleep(time.Minute)
				t.await("becoming whole", recoveryLimit, t.whole)
				misses.cold.Failure, misses.cold.MaxDelay = 1, 10*time.Second
				t.requireNoRefusal(20 * time.Second)
				fail(t, misses)
			})
		})
	}
}

func TestANodeThatDiesAsTheBucketMovesStopsNoGroup(test *testing.T) {
	for _, diesFirst := range []bool{true, false} {
		play(test, bareNodes(3), func(t *trial) {
			t.awaitColdWitness(true)
			via := t.controlLeader()
			victim := t.where(func(h *host) bool { return h != via && h != t.hosts[0] })[0]
			const url = "http://moved/wattshed"
			t.buckets[url] = t.NewBucket()
			contentsOf(t.cold.Objects).putInto(t.buckets[url].Objects)
			if diesFirst {
				t.lose(victim)
			}
			t.orderSettings(via, func(s *cluster.Settings) { s.ColdURL = url })
			if !diesFirst {
				t.lose(victim)
			}
			t.await("serving", 20*time.Second, t.serveAll)
			moved := t.routersView().ColdWitness(via.node.Agent.Site())
			t.awaitWitnesses(func(list []string) bool { return slices.Contains(list, moved) })
		})
	}
}
