package parquetfile

import (
	"io"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
)

func BenchmarkQuarterHours(b *testing.B) {
	const step = 900e9
	days, rng := make([]query.Rows, 1000), rand.New(rand.NewPCG(1, 1))
	for d := range days {
		r := &days[d]
		r.Meter, r.Fields = []byte{'m', byte(d), byte(d >> 8)}, make([]point.FieldSummaries, 3)
		for i := range int64(96) {
			r.Times, r.Counts = append(r.Times, i*step), append(r.Counts, 60)
			for n := range r.Fields {
				f, least := &r.Fields[n], 2200+rng.Int64N(100)
				f.Counts, f.Sum = append(f.Counts, 60), append(f.Sum, point.FromDecimal(60*least+rng.Int64N(1000), 1))
				f.Min, f.Max = append(f.Min, point.FromDecimal(least, 1)), append(f.Max, point.FromDecimal(least+20+rng.Int64N(20), 1))
			}
		}
	}
	w, rows := NewWriter(io.Discard, Columns{Fields: []string{"a", "b", "c"}}), 0
	for ; b.Loop(); rows += 96 {
		if err := w.Add(&days[rows/96%len(days)], 96, func(r *query.Rows, i int) int64 { return r.Times[i] + step }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(rows), "ns/row")
	b.ReportMetric(float64(w.Size())/float64(rows), "B/row")
}
