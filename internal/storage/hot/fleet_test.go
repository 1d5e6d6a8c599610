package hot

import (
	"encoding/hex"
	"math/rand/v2"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// shape is a kind of traffic for the benchmarks. In all of them a quarter of the meters report every 5 s, one
// in 4,096 every second and the rest every 15 s, and 1.5% of the points come up to 10 minutes late.
type shape struct {
	name    string
	idBytes int
	// inOrder meters report in the same order every time. Otherwise no two rounds have anything in common.
	inOrder bool
	jitter  time.Duration
	floats  bool
	// replayAge is how long after the first time one batch in 200 is sent again.
	replayAge time.Duration
}

const (
	benchBatch = 5000
	benchTick  = 5 * time.Second
	benchStart = 1_900_000_800e9 // a multiple of 8 hours
)

// benchFleet makes the batches of a shape, one tick at a time.
type benchFleet struct {
	shape
	meters  int
	random  *rand.Rand
	late    map[int64][]report // by the tick in which they arrive
	replays map[int64][][]report
	pts     batch.Points
}

type report struct {
	meter int32
	time  int64
}

func mix(x uint64) uint64 {
	x = (x ^ x>>31) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
	return x ^ x>>32
}

// id appends a meter's id. Long ones share a prefix.
func (f *benchFleet) id(dst []byte, meter int32) []byte {
	const prefix = "utility/veltra-grid/distribution/low-voltage/residential/smart-meters/generation-3/"
	key := uint64(meter) * 0x9e3779b97f & (1<<40 - 1)
	dst = append(dst, prefix[:f.idBytes-10-min(f.idBytes-10, 8)]...)
	dst = hex.AppendEncode(dst, []byte{byte(key >> 32), byte(key >> 24), byte(key >> 16), byte(key >> 8), byte(key)})
	return append(dst, "-meter-a"[:min(f.idBytes-10, 8)]...)
}

// tick calls send with each batch of a tick.
func (f *benchFleet) tick(tick int64, send func(*batch.Points)) {
	due := f.late[tick]
	delete(f.late, tick)
	for meter := range int32(f.meters) {
		hash := mix(uint64(meter))
		stamp, count := benchStart+tick*int64(benchTick)+int64(meter)*5000/int64(f.meters)*1e6, 1
		if hash%4096 == 0 {
			stamp, count = stamp-4e9, 5
		} else if hash%4 != 0 && int64(meter)/benchBatch%3 != tick%3 {
			continue
		}
		for i := range int64(count) {
			r := report{meter, stamp + i*1e9 + (f.random.Int64N(2*f.jitter.Milliseconds()+1)-f.jitter.Milliseconds())*1e6}
			if f.random.IntN(1000) < 15 {
				arrival := tick + 1 + f.random.Int64N(int64(10*time.Minute/benchTick))
				f.late[arrival] = append(f.late[arrival], r)
			} else {
				due = append(due, r)
			}
		}
	}
	if !f.inOrder {
		f.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	}
	for ; len(due) > 0; due = due[min(benchBatch, len(due)):] {
		reports := due[:min(benchBatch, len(due))]
		send(f.encode(reports))
		if again := tick + int64(f.replayAge/benchTick); f.random.IntN(200) == 0 {
			f.replays[again] = append(f.replays[again], append([]report(nil), reports...))
		}
	}
	for _, reports := range f.replays[tick] {
		send(f.encode(reports))
	}
	delete(f.replays, tick)
}

// encode gives the reports values that step about as far as those of real homes.
func (f *benchFleet) encode(reports []report) *batch.Points {
	f.pts.Reset(testFields)
	var id [point.MaxMeterLen]byte
	for _, r := range reports {
		own := mix(uint64(r.meter))
		noise, spell := mix(own+uint64(r.time)), mix(own^uint64(r.time+int64(own>>24))/600e9)
		values := [testFields]point.Value{
			point.FromDecimal(int64(2300+own>>8%120+noise&7+noise>>3&7), 1),
			point.FromDecimal(int64(100+spell%8*(spell%8)*60+noise>>8&7), 3),
			point.FromDecimal(int64(100+own>>16%150+spell>>8&3+noise>>16&15/15), 1),
		}
		for field := 0; f.floats && field < len(values); field++ {
			values[field] = point.FromFloat(values[field].Float() * 1.000123456789123)
		}
		f.pts.Add(uint32(uint64(r.meter)*0x9e3779b97f>>31&511), f.id(id[:0], r.meter), r.time, values[:])
	}
	return &f.pts
}
