package hot

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// benchFleet returns an engine with two and a half hours of a fleet, in 10 partitions.
func benchFleet(b *testing.B) *life {
	l, random := &life{early: true, figures: map[string][2]float64{}}, rand.New(rand.NewPCG(1, 2))
	for meter := range *benchMeters {
		l.ids = append(l.ids, fmt.Sprintf("meter-%08d", meter))
	}
	var err error
	l.Engine, err = Open(testConfig(&l.clock, disk.OS(b.TempDir()), ".", benchWindow, 7*24*time.Hour), nil)
	check(err)
	b.Cleanup(func() { l.Close() })
	for pts := new(batch.Points); l.clock.elapsed < 150*time.Minute; l.clock.elapsed += 15 * time.Second {
		pts.Reset(testFields)
		for meter, id := range l.ids {
			around := func(mean, spread float64) point.Value {
				return point.FromDecimal(int64(max(0, mean+spread*random.NormFloat64())), 2)
			}
			pts.Add(uint32(1+meter*10/len(l.ids)), []byte(id), l.clock.Now()+1e9, []point.Value{around(23000, 200), around(80, 60), around(2000, 300)})
		}
		l.step(pts)
	}
	return l
}

// BenchmarkReadsAfterAWideCorrection times reads once a replace has claimed an hour of all the meters. It changes no value.
func BenchmarkReadsAfterAWideCorrection(b *testing.B) {
	l := benchFleet(b)
	claim := catalog.Claim{Start: "m", End: "n", From: benchStart, To: benchStart + 3600e9, Replaces: true}
	_, err := l.Editor().Propose(catalog.Edit{Kind: catalog.AddClaims, Number: 1, Claims: catalog.Claims{claim}})
	check(err)
	snapshot := l.Snapshot()
	defer snapshot.Release()
	benchReads(b, "corrected", snapshot, l.ids)
}

// BenchmarkReadsUnderErasures times reads as more of a fleet's meters are erased.
func BenchmarkReadsUnderErasures(b *testing.B) {
	l, random, erased := benchFleet(b), rand.New(rand.NewPCG(3, 4)), uint64(0)
	for _, erasures := range []uint64{0, 10, 100, 1000, 5000} {
		edit := catalog.Edit{Kind: catalog.Erase, Number: erasures, Bucket: 1}
		for ; erased < erasures; erased++ {
			meters := []string{l.ids[random.IntN(len(l.ids))]}
			edit.Deletions = append(edit.Deletions, catalog.Deletion{Edit: erased + 1, Meters: meters, To: l.clock.Now() - 60e9})
		}
		_, err := l.Editor().Propose(edit)
		check(err)
		snapshot := l.Snapshot()
		benchReads(b, fmt.Sprint(erasures), snapshot, l.ids)
		snapshot.Release()
	}
}

func benchReads(b *testing.B, name string, snapshot *Snapshot, ids []string) {
	scan := func(sel point.Selector) {
		check(block.Each(snapshot.Scan(sel), func(*point.Series) error { return nil }))
	}
	hours := func(t int64) (start, end int64) {
		return point.AlignDown(t, 3600e9), point.AlignDown(t, 3600e9) + 3600e9
	}
	sum := func(to int64) {
		addUp(snapshot, point.Selector{To: to}, hours, block.NewSums(testFields, 0, hours, func(int) error { return nil }))
	}
	for _, read := range []struct {
		name string
		run  func(i int)
	}{
		{"meter", func(i int) { scan(point.Selector{Meters: []string{ids[i*7919%len(ids)]}, To: math.MaxInt64}) }},
		{"latest", func(int) { scan(point.Selector{To: math.MaxInt64, Newest: true}) }},
		{"scan", func(int) { scan(everything) }},
		{"sum-of-blocks", func(int) { sum(benchStart + 7200e9) }},
		{"sum", func(int) { sum(math.MaxInt64) }},
	} {
		b.Run(read.name+"/"+name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				read.run(i)
			}
		})
	}
}
