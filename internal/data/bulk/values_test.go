package bulk

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// eachSeed runs a check on many seeds and lengths.
func eachSeed(check func(rng *rand.Rand, length int)) {
	for seed := range uint64(4000) {
		check(rand.New(rand.NewPCG(seed, 0)), 1+int(seed%70))
	}
}

// drawValues returns loose decimals, and in some lists other values too.
func drawValues(rng *rand.Rand, length int) []point.Value {
	values, odd, shift, scales := make([]point.Value, length), rng.IntN(2), 17+rng.IntN(47), 1+rng.IntN(point.MaxScale+1)
	for i := range values {
		values[i] = point.FromReduced(int64(rng.Uint64())>>shift*point.Pow10[rng.IntN(2)*rng.IntN(6)], rng.IntN(scales))
		if others := []point.Value{point.Missing, point.Missing, point.FromFloat(math.Pi), point.Value(rng.Uint64())}; rng.IntN(30) < odd {
			values[i] = others[rng.IntN(len(others))]
		}
	}
	return values
}

func TestCodesComeBack(t *testing.T) {
	eachSeed(func(rng *rand.Rand, length int) {
		stride, codes := 1+rng.IntN(point.MaxFields), make([]int64, length+1)
		values := drawValues(rng, length*stride)
		if !Codes(codes[:length], values, stride) {
			return
		}
		back := slices.Clone(values)
		FromCodes(back, stride, codes[:length])
		if !slices.Equal(back, values) {
			t.Fatalf("%x come back as %x", values, back)
		}
	})
}

func TestReducedValuesAreCanonical(t *testing.T) {
	eachSeed(func(rng *rand.Rand, length int) {
		loose := drawValues(rng, length)
		values := slices.Clone(loose)
		Reduce(values)
		for i, want := range loose {
			if mantissa, scale, ok := want.Decimal(); ok {
				want = point.FromDecimal(mantissa, scale)
			}
			if values[i] != want {
				t.Fatalf("%x is reduced to %x", loose[i], values[i])
			}
		}
	})
}

func TestNibblesComeBack(t *testing.T) {
	eachSeed(func(rng *rand.Rand, length int) {
		var letters [16]byte
		places := [256]byte(slices.Repeat([]byte{0xff}, 256))
		for place, letter := range rng.Perm(256)[:16] {
			letters[place], places[letter] = byte(letter), byte(place)
		}
		text := make([]byte, length*(1+rng.IntN(3)))
		for i := range text {
			text[i] = letters[rng.IntN(16)]
		}
		packed, back := make([]byte, len(text)+1), make([]byte, len(text)+2)
		for i, letter := range text {
			packed[i/2] |= places[letter] << (i % 2 * 4)
		}
		FromNibbles(back, packed[:(len(text)+1)/2], &letters)
		if !slices.Equal(back[:len(text)], text) {
			t.Fatalf("%x comes back as %x", text, back)
		}
	})
}
