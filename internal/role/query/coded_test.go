package query_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Ranges of meters move between the groups, so stretches of meters that one group has alone end at meters that several have.
func TestRunsThatAreTakenUndecodedGiveTheRowsThatNextDoes(t *testing.T) {
	var meters []string
	for i := range 100 {
		meters = append(meters, fmt.Sprintf("m%03d", i))
	}
	points, taken := querytest.Points(rand.New(rand.NewPCG(1, 1)), meters, 0, 100e9, 10*time.Second), 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 2))
		var some []querytest.Point
		for _, p := range points {
			if rng.IntN(5) == 0 {
				some = append(some, p)
			}
		}
		reader := query.NewReader(sched.Real{}, querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rng, 3, meters, 31e9, 77e9), some))
		reader.LimitPages(100 << rng.IntN(8))
		q := plan.Plan{Scan: point.Selector{To: 120e9}}
		for name, ask := range map[string]func() (*query.Answer, error){
			"readings": func() (*query.Answer, error) { return reader.Run(t.Context(), q) },
			"latest":   func() (*query.Answer, error) { return reader.Run(t.Context(), q.Reduced(plan.Last{})) },
			"steps": func() (*query.Answer, error) {
				return reader.Run(t.Context(), q.Grouped(plan.Group{Step: time.Minute, ByMeter: true}, plan.Summary{}))
			},
		} {
			var got, want []row
			plain, hasty, batch := must(ask()), must(ask()), new(query.Batch)
			for r := must(plain.Next()); r != nil; r = must(plain.Next()) {
				want = appendRun(want, plain, r)
			}
			for r := must(hasty.Next()); r != nil; r = must(hasty.Next()) {
				batch.Add(r)
				taken -= batch.Cells()
				batch.TakeCoded(hasty, 1<<30)
				taken += batch.Cells()
			}
			for r := range batch.Drain() {
				got = appendRun(got, hasty, r)
			}
			plain.Close()
			hasty.Close()
			if !reflect.DeepEqual(got, want) || batch.Err() != nil {
				t.Fatalf("seed %d, %s: %d rows differ from the %d of Next: %v", seed, name, len(got), len(want), batch.Err())
			}
		}
	}
	if taken == 0 {
		t.Error("no run was taken undecoded")
	}
}
