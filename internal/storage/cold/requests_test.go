package cold

import (
	"errors"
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

func TestBulkScansGiveWayWhileASmallQueryWaitsForTheBucket(t *testing.T) {
	const reads = 1000
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int64
		tier, smallAnswered, answered := NewTier(unpooled{}, nil, 1<<20), make(chan struct{}), make(chan struct{})
		small := tier.readAheadOf(point.Selector{}).Start(1, 0, func(int) error {
			<-smallAnswered
			return nil
		})
		synctest.Wait()
		bulk := tier.readAheadOf(point.Selector{Bulk: true}).Start(reads, 0, func(int) error {
			running.Add(1)
			defer running.Add(-1)
			<-answered
			return nil
		})
		synctest.Wait()
		beside := running.Load()
		close(smallAnswered)
		synctest.Wait()
		answered <- struct{}{}
		synctest.Wait()
		after := running.Load()
		close(answered)
		if err := errors.Join(small(), bulk()); err != nil || beside != 48 || after != 192 {
			t.Errorf("%d bulk reads ran beside a small one, and %d after it: %v", beside, after, err)
		}
	})
}
