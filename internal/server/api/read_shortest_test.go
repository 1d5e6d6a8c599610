package api

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestNumbersAreSpeltAsStrconvSpellsThem(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var got, want []byte
	for range 100_000 {
		anyBits := math.Ldexp(1+rng.Float64(), rng.IntN(40)-10)
		for _, near := range [...]float64{
			anyBits, math.Float64frombits(math.Float64bits(anyBits) &^ (1<<rng.IntN(53) - 1)), math.Pow10(rng.IntN(13) - 3),
			float64(1+rng.IntN(1e7)) / float64(10*(1+rng.IntN(300))), float64(1+rng.Int64N(1<<(1+rng.IntN(55)))) / 1e5 / math.Pow10(rng.IntN(9)),
		} {
			for _, f := range [...]float64{near, -math.Nextafter(near, 0), math.Nextafter(near, 1e99)} {
				got, want = appendMean(got[:0], f), strconv.AppendFloat(want[:0], f, 'f', -1, 64)
				if near > 2e-6 && (string(got) != string(want) || string(appendValue(got[:0], point.FromFloat(f), "")) != string(want)) {
					t.Fatalf("%s is spelt %s", want, got)
				}
			}
		}
	}
}

func BenchmarkMeans(b *testing.B) {
	var text []byte
	for rng := rand.NewPCG(1, 1); b.Loop(); {
		text = appendMean(text[:0], float64(138_000+rng.Uint64()%1024)/600)
	}
}
