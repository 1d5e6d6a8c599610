package column

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Half of the chunks have a byte spoilt. Whatever the shortcuts then take, they must read as the plain methods do.
func TestTheShortcutsReadWhatThePlainMethodsDo(t *testing.T) {
	c, plain, rng, summed, even := new(Codec), new(Codec), rand.New(rand.NewPCG(9, 9)), 0, 0
	var running Running
	for range 20_000 {
		chunk := c.AppendSeries(nil, awkwardSeries(rng))
		chunk[rng.IntN(len(chunk))] ^= byte(rng.IntN(2) * rng.IntN(256))
		times := plain.Begin(nil, chunk, 0)
		if rows, step := c.BeginEven(chunk); step == 0 {
			c.Begin(nil, chunk, 0)
		} else if even++; len(times) != rows || times[rows-1] != step*int64(rows-1) {
			t.Fatalf("%d rows that are %d apart have the times %v", rows, step, times)
		}
		for range 2 {
			want, _ := plain.ReadScaled()
			if plain.Err() != nil {
				break
			}
			if !c.ReadRunning(&running) {
				if got, _ := c.ReadScaled(); !slices.Equal(got.Integers, want.Integers) {
					t.Fatalf("the chunk %x is misread after a column was declined", chunk)
				}
				continue
			}
			summed++
			for row := range times {
				if n := want.Integers[row]; running.Sums[row+1]-running.Sums[row] != n || n < running.Least || n > running.Greatest || running.Scale != want.Scale {
					t.Fatalf("row %d of the chunk %x is misread", row, chunk)
				}
			}
		}
	}
	if summed < 1000 || even < 1000 {
		t.Errorf("only %d columns were summed, and %d chunks were even", summed, even)
	}
}
