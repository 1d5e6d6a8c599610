package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// From firstClashingSeed on, two disks go back, and the points that they have forgotten get other values before the third returns.
const firstClashingSeed = 6_000_000_001

func TestNoAcknowledgedValueGivesWayInSilence(t *testing.T) {
	requirePromises(t, firstClashingSeed-1+*firstSeed, 1+*seedCount/8)
}

func (r *ruin) clash() {
	r.forkFor(func(func()) {
		r.forgetLastAcks()
		r.Sleep(r.Between(2*witnessTime, 4*witnessTime))
		var forgotten []*entry
		_ = r.ask(r.writer, func() (err error) { // The stores may have noticed, and wait for the third.
			forgotten, _, err = r.survey()
			return err
		})
		for _, e := range forgotten[max(0, len(forgotten)-1-r.Random.IntN(20)):] {
			e.contested, e.winner, e.gains = true, unknown, nil
			if r.ask(r.writer, func() error { return r.write(r.writer, []line{{entry: e, voltage: 1}}) }) == nil {
				r.clashed = append(r.clashed, e)
			}
		}
	})
}

// requireClashesKnown requires a dispute or a known loss for each point that has had two values acknowledged.
func (r *ruin) requireClashesKnown() {
	r.counts["points with two acknowledged values"] += len(r.clashed)
	if len(r.clashed) == 0 {
		return
	}
	r.await("telling of each clash", recoveryLimit, func() error {
		disputes := r.disputes(r.writer)
		for _, e := range r.clashed {
			lost := r.writer.node.Agent.View().Lost(point.Selector{Meters: []string{e.meter}, From: e.time, To: e.time + 1})
			if len(lost) == 0 && !slices.ContainsFunc(disputes, func(d edits.Dispute) bool { return identity{d.Meter, d.Time} == e.identity }) {
				return fmt.Errorf("lost: %v has had two values acknowledged, and is neither disputed nor declared", e.identity)
			}
		}
		return nil
	})
}

func doubted(doubts []cluster.Doubt, id identity) bool {
	return slices.ContainsFunc(doubts, func(d cluster.Doubt) bool { return within(d.Keys, id.meter) && d.From <= id.time && id.time < d.To })
}

// doubts returns those of a read of everything.
func (t *trial) doubts(router *host) (doubts []cluster.Doubt, err error) {
	err = t.ask(router, func() error {
		answer, err := router.reader.Run(context.Background(), plan.Plan{Scan: everything(), Terms: plan.Terms{Timeout: readTimeout}})
		if err == nil {
			doubts = answer.Doubts()
			answer.Close()
		}
		return err
	})
	return doubts, err
}

// awaitDoubts waits until a read of everything has doubts of just some kinds, in order.
func (t *trial) awaitDoubts(router *host, kinds ...cluster.DoubtKind) (doubts []cluster.Doubt) {
	t.await(fmt.Sprintf("having doubts of the kinds %v", kinds), recoveryLimit, func() (err error) {
		doubts, err = t.doubts(router)
		var found []cluster.DoubtKind
		for _, d := range doubts {
			found = append(found, d.Kind)
		}
		if err == nil && !slices.Equal(slices.Compact(found), kinds) {
			return fmt.Errorf("a read has the doubts %v", doubts)
		}
		return err
	})
	return doubts
}

func (t *trial) disputes(router *host) (listed []edits.Dispute) {
	t.await("listing the disputes", recoveryLimit, func() error {
		return t.ask(router, func() (err error) {
			listed, _, _, err = router.node.Edits.Disputes(nil)
			return err
		})
	})
	return listed
}

// choose settles some disputes, and returns the names of those that stay since their time is cold.
func (t *trial) choose(router *host, disputes []edits.Dispute, takeOthers bool) (cold []string) {
	var names []string
	for _, d := range disputes {
		names = append(names, d.Name)
	}
	t.await("settling the disputes", recoveryLimit, func() error {
		return t.ask(router, func() error {
			settled, err := router.node.Edits.Settle(names, takeOthers, "")
			cold = settled.Cold
			return err
		})
	})
	return cold
}

// endDoubts requires a healed cluster to have no doubts but disputes, and none once an operator has settled those.
func (t *trial) endDoubts(router *host) {
	t.await("ending the doubts", recoveryLimit, func() error {
		disputes := t.disputes(router)
		for _, d := range disputes {
			t.check(router.Name, t.judgeDispute(d))
			t.counts["disputes settled"]++
		}
		t.choose(router, disputes, false)
		doubts, err := t.doubts(router)
		if len(doubts) > 0 {
			return fmt.Errorf("a read has the doubts %v", doubts)
		}
		return err
	})
}

// judgeDispute requires the other value to be of an attempt that was not refused, and to differ from what is stored.
func (t *trial) judgeDispute(d edits.Dispute) error {
	if strings.HasSuffix(d.Meter, editedSuffix) {
		return nil
	}
	id := identity{d.Meter, d.Time}
	e, voltage := t.ledger.byID[id], -1
	if e != nil {
		voltage = slices.Index(e.voltages[:], d.Other[voltageField].Float())
	}
	switch {
	case voltage < 0 || e.open[voltage] == 0:
		return fmt.Errorf("invented: %v is disputed for a value that no one sent, or that was refused", id)
	case len(d.Stored) > 0 && d.Stored[voltageField] == d.Other[voltageField]:
		return fmt.Errorf("invented: %v is disputed between equal values", id)
	}
	return nil
}

// forgetUnseen has two stores forget an acknowledged write that the third, which stays away, does not know to be committed.
func (r *ruin) forgetUnseen() (whole *host, lines []line) {
	r.writeOnce()
	r.cold.Failure = 1 // so that no manifest tells of the write
	whole = r.forgetLastWrite(func() {
		lines = r.liveLines()
		r.check("the writer", r.ask(r.writer, func() error { return r.write(r.writer, lines) }))
	})
	r.cold.Failure = 0
	r.writer.process.Kill()
	return whole, lines
}

// sendOthers has other values acknowledged for some lines that the cluster has forgotten.
func (r *ruin) sendOthers(lines []line) {
	for i := range lines {
		lines[i].stored, lines[i].winner, lines[i].voltage = never, unknown, 1
	}
	r.await("taking other values", recoveryLimit, func() error { return r.ask(r.writer, func() error { return r.write(r.writer, lines) }) })
}

// requireDoubted requires each line to be doubted, unless a heartbeat had told of its commit and its loss is proven.
func (r *ruin) requireDoubted(lines []line, kinds ...cluster.DoubtKind) {
	doubts := r.awaitDoubts(r.writer, kinds...)
	for _, l := range lines {
		lost := r.routersView().Lost(point.Selector{Meters: []string{l.meter}, From: l.time, To: l.time + 1})
		if !doubted(doubts, l.identity) && !slices.ContainsFunc(lost, func(s cluster.LostSpan) bool { return s.Proven }) {
			r.Fail(fmt.Errorf("%v is not within %v", l.identity, doubts))
		}
	}
}

func TestTwoOldDisksLeaveAWriteUnverifiedUntilTheThirdHasBroughtItBack(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		whole, lines := r.forgetUnseen()
		r.Go(r.keepSurveying)
		r.requireDoubted(lines, cluster.Unverified)
		// The doubt outlasts the next leader, and another restart of both.
		r.restart(r.stores[1:2], time.Second)
		r.requireDoubted(lines, cluster.Unverified)
		r.restart(r.stores[1:], time.Second)
		r.requireDoubted(lines, cluster.Unverified)
		r.Sleep(time.Minute)
		later := r.liveLines()[0].identity
		if doubts := r.awaitDoubts(r.writer, cluster.Unverified); doubted(doubts, later) {
			test.Errorf("%v reach the present", doubts)
		}
		whole.keptDown--
		r.await("ending the doubt", recoveryLimit, func() error {
			for r.ask(r.writer, func() error { _, _, err := r.survey(); return err }) != nil {
			}
			doubts, err := r.doubts(r.writer)
			if len(doubts) > 0 {
				return errors.New("a read has doubts")
			}
			return err
		})
		r.awaitSurvey("serving everything", nothingLost)
	})
}

// requireNotCertain fails the run if a read is complete and has no doubt.
func (r *ruin) requireNotCertain(sel point.Selector) {
	answer, err := r.writer.reader.Run(context.Background(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: readTimeout}})
	if lost, err := rowsOf(answer, err, func(*query.Rows, int) {}); err == nil && len(lost)+len(answer.Doubts()) == 0 {
		r.Fail(fmt.Errorf("lost: a read of %v has neither a loss nor a doubt", sel.Meters))
	}
}

// The stores hear of the loss while a page waits for the check, and the router does not.
func TestADoubtDoesNotGiveWayToALossThatTheReaderHasNotHeardOf(test *testing.T) {
	for _, hears := range []time.Duration{800 * time.Millisecond, 1400 * time.Millisecond, 2000 * time.Millisecond, 2400 * time.Millisecond} {
		stage(test, shortWindow, true, func(r *ruin) {
			r.writeOnce()
			r.cold.Failure = 1 // so that no manifest tells of the writes
			var forgotten point.Span
			whole := r.forgetLastWrite(func() {
				forgotten.From = r.Now() + int64(time.Second)
				r.writeFor(4*time.Second, 200*time.Millisecond)
				forgotten.To = r.Now()
			})
			r.cold.Failure = 0
			r.writer.process.Kill()
			r.Sleep(2 * witnessTime)
			r.writeFor(12*shortWindow, time.Second) // Salvage cannot add to cold time.
			r.restart(r.stores[1:], 0)
			whole.keptDown--
			for !slices.ContainsFunc(r.stores, func(h *host) bool { return h.up() && h.node.Store.Stats().Leading > 0 }) {
				r.Sleep(10 * time.Millisecond)
			}
			r.Go(func() {
				r.Sleep(hears)
				r.sever(r.with(cluster.Control), []*host{r.writer})
			})
			for range 40 {
				for _, meter := range r.meters {
					r.writer.spawn(func() {
						r.requireNotCertain(point.Selector{Meters: []string{meter}, From: forgotten.From, To: forgotten.To})
					})
				}
				r.Sleep(100 * time.Millisecond)
			}
			r.awaitSurvey("declaring the loss", func(missing, lost int) bool { return missing > 0 && lost > 0 })
		})
	}
}

func TestADoubtEndsWhenTheMissingStoreIsReplaced(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		r.lose(r.stores[0])
		r.restart(r.stores[1:], time.Second)
		r.awaitDoubts(r.writer, cluster.Unverified)
		r.spares[0].keptDown--
		r.Sleep(15 * time.Minute)
		r.awaitDoubts(r.writer)
	})
}

func TestNoDoubtShowsWhileAMemberRunsOnOrAllComeBack(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.Go(r.keepWriting)
		r.Go(func() {
			for ; ; r.Sleep(10 * time.Millisecond) {
				if doubts, _ := r.doubts(r.writer); len(doubts) > 0 {
					r.Fail(fmt.Errorf("a read has the doubts %v", doubts))
				}
			}
		})
		for range 5 {
			r.Sleep(2 * witnessTime)
			r.restart(r.stores, time.Second)
		}
		r.Sleep(2 * witnessTime)
		r.takeDown(r.stores[0], true)
		for _, h := range r.stores[1:] {
			r.Sleep(2 * witnessTime)
			r.restart([]*host{h}, time.Second)
		}
		r.Sleep(2 * witnessTime)
		r.awaitSurvey("serving everything", nothingLost)
	})
}

func TestAWriteThatTwoOldDisksGaveAwayIsDisputedUntilAnOperatorChooses(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		whole, lines := r.forgetUnseen()
		r.sendOthers(lines)
		whole.keptDown--
		r.requireDoubted(lines, cluster.Disputed)
		r.await("letting the copies go", recoveryLimit, r.nothingAside)
		r.Sleep(checkpointLimit)
		r.restart(r.stores, time.Second)
		disputes := r.disputes(r.writer)
		if len(disputes) != len(lines) {
			r.Fail(fmt.Errorf("%d of %d lines are disputed", len(disputes), len(lines)))
		}
		for _, d := range disputes {
			e := r.ledger.byID[identity{d.Meter, d.Time}]
			if d.Other[voltageField] != point.FromFloat(e.voltages[0]) || d.Stored[voltageField] != point.FromFloat(e.voltages[1]) {
				test.Errorf("%v is disputed between %v and %v", e.identity, d.Stored, d.Other)
			}
		}
		for _, d := range disputes[:2] {
			r.ledger.byID[identity{d.Meter, d.Time}].winner = 0
		}
		r.choose(r.writer, disputes[:2], true)
		r.choose(r.writer, disputes[2:], false)
		r.choose(r.writer, disputes, true) // A late repeat changes nothing.
		r.awaitDoubts(r.writer)
		r.awaitSurvey("serving the chosen values", nothingLost)
	})
}

func TestADeleteTakesTheDisputedValuesToo(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		whole, lines := r.forgetUnseen()
		r.sendOthers(lines)
		whole.keptDown--
		r.requireDoubted(lines, cluster.Disputed)
		r.check("the console", r.ask(r.console, func() error {
			_, err := r.console.node.Edits.Begin(cluster.EditRequest{RequestID: "a", Kind: cluster.EditDelete, Meters: []string{lines[0].meter}, To: r.Now()})
			return err
		}))
		if left := r.disputes(r.writer); len(left) != len(lines)-1 {
			test.Errorf("%d of %d disputes are left", len(left), len(lines))
		}
	})
}

func TestAWriteThatTwoOldDisksLetGoColdIsDisputed(test *testing.T) {
	stage(test, shortWindow, true, func(r *ruin) {
		whole, lines := r.forgetUnseen()
		r.Sleep(2 * witnessTime)
		r.writeFor(24*shortWindow, time.Second)
		r.requireDoubted(lines, cluster.Unverified)
		whole.keptDown--
		r.requireDoubted(lines, cluster.Disputed)
		disputes := r.disputes(r.writer)
		if cold := r.choose(r.writer, disputes, true); len(cold) != len(disputes) {
			test.Errorf("%d of %d values are refused for cold time", len(cold), len(disputes))
		}
		r.requireDoubted(lines, cluster.Disputed)
		r.endDoubts(r.writer)
	})
}

func TestValuesThatAGroupHasNoRoomToDisputeAreLeftOver(test *testing.T) {
	stage(test, salvageWindow, false, func(r *ruin) {
		r.writeOnce()
		first, store := r.Now()-int64(time.Second), r.stores[0]
		salvage := func(voltage float64) (leftover quarantine.Leftover) {
			points := batch.Points{Fields: len(r.settings.Fields)}
			for i := range int64(doubt.MaxDisputes + 5) {
				points.Add(0, []byte("a1"), first+i, []point.Value{point.FromFloat(voltage), point.Missing, point.Missing})
			}
			replay := func(apply func([]byte, quarantine.Standing) error) error {
				return apply(entryOf(&points), quarantine.Standing{Surplus: true, Exact: true})
			}
			r.check(store.Name, r.ask(store, func() (err error) {
				leftover, err = store.node.Store.Recovery.Salvage(quarantine.Surplus{Group: r.firstGroup(), Dir: "aside", DisputeClashes: true, Replay: replay})
				return err
			}))
			return leftover
		}
		salvage(1)
		for range 2 {
			if left := salvage(2); left != (quarantine.Leftover{From: first + doubt.MaxDisputes, Until: first + doubt.MaxDisputes + 5}) {
				test.Errorf("of the points from %d, %+v are left over", first, left)
			}
		}
		doubts, disputes := r.awaitDoubts(r.writer, cluster.Disputed), r.disputes(r.writer)
		if len(disputes) != doubt.MaxDisputes || slices.ContainsFunc(disputes, func(d edits.Dispute) bool { return !doubted(doubts, identity{d.Meter, d.Time}) }) {
			test.Errorf("%d points are disputed, and a read has %v", len(disputes), doubts)
		}
		r.choose(r.writer, disputes, true)
		r.awaitDoubts(r.writer)
	})
}

func TestADisputeOutlivesARestoreAndEndsWithAReplace(t *testing.T) {
	inPoster(t, time.Hour, "", func(p *poster) {
		stamps := p.live(3)
		points := batch.Points{Fields: len(p.hosts[0].node.Agent.View().Settings.Fields)}
		for _, at := range stamps[:2] {
			points.Add(0, []byte("a"), at, []point.Value{point.Missing, point.FromFloat(-1), point.Missing})
		}
		store := p.with(cluster.Store)[0]
		p.must(p.ask(store, func() error {
			replay := func(apply func([]byte, quarantine.Standing) error) error {
				return apply(entryOf(&points), quarantine.Standing{Surplus: true, Exact: true})
			}
			_, err := store.node.Store.Recovery.Salvage(quarantine.Surplus{Group: 1, Dir: "aside", DisputeClashes: true, Replay: replay})
			return err
		}))
		requireOpen := func(p *poster, want ...int64) {
			p.run("listing", func(h *host) error {
				listed, _, _, err := h.node.Edits.Disputes(nil)
				p.require(err != nil || slices.EqualFunc(listed, want, func(d edits.Dispute, at int64) bool { return d.Time == at }), "the disputes are %v", listed)
				return err
			})
		}
		p.backUp(0)
		target, _ := p.restoreFrom(p.buckets[backupURL])
		requireOpen(target, stamps[:2]...)
		target.correct(stamps[0])
		requireOpen(target, stamps[1])
		target.holds()
	})
}
