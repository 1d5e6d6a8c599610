package trial

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// linesAged returns a point of each meter at each of some ages.
func (t *trial) linesAged(ages ...time.Duration) (lines []line) {
	for _, age := range ages {
		for _, meter := range t.meters {
			lines = append(lines, line{entry: t.newPoint(meter, t.Now()-int64(age))})
		}
	}
	return lines
}

// requireOutcomes sends lines, and requires that so many of them get an outcome.
func (t *trial) requireOutcomes(via *host, lines []line, outcome point.Outcome, want int) {
	before := t.counts["points "+outcome.String()]
	refusal := t.send(via, lines)
	if got := t.counts["points "+outcome.String()] - before; got != want {
		t.Fail(fmt.Errorf("%d of %d lines are %v, not %d: %w", got, len(lines), outcome, want, refusal))
	}
}

func (t *trial) requireStored(via *host, lines []line) {
	t.requireOutcomes(via, lines, point.Stored, len(lines))
}

func TestALatePointHasTheOutcomesOfALiveOneAndLiesUnderItsOwnPartition(test *testing.T) {
	play(test, controlApart(4), func(t *trial) {
		via, before := t.with(cluster.Router)[0], t.linesAged(time.Millisecond)
		t.check(via.Name, t.move(via, t.meters[0]))
		t.Sleep(30 * time.Second)
		lines := slices.Concat(before, t.linesAged(0, 9*time.Second, 11*time.Second, time.Hour, 6*24*time.Hour))
		t.requireStored(via, lines)
		t.requireStored(via, lines)
		t.check(via.Name, t.readAll())
		for i := range lines {
			lines[i].warm = true
		}
		t.requireStored(via, lines)
		for i := range lines {
			lines[i].voltage = 1
		}
		t.requireOutcomes(via, lines, point.Conflict, len(lines))
		t.requireOutcomes(via, t.linesAged(7*24*time.Hour+time.Minute), point.TooOld, len(t.meters))
		t.restart(t.hosts, time.Second)
		t.requireAllServed()
		t.await("auditing the replicas", recoveryLimit, t.auditReplicas)
		t.checkPlacement()
	}, func(s *cluster.Settings) { s.LateWindow, s.Autopilot = 10*time.Second, false })
}

// A router that has no news takes a point for a live one long after its group has closed that time.
func TestAPointThatOnlyItsRouterTakesForLiveIsStored(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		via, lines := t.with(cluster.Router)[0], t.liveLines()
		t.Sleep(time.Second)
		via.process.Pause()
		t.Sleep(10 * time.Second)
		mend := t.sever([]*host{via}, t.with(cluster.Control))
		via.process.Resume()
		t.requireStored(via, lines)
		mend()
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.LateWindow = 3 * time.Second })
}

func TestWhileClusterTimeLagsAfterAStopPointsOfAnyAgeAreStored(test *testing.T) {
	play(test, controlOnStores(3, 1), func(t *trial) {
		via := t.with(cluster.Router)[0]
		t.restart(t.hosts, time.Hour)
		t.await("writing again", recoveryLimit, t.writeEverywhere)
		if lag := time.Duration(t.Now() - t.routersView().Clock.Time); lag < time.Hour/2 {
			t.Fail(fmt.Errorf("cluster time lags by only %v", lag))
		}
		ages := []time.Duration{0, time.Minute, 59 * time.Minute, 2 * time.Hour, 6 * 24 * time.Hour}
		lagging := t.linesAged(ages...)
		t.requireStored(via, lagging)
		t.check(via.Name, t.readAll())
		t.check(via.Name, t.ask(via, via.node.Agent.AcceptClocks))
		for range 10 {
			t.Sleep(time.Second)
			t.requireStored(via, slices.Concat(lagging, t.linesAged(ages...)))
		}
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.LateWindow = 30 * time.Second })
}

// The collector repeats each batch until none of it needs a retry, as Telegraf does. Its own new meters are too many for the trickle.
func TestACollectorThatSharesItsBatchesWithInventedIdsLosesNoPoint(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		via, stamp, refusals := t.with(cluster.Router)[0], t.Now(), 0
		for _, h := range t.with(cluster.Store) {
			h.memory = 6 << 20
		}
		t.Sleep(15 * time.Second)
		send := func(body []byte) (result router.Result) {
			t.check(via.Name, t.ask(via, func() error { result = via.router.Write(body, time.Nanosecond); return nil }))
			return result
		}
		invented := func(batch int) (body []byte) {
			for i := range 2000 {
				body = fmt.Appendf(body, "reading,meter=z%060d%060d voltage=1 %d\n", batch, i, stamp)
			}
			return body
		}
		for batch := 0; refusals == 0 || batch < 30; batch++ {
			if refusals == 0 {
				stamp = t.Now()
			}
			body := fmt.Appendf(invented(batch), "reading,meter=honest voltage=1 %d\n", stamp+int64(batch))
			result := send(body)
			for ; result.Retryable(); result = send(body) {
				refusals++
				t.Sleep(time.Second)
			}
			if len(result.Refused) > 0 {
				t.Fail(errors.New("refused for good: " + result.Refused[0].Detail))
			}
			t.requireStored(via, t.liveLines())
		}
		for _, h := range t.with(cluster.Store) {
			if used := h.node.Store.Stats().Budget.Bytes; used > h.memory*2/3 {
				t.Fail(fmt.Errorf("the meters of %s take %d bytes", h.Name, used))
			}
		}
	}, func(s *cluster.Settings) { s.LateWindow, s.Autopilot = 40*time.Second, false })
}

// The floor lags behind the late window by up to a step, so one call has points on both sides of it, and it rises while some are on their way.
func TestPointsOnBothSidesOfTheFloorAreStoredAtTheFirstTry(test *testing.T) {
	play(test, controlApart(3), func(t *trial) {
		via := t.with(cluster.Router)[0]
		for range 20 {
			var lines []line
			for age := 5 * time.Second; age < 8*time.Second; age += 50 * time.Millisecond {
				lines = append(lines, line{entry: t.newPoint(pick(t.World, t.meters...), t.Now()-int64(age))})
			}
			t.requireStored(via, lines)
			t.Sleep(t.Between(0, time.Second))
		}
		t.requireAllServed()
	}, func(s *cluster.Settings) { s.LateWindow = 6 * time.Second })
}
