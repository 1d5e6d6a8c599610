package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

func newMemory() *Memory { return NewMemory(admit.NewBudget(sched.Real{}, "uploads", 384<<20)) }

// receive takes in a body that arrives at a rate in bytes a millisecond, and reports whether it kept its memory.
func receive(m *Memory, size, rate int) bool { return receiveEvery(m, size, rate, time.Millisecond) }

func receiveEvery(m *Memory, size, rate int, pause time.Duration) bool {
	var revoked atomic.Bool
	u := m.Begin(size, func() { revoked.Store(true) })
	defer u.End()
	for ; len(u.Bytes) < size && !revoked.Load(); time.Sleep(pause) {
		u.Filled(min(len(u.Space()), rate))
	}
	return !revoked.Load()
}

func TestLargeUploadsLeaveRoomForACollectorsBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, end := newMemory(), time.Now().Add(6*time.Second)
		var senders sync.WaitGroup
		for range 16 {
			senders.Go(func() {
				for time.Now().Before(end) {
					receive(m, 31<<20, 6<<10)
				}
			})
		}
		for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			start := time.Now()
			if kept := receive(m, 400<<10, 1<<20); !kept || time.Since(start) > stallAfter/2 {
				t.Errorf("kept is %t after %v", kept, time.Since(start))
			}
		}
		senders.Wait()
	})
}

func TestAnUploadThatWaitsForMemoryDoesNotCountAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory()
		var senders sync.WaitGroup
		var lost atomic.Int64
		// Each takes a second, and only half of them fit at once.
		for range 2 * m.mostUsual >> 20 {
			senders.Go(func() {
				if !receive(m, 1<<20, 1<<10) {
					lost.Add(1)
				}
			})
		}
		senders.Wait()
		if lost.Load() > 0 {
			t.Errorf("%d steady uploads lost their memory", lost.Load())
		}
	})
}

func TestSteadyLargeUploadsDisplaceNeitherASlowCollectorNorEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, end := newMemory(), time.Now().Add(30*time.Second)
		var senders sync.WaitGroup
		for i := range 10 {
			senders.Go(func() {
				for time.Sleep(time.Duration(i) * 300 * time.Millisecond); time.Now().Before(end); {
					if !receive(m, 20<<20, 2500) {
						t.Error("a large upload lost its memory")
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		// TLS gives bytes a record at a time.
		if !receive(m, 250<<10, 30) || !receiveEvery(m, 250<<10, 16<<10, 700*time.Millisecond) {
			t.Error("the collector lost its memory")
		}
		senders.Wait()
	})
}

func TestStalledUploadsOfUsualSizeDoNotHoldUpLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMemory()
		for m.Reserve(1<<20, func() {}) != nil {
		}
		var senders sync.WaitGroup
		for range 4 {
			senders.Go(func() {
				// Each takes 16 s by itself.
				if start := time.Now(); !receive(m, 16<<20, 1<<10) || time.Since(start) > 18*time.Second {
					t.Errorf("it lost its memory, or took %v", time.Since(start))
				}
			})
		}
		senders.Wait()
	})
}
