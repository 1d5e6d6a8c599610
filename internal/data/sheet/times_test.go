package sheet

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

func recordsAt(times []int64) []byte {
	points := batch.Points{Fields: 1}
	for _, time := range times {
		points.Add(1, []byte("m"), time, []point.Value{point.Zero})
	}
	return points.AppendRecords(nil)
}

func TestStragglersKeepTheirTimesAndTakeNoMoreRoom(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		unit, times := units[random.IntN(len(units))], make([]int64, 1+random.IntN(MaxPoints))
		newest, usual, far, share := math.MaxInt64/unit>>random.IntN(50), random.IntN(63), random.IntN(63), random.Float64()*random.Float64()
		for i := range times {
			width := usual
			if random.Float64() < share {
				width = far
			}
			times[i] = max(0, newest-random.Int64N(1<<width)) * unit
		}
		data := slices.Clip(WithStragglers.AppendCall(nil, recordsAt(times)))
		call, logged := read(t, data), new(Points)
		if err := logged.Decode(slices.Clip(call.AppendNumbered(nil, nil, nil))); err != nil || !slices.Equal(logged.Times, times) {
			t.Fatalf("seed %d: the times %v are logged as %v: %v", seed, times, logged.Times, err)
		}
		if call.Oldest != slices.Min(times) || call.Newest != slices.Max(times) {
			t.Fatalf("seed %d: the times %v lie from %d to %d", seed, times, call.Oldest, call.Newest)
		}
		if plain := AppendCall(nil, recordsAt(times)); len(data) > len(plain) {
			t.Fatalf("seed %d: they take %d bytes, and %d in a plain sheet", seed, len(data), len(plain))
		}
	}
}

// lateCall returns a sheet of points from a quarter of a second, of which two are minutes late.
func lateCall(form Form) []byte {
	times := make([]int64, MaxPoints)
	for i := range times {
		times[i] = 1.8e18 + int64(i)*1e6
	}
	times[7], times[200] = times[7]-600e9, times[200]-100e9
	return slices.Clip(form.AppendCall(nil, recordsAt(times)))
}

func TestAFewLatePointsDoNotWidenTheOthersTimes(t *testing.T) {
	if saved := len(lateCall(Plain)) - len(lateCall(WithStragglers)); saved < 11*MaxPoints/8 {
		t.Errorf("only %d bytes are saved", saved)
	}
}

func TestADamagedSheetWithStragglersIsRefusedOrWithinItsBounds(t *testing.T) {
	sound := lateCall(WithStragglers)
	for bit := range 8 * len(sound) {
		data, call := slices.Clip(slices.Clone(sound)), new(Call)
		data[bit/8] ^= 1 << (bit % 8)
		if call.Read(data) == nil && (slices.Min(call.Times) < call.Oldest || slices.Max(call.Times) > call.Newest) {
			t.Errorf("with bit %d turned, some times lie outside %d to %d", bit, call.Oldest, call.Newest)
		}
	}
}
