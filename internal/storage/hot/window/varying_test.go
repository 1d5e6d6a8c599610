package window

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// applyVarying applies a point for every nth of some meters, each with 3 of 64 fields.
func applyVarying(w *Window, random *rand.Rand, meters, nth int, time int64) {
	pts, values := &batch.Points{Fields: point.MaxFields}, make([]point.Value, point.MaxFields)
	for meter := 0; meter < meters; meter += nth {
		for field := range values {
			values[field] = point.Missing
		}
		for range 3 {
			values[random.IntN(len(values))] = point.FromDecimal(random.Int64N(9999), 1)
		}
		pts.Add(1, fmt.Appendf(nil, "m%d", meter), time, values)
	}
	_, err := w.Apply(sheetsOf(pts, nil), make([]point.Outcome, pts.Len()))
	check(err)
}

func openForVarying(t *testing.T) *Window {
	const lateWindow = 15 * time.Minute
	w, err := Open(Config{Runtime: sched.Real{}, FS: disk.OS(t.TempDir()), Dir: ".", LateWindow: lateWindow, Limits: DefaultLimits(lateWindow), Shared: new(Shared)}, State{}, 0)
	check(err)
	t.Cleanup(w.Close)
	return w
}

func TestPointsWhoseFieldsVaryStillGetALayout(t *testing.T) {
	const meters, rounds = 10_000, 4
	for seed := range uint64(3) {
		w, random := openForVarying(t), rand.New(rand.NewPCG(seed, 1))
		for round := range int64(rounds) {
			applyVarying(w, random, meters, 1, 1e18+round*1e9)
		}
		// A plain row of all the fields takes 520 bytes.
		if each := w.cfg.Shared.Unflushed() / (meters * rounds); each > 260 {
			t.Errorf("seed %d: a point takes %d bytes", seed, each)
		}
	}
}

func TestAFewPointsTakeLittleMemoryOnceThereIsNoRoom(t *testing.T) {
	const meters = 200 * pageMeters
	w, random := openForVarying(t), rand.New(rand.NewPCG(1, 2))
	for round := range int64(4) {
		applyVarying(w, random, meters, 1, 1e18+round*1e9)
	}
	shared := w.cfg.Shared
	frozen := shared.Unflushed()
	w.Freeze()
	shared.LimitMemory(shared.Tables() + frozen*9/8)
	applyVarying(w, random, meters, pageMeters, 1e18+9e9)
	if all := shared.Unflushed(); all > frozen*5/4 {
		t.Errorf("the memtables have room for %d bytes, and take %d", frozen*9/8, all)
	}
}
