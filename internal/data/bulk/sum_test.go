package bulk

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSumWhereTakesJustWhatItsSievePasses(t *testing.T) {
	eachLength(t, func(t *testing.T, rng *rand.Rand, length int) {
		for _, bits := range []uint64{20, 47, 64} {
			sieve := Sieve{Low: rng.Int64N(40) - 20, Length: rng.Uint64N(60), Bits: bits, Like: rng.Uint64()}
			keys, numbers := make([]int64, length), make([]uint64, length)
			rows, want := 0, Sum{Least: math.MaxInt64, Greatest: math.MinInt64}
			for i := range keys {
				n, alike := rng.Int64N(1<<19)-1<<18, bits == 64 || rng.IntN(5) > 0
				keys[i], numbers[i] = rng.Int64N(80)-40, sieve.Like>>bits<<bits|uint64(n)&(1<<bits-1)
				if !alike {
					numbers[i] ^= 1 << (bits + rng.Uint64N(64-bits))
				}
				if keys[i] < sieve.Low || keys[i] >= sieve.Low+int64(sieve.Length) {
					continue
				}
				rows++
				if alike {
					want = Sum{want.Count + 1, min(want.Least, n), max(want.Greatest, n), want.Total + n}
				}
			}
			if gotRows, got := SumWhere(keys, numbers, &sieve); gotRows != rows || got != want {
				t.Fatalf("%+v of %d rows: got %d and %+v, want %d and %+v", sieve, length, gotRows, got, rows, want)
			}
		}
	})
}
