package window

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestAnEngineIsCrowdedOnlyIfItAndItsProcessHoldTooMuch(t *testing.T) {
	shared := new(Shared)
	e, err := Open(Config{Runtime: sched.Real{}, FS: disk.OS(t.TempDir()), Dir: ".", LateWindow: time.Minute, Limits: DefaultLimits(time.Minute), Shared: shared}, State{}, 0)
	check(err)
	defer e.Close()
	var pts batch.Points
	pts.Reset(1)
	for i := range crowding * minMemtableBytes / 15 {
		pts.Add(1, []byte("m"), int64(i), []point.Value{point.FromFloat(math.Pi)})
	}
	_, err = e.Apply(sheetsOf(&pts, nil), make([]point.Outcome, pts.Len()))
	check(err)
	if e.Crowded() {
		t.Error("it is crowded while the process has room")
	}
	if shared.unflushed.Add(crowding * sharedMemtableBytes); !e.Crowded() || e.Urgency(false, 0) != Pressing {
		t.Error("it takes more points, or wants no checkpoint")
	}
	if e.Freeze(); e.Crowded() {
		t.Error("it is crowded with no points since the freeze")
	}
}

// One point of each meter is far within a memtable's allowance of rows.
func TestMemtablesKeepToTheMemoryThatTheTablesLeave(t *testing.T) {
	shared := new(Shared)
	e, err := Open(Config{Runtime: sched.Real{}, FS: disk.OS(t.TempDir()), Dir: ".", LateWindow: time.Hour, Limits: Limits{FlushPeriod: 1 << 60}, Shared: shared}, State{}, 0)
	check(err)
	defer e.Close()
	var pts batch.Points
	pts.Reset(1)
	for i := range 200_000 {
		pts.Add(1, fmt.Appendf(nil, "m%d", i), 1, []point.Value{point.FromFloat(1)})
	}
	_, err = e.Apply(sheetsOf(&pts, nil), make([]point.Outcome, pts.Len()))
	check(err)
	for _, c := range []struct {
		percent int64 // of the memtables' size, for which there is room
		want    Urgency
	}{{200, Content}, {110, Due}, {90, Pressing}} {
		shared.LimitMemory(shared.Tables() + shared.Unflushed()*c.percent/100)
		if got := e.Urgency(false, 0); got != c.want || e.Crowded() != (c.want == Pressing) {
			t.Errorf("with room for %d%%, the urgency is %d, and crowded is %v", c.percent, got, e.Crowded())
		}
	}
}

// setClock is a Runtime whose clocks a test sets.
type setClock struct {
	sched.Real
	now time.Duration
}

func (c *setClock) Elapsed() time.Duration { return c.now }
func (c *setClock) Now() int64             { return int64(c.now) }

func TestALargeTableWithFewPointsPassesTurnsToFlush(t *testing.T) {
	const lateWindow = 3 * time.Minute
	for name, c := range map[string]struct {
		meters, points int
		cut            int64
		due            time.Duration
	}{
		"few points":       {100, 1, 0, 45 * time.Second},
		"enough points":    {100, worthPoints, 0, 9 * time.Second},
		"a small table":    {10, 1, 0, 9 * time.Second},
		"a cut is awaited": {100, 1, 1, 9 * time.Second},
	} {
		clock, limits := &setClock{now: time.Second}, DefaultLimits(lateWindow)
		limits.SmallTable = 10
		w, err := Open(Config{Runtime: clock, FS: disk.OS(t.TempDir()), Dir: ".", LateWindow: lateWindow, Limits: limits, Shared: new(Shared)}, State{}, 0)
		check(err)
		var pts batch.Points
		pts.Reset(1)
		for i := range c.meters * c.points {
			pts.Add(1, fmt.Appendf(nil, "m%d", i%c.meters), int64(i), []point.Value{point.Zero})
		}
		_, err = w.Apply(sheetsOf(&pts, nil), make([]point.Outcome, pts.Len()))
		check(err)
		until := func(urgency Urgency) time.Duration {
			for w.Urgency(false, c.cut) < urgency {
				clock.now += time.Second
			}
			return clock.now
		}
		// A follower must leave its leader a period in which to ask for the shared flush.
		if due, pressing := until(Due), until(Pressing); due != c.due || pressing < due+limits.FlushPeriod {
			t.Errorf("%s: a flush is due after %v, and pressing after %v", name, due, pressing)
		}
		w.Close()
	}
}
