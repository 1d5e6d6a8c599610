package hot

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// BenchmarkSmallQueries gives the thread's time for the scans of the bench's mix, as more and more of the files leave the page cache.
// Other work empties the processor's caches between two queries, as on a store.
func BenchmarkSmallQueries(b *testing.B) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const lived, rounds = 39 * time.Minute, 40
	config := fleet.Defaults()
	config.Meters, config.Start, config.Duration, config.HeatFor, config.BatchPoints = *benchMeters, time.Unix(0, benchStart), lived, 0, 5000
	f, err := fleet.New(config)
	check(err)
	l, dir := &life{early: true, quiet: true, fleet: f, ids: f.Roster(fleet.Whole, 1).IDs(), figures: map[string][2]float64{}}, b.TempDir()
	settings := testConfig(&l.clock, disk.OS(dir), ".", benchWindow, 7*24*time.Hour)
	settings.Shared = NewShared()
	l.Engine, err = Open(settings, nil)
	check(err)
	defer l.Close()
	l.live(lived)
	clear(l.figures)
	random, otherWork := rand.New(rand.NewPCG(1, 2)), make([]byte, 32<<20)
	for _, cache := range []struct{ name, evicted string }{{"cached", "none"}, {"runs-cached", "block*"}, {"uncached", "*"}} {
		for range rounds {
			for _, q := range []struct {
				name                 string
				meters, apart, times int
				back                 time.Duration
			}{
				{"1", 1, len(l.ids), 8, 30 * time.Minute}, {"20-near", 20, 500, 1, 5 * time.Minute},
				{"100-near", 100, 500, 1, 15 * time.Minute}, {"30-scattered", 30, len(l.ids) / 30, 1, 15 * time.Minute},
			} {
				for range q.times {
					evict(filepath.Join(dir, cache.evicted))
					clear(otherWork)
					sel := point.Selector{From: l.clock.Now() - int64(q.back), To: math.MaxInt64, Wait: func(read func()) { read() }}
					for i, first := 0, random.IntN(len(l.ids)-q.meters*q.apart+1); i < q.meters; i++ {
						sel.Meters = append(sel.Meters, l.ids[first+i*q.apart+random.IntN(q.apart)])
					}
					l.time(fmt.Sprintf("%s-%s-µs", cache.name, q.name), 1000, func() {
						snapshot := l.Snapshot()
						defer snapshot.Release()
						check(block.Each(snapshot.Scan(sel), func(*point.Series) error { return nil }))
					})
				}
			}
		}
	}
	b.ReportMetric(0, "ns/op")
	for unit, figure := range l.figures {
		b.ReportMetric(figure[0]/figure[1], unit)
	}
}

// evict drops the files that match a pattern from the page cache.
func evict(pattern string) {
	names, err := filepath.Glob(pattern)
	check(err)
	for _, name := range names {
		file, err := os.Open(name)
		check(err)
		check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(file.Close())
	}
}
