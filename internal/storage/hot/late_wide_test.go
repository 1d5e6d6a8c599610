package hot

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// postOnes posts 20 points of each of 1,000 meters, with the value 1 in the first few fields.
func postOnes(e *Engine, set int, now int64) {
	pts, values := &batch.Points{Fields: e.cfg.Fields}, make([]point.Value, e.cfg.Fields)
	for field := range values {
		if values[field] = point.Missing; field < set {
			values[field] = point.FromFloat(1)
		}
	}
	for n := range int64(20_000) {
		pts.Add(1, fmt.Append(nil, "m", n/20), (1+n%20)*1e9, values)
	}
	snapshot := e.Snapshot()
	defer snapshot.Release()
	posting, err := snapshot.CompareLate(annex.Batch{Points: pts, Outcomes: make([]point.Outcome, pts.Len()), Now: now})
	check(err)
	_, err = e.Post(*posting)
	check(err)
}

// An annex's own columns come after the fields, and so may lie beyond the most that a point can have.
func TestAnnexesOfAnyWidthAreSummedScannedAndFed(t *testing.T) {
	for _, fields := range []int{2, point.MaxFields - 1, point.MaxFields} {
		cfg := testConfig(sched.Real{}, disk.OS(t.TempDir()), ".", time.Minute, time.Hour)
		cfg.Fields = fields
		e, err := Open(cfg, nil)
		check(err)
		defer e.Close()
		require := func(when string, set int) {
			snapshot := e.Snapshot()
			defer snapshot.Release()
			whole := func(int64) (start, end int64) { return 0, math.MaxInt64 }
			newSums := func() *block.Sums { return block.NewSums(fields, 0, whole, func(int) error { return nil }) }
			summed, scanned, fed := newSums(), newSums(), newSums()
			files, sel := snapshot.Blocks(everything)
			for _, file := range files {
				if plan, err := block.PlanSum(file, sel, whole); err != nil || plan.Scans() || len(files) != len(e.Catalog().Annexes) {
					t.Fatalf("with %d fields, %s: a sum does not take each annex from its totals: %v", fields, when, err)
				}
			}
			addUp(snapshot, everything, whole, summed)
			check(block.Each(snapshot.Scan(everything), scanned.AddSeries))
			check(block.Each(snapshot.Changes(everything, point.Span{From: 100e9, To: 200e9}, true), fed.AddSeries))
			for _, sums := range []*block.Sums{summed, scanned, fed} {
				for field := range fields {
					step := sums.At(0)
					if count, _, _, sum := step.Fields[field].Result(); step.Count != 20_000 || field < set && sum.Float() != 20_000 || field >= set && count != 0 {
						t.Fatalf("with %d fields, %s: there are %d points, and field %d has %d with the sum %v", fields, when, step.Count, field, count, sum.Float())
					}
				}
			}
		}
		e.RaiseFloor(60e9)
		postOnes(e, fields-1, 120e9)
		require("from totals", fields-1)
		postOnes(e, fields, 121e9)
		require("with a field more", fields)
		e.RaiseFloor(600e9)
		if merged, err := e.MergeFreshAnnexes(); !merged || err != nil {
			t.Fatalf("nothing was merged: %v", err)
		}
		require("merged", fields)
	}
}
