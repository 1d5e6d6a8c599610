package cold

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// unpooled ends each task's goroutine with the task, as synctest needs.
type unpooled struct{ sched.Real }

func (unpooled) Go(task func()) { go task() }

func TestBulkScansHaveFewBytesOnTheirWay(t *testing.T) {
	const reads = 300
	for _, c := range []struct {
		bulk        bool
		cores       int
		bytes, want int64
	}{{true, 1, 4 << 10, 192}, {true, 1, 1 << 20, 6}, {true, 4, 1 << 20, 24}, {true, 1, 64 << 20, 1}, {false, 1, 1 << 20, 192}} {
		synctest.Test(t, func(t *testing.T) {
			var begun atomic.Int64
			tier, answered := NewTier(unpooled{}, nil, 1<<20), make(chan struct{})
			tier.Cores = c.cores
			wait := tier.readAheadOf(point.Selector{Bulk: c.bulk}).Start(reads, reads*c.bytes, func(int) error {
				begun.Add(1)
				<-answered
				return nil
			})
			synctest.Wait()
			atOnce := begun.Load()
			close(answered)
			if err := wait(); err != nil || atOnce != c.want || begun.Load() != reads {
				t.Errorf("%+v: %d reads began at once, and %d in all: %v", c, atOnce, begun.Load(), err)
			}
		})
	}
}

func TestOneMetersReadsWaitForNoConnectionBehindThoseOfLists(t *testing.T) {
	const roundTrip, windows = 50 * time.Millisecond, 12
	synctest.Test(t, func(t *testing.T) {
		tier, client := NewTier(unpooled{}, nil, 1<<20), make(chan struct{}, connections)
		var requests atomic.Int64
		start := func(reads int) (wait func() error) {
			return tier.readAheadOf(point.Selector{}).Start(reads, 0, func(int) error {
				client <- struct{}{}
				// If answers came at the same instant, the order of their goroutines would decide who gets the connections.
				time.Sleep(roundTrip + time.Duration(requests.Add(1)))
				<-client
				return nil
			})
		}
		var lists []func() error
		for range 16 {
			lists = append(lists, start(2*connections))
		}
		time.Sleep(3 * roundTrip / 2)
		began := time.Now()
		if err := start(windows)(); err != nil || time.Since(began) > 4*roundTrip {
			t.Errorf("they took %v: %v", time.Since(began), err)
		}
		if err := sched.Together(unpooled{}, lists...); err != nil || time.Since(began) > 36*roundTrip {
			t.Errorf("the lists took %v, where the connections allow 32 round trips: %v", time.Since(began), err)
		}
	})
}
