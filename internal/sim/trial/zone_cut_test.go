package trial

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// keepTrickling has every router write to a few random partitions, twice a second.
func (s *site) keepTrickling() {
	for _, h := range s.with(cluster.Router) {
		s.Go(func() {
			for ; ; s.Sleep(500 * time.Millisecond) {
				var lines []byte
				for range 10 {
					lines = fmt.Appendf(lines, "r,meter=m%05d%s load=1 %d\n", s.Random.IntN(2*len(s.hosts)), h.Name, s.Now())
				}
				h.spawn(func() { h.router.Write(lines, time.Nanosecond) })
			}
		})
	}
}

func TestAZoneThatIsCutOffAndReturnsDisturbsNothingElse(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		var log bytes.Buffer
		t := &trial{site: newSite(w, &log)}
		t.grow(breadth.Of(2*smallSize, *largeSize))
		t.keepTrickling()
		w.Sleep(countFor)
		leader, peak := t.site.controlLeader(), t.watchPeak()
		zone := t.where(func(h *host) bool { return h.Has(cluster.Control) && h != leader })[0].Zone
		inside, outside := t.where(func(h *host) bool { return h.Zone == zone }), t.where(func(h *host) bool { return h.Zone != zone })
		mend := t.sever(inside, outside)
		for _, phase := range []string{"is cut off", "is back"} {
			log.Reset()
			var down []string
			revision := leader.node.Agent.View().Revision
			costs := t.highestCosts(func() { down = t.downIn(2 * countFor) })
			test.Logf("the zone %s: %d revisions, and at most %.0f messages a second at a member of control", phase, leader.node.Agent.View().Revision-revision, peak())
			for _, role := range []cluster.Role{cluster.Control, cluster.Router, cluster.Store} {
				test.Logf("%-8s %v", role, costs[role])
			}
			if i := slices.IndexFunc(outside, func(h *host) bool { return slices.Contains(down, h.Name) }); i >= 0 {
				test.Errorf("once the zone %s, %s counts as down", phase, outside[i].Name)
			}
			for _, needless := range []string{"another member is to lead", "changing a group", "changing the scheme"} {
				if _, rest, found := bytes.Cut(log.Bytes(), []byte(needless)); found {
					test.Errorf("once the zone %s, control says %d times: %s%.150s", phase, bytes.Count(log.Bytes(), []byte(needless)), needless, rest)
				}
			}
			mend()
			mend = func() {}
		}
		t.await("becoming whole", countFor, t.whole)
	})
}

func TestOnlyTheRoutersOfAZoneThatIsCutOffSoonFailTheirChecks(test *testing.T) {
	for _, withLeader := range []bool{false, true} {
		inWorld(test, func(w *sim.World) {
			t := &trial{site: newSite(w, nil)}
			t.grow(50)
			leader := t.site.controlLeader()
			zone := t.where(func(h *host) bool { return h.Has(cluster.Control) && (h == leader) == withLeader })[0].Zone
			mend := t.sever(t.where(func(h *host) bool { return h.Zone == zone }), t.where(func(h *host) bool { return h.Zone != zone }))
			for began := w.Elapsed(); w.Elapsed()-began < 8*time.Second; w.Sleep(50 * time.Millisecond) {
				for _, h := range t.with(cluster.Router) {
					if err, since := h.node.Ready(), w.Elapsed()-began; h.Zone != zone && err != nil || h.Zone == zone && err == nil && since > 2100*time.Millisecond {
						w.Fail(fmt.Errorf("%v after a cut of %s, router %s of %s says: %w", since, zone, h.Name, h.Zone, err))
					}
				}
			}
			mend()
			t.await("becoming whole", 3*countFor, t.whole)
		})
	}
}

func TestARecoveryDoesNotWaitOutTheMembersThatAreSilent(test *testing.T) {
	for survivor := range 3 {
		play(test, controlApart(3), func(t *trial) {
			router := t.with(cluster.Router)[0]
			for _, h := range slices.Delete(t.with(cluster.Control), survivor, survivor+1) {
				h.process.Pause()
			}
			t.Sleep(5 * time.Second)
			began := t.Elapsed()
			if t.check(router.Name, t.askRecovery(router)); t.Elapsed()-began > 15*time.Second {
				test.Errorf("a dry run took %v", t.Elapsed()-began)
			}
		})
	}
}

func TestABusyRouterKnowsWithinHalfASecondThatItIsCutOff(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t := &trial{site: newSite(w, nil)}
		t.grow(50)
		zone := t.with(cluster.Router)[0].Zone
		t.sever(t.where(func(h *host) bool { return h.Zone == zone }), t.where(func(h *host) bool { return h.Zone != zone }))
		t.keepTrickling()
		for began := w.Elapsed(); w.Elapsed()-began < 4*time.Second; w.Sleep(20 * time.Millisecond) {
			for _, h := range t.with(cluster.Router) {
				if err, since := h.node.Ready(), w.Elapsed()-began; h.Zone != zone && err != nil || h.Zone == zone && err == nil && since > 450*time.Millisecond {
					w.Fail(fmt.Errorf("%v after a cut of %s, router %s of %s says: %w", since, zone, h.Name, h.Zone, err))
				}
			}
		}
	})
}

func TestARouterFetchesWhatItMissedOnlyAFewTimesWhenItsZoneReturns(test *testing.T) {
	inWorld(test, func(w *sim.World) {
		t := &trial{site: newSite(w, nil)}
		t.grow(100)
		router := t.with(cluster.Router)[0]
		mend := t.sever(t.where(func(h *host) bool { return h.Zone == router.Zone }), t.where(func(h *host) bool { return h.Zone != router.Zone }))
		w.Sleep(8 * time.Second)
		t.await("making a large scheme", recoveryLimit, func() error {
			h := t.site.controlLeader()
			current := h.node.Agent.View().Timeline.Current()
			last := current[len(current)-1]
			split := cluster.Change{Split: last.ID}
			for i := range 1000 {
				split.At = append(split.At, fmt.Sprintf("%s/%04d", last.Keys.Start, i))
			}
			return t.ask(h, func() error { return t.change(h, cluster.ChangeRequest{Changes: []cluster.Change{split}}) })
		})
		missed, _ := json.Marshal(t.site.controlLeader().node.Agent.View().Since(router.node.Agent.View().Position()))
		before := router.process.Network().Stats().BytesReceived
		// The stores are heard first, and each of them shows a newer view.
		mend()
		t.sever([]*host{router}, t.with(cluster.Control))
		w.Sleep(3 * time.Second)
		if got := router.process.Network().Stats().BytesReceived - before; got > 5*int64(len(missed)) {
			test.Errorf("the router had missed %d bytes, and received %d", len(missed), got)
		}
	})
}
