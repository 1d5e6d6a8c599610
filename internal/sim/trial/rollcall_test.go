package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/store/rollcall"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// hostBucket is a cold store as one host reaches it.
type hostBucket struct {
	*sim.Bucket
	host *host
}

func (b hostBucket) reach(request func() error) error {
	if b.host.cutFromCold {
		return errors.New("the cold store is beyond a cut")
	}
	return request()
}

func (b hostBucket) Put(name string, data io.Reader, size int64) error {
	return b.reach(func() error { return b.Bucket.Put(name, data, size) })
}

func (b hostBucket) PutNew(name string, data []byte) error {
	return b.reach(func() error { return b.Bucket.PutNew(name, data) })
}

func (b hostBucket) ReadAt(name string, p []byte, off int64) error {
	return b.reach(func() error { return b.Bucket.ReadAt(name, p, off) })
}

func (b hostBucket) Delete(name string) error {
	return b.reach(func() error { return b.Bucket.Delete(name) })
}

func (b hostBucket) List(prefix string, visit func(string, int64) error) error {
	return b.reach(func() error { return b.Bucket.List(prefix, visit) })
}

func cutFromCold(hosts []*host) (mend func()) {
	set := func(cut bool) {
		for _, h := range hosts {
			h.cutFromCold = cut
		}
	}
	set(true)
	return func() { set(false) }
}

// calmStart is how long the tests of this file write before their first fault.
const calmStart = 5 * time.Second

// twoSides cuts a cluster of three stores and three routers in two. The far side has two of each, and goes on.
func (t *trial) twoSides() (near, far []*host, mend func()) {
	stores, routers := t.with(cluster.Store), t.with(cluster.Router)
	t.requireNoRefusal(calmStart)
	far = []*host{routers[1], stores[1], stores[2], routers[2]}
	near = append([]*host{routers[0]}, t.where(func(h *host) bool { return h != routers[0] && !slices.Contains(far, h) })...)
	mend = t.sever(near, far)
	t.Sleep(6 * time.Second)
	return near, far, mend
}

// doubtsOf returns those of an answer about the points from before any fault, which a side with no control can give too.
func (t *trial) doubtsOf(via *host) ([]cluster.Doubt, error) {
	sel := everything()
	sel.To = sim.Epoch.Add(calmStart).UnixNano()
	answer, err := via.reader.Run(context.Background(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: readTimeout}})
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	for {
		if rows, err := answer.Next(); rows == nil {
			return answer.Doubts(), err
		}
	}
}

// requireDoubts reads through a router, and requires an answer that is unverified, or one that is not.
func (t *trial) requireDoubts(via *host, wanted bool, limit time.Duration) {
	t.await("reading through "+via.Name, limit, func() error {
		return t.ask(via, func() error {
			doubts, err := t.doubtsOf(via)
			if err == nil && len(doubts) > 0 != wanted {
				err = fmt.Errorf("the doubts are %v", doubts)
			}
			return err
		})
	})
}

// requireDismissed requires the stores that a router reaches to stop serving, once they have had time to look.
func (t *trial) requireDismissed(via *host) {
	t.Sleep(3 * time.Second)
	read := t.ask(via, func() error {
		_, err := t.doubtsOf(via)
		return err
	})
	if read == nil || t.send(via, t.liveLines()) == nil {
		t.Fail(errors.New("the dismissed stores still serve"))
	}
}

var recoveredLayouts = map[string]shape{
	"control and groups": controlOnStores(3, 3),
	"only groups":        slices.Concat(controlApart(3), nodes(2, cluster.Router)),
}

func TestARecoveryIsRefusedWhileItsOtherSideWorks(test *testing.T) {
	for name, layout := range recoveredLayouts {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				near, far, mend := t.twoSides()
				for _, stopped := range []bool{false, true} {
					err := t.requestRecovery(near[0], cluster.RecoverRequest{Without: []string{far[1].Name, far[2].Name}, Stopped: stopped})
					if rpc.CodeOf(err) != rpc.Conflict {
						t.Fail(fmt.Errorf("beside stores at work, the recovery answered %w", err))
					}
				}
				t.requireDoubts(far[0], false, time.Second)
				mend()
				t.requireAllServed()
			})
		})
	}
}

func TestBothSidesOfARecoveryDoubtUntilTheGivenUpOneLearnsOfIt(test *testing.T) {
	for name, layout := range recoveredLayouts {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				near, far, mend := t.twoSides()
				mendCold := cutFromCold(far)
				t.check("the operator", t.goOnWithout(near[0], far[1].Name, far[2].Name))
				t.requireDoubts(far[0], true, 0)
				t.requireDoubts(near[0], true, 20*time.Second)
				mendCold()
				t.requireDismissed(far[0])
				mend()
				t.await("serving everything", recoveryLimit, t.serveAll)
				t.requireDoubts(near[0], false, recoveryLimit)
			})
		})
	}
}

func TestWithoutTheColdStoreARecoveryNeedsTheWordThatTheStoresHaveStopped(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		stores, router := t.with(cluster.Store), t.with(cluster.Router)[0]
		t.lose(stores[1:]...)
		t.cold.Failure = 1
		t.Sleep(6 * time.Second)
		request := cluster.RecoverRequest{Without: []string{stores[1].Name, stores[2].Name}}
		if err := t.requestRecovery(router, request); rpc.CodeOf(err) != rpc.Conflict {
			t.Fail(fmt.Errorf("with no word, the recovery answered %w", err))
		}
		request.Stopped, t.onEvent = true, func(*host) { clear(t.elected) }
		t.check("the operator", t.requestRecovery(router, request))
		t.await("writing", 20*time.Second, t.writeEverywhere)
	})
}

// The recovering member loses power after the roll call, so no view will ever show its outcome.
func TestStoresServeAgainAfterARecoveryThatOnlyDismissedThem(test *testing.T) {
	play(test, controlOnStores(3, 3), func(t *trial) {
		near, far, mend := t.twoSides()
		mendCold := cutFromCold(far)
		near[0].spawn(func() {
			_, _ = near[0].node.Agent.Recover(cluster.RecoverRequest{Without: []string{far[1].Name, far[2].Name}})
		})
		for len(named(t.cold.Objects, rollcall.Prefix)) < 4 {
			t.Sleep(10 * time.Millisecond)
		}
		t.restart(near, time.Second)
		mendCold()
		t.requireDismissed(far[0])
		mend()
		t.requireAllServed()
		if left := named(t.cold.Objects, rollcall.Prefix); len(left) > 0 || t.routersView().Incarnation != 0 {
			t.Fail(fmt.Errorf("control was recovered, or the cold store still has %v", left))
		}
	})
}

func TestAnAbsentColdStoreAloneBringsNoDoubtAndStopsNoMajority(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.requireNoRefusal(calmStart)
		t.cold.Failure, t.cold.MaxDelay = 1, 10*time.Second
		t.requireNoRefusal(20 * time.Second)
		t.requireDoubts(router, false, 0)
		t.lose(t.hosts[0])
		t.requireNoRefusal(20 * time.Second)
		t.requireDoubts(router, true, 0)
		t.cold.Failure, t.cold.MaxDelay = 0, sim.FairBucketDelay
		t.requireDoubts(router, false, 15*time.Second)
	})
}

// A side whose clocks have stopped cannot tell that time has passed. It finds out as soon as it misses the other.
func TestASideThatWasSuspendedThroughARecoveryStopsWithinSeconds(test *testing.T) {
	play(test, controlOnStores(3, 3), func(t *trial) {
		stores, routers := t.with(cluster.Store), t.with(cluster.Router)
		t.requireNoRefusal(2 * calmStart)
		far := []*host{routers[1], stores[1], stores[2], routers[2]}
		t.sever(far, t.where(func(h *host) bool { return !slices.Contains(far, h) }))
		var resumes []func()
		for _, h := range far {
			resumes = append(resumes, h.process.Suspend())
		}
		t.Sleep(6 * time.Second)
		t.check("the operator", t.goOnWithout(routers[0], stores[1].Name, stores[2].Name))
		t.requireDoubts(routers[0], true, 20*time.Second)
		for _, resume := range resumes {
			resume()
		}
		t.Sleep(4 * time.Second)
		t.requireDismissed(far[0])
	})
}

func TestStoresThatNoLeaderOfControlHasWatchedBringADoubt(test *testing.T) {
	play(test, recoveredLayouts["only groups"], func(t *trial) {
		stores, routers := t.with(cluster.Store), t.with(cluster.Router)
		t.requireNoRefusal(calmStart)
		for _, h := range []*host{stores[1], stores[2], routers[1]} {
			t.takeDown(h, false)
		}
		t.Sleep(6 * time.Second)
		t.check("the operator", t.goOnWithout(routers[0], stores[1].Name, stores[2].Name))
		t.requireDoubts(routers[0], false, 20*time.Second)
		t.restart([]*host{t.controlLeader()}, time.Second)
		t.Sleep(10 * time.Second)
		t.requireDoubts(routers[0], false, 0)
		t.restart(t.with(cluster.Control), 10*time.Second)
		t.requireDoubts(routers[0], true, 20*time.Second)
	})
}

func TestStoresWhoseMachinesRefuseConnectionsBringNoDoubtUntilTheyFallSilent(test *testing.T) {
	for name, layout := range recoveredLayouts {
		test.Run(name, func(test *testing.T) {
			play(test, layout, func(t *trial) {
				stores, routers := t.with(cluster.Store), t.with(cluster.Router)
				t.requireNoRefusal(calmStart)
				far := []*host{stores[1], stores[2], routers[1]}
				for _, h := range far {
					t.takeDown(h, false)
				}
				t.Sleep(6 * time.Second)
				t.check("the operator", t.goOnWithout(routers[0], stores[1].Name, stores[2].Name))
				t.requireDoubts(routers[0], false, 20*time.Second)
				mend := t.sever(far, t.where(func(h *host) bool { return !slices.Contains(far, h) }))
				t.requireDoubts(routers[0], true, 10*time.Second)
				mend()
				t.Sleep(5 * time.Second)
				t.requireDoubts(routers[0], true, 0)
			})
		})
	}
}
