package window

import (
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
