package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// offerName writes a line of a measurement through a router, and reports whether it was stored.
func (t *trial) offerName(router *host, name string) (stored bool) {
	_ = t.ask(router, func() error {
		stored = router.router.Write(fmt.Appendf(nil, "%s,meter=%s load=1 %d", name, name, t.Now()), time.Nanosecond).Accepted == 1
		return nil
	})
	return stored
}

func TestOneFirstMeasurementIsNamedWithOrWithoutControl(test *testing.T) {
	for name, c := range map[string]struct {
		cutOff int  // how many of the three routers do not reach control
		wipe   bool // a store loses its disk before control hears of the name
	}{"no router reaches control": {cutOff: 3}, "one does": {cutOff: 2}, "a store forgets": {cutOff: 3, wipe: true}} {
		for seed := *firstSeed; seed < *firstSeed+6; seed++ {
			err := sim.Run(seed, func(w *sim.World) {
				t := shapedTrial(w, nil, slices.Concat(controlApart(3), nodes(2, cluster.Router)))
				routers := t.with(cluster.Router)
				t.sever(routers[:c.cutOff], t.with(cluster.Control))
				t.Sleep(5 * time.Second)
				stored := t.raceForTheName(routers, time.Duration(2-(seed-*firstSeed)/3)*time.Second)
				if len(stored) != 1 {
					t.Fail(fmt.Errorf("the measurements %v were stored", stored))
				}
				if c.wipe {
					t.alter(t.membersOf(&t.routersView().Groups[1])[0], (*sim.Disk).Wipe)
					t.Sleep(10 * time.Second)
				}
				late := t.addHost("", cluster.Router)
				t.Sleep(3 * time.Second)
				if t.offerName(late, "late") || !t.offerName(late, stored[0]) {
					t.Fail(errors.New("control has named another measurement"))
				}
			})
			if err != nil {
				test.Errorf("%s, seed %d: %v", name, seed, err)
			}
		}
	}
}

func TestTheFirstLineIsStoredThoughGroup1HasNoMajority(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(6))
		view, router := t.routersView(), t.with(cluster.Router)[0]
		lost := t.membersOf(&view.Groups[1])[:2]
		t.lose(lost...)
		t.Sleep(5 * time.Second)
		meter := slices.IndexFunc(t.meters, func(meter string) bool {
			return !slices.ContainsFunc(t.groupOf(meter).Members, func(m cluster.Member) bool { return m.Node == lost[0].Name })
		})
		t.check(router.Name, t.ask(router, func() error { return t.write(router, []line{{entry: t.newPoint(t.meters[meter], t.Now())}}) }))
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestControlThatReachesTwoStoresTakesTheNameThatARouterHasUsed(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, slices.Concat(controlApart(6), nodes(1, cluster.Router)))
		members, stores, routers := t.with(cluster.Control), t.with(cluster.Store), t.with(cluster.Router)
		t.sever(routers[:1], members)
		t.sever(routers[:1], stores[5:])
		t.Sleep(5 * time.Second)
		t.await("naming it", 20*time.Second, func() error {
			return t.ask(routers[0], func() (err error) { _, err = routers[0].node.Agent.Claim("early"); return err })
		})
		t.sever(members, stores[:4])
		t.offerName(routers[1], "late")
		if names := routers[1].node.Agent.View().Settings.Measurements; !slices.Equal(names, cluster.Names{"early"}) {
			t.Fail(fmt.Errorf("control has named %v", names))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

// raceForTheName has each router offer its own name. The last does so after about a delay, as the others turn to the stores or give up.
func (t *trial) raceForTheName(routers []*host, delay time.Duration) (stored []string) {
	for i, h := range routers {
		t.Go(func() {
			if i == len(routers)-1 {
				t.Sleep(t.Between(delay-100*time.Millisecond, delay+100*time.Millisecond))
			}
			if t.offerName(h, h.Name) {
				stored = append(stored, h.Name)
			}
		})
	}
	t.Sleep(10 * time.Second)
	return stored
}

func TestWithoutControlALineFromTheFutureNamesNoMeasurement(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := plainTrial(w, nil)
		router := t.with(cluster.Router)[0]
		t.lose(t.with(cluster.Control)...)
		t.Sleep(5 * time.Second)
		_ = t.ask(router, func() error {
			router.router.Write(fmt.Appendf(nil, "early,meter=a load=1 %d", t.Now()+int64(time.Hour)), time.Nanosecond)
			return nil
		})
		if !t.offerName(router, "live") {
			t.Fail(errors.New("a line that was not stored has named the measurement"))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}

func TestTheFirstWriteLeavesMostOfItsTimeToTheGroupsAsControlDies(test *testing.T) {
	err := sim.Run(*firstSeed, func(w *sim.World) {
		t := shapedTrial(w, nil, controlApart(3))
		t.Sleep(5 * time.Second)
		t.lose(t.with(cluster.Control)[:2]...)
		began := t.Now()
		stored := t.offerName(t.with(cluster.Router)[0], "first")
		if took := time.Duration(t.Now() - began); !stored || took > 1500*time.Millisecond {
			t.Fail(fmt.Errorf("after %v it is stored: %v", took, stored))
		}
	})
	if err != nil {
		test.Fatal(err)
	}
}
