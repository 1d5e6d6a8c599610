package api

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestRoomGoesToTheBatchesThatHaveWaitedLongest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Int64
		l := &line{invite: func(int64) bool { return room.Load() > 0 && room.Add(-1) >= 0 }}
		var askers sync.WaitGroup
		invited := make([]bool, 5)
		for i, seconds := range []time.Duration{0, 20, 3, 0, 9} {
			askers.Go(func() { invited[i] = l.await(t.Context(), largeBody, seconds*time.Second) })
			time.Sleep(100 * time.Millisecond)
		}
		room.Store(4)
		askers.Wait()
		if !slices.Equal(invited, []bool{true, true, true, false, true}) {
			t.Errorf("invited: %v", invited)
		}
		room.Store(1)
		if time.Sleep(time.Second); room.Load() != 1 || !l.await(t.Context(), largeBody, 0) {
			t.Error("room went to a sender that had left, or not to a new one")
		}
	})
}
