package trial

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// requireProblem fails unless the first router's status has a problem of that kind, whose message has all the words.
func (t *trial) requireProblem(kind string, words ...string) {
	h := t.with(cluster.Router)[0]
	t.await("a status with "+kind, 15*time.Second, func() error {
		return t.ask(h, func() error {
			status, err := h.node.Status()
			if err == nil && !slices.ContainsFunc(status.Problems, func(p cluster.Problem) bool {
				return p.Kind == kind && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(p.Message, word) })
			}) {
				err = fmt.Errorf("none names %q: %v", words, status.Problems)
			}
			return err
		})
	})
}

func TestAPowerCutThatKillsOneStoreNeedsNoOperator(test *testing.T) {
	for name, layout := range map[string]shape{
		"control on three of four stores":    controlOnStores(4, 1),
		"the same with no router apart":      slices.Concat(nodes(3, cluster.Control, cluster.Store, cluster.Router), nodes(1, cluster.Store)),
		"control on three of five stores":    controlOnStores(5, 1),
		"five nodes with all roles":          nodes(5, cluster.Control, cluster.Store, cluster.Router),
		"control apart, and three stores":    controlApart(3),
		"three stores and a router, no more": controlOnStores(3, 1),
	} {
		for _, dead := range []int{0, 3} {
			if !slices.Contains(layout[dead], cluster.Store) {
				continue
			}
			test.Run(fmt.Sprint(name, "/", dead), func(test *testing.T) {
				play(test, layout, func(t *trial) {
					t.Sleep(6 * time.Second)
					t.lose(t.hosts[dead])
					t.restart(t.where(func(*host) bool { return true }), time.Second)
					t.await("writing", 15*time.Second, t.writeEverywhere)
					t.requireNoRefusal(3 * time.Second)
					t.check("a router", t.readAll())
				})
			})
		}
	}
}

func TestControlThatWasPutBackWithItsRoutersWaitsForTheLastStore(test *testing.T) {
	for name, coldStoreAway := range map[string]bool{"the cold store knows the scheme": false, "the cold store is away": true} {
		test.Run(name, func(test *testing.T) {
			play(test, controlOnStores(4, 2), func(t *trial) {
				old := slices.Concat(t.hosts[:3], t.hosts[4:])
				meter, version := t.forgetMove(old, t.hosts[3], 6)
				if coldStoreAway {
					t.cold.Failure = 1
				}
				for _, h := range old {
					h.keptDown = 0
				}
				t.requireNoWriteFor(2*time.Minute, meter)
				t.requireProblem("control_waits", t.hosts[3].Name, "wattshed recover --control")
				t.cold.Failure = 0
				t.requireAllGoOn(version)
			})
		})
	}
}

func TestControlWaitsForAnOperatorWhenMostStoresOutsideItAreLost(test *testing.T) {
	play(test, controlOnStores(6, 1), func(t *trial) {
		t.Sleep(6 * time.Second)
		t.lose(t.hosts[3:6]...)
		t.restart(t.where(func(*host) bool { return true }), time.Second)
		if t.Sleep(2 * time.Minute); t.routersView().Horizon() > t.Now() {
			t.Fail(errors.New("control did not wait for the stores that could show its disks to be old"))
		}
		t.requireProblem("control_waits", t.hosts[3].Name, t.hosts[5].Name, "wattshed recover --control")
		t.check("the router", t.askRecovery(t.with(cluster.Router)[0], cluster.ControlGroup))
		t.await("a current horizon", 15*time.Second, func() error {
			if behind := time.Duration(t.Now() - t.routersView().Clock.Horizon); behind > 0 {
				return fmt.Errorf("it is %v behind", behind)
			}
			return nil
		})
	})
}
