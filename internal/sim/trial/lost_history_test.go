package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// insist repeats a job on a host until it succeeds.
func (t *trial) insist(via *host, what string, job func() error) {
	t.await(what, 2*time.Minute, func() error { return t.ask(via, job) })
}

func (t *trial) orderSettings(via *host, change func(*cluster.Settings)) {
	t.insist(via, "changing the settings", func() error {
		from := via.node.Agent.View().Settings
		to := from
		change(&to)
		return via.node.Agent.Configure(from, to)
	})
}

func withField(name string) func(*cluster.Settings) {
	return func(s *cluster.Settings) { s.Fields = append(slices.Clip(s.Fields), name) }
}

// keptLine returns a line of the meter "kept".
func keptLine(via *host, field string, at int64) []byte {
	return fmt.Appendf(nil, "%s,meter=kept %s=1 %d\n", via.node.Agent.View().Settings.Measurements[0], field, at)
}

func (t *trial) writeKept(via *host, field string, at int64) {
	t.insist(via, "writing", func() error {
		if result := via.router.Write(keptLine(via, field, at), time.Nanosecond); result.Accepted != 1 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

func (t *trial) importKept(via *host, at int64) {
	request := cluster.EditRequest{RequestID: fmt.Sprint(t.Now()), Kind: cluster.EditImport}
	t.insist(via, "importing", func() error {
		number, err := via.node.Edits.Begin(request)
		if err != nil {
			return err
		}
		piece := importer.PieceID{Edit: number, Piece: 1}
		staged, err := via.importer.StageLines(piece, keptLine(via, "load", at), time.Nanosecond)
		if err != nil || staged.Accepted+staged.Staged != 1 {
			return errors.Join(err, fmt.Errorf("the line gets %+v", staged))
		}
		committed, err := via.importer.Commit(piece, staged.Staged, true)
		for err == nil && !committed.Done {
			committed, err = via.importer.Commit(piece, staged.Staged, true)
		}
		return err
	})
}

func (t *trial) eraseMeter(via *host, meter string) {
	t.insist(via, "deleting", func() error {
		_, err := via.node.Edits.Begin(deleteOf(meter, t.Now()))
		return err
	})
}

// readKept counts the values of a field in the hour of a time, and reports whether the answer tells of a loss.
func (t *trial) readKept(via *host, at int64, field int) (values int, declared bool) {
	t.insist(via, "reading", func() error {
		values = 0
		sel := point.Selector{Meters: []string{"kept"}, From: point.AlignDown(at, int64(time.Hour))}
		sel.To = sel.From + int64(time.Hour)
		answer, err := via.reader.Run(context.Background(), plan.Plan{Scan: sel}.Grouped(plan.Group{Step: time.Hour}, plan.Summary{}))
		lost, err := rowsOf(answer, err, func(rows *query.Rows, i int) { values += int(rows.Fields[field].Counts[i]) })
		declared = len(lost) > 0
		return err
	})
	return values, declared
}

func (t *trial) daysAgo(days int64) int64 { return t.Now() - days*int64(24*time.Hour) }

func (t *trial) bringBack(router *host, lost []*host) {
	for _, h := range lost {
		h.keptDown = 0
	}
	t.await("hearing the nodes", time.Minute, func() error {
		if slices.ContainsFunc(router.node.Agent.View().Nodes, func(n cluster.Node) bool { return n.Unheard != cluster.Moment{} }) {
			if router.node.Agent.View().OrdersInDoubt() {
				_ = t.ask(router, func() error { _, err := t.chooseOrders(router, cluster.RecoverRequest{}); return err })
			}
			return errors.New("some are unheard")
		}
		return nil
	})
}

func (t *trial) giveUp(router *host) {
	t.insist(router, "accepting the loss", func() error {
		_, err := t.recoverChoosing(router, cluster.RecoverRequest{AcceptLoss: true})
		return err
	})
}

func TestALineWithALostFieldIsNotRefusedForGood(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		router, _ := t.recoverControlFromBefore(func(via *host) { t.orderSettings(via, withField("kwh")) })
		for _, want := range []point.Outcome{point.SchemeUnsure, point.Invalid} {
			t.Sleep(5 * time.Second)
			t.check(router.Name, t.ask(router, func() error {
				if result := router.router.Write(keptLine(router, "kwh", t.Now()), time.Nanosecond); result.Accepted > 0 || result.Refused[0].Reason != want {
					return fmt.Errorf("the line gets %+v, want %v", result, want)
				}
				return nil
			}))
			t.giveUp(router)
		}
	}, func(s *cluster.Settings) { s.ColdURL = "" })
}

func TestOrdersThatOnlyTheBucketKnowsComeBack(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		at := t.daysAgo(30)
		t.importKept(t.with(cluster.Router)[0], at)
		router, _ := t.recoverControlFromBefore(func(via *host) {
			t.orderSettings(via, withField("kwh"))
			t.orderSettings(via, func(s *cluster.Settings) { s.ColdRetention *= 2 })
			t.eraseMeter(via, "kept")
		})
		values, _ := t.readKept(router, at, loadField)
		t.Sleep(10 * time.Second)
		t.giveUp(router)
		if v := router.node.Agent.View(); values > 0 || v.Edits.LastDelete == 0 || !slices.Contains(v.Settings.Fields, "kwh") || v.Settings.ColdRetention == t.settings.ColdRetention {
			test.Errorf("%d erased values are read, with %+v and %+v", values, v.Settings, v.Edits)
		}
	})
}

func TestAnOrderThatOnlyARouterWithACertificateKnowsComesBack(test *testing.T) {
	var fields []string
	play(test, controlOnStores(3, 2), func(t *trial) {
		certified := t.with(cluster.Router)[0]
		certified.Host = certified.Name
		t.restart([]*host{certified}, time.Second)
		router, _ := t.recoverControlFromBefore(func(via *host) { t.orderSettings(via, withField("kwh")) })
		fields = router.node.Agent.View().Settings.Fields
	})
	if !slices.Contains(fields, "kwh") {
		test.Errorf("the fields are %v", fields)
	}
}

func TestValuesOfAFieldThatWasGivenUpAreNotSalvagedAsAnothers(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		var at int64
		router, lost := t.recoverControlFromBefore(func(via *host) {
			t.orderSettings(via, withField("kwh"))
			at = t.Now()
			t.writeKept(via, "load=1,kwh", at)
		})
		t.giveUp(router)
		t.orderSettings(router, withField("current"))
		t.bringBack(router, lost)
		t.Sleep(time.Minute)
		loads, _ := t.readKept(router, at, loadField)
		if currents, declared := t.readKept(router, at, len(t.settings.Fields)); loads != 1 || currents > 0 || !declared {
			test.Errorf("%d loads and %d currents are read, and a loss is declared: %v", loads, currents, declared)
		}
	}, func(s *cluster.Settings) { s.ColdURL = "" })
}

func TestAForkedNodeKeepsItsOrdersThroughTheCure(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		router, lost := t.recoverControlFromBefore(func(via *host) {
			t.check(via.Name, t.move(via, t.meters[4]))
			t.orderSettings(via, withField("kwh"))
		})
		for _, h := range lost[:2] {
			h.keptDown = 0
			t.Sleep(10 * time.Second)
			t.takeDown(h, false)
			h.machine.Disk.FlipBit("view", 0)
		}
		t.bringBack(router, lost[:2])
		if fields := router.node.Agent.View().Settings.Fields; !slices.Contains(fields, "kwh") {
			test.Errorf("the fields are %v", fields)
		}
	}, func(s *cluster.Settings) { s.ColdURL, s.Autopilot = "", false })
}

func TestThePointsOfAForkedStoreAreDeclaredUntilItIsCured(test *testing.T) {
	for _, toNewGroup := range []bool{true, false} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			var at int64
			var added []*host
			router, lost := t.recoverControlFromBefore(func(via *host) {
				change := cluster.Change{Move: via.node.Agent.View().Timeline.Place([]byte("kept"), t.Now()).ID}
				if toNewGroup {
					added = append(added, t.addHost("", cluster.Store))
					t.Sleep(5 * time.Second)
					change.To = added[0].Name
				}
				t.insist(via, "moving", func() error {
					_, err := via.node.Agent.Change(cluster.ChangeRequest{Changes: []cluster.Change{change}})
					return err
				})
				t.Sleep(10 * time.Second)
				at = t.Now()
				t.writeKept(via, "load", at)
				for _, h := range added {
					t.takeDown(h, true)
				}
			})
			forked := slices.Concat(lost[:2], added)
			for _, h := range forked {
				h.keptDown = 0
			}
			t.Sleep(10 * time.Second)
			if values, declared := t.readKept(router, at, loadField); values == 0 && !declared {
				test.Errorf("the answer is short, and passes for whole; the group is new: %v", toNewGroup)
			}
			for _, h := range forked {
				t.takeDown(h, false)
				h.machine.Disk.FlipBit("view", 0)
			}
			t.bringBack(router, forked)
			t.Sleep(time.Minute)
			if values, declared := t.readKept(router, at, loadField); values != 1 || declared {
				test.Errorf("%d values are read, and a loss is declared: %v; the group is new: %v", values, declared, toNewGroup)
			}
		}, func(s *cluster.Settings) { s.Autopilot = false })
	}
}

func TestMembersOnEmptyDisksVouchForNoOrder(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.Sleep(5 * time.Second)
		for _, h := range t.hosts {
			t.takeDown(h, true)
		}
		for _, h := range t.hosts[1:3] {
			h.machine.Disk.Wipe()
		}
		for _, h := range t.hosts {
			h.keptDown = 0
		}
		t.Sleep(10 * time.Second)
		t.onEvent = func(*host) { clear(t.elected) }
		t.check("the recovery", t.awaitRecovery(router, cluster.ControlGroup))
		t.Sleep(20 * time.Second)
		if unheard := router.node.Agent.View().Unheard(); len(unheard) != 2 {
			test.Errorf("control doubts only %v", unheard)
		}
	})
}

func TestALoneSurvivorIsRecoveredAtANewAddress(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.moveAll(nil)
		t.takeDown(t.hosts[1], true)
		t.takeDown(t.hosts[2], true)
		t.Sleep(10 * time.Second)
		router := t.with(cluster.Router)[0]
		t.check("the recovery", t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name))
		t.writeKept(router, "load", t.Now())
	})
}

func TestADrillsRecoveryDoesNotStopTheClusterThatMovesToItsSite(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		t.Sleep(5 * time.Second)
		router, images := t.with(cluster.Router)[0], map[*host]sim.Image{}
		t.moveAll(nil)
		for _, h := range t.hosts {
			images[h] = h.machine.Disk.Copy()
		}
		t.Sleep(20 * time.Second)
		t.takeDown(t.hosts[1], true)
		t.takeDown(t.hosts[2], true)
		t.Sleep(10 * time.Second)
		t.check("the rehearsal", t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name))
		t.Sleep(15 * time.Second)
		for i, h := range t.hosts {
			t.takeDown(h, true)
			if h.machine.Disk.Restore(images[h]); i > 0 {
				h.keptDown = 0
			}
		}
		t.Sleep(30 * time.Second)
		t.writeKept(router, "load", t.Now())
	})
}

func TestARecoveryOfControlDoesNotCarryOutADrillsDelete(test *testing.T) {
	play(test, slices.Concat(nodes(3, cluster.Control), nodes(3, cluster.Store), nodes(1, cluster.Router)), func(t *trial) {
		at, router := t.Now(), t.with(cluster.Router)[0]
		t.writeKept(router, "load", at)
		t.Sleep(5 * time.Second)
		putBack := t.copyDisks()
		t.eraseMeter(router, "kept")
		t.Sleep(5 * time.Second)
		putBack(t.hosts[1], t.hosts[2])
		t.dropsOrder = func(cluster.LackedOrder) bool { return true }
		t.check("the recovery", t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name))
		t.Sleep(20 * time.Second)
		if values, _ := t.readKept(router, at, loadField); values != 1 {
			test.Errorf("%d values are read, and the edits are %+v", values, router.node.Agent.View().Edits)
		}
	})
}

func TestTheFeedGivesReadingsThatComeWhileARecoveredControlsTimeLags(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		var position int64
		router, lost := t.recoverControlFromBefore(func(*host) {
			t.Sleep(3 * time.Minute)
			position = t.Now() - int64(10*time.Second)
		})
		t.bringBack(router, lost[:2])
		late := position - int64(time.Second)
		t.writeKept(router, "load", late)
		t.insist(router, "accepting the clocks", router.node.Agent.AcceptClocks)
		t.Sleep(30 * time.Second)
		t.insist(router, "following the feed", func() error {
			given := false
			answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: position, To: t.Now()}}.Reduced(plan.Changes{UpToFinal: true}))
			if _, err = rowsOf(answer, err, func(rows *query.Rows, i int) { given = given || rows.Times[i] == late }); err == nil && !given {
				test.Error("the feed skips the late point")
			}
			return err
		})
	}, func(s *cluster.Settings) { s.LateWindow = 6 * time.Second })
}

func TestARecoveryFindsHistoryOnEitherSideOfAMoveOfTheBucket(test *testing.T) {
	const movedURL = "http://moved/wattshed"
	for name, c := range map[string]struct{ controlLost, formerGone bool }{
		"control forgets the move": {controlLost: true}, "the copy is unfinished": {}, "the former bucket is gone": {formerGone: true},
	} {
		test.Run(name, func(test *testing.T) {
			layout := slices.Concat(nodes(3, cluster.Store), nodes(1, cluster.Control), nodes(2, cluster.Router))
			if c.controlLost {
				layout = controlOnStores(3, 2)
			}
			play(test, layout, func(t *trial) {
				at := t.daysAgo(30)
				t.importKept(t.with(cluster.Router)[0], t.daysAgo(100))
				router, lost := t.recoverControlFromBefore(func(via *host) {
					t.buckets[movedURL] = t.NewBucket()
					contentsOf(t.cold.Objects).putInto(t.buckets[movedURL].Objects)
					if !c.controlLost {
						t.importKept(via, at)
						t.Sleep(5 * time.Second)
					}
					t.orderSettings(via, func(s *cluster.Settings) { s.ColdURL = movedURL })
					if t.Sleep(2 * time.Second); c.controlLost {
						t.importKept(via, at)
					} else if c.formerGone {
						t.cold.Failure = 1
					}
				})
				t.Sleep(20 * time.Second)
				t.bringBack(router, lost)
				t.Sleep(time.Minute)
				if values, declared := t.readKept(router, at, loadField); declared != c.formerGone || !declared && values != 1 {
					test.Errorf("%d imported values are read, and a loss is declared: %v", values, declared)
				}
			})
		})
	}
}

func TestColdPointsOfALostSchemeAreDeclaredAndCountOnceAfterAnImport(test *testing.T) {
	play(test, controlOnStores(3, 2), func(t *trial) {
		var at int64
		router, _ := t.recoverControlFromBefore(func(via *host) {
			t.check(via.Name, t.move(via, "kept"))
			t.Sleep(10 * time.Second)
			at = t.Now()
			t.writeKept(via, "load", at)
			t.Sleep(90 * time.Second)
		})
		t.Sleep(time.Minute)
		t.insist(router, "reading", func() error {
			found := false
			sel := point.Selector{Meters: []string{"kept"}, From: point.AlignDown(at, int64(time.Second))}
			sel.To = sel.From + int64(time.Second)
			answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: sel})
			lost, err := rowsOf(answer, err, func(*query.Rows, int) { found = true })
			if err == nil && !found && len(lost) == 0 {
				test.Error("the answer is short, and passes for whole")
			}
			return err
		})
		count := func() (rows int) {
			t.insist(router, "reading all meters", func() error {
				rows = 0
				answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{From: point.AlignDown(at, int64(time.Second)), To: t.Now()}}.Grouped(plan.Group{Step: time.Hour}, plan.Summary{}))
				_, err = rowsOf(answer, err, func(r *query.Rows, i int) { rows += int(r.Counts[i]) })
				return err
			})
			return rows
		}
		kept := count()
		t.giveUp(router)
		t.importKept(router, at)
		if again := count(); kept != 1 || again != 1 {
			test.Errorf("the point counts %d times before it is given up, and %d after the import", kept, again)
		}
	}, func(s *cluster.Settings) {
		s.LateWindow, s.HotRetention, s.ColdBucket, s.Autopilot = 6*time.Second, 30*time.Second, time.Second, false
	})
}
