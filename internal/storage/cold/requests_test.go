package cold

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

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
