package trial

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// recoverControlFromBefore keeps the first of three members down while something happens, and then recovers control from it alone.
func (t *trial) recoverControlFromBefore(missed func(router *host)) (router *host, lost []*host) {
	survivor, routers := t.hosts[0], t.with(cluster.Router)
	t.Sleep(5 * time.Second)
	t.takeDown(survivor, true)
	t.takeDown(routers[1], true)
	t.Sleep(10 * time.Second)
	missed(routers[0])
	t.Sleep(5 * time.Second)
	lost = []*host{t.hosts[1], t.hosts[2], routers[0]}
	for _, h := range lost {
		t.takeDown(h, true)
	}
	survivor.keptDown, routers[1].keptDown = 0, 0
	t.Sleep(10 * time.Second)
	t.check("the recovery", t.goOnWithout(routers[1], lost[0].Name, lost[1].Name))
	return routers[1], lost
}

func TestWithNoBucketLostOrdersAreTakenFromTheSilentNodes(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		order := func(via *host, give func() error) { t.check(via.Name, t.ask(via, give)) }
		grant := func(via *host, name string, revoke bool) {
			token := cluster.Token{Name: name, Scope: "read", Hash: [32]byte{name[0]}}
			order(via, func() error { return via.node.Agent.Token(cluster.TokenRequest{Token: token, Revoke: revoke}) })
		}
		addField := func(via *host, name string, longer time.Duration) error {
			from := via.node.Agent.View().Settings
			to := from
			to.Fields = append(slices.Clip(from.Fields), name)
			to.HotRetention, to.ColdRetention = from.HotRetention+longer, from.ColdRetention+longer
			return via.node.Agent.Configure(from, to)
		}
		erase := func(via *host, meter string) error {
			_, err := via.node.Agent.BeginEdit(cluster.EditRequest{RequestID: meter, Kind: cluster.EditDelete, Meters: []string{meter}, To: t.Now()})
			return err
		}
		grant(t.with(cluster.Router)[0], "leaked", false)
		grant(t.with(cluster.Router)[0], "sound", false)
		router, lost := t.recoverControlFromBefore(func(via *host) {
			grant(via, "leaked", true)
			order(via, func() error { return addField(via, "kwh", time.Hour) })
			order(via, func() error { return erase(via, "gone") })
		})
		grant(router, "new", false)
		if t.ask(router, func() error { return addField(router, "current", 0) }) == nil || t.ask(router, func() error { return erase(router, "other") }) == nil {
			test.Error("control took a field or a delete that may clash with a lost one")
		}
		for _, h := range lost {
			h.keptDown = 0
		}
		t.Sleep(20 * time.Second)
		if v := router.node.Agent.View(); v.Edits.Last > 0 || !v.OrdersInDoubt() {
			test.Errorf("with no choice made, the edits are %+v, and orders are in doubt: %v", v.Edits, v.OrdersInDoubt())
		}
		t.bringBack(router, lost)
		t.await("taking the orders back", time.Minute, func() error {
			v := router.node.Agent.View()
			deletes := slices.Collect(v.Edits.Deletes(0))
			switch s := v.Settings; {
			case !slices.Contains(s.Fields, "kwh") || s.HotRetention <= t.settings.HotRetention || s.ColdRetention <= t.settings.ColdRetention:
				return fmt.Errorf("the settings are %+v", s)
			case len(v.Tokens) != 2 || v.Tokens[0].Name != "sound" || v.Tokens[1].Name != "new":
				return fmt.Errorf("the tokens are %v", v.Tokens)
			case len(deletes) != 1 || deletes[0].RequestID != "gone" || v.Edits.LastDelete != deletes[0].Number:
				return fmt.Errorf("the edits are %+v", v.Edits)
			}
			return t.ask(router, func() error { return addField(router, "current", 0) })
		})
	}, func(s *cluster.Settings) { s.ColdURL = "" })
}

func TestNothingAgesByTheRetentionsThatARecoveryOfControlWentBackTo(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		t.requireNoRefusal(2 * time.Second)
		t.Sleep(time.Minute)
		var before tiers
		router, lost := t.recoverControlFromBefore(func(via *host) {
			from := via.node.Agent.View().Settings
			to := from
			to.HotRetention, to.ColdRetention = time.Hour, 2*time.Hour
			t.check(via.Name, t.ask(via, func() error { return via.node.Agent.Configure(from, to) }))
			t.check(via.Name, t.send(via, t.liveLines()))
			t.check(via.Name, t.ask(via, func() (err error) { before, err = tiersOf(via); return err }))
		})
		t.Sleep(4 * time.Minute)
		for _, h := range lost {
			h.keptDown = 0
		}
		t.await("serving what was there", time.Minute, func() error {
			return t.ask(router, func() error {
				after, err := tiersOf(router)
				if err == nil && (after != before || after.hot == 0 || after.cold == 0) {
					err = fmt.Errorf("the rows are %+v, and were %+v", after, before)
				}
				return err
			})
		})
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdRetention, s.ColdBucket = 6*time.Second, 30*time.Second, 3*time.Minute, time.Second
	})
}

// tiers counts the rows of a read, and those of them that repeat an earlier one.
type tiers struct{ hot, cold, doubled int }

func tiersOf(via *host) (found tiers, err error) {
	seen := map[identity]bool{}
	answer, err := via.reader.Run(context.Background(), plan.Plan{Scan: everything()})
	_, err = rowsOf(answer, err, func(rows *query.Rows, i int) {
		id := identity{string(rows.Meter), rows.Times[i]}
		switch {
		case seen[id]:
			found.doubled++
		case rows.Raw():
			found.hot++
		default:
			found.cold++
		}
		seen[id] = true
	})
	return found, err
}

func TestPointsOfALostSchemeComeBackOnlyWhereTheTimelinePutsThem(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		var lines []byte
		write := func(via *host) {
			t.await("writing", time.Minute, func() error {
				return t.ask(via, func() error {
					if result := via.router.Write(lines, time.Nanosecond); len(result.Refused) > 0 {
						return fmt.Errorf("%+v", result.Refused[0])
					}
					return nil
				})
			})
		}
		router, _ := t.recoverControlFromBefore(func(via *host) {
			t.check(via.Name, t.move(via, t.meters[4]))
			t.Sleep(time.Minute)
			for _, meter := range t.meters {
				lines = fmt.Appendf(lines, "%s,meter=%s load=1 %d\n", via.node.Agent.View().Settings.Measurements[0], meter, t.Now())
			}
			write(via)
			t.Sleep(time.Minute)
		})
		t.Sleep(20 * time.Second)
		t.check(router.Name, t.ask(router, router.node.Agent.AcceptClocks))
		t.Sleep(time.Minute)
		write(router)
		t.Sleep(30 * time.Second)
		t.check(router.Name, t.ask(router, func() error {
			found, err := tiersOf(router)
			if err == nil && found != (tiers{hot: 3 * len(t.meters)}) {
				err = fmt.Errorf("the rows are %+v", found)
			}
			return err
		}))
	}, func(s *cluster.Settings) { s.LateWindow, s.Autopilot = 6*time.Second, false })
}

func TestStoresThatARecoveryGaveUpBeyondACutServeNothing(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		routers := t.with(cluster.Router)
		t.Sleep(5 * time.Second)
		t.sever([]*host{t.hosts[0], routers[0]}, []*host{t.hosts[1], t.hosts[2], routers[1]})
		t.Sleep(10 * time.Second)
		t.check("the larger side", t.send(routers[1], t.liveLines()))
		mendCold := cutFromCold(t.hosts[1:3])
		t.check("the recovery", t.goOnWithout(routers[0], t.hosts[1].Name, t.hosts[2].Name))
		mendCold()
		t.Sleep(15 * time.Second)
		t.check("the recovered side", t.send(routers[0], t.liveLines()))
		if t.send(routers[1], t.liveLines()) == nil || t.ask(routers[1], func() error { _, err := tiersOf(routers[1]); return err }) == nil {
			test.Error("the side that was given up still serves")
		}
	})
}
