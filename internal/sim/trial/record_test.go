package trial

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func deleteOf(meter string, to int64) cluster.EditRequest {
	return cluster.EditRequest{RequestID: meter, Kind: cluster.EditDelete, Meters: []string{meter}, To: to}
}

// recoverChoosing is an operator who, if a request is refused, looks for lacked orders and names them. It runs on the host.
func (t *trial) recoverChoosing(via *host, request cluster.RecoverRequest) (cluster.Recovery, error) {
	plan, err := via.node.Agent.Recover(request)
	if rpc.CodeOf(err) == rpc.Conflict && strings.Contains(err.Error(), "--take") {
		return t.chooseOrders(via, request)
	}
	return plan, err
}

func (t *trial) chooseOrders(via *host, request cluster.RecoverRequest) (cluster.Recovery, error) {
	plan, err := via.node.Agent.Recover(cluster.RecoverRequest{})
	if err != nil {
		return plan, err
	}
	for _, o := range plan.Orders {
		t.counts["lacked orders that an operator named"]++
		if t.dropsOrder != nil && t.dropsOrder(o) {
			request.Drop = append(request.Drop, o.Name)
		} else {
			request.Take = append(request.Take, o.Name)
		}
	}
	return via.node.Agent.Recover(request)
}

// dropDrillsOrders is the operator of a cluster that has had a drill at its own addresses. Such a drill only shortens retentions, so
// any other order that control lacks is its own, and fails the trial.
func (t *trial) dropDrillsOrders() {
	for ; ; t.Sleep(time.Second) {
		drilled := !t.moving && t.counts["fault: drill on copied disks"] > 0
		told := t.where(func(h *host) bool { return h.up() && h.Has(cluster.Router) && h.node.Agent.View().Record.Foreign })
		if !drilled || len(told) == 0 {
			continue
		}
		h := told[0]
		_ = t.ask(h, func() error { // The next round repeats it.
			plan, err := h.node.Agent.Recover(cluster.RecoverRequest{})
			var request cluster.RecoverRequest
			for _, o := range plan.Orders {
				if !strings.Contains(o.Effect, "-retention") && !strings.Contains(o.Effect, "the bucket has lost") {
					t.Fail(fmt.Errorf("progress: control lacks an order that no drill gave: %s", o.Effect))
				}
				t.counts["orders of drills that an operator dropped"]++
				request.Drop = append(request.Drop, o.Name)
			}
			if err == nil {
				_, err = h.node.Agent.Recover(request)
			}
			return err
		})
	}
}

// copyDisks restarts all hosts on copies of their disks. putBack restarts them on the originals, but for the lost ones.
func (t *trial) copyDisks() (putBack func(lost ...*host)) {
	images := map[*host]sim.Image{}
	for _, h := range t.hosts {
		t.takeDown(h, true)
		images[h], h.keptDown = h.machine.Disk.Copy(), 0
	}
	t.Sleep(20 * time.Second)
	return func(lost ...*host) {
		for _, h := range t.hosts {
			t.takeDown(h, true)
			if h.machine.Disk.Restore(images[h]); !slices.Contains(lost, h) {
				h.keptDown = 0
			}
		}
		clear(t.elected) // The originals have yet to use the copies' terms.
		t.Sleep(15 * time.Second)
	}
}

// readsAreFlagged reports whether a read of the meter "kept" has a doubt.
func (t *trial) readsAreFlagged(via *host, at int64) (flagged bool) {
	t.insist(via, "reading", func() error {
		answer, err := via.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{"kept"}, From: at, To: at + 1}})
		if _, err = rowsOf(answer, err, func(*query.Rows, int) {}); err == nil {
			flagged = len(answer.Doubts()) > 0
		}
		return err
	})
	return flagged
}

func TestOnlyCuresActWhileTheBucketIsAway(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, at := t.with(cluster.Router)[0], t.Now()
		agent, token := router.node.Agent, cluster.Token{Name: "leaked", Scope: "read"}
		t.writeKept(router, "load", at)
		t.check("a grant", t.ask(router, func() error { return agent.Token(cluster.TokenRequest{Token: token}) }))
		t.Sleep(2 * time.Second)
		t.cold.Failure = 1
		configure := func(change func(*cluster.Settings)) error {
			from, to := agent.View().Settings, agent.View().Settings
			change(&to)
			return t.ask(router, func() error { return agent.Configure(from, to) })
		}
		for _, err := range []error{
			t.ask(router, func() error { _, err := agent.BeginEdit(deleteOf("kept", t.Now())); return err }),
			configure(withField("kwh")),
			configure(func(s *cluster.Settings) { s.ColdRetention *= 2 }),
			t.ask(router, func() error { return agent.Token(cluster.TokenRequest{Token: token, Revoke: true}) }),
			t.ask(router, func() error { return agent.Token(cluster.TokenRequest{Token: token, Revoke: true}) }),
		} {
			if err == nil || rpc.CodeOf(err) != rpc.Unavailable {
				test.Errorf("an order that is not on record gets %v", err)
			}
		}
		t.check("a shorter retention", configure(func(s *cluster.Settings) { s.ColdRetention /= 2 }))
		t.check("a scheme", t.move(router, "kept"))
		t.requireNoRefusal(2 * time.Second)
		if len(agent.View().Tokens) > 0 || t.readsAreFlagged(router, at) {
			test.Errorf("reads are flagged, or the tokens are %v", agent.View().Tokens)
		}
		t.cold.Failure = 0
		t.Sleep(20 * time.Second)
		if v := agent.View(); len(v.Record.Pending) > 0 || v.OrdersInDoubt() || v.Edits.Last > 0 || len(v.Settings.Fields) > len(t.settings.Fields) {
			test.Errorf("the record is %+v, the edits %+v and the fields %v", v.Record, v.Edits, v.Settings.Fields)
		}
		t.eraseMeter(router, "kept")
	})
}

func TestALeaderThatDiesWithinAnOrderNeedsNoOperator(test *testing.T) {
	for _, lands := range []bool{true, false} {
		play(test, controlApart(3), func(t *trial) {
			router, at := t.with(cluster.Router)[0], t.Now()
			t.writeKept(router, "load", at)
			t.Sleep(5 * time.Second)
			var upload func() error
			t.cold.Gateway = func(name string, put func() error) bool {
				if upload == nil && strings.HasPrefix(name, "wattshed-orders-") {
					upload = put
					t.Sleep(time.Minute)
				}
				return false
			}
			router.spawn(func() { _, _ = router.node.Agent.BeginEdit(deleteOf("kept", t.Now())) })
			for upload == nil {
				t.Sleep(time.Millisecond)
			}
			if lands {
				t.check("the upload", upload())
			}
			t.restart(append(t.with(cluster.Control), router), time.Second)
			t.Sleep(70 * time.Second)
			t.eraseMeter(router, "other")
			if values, _ := t.readKept(router, at, loadField); values != 1 || t.readsAreFlagged(router, at) {
				test.Errorf("%d values are read, and the record is %+v", values, router.node.Agent.View().Record)
			}
		})
	}
}

// The delete is carried out before the cluster serves again, or never.
func TestALostDeleteErasesNoLaterValue(test *testing.T) {
	for _, c := range []struct{ bucket, drops bool }{{true, false}, {true, true}, {false, false}} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			at := t.Now()
			t.writeKept(t.with(cluster.Router)[0], "load", at)
			t.dropsOrder = func(cluster.LackedOrder) bool { return c.drops }
			router, lost := t.recoverControlFromBefore(func(via *host) { t.eraseMeter(via, "kept") })
			// Reads are flagged either way, since the lost stores and their router could still be at work.
			if doubts := router.node.Agent.View().OrdersInDoubt(); doubts == c.bucket || !t.readsAreFlagged(router, at) {
				test.Errorf("%+v: reads have no flag, or orders are in doubt: %v", c, doubts)
			}
			if t.giveUp(router); t.readsAreFlagged(router, at) {
				test.Errorf("%+v: reads are flagged once the nodes are given up", c)
			}
			want := 0
			if c.drops || !c.bucket {
				want = 2
				t.writeKept(router, "load", at+1)
			}
			t.importKept(router, t.Now()-int64(time.Second))
			t.bringBack(router, lost)
			t.Sleep(20 * time.Second)
			values := 0
			t.insist(router, "reading", func() error {
				values = 0
				answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{"kept"}, To: t.Now()}})
				_, err = rowsOf(answer, err, func(*query.Rows, int) { values++ })
				return err
			})
			if values != want+1 || t.readsAreFlagged(router, at) {
				test.Errorf("%+v: %d values are read, want %d with no flag", c, values, want+1)
			}
		}, func(s *cluster.Settings) {
			if !c.bucket {
				s.ColdURL = ""
			}
		})
	}
}

func TestARebuiltGroupResumesNoManifestWithADroppedDelete(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router, at := t.with(cluster.Router)[0], t.daysAgo(30)
		t.importKept(router, at)
		t.Sleep(5 * time.Second)
		putBack := t.copyDisks()
		t.eraseMeter(router, "kept")
		t.Sleep(10 * time.Second)
		putBack(t.hosts[1], t.hosts[2])
		t.dropsOrder = func(cluster.LackedOrder) bool { return true }
		t.check("the recovery", t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name))
		t.Sleep(20 * time.Second)
		if values, declared := t.readKept(router, at, loadField); values != 1 || declared {
			test.Errorf("%d values are read, and a loss is declared: %v", values, declared)
		}
	})
}

func TestSalvageCarriesOutAReplaceOnlyIfItWasTaken(test *testing.T) {
	for _, c := range []struct {
		bucket, drops bool
		age           time.Duration
	}{{true, false, 0}, {true, true, 0}, {true, true, time.Hour}, {false, true, 0}} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			at := t.Now() - int64(c.age)
			t.writeKept(t.with(cluster.Router)[0], "load", at)
			t.dropsOrder = func(cluster.LackedOrder) bool { return c.drops }
			router, lost := t.recoverControlFromBefore(func(via *host) {
				piece := importer.PieceID{Edit: t.beginEdit(via, cluster.EditReplace, "correction"), Piece: 1}
				t.importPiece(via, piece, bytes.Replace(keptLine(via, "load", at), []byte("=1 "), []byte("=2 "), 1))
			})
			t.bringBack(router, lost)
			t.Sleep(time.Minute)
			t.insist(router, "reading", func() error {
				var loads []float64
				answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: point.Selector{Meters: []string{"kept"}, From: at, To: at + 1}})
				_, err = rowsOf(answer, err, func(rows *query.Rows, i int) { loads = append(loads, rows.Values[loadField][i].Float()) })
				if err == nil && (len(loads) != 1 || c.drops != (loads[0] == 1)) {
					test.Errorf("%+v: the loads are %v", c, loads)
				}
				return err
			})
		}, func(s *cluster.Settings) {
			if !c.bucket {
				s.ColdURL = ""
			}
		})
	}
}

func TestAGroupThatIsRebuiltWithoutATakenReplaceDeclaresALossUntilThatIsBack(test *testing.T) {
	for _, drops := range []bool{false, true} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			at := t.Now()
			t.writeKept(t.with(cluster.Router)[0], "load", at)
			t.dropsOrder = func(cluster.LackedOrder) bool { return drops }
			held := true
			t.cold.Gateway = func(name string, _ func() error) bool {
				for held && strings.Contains(name, "/manifest-") { // so that none tells of the replace
					t.Sleep(time.Second)
				}
				return false
			}
			router, lost := t.recoverControlFromBefore(func(via *host) {
				piece := importer.PieceID{Edit: t.beginEdit(via, cluster.EditReplace, "correction"), Piece: 1}
				t.importPiece(via, piece, bytes.Replace(keptLine(via, "load", at), []byte("=1 "), []byte("=2 "), 1))
			})
			declared := func() bool {
				return len(router.node.Agent.View().Lost(point.Selector{Meters: []string{"kept"}, From: at, To: at + 1})) > 0
			}
			t.Sleep(10 * time.Second)
			t.check("the groups' recovery", t.goOnWithout(router, lost[0].Name, lost[1].Name))
			if t.Sleep(10 * time.Second); declared() == drops || router.node.Agent.View().Record.TookValues {
				test.Errorf("the replace is dropped: %v, a loss is declared: %v, and the record is %+v", drops, declared(), router.node.Agent.View().Record)
			}
			held = false
			for _, h := range lost {
				h.keptDown = 0
			}
			if t.Sleep(time.Minute); declared() && !drops {
				test.Error("the loss outlasts the return of the stores")
			}
		})
	}
}

func TestTwoRecoveriesFromOneViewGiveOutDifferentNumbers(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.Sleep(5 * time.Second)
		putBack := t.copyDisks()
		var numbers []uint64
		for _, meter := range []string{"first", "second"} {
			putBack(t.hosts[1], t.hosts[2])
			t.check("the recovery", t.goOnWithout(router, t.hosts[1].Name, t.hosts[2].Name))
			t.eraseMeter(router, meter)
			numbers = append(numbers, router.node.Agent.View().Edits.LastDelete)
		}
		if edits := router.node.Agent.View().Edits; numbers[1] <= numbers[0] || len(edits.Records) != 2 {
			test.Errorf("the deletes got the numbers %v, and the edits are %+v", numbers, edits)
		}
	})
}

// The bucket holds up each entry until the router has answered, so attempts are still waiting in control then.
func TestARefusedOrderStaysUndone(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		agent := router.node.Agent
		t.writeKept(router, "load", t.Now())
		held := false
		t.cold.Gateway = func(name string, _ func() error) bool {
			for held && strings.Contains(name, "orders") {
				t.Sleep(10 * time.Millisecond)
			}
			return false
		}
		longer := agent.View().Settings
		longer.ColdRetention *= 2
		erase := func(admin member.Admin) error { _, err := admin.BeginEdit(deleteOf("kept", math.MaxInt64)); return err }
		keepLonger := func(admin member.Admin) error { return admin.Configure(agent.View().Settings, longer) }
		for _, order := range []func(member.Admin) error{erase, keepLonger} {
			for range 3 {
				t.Sleep(3 * time.Second)
				held = true
				err := t.ask(router, func() error {
					ticket := agent.Ticket(cluster.Ticket{})
					t.Sleep(time.Second)
					return order(agent.As("").For(member.Sender{Ticket: ticket}))
				})
				held = false
				t.Sleep(5 * time.Second)
				v := agent.View()
				if !strings.Contains(fmt.Sprint(err), "nothing was done") || v.Edits.Last > 0 || v.Settings.ColdRetention == longer.ColdRetention {
					test.Errorf("after the answer %q, the edits are %+v and the retention is %v", err, v.Edits.Records, v.Settings.ColdRetention)
				}
			}
		}
		t.check("the repeated order", t.ask(router, func() error { return keepLonger(agent.As("")) }))
	})
}

func TestOrdersWaitUntilEverySurvivorWouldFindAMovedRecord(test *testing.T) {
	const movedURL = "http://moved/wattshed"
	for _, formerReturns := range []bool{true, false} {
		play(test, controlOnStores(3, 2), func(t *trial) {
			at, absent := t.Now(), []*host{t.hosts[0], t.with(cluster.Router)[1]}
			t.writeKept(t.with(cluster.Router)[0], "load", at)
			router, _ := t.recoverControlFromBefore(func(via *host) {
				agent := via.node.Agent
				t.buckets[movedURL] = t.NewBucket()
				contentsOf(t.cold.Objects).putInto(t.buckets[movedURL].Objects)
				t.cold.Failure = 1
				moved := agent.View().Settings
				moved.ColdURL = movedURL
				t.insist(via, "the move", func() error { return agent.Configure(agent.View().Settings, moved) })
				t.Sleep(2 * time.Minute)
				if t.ask(via, func() error { _, err := agent.BeginEdit(deleteOf("kept", t.Now())); return err }) == nil {
					test.Error("a delete that a recovery would forget is acknowledged")
				}
				if formerReturns {
					t.cold.Failure = 0
				} else {
					for _, h := range absent {
						h.keptDown = 0
					}
					t.Sleep(10 * time.Second)
					for _, h := range absent {
						t.takeDown(h, true)
					}
				}
				t.eraseMeter(via, "kept")
			})
			t.giveUp(router)
			if values, _ := t.readKept(router, at, loadField); values != 0 {
				test.Errorf("the former bucket returns: %v; an erased value is read", formerReturns)
			}
		})
	}
}

func TestDisksFromBeforeADeleteUploadNoPointsUntilItIsDropped(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		router := t.with(cluster.Router)[0]
		t.writeKept(router, "load", t.Now())
		putBack := t.copyDisks()
		t.eraseMeter(router, "kept")
		uploads := 0
		t.cold.Gateway = func(name string, _ func() error) bool {
			if strings.HasSuffix(name, objstore.CopySuffix+".000000") {
				uploads++
			}
			return false
		}
		putBack()
		if t.Sleep(time.Minute); uploads > 0 {
			test.Errorf("the old disks have made %d uploads", uploads)
		}
		t.dropsOrder = func(cluster.LackedOrder) bool { return true }
		t.giveUp(router)
		if t.Sleep(2 * time.Minute); uploads == 0 {
			test.Error("nothing is uploaded once the delete is dropped")
		}
	}, func(s *cluster.Settings) { s.LateWindow, s.ColdBucket = time.Minute, 30*time.Second })
}

func TestAnAttemptAtASchemeThatArrivesAfterItsWithdrawalDoesNothing(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		router, leader := t.with(cluster.Router)[0], t.controlLeader()
		agent := router.node.Agent
		ticket, before := agent.NewTicket(cluster.Ticket{}), agent.View().Timeline
		ticket.Call = 7
		late := member.Ticketed[cluster.ChangeRequest]{Ticket: ticket, Request: cluster.ChangeRequest{
			RequestID: "split", Changes: []cluster.Change{{Split: before.Current()[0].ID, At: []string{"a"}}},
		}}
		order := func(kind rpc.Kind, request any) error {
			return t.ask(router, func() error {
				_, err := rpc.OrderJSON[struct{}](agent.Endpoint, leader.Addr, kind, 5*time.Second, request, "")
				return err
			})
		}
		t.check("the withdrawal", order(rpc.KindWithdraw, ticket.Call))
		if err := order(rpc.KindChange, late); rpc.CodeOf(err) != rpc.Stale {
			test.Errorf("the late attempt gets %v", err)
		}
		late.Ticket.Call++
		t.check("another call", order(rpc.KindChange, late))
	})
}

func TestAnImportBlamesTheColdStoreThatHoldsItUp(test *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Second, 3 * time.Second, time.Minute} {
		play(test, controlApart(3), func(t *trial) {
			router := t.with(cluster.Router)[0]
			begin := func() error {
				_, err := router.node.Edits.Begin(cluster.EditRequest{RequestID: "import", Kind: cluster.EditImport})
				return err
			}
			t.Sleep(3 * time.Second)
			t.cold.Failure, t.cold.MaxDelay = 1, delay
			for range 3 {
				if text := fmt.Sprint(t.ask(router, begin)); !strings.Contains(text, "cold store") || strings.Contains(text, "control group") {
					test.Errorf("with a delay of %v, the import gets %s", delay, text)
				}
			}
			t.cold.Failure, t.cold.MaxDelay = 0, sim.FairBucketDelay
			t.Sleep(time.Second)
			t.check("the import", t.ask(router, begin))
		})
	}
}
