package store

import (
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestAFewNewMetersGetInBesideAFloodOfThem(t *testing.T) {
	const flood, memory, lateWindow = 5000, 1 << 30, 15 * time.Minute
	w := &write{points: callOf(parcelOf(flood, "a", 1, 1), parcelOf(3, "b", 1, 1))}
	var strangers []int
	for i := range w.points.Len() {
		strangers = append(strangers, i)
	}
	var b budget
	b.memory.Store(memory)
	taken := 0
	for now := time.Duration(0); now < lateWindow; now += time.Second {
		refused := b.letTrickle(w, slices.Clone(strangers), now, lateWindow)
		if len(refused) == 0 || slices.Max(refused) >= flood {
			t.Fatalf("after %v, %d are refused, the last of them %v", now, len(refused), refused[max(0, len(refused)-3):])
		}
		taken += len(strangers) - len(refused)
	}
	if bytes := taken * (meterBytes + 20); float64(bytes) > trickleShare*memory {
		t.Errorf("the trickle took %d bytes in one late window", bytes)
	}
}

func TestAPointThatFindsNoRoomIsRetryableUntilItIsLateAndNeedsNone(t *testing.T) {
	w := &write{machine: emptyMachine(t), points: callOf(parcelOf(2, "new", 99, 1)), someLate: true, lateBelow: 100}
	if _, got := throughLog(w, []int{0, 1}, point.Stored); !slices.Equal(got, []byte{byte(point.TooOld), byte(point.Unavailable)}) {
		t.Errorf("the outcomes are %v", got)
	}
}
