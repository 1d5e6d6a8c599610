package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
)

// BenchmarkStages times each step of a call from a router's records to a replica, with everything in the processor's cache.
func BenchmarkStages(b *testing.B) {
	const points = 1000
	for _, ids := range []struct {
		name, prefix, rest string
		parcel             int
	}{{"regional", "r03/s012/", "%010[1]d", points}, {"scattered", "", "%016[2]x%03[1]d", points}, {"collectors", "", "%016[2]x%03[1]d", 8}} {
		var call []byte
		random := rand.New(rand.NewPCG(1, 2))
		for i := range points {
			values := []point.Value{point.FromDecimal(2250+random.Int64N(150), 1), point.FromDecimal(random.Int64N(5000), 3), point.FromDecimal(random.Int64N(400), 1)}
			start := len(call)
			call = batch.AppendRecord(call, 1, fmt.Appendf(nil, ids.prefix+ids.rest, 15*i, random.Uint64()), 1e18+int64(i)*1e6, values)
			if i%ids.parcel == 0 {
				batch.Record(call[start:]).OpenParcel()
			}
		}
		records, m, view, known := callOf(call), emptyMachine(b), new(cluster.View), new(plotCache)
		known.admit(view, records, 0, 0)
		known.plots[1] = batch.Plot{Owner: known.owner(0), Partition: 1, Until: 2e18, IDs: batch.NewIDRange(point.PrefixRange(ids.prefix))}
		var sheets sheet.Points
		bundles, logged, outcomes := sheet.AppendCall(nil, call), records.AppendNumbered(nil, m.engine, nil), make([]point.Outcome, points)
		for range 2 {
			_, _ = sheets.Decode(logged), m.engine.ApplySheets(&sheets, outcomes)
		}
		stage := func(step string, work func()) {
			b.Run(ids.name+"/"+step, func(b *testing.B) {
				for b.Loop() {
					work()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*points), "ns/op")
			})
		}
		stage("encode", func() { bundles = sheet.AppendCall(bundles[:0], call) })
		stage("read", func() { _ = records.Read(bundles) })
		stage("place", func() {
			if known.admit(view, records, 0, 0) < points-1 {
				b.Fatal("a point is outside its plot")
			}
		})
		stage("read and digest", func() {
			_ = records.Read(bundles)
			m.replays.sort(records, 0)
		})
		stage("number", func() { logged = records.AppendNumbered(logged[:0], m.engine, nil) })
		stage("decode", func() { _ = sheets.Decode(logged) })
	}
}
