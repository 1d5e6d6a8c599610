package router

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// sink is a cluster that accepts everything at no cost but that of counting it.
type sink struct{ *routertest.Cluster }

func (sink) CallGroup(_ timeline.GroupID, _ rpc.Kind, _ time.Duration, body ...[]byte) ([]byte, error) {
	answer := batch.Answer{Credit: batch.LeastCredit}
	for _, rest := range body {
		for ; len(rest) > 0; answer.Points++ {
			rest = rest[len(batch.First(rest)):]
		}
	}
	return answer.Append(nil), nil
}

// BenchmarkWrite times all that a router does between HTTP and the network, with 2,000 partitions.
func BenchmarkWrite(b *testing.B) {
	const points, bodies = 5000, 8
	rng := rand.New(rand.NewPCG(1, 1))
	for _, shape := range []struct {
		name string
		id   func(collector int) string
	}{
		{"scattered", func(int) string { return fmt.Sprintf("%016x", rng.Uint64()) }},
		{"regional", func(c int) string { return fmt.Sprintf("region%d/f%03d/m%05d", c%8, c/8, rng.IntN(50000)) }},
	} {
		cuts := make([]string, 1999)
		for i := range cuts {
			cuts[i] = shape.id(rng.IntN(800))
		}
		slices.Sort(cuts)
		r := New(sched.Real{}, sink{routertest.New(sched.Real{}, 3, slices.Compact(cuts)...)}, runtime.GOMAXPROCS(0))
		var texts [bodies][]byte
		for i := range points * bodies {
			texts[i%bodies] = fmt.Appendf(texts[i%bodies], "reading,meter=%s voltage=%.1f,load=%.3f,temperature=%.1f %d\n", shape.id(i%bodies*97),
				230+2*rng.NormFloat64(), 1.5*rng.ExpFloat64(), 16+5*rng.NormFloat64(), (time.Now().UnixMilli()-rng.Int64N(1000))*1e6)
		}
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if result := r.Write(texts[i%bodies], time.Nanosecond); result.Accepted != points {
					b.Fatal(result)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
		})
	}
}
