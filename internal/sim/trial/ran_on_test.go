package trial

import (
	"context"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// One store runs on out of sync, while the others take a write. Then every other disk goes back to before that, but for a store that
// stays away. A group that trusted the store that ran on would lack the write, and have no doubt.
func TestAMemberThatRanOnOutOfSyncDoesNotVouchForOldDisks(test *testing.T) {
	for _, paused := range []bool{false, true} {
		// A store that is paused goes on believing that it leads its groups.
		if silent := readAfterRunningOn(test, paused); silent > 0 {
			test.Errorf("paused %v: %d reads lack an acknowledged point, and have no doubt", paused, silent)
		}
	}
}

func readAfterRunningOn(test *testing.T, paused bool) (silent int) {
	stage(test, salvageWindow, false, func(r *ruin) {
		away, running := r.stores[0], r.stores[1]
		r.writeFor(3*time.Second, time.Second)
		r.Sleep(2 * witnessTime)
		r.cold.Failure = 1 // so that no manifest tells of the write
		mend := r.isolate([]*host{running})
		goingBack := r.where(func(h *host) bool { return h.up() && h != away && h != running })
		if paused {
			running.process.Pause()
		}
		var images []sim.Image
		for _, h := range goingBack {
			images = append(images, h.machine.Disk.Copy())
		}
		lines := r.liveLines()
		r.await("a write without one store", recoveryLimit, func() error { return r.send(r.writer, lines) })
		r.takeDown(away, !paused) // Its machine refuses calls, so a proof comes before the leader has missed its followers.
		for i, h := range goingBack {
			r.takeDown(h, true)
			h.machine.Disk.Restore(images[i])
		}
		r.Sleep(time.Second)
		mend()
		r.cold.Failure = 0
		for _, h := range goingBack {
			h.keptDown--
		}
		if paused {
			r.Sleep(witnessTime)
			running.process.Resume()
		}
		r.Sleep(2 * witnessTime)
		for _, l := range lines {
			_ = r.ask(r.writer, func() error { // A refusal is no wrong answer.
				selector := point.Selector{Meters: []string{l.meter}, From: l.time, To: l.time + 1}
				answer, err := r.writer.reader.Run(context.Background(), plan.Plan{Scan: selector, Terms: plan.Terms{Timeout: readTimeout}})
				found := false
				if lost, err := rowsOf(answer, err, func(*query.Rows, int) { found = true }); err == nil && !found && len(lost)+len(answer.Doubts()) == 0 {
					silent++
				}
				return nil
			})
		}
		away.keptDown--
		r.Sleep(3 * witnessTime)
		r.awaitSurvey("serving everything", nothingLost)
	})
	return silent
}

// The cold store has no starts to tell of. So what is left is just as if two nodes had lost power when the third was cut off.
func TestAMemberAndAColdWitnessThatGoBackTogetherHaveADoubtUntilTheThirdReturns(test *testing.T) {
	play(test, nodes(3, cluster.Control, cluster.Store, cluster.Router), func(t *trial) {
		old, running, away := t.hosts[0], t.hosts[1], t.hosts[2]
		t.requireNoRefusal(2 * calmStart)
		t.awaitColdWitness(true)
		t.awaitRecords()
		mend := t.isolate([]*host{running})
		image, objects, at := old.machine.Disk.Copy(), contentsOf(t.cold.Objects), t.Now()
		t.writeKept(away, "load", at)
		t.takeDown(away, true)
		t.takeDown(old, true)
		old.machine.Disk.Restore(image)
		t.cold.Objects = objects.putInto(membucket.New())
		t.onEvent = func(*host) { clear(t.elected) }
		mend()
		old.keptDown--
		t.Sleep(15 * time.Second)
		if values, declared := t.readKept(running, at, loadField); values != 0 || declared || !t.readsAreFlagged(running, at) {
			test.Errorf("a read has %d values and a loss (%v), where it should have only a doubt", values, declared)
		}
		away.keptDown--
		t.Sleep(time.Minute)
		if values, _ := t.readKept(running, at, loadField); values != 1 || t.readsAreFlagged(running, at) {
			test.Error("the third store has not brought the write back, and ended the doubt")
		}
	})
}
