package router

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/role/router/routertest"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// sink is a cluster that accepts everything at no cost but that of counting it.
type sink struct{ *routertest.Cluster }

func (sink) WriteGroup(_ timeline.GroupID, _ []byte, _ time.Duration, body ...[]byte) ([]byte, error) {
	answer := batch.Answer{Credit: batch.LeastCredit}
	for _, bundle := range body {
		d := varint.Reader{Rest: bundle}
		for range 1 + d.Uint() {
			answer.Points += 1 + int(d.Uint())
		}
	}
	return answer.Append(nil), nil
}

// A spelling makes one part of a line for a collector.
type spelling func(rng *rand.Rand, collector int) string

func scatteredID(rng *rand.Rand, _ int) string { return fmt.Sprintf("%016x", rng.Uint64()) }

func regionalID(rng *rand.Rand, c int) string {
	return fmt.Sprintf("region%d/f%03d/m%05d", c%8, c/8, rng.IntN(50000))
}

// readings spells so many fields with a format, of values that are rounded to a step.
func readings(fields int, format string, step float64) spelling {
	return func(rng *rand.Rand, _ int) string {
		var line []byte
		for i := range fields {
			value := []float64{230 + 2*rng.NormFloat64(), 1.5 * rng.ExpFloat64(), 16 + 5*rng.NormFloat64()}[i%3]
			line = fmt.Appendf(line, ",reading_%d="+format, i, math.Round(value*(1/step))/(1/step))
		}
		return string(line[1:])
	}
}

// BenchmarkWrite times all that a router does between HTTP and the network, with 2,000 partitions.
func BenchmarkWrite(b *testing.B) {
	usual := readings(3, "%.2f", 0.01)
	for _, shape := range []struct {
		name          string
		id, values    spelling
		fields, nanos int // the cluster's fields, and the grain of the stamps
	}{
		{"scattered", scatteredID, usual, 3, 1e6},
		{"regional", regionalID, usual, 3, 1e6},
		{"all regions", func(rng *rand.Rand, _ int) string { return regionalID(rng, rng.IntN(800)) }, usual, 3, 1e6},
		{"long ids", func(rng *rand.Rand, c int) string { return strings.Repeat(scatteredID(rng, c), 6) }, usual, 3, 1e6},
		{"accented ids", func(rng *rand.Rand, c int) string { return "zürich/" + regionalID(rng, c) }, usual, 3, 1e6},
		{"nanoseconds", scatteredID, usual, 3, 1},
		{"trimmed zeros", scatteredID, readings(3, "%g", 0.01), 3, 1e6},
		{"six decimals", scatteredID, readings(3, "%f", 0.01), 3, 1e6},
		{"long decimals", scatteredID, readings(3, "%.15f", 1e-15), 3, 1e6},
		{"mixed fields", scatteredID, func(rng *rand.Rand, c int) string { return readings(1+rng.IntN(5), "%.2f", 0.01)(rng, c) }, 16, 1e6},
		{"15 fields", scatteredID, readings(15, "%.2f", 0.01), 16, 1e6},
		{"15 trimmed", scatteredID, readings(15, "%g", 0.01), 16, 1e6},
	} {
		b.Run(shape.name, func(b *testing.B) { benchmarkWrite(b, shape.id, shape.values, shape.fields, int64(shape.nanos)) })
	}
}

func benchmarkWrite(b *testing.B, id, values spelling, fields int, nanos int64) {
	const points, bodies = 5000, 8
	rng, cuts := rand.New(rand.NewPCG(1, 1)), make([]string, 1999)
	for i := range cuts {
		cuts[i] = id(rng, rng.IntN(800))
	}
	slices.Sort(cuts)
	c := routertest.New(sched.Real{}, 6, slices.Compact(cuts)...)
	c.Settings().Fields = nil
	for i := range fields {
		c.Settings().Fields = append(c.Settings().Fields, fmt.Sprint("reading_", i))
	}
	r := New(sched.Real{}, sink{c}, runtime.GOMAXPROCS(0), testMemory(sched.Real{}))
	var texts [bodies][]byte
	for i := range points * bodies {
		texts[i%bodies] = fmt.Appendf(texts[i%bodies], "reading,meter=%s %s %d\n", id(rng, i%bodies*97), values(rng, 0), (time.Now().UnixNano()-rng.Int64N(1e9))/nanos*nanos)
	}
	for i := 0; b.Loop(); i++ {
		if result := r.Write(texts[i%bodies], time.Nanosecond); result.Accepted != points {
			b.Fatal(result)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/point")
}
