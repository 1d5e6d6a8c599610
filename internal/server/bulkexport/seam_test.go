package bulkexport

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func TestPartsThatMeetWithinABucketThatIsDueToGoColdShareNoPoint(t *testing.T) {
	ids, rng := []string{"a", "b"}, rand.New(rand.NewPCG(1, 1))
	points := querytest.Points(rng, ids, 10*day, 13*day, 40*time.Second)
	c := querytest.New(querytest.Settings(time.Hour), querytest.Timeline(rng, 2, ids), points)
	c.Current.Clock.Time, c.Current.Clock.Horizon = 14*day+int64(c.Current.Settings.HotRetention), 14*day
	reader := query.NewReader(sched.Real{}, c)
	for _, r := range []Request{{Step: 7 * time.Minute}, {Period: "day", Zone: "Asia/Kolkata"}} {
		r.From, r.To = time.Unix(0, 10*day), time.Unix(0, 13*day)
		steps, _, _ := r.grouping(time.Hour)
		want, got, objects := map[exported]int64{}, map[exported]int64{}, membucket.New()
		for _, p := range points {
			row := exported{Meter: p.Meter}
			row.Time, row.End = query.StepAt(steps, p.Time)
			want[row]++
		}
		p := must(newPlan(r, c.Current, 0))
		for i := range p.parts() {
			for _, file := range race(t, p.part(i, steps), objects, reader) {
				for _, row := range must(parquet.Read[exported](object{folder{objects}, file.Path}, file.Bytes)) {
					got[exported{row.Meter, row.Time, row.End, 0}] += row.Count
				}
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("%v: the rows count other points than there are", r)
		}
	}
}
