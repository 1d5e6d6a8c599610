package column

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Half of the chunks have a byte spoilt. Whatever the shortcuts then take, they must read as a Codec does.
func TestTheShortcutsReadWhatACodecDoes(t *testing.T) {
	c, rng, unpacked, even := new(Codec), rand.New(rand.NewPCG(9, 9)), 0, 0
	for range 20_000 {
		s, jitter := &point.Series{Values: make([][]point.Value, 2)}, rng.Int64N(2)*rng.Int64N(1e9)
		for row, spread := range slices.Repeat([]int64{1 << rng.IntN(40)}, 1+rng.IntN(40)) {
			s.Times = append(s.Times, int64(row)*2e9+rng.Int64N(jitter+1))
			for f := range s.Values {
				s.Values[f] = append(s.Values[f], point.FromDecimal(rng.Int64N(spread)-spread/3, 1+f))
			}
		}
		chunk, skip := slices.Grow(c.AppendSeries(nil, s), slackBytes), point.FieldSet(rng.IntN(2))
		chunk[rng.IntN(len(chunk))] ^= byte(rng.IntN(2) * rng.IntN(256))
		if rows, step := c.BeginEven(chunk); step > 0 {
			even++
			if times := c.Begin(nil, chunk, 0); len(times) != rows || times[rows-1] != step*int64(rows-1) {
				t.Fatalf("%d rows that are %d apart have the times %v", rows, step, times)
			}
		}
		const at = 3
		times, fields := make([]int64, at+packedRows), []Scaled{{make([]int64, at+packedRows), 1}, {make([]int64, at+packedRows), 2}}
		rows := UnpackOnto(times, fields, at, chunk, 7, skip)
		if rows == 0 {
			continue
		}
		unpacked++
		same := slices.Equal(c.Begin(nil, chunk, 7), times[at:][:rows])
		for f, got := range fields {
			want, _ := c.ReadScaled()
			same = same && (skip.Has(f) || want.Scale == got.Scale && slices.Equal(want.Integers, got.Integers[at:][:rows]))
		}
		if !same || c.Err() != nil {
			t.Fatalf("the chunk %x gave %v and %v: %v", chunk, times, fields, c.Err())
		}
	}
	if unpacked < 1000 || even < 1000 {
		t.Errorf("only %d chunks were unpacked, and %d were even", unpacked, even)
	}
}
