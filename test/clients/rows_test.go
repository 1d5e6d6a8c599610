package clients

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// BenchmarkLongRead reads 16 hours of 2,000 meters that report three fields each 15 s, as rows and as columns.
func BenchmarkLongRead(b *testing.B) {
	const meters, points = 2000, 3840
	api := localtest.Client(b, localtest.Start(b, local.Config{}))
	q := client.Query{From: time.Now().Add(-20 * time.Hour).Truncate(time.Hour), To: time.Now()}
	edit, err := api.BeginImport(b.Context(), "", false)
	localtest.Must(b, err)
	random, want := rand.New(rand.NewPCG(1, 1)), 0.0
	for m := range meters {
		var lines []byte
		for i := range int64(points) {
			temperature := random.IntN(30)
			lines = fmt.Appendf(lines, "r,meter=m%04d voltage=%.1f,load=%.3f,temperature=%d %d\n", m, 228+4*random.Float64(), random.ExpFloat64(), temperature, q.From.Unix()+15*i)
			want += float64(temperature)
		}
		_, err := api.ImportLines(b.Context(), client.Piece{Edit: edit, Number: uint64(m)}, lines, client.Seconds, m == meters-1)
		localtest.Must(b, err)
	}
	measure := func(name string, sum func(*testing.B) (float64, error)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if got, err := sum(b); got != want || err != nil {
					b.Fatalf("the sum is %v, want %v: %v", got, want, err)
				}
			}
			b.ReportMetric(float64(b.N)*meters*points/b.Elapsed().Seconds()/1e6, "Mrows/s")
		})
	}
	measure("rows", func(b *testing.B) (sum float64, _ error) {
		rows, err := api.Readings(b.Context(), q)
		for localtest.Must(b, err); rows.Next(); {
			sum += rows.Row().Fields[2].Sum
		}
		return sum, rows.Err()
	})
	measure("columns", func(b *testing.B) (sum float64, _ error) {
		runs, err := api.ReadingRuns(b.Context(), q)
		for localtest.Must(b, err); runs.Next(); {
			for _, temperature := range runs.Run().Values[2] {
				sum += temperature
			}
		}
		return sum, runs.Err()
	})
}
