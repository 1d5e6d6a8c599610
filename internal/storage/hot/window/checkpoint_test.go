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
	if shared.unflushed.Add(crowding * sharedMemtableBytes); !e.Crowded() || e.Urgency(false) != Pressing {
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
		if got := e.Urgency(false); got != c.want || e.Crowded() != (c.want == Pressing) {
			t.Errorf("with room for %d%%, the urgency is %d, and crowded is %v", c.percent, got, e.Crowded())
		}
	}
}
