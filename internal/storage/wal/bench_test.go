package wal_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func openReal(t testing.TB, dir string, replay func(wal.Entry, wal.Position)) *wal.Log {
	t.Helper()
	cfg := wal.Config{Runtime: sched.Real{}, FS: disk.OS(dir), Dir: "wal", Fatal: func(err error) { t.Error(err) }}
	log, err := wal.Open(cfg, replay)
	if err != nil {
		t.Fatal(err)
	}
	return log
}

func writeAndWait(rt sched.Runtime, log *wal.Log, entries ...wal.Entry) []wal.Position {
	synced := rt.NewSignal()
	positions := log.Write(entries, nil, synced.Notify)
	synced.Wait(sched.Forever)
	return positions
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSyncedWrite measures a log in its steady state, in which segments are released as fast as they fill.
func BenchmarkSyncedWrite(b *testing.B) {
	for _, size := range []int{2 << 10, 128 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("bytes=%d", size), func(b *testing.B) {
			log := openReal(b, b.TempDir(), nil)
			defer log.Close()
			write := func(data []byte) {
				writeAndWait(sched.Real{}, log, wal.Entry{Data: data})
				log.Release(log.Segment())
			}
			for log.Segment() < 3 {
				write(make([]byte, 1<<20))
			}
			data, before := make([]byte, size), processorTime()
			var waits []time.Duration
			b.SetBytes(int64(size))
			for b.Loop() {
				start := time.Now()
				write(data)
				waits = append(waits, time.Since(start))
			}
			slices.Sort(waits)
			b.ReportMetric(float64((processorTime()-before).Microseconds())/float64(b.N), "cpu-µs/op")
			b.ReportMetric(float64(waits[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(waits[b.N*99/100].Microseconds()), "p99-µs")
		})
	}
}

func BenchmarkReplay(b *testing.B) {
	const entries, size = 20_000, 50_000
	dir, entry := b.TempDir(), []wal.Entry{{Data: make([]byte, size)}}
	log := openReal(b, dir, nil)
	for range entries {
		log.Write(entry, nil, nil)
	}
	log.Close()
	b.SetBytes(entries * size)
	for b.Loop() {
		openReal(b, dir, func(wal.Entry, wal.Position) {}).Close()
	}
}
