package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestAFewNewMetersGetInBesideAFloodOfThem(t *testing.T) {
	const flood, memory, lateWindow = 5000, 1 << 30, 15 * time.Minute
	w := &write{entry: entry.Points{}.Encode(), points: new(batch.Points)}
	var strangers []int
	for _, meters := range []int{flood, 3} {
		var request batch.Encoder
		for range meters {
			request.Add(1, fmt.Appendf(nil, "%020d", len(strangers)), 1, []point.Value{point.FromFloat(1)})
			strangers = append(strangers, len(strangers))
		}
		w.entry = append(w.entry, request.Bytes()...)
	}
	if err := w.points.Decode(w.entry[1:], 1); err != nil {
		t.Fatal(err)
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
	w := &write{points: &batch.Points{Fields: 1}, someLate: true, lateBelow: 100}
	for _, at := range []int64{99, 100} {
		w.points.Add(1, []byte("new"), at, []point.Value{point.FromFloat(1)})
	}
	var got batch.Answer
	c := w.without(call{reply: func(encoded []byte, _ error) { got, _ = batch.ReadAnswer(encoded) }}, []int{0, 1})
	if c.reply(batch.Answer{}.Append(nil), nil); !slices.Equal(got.Outcomes, []byte{byte(point.TooOld), byte(point.Unavailable)}) {
		t.Errorf("the outcomes are %v", got.Outcomes)
	}
}
