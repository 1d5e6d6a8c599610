package bulk

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// eachLength runs a check on lists of every short length.
func eachLength(t *testing.T, check func(t *testing.T, rng *rand.Rand, length int)) {
	rng := rand.New(rand.NewPCG(1, 2))
	for length := range 90 {
		check(t, rng, length)
	}
}

func draw(rng *rand.Rand, length int) []uint64 {
	numbers, shift := make([]uint64, length), rng.IntN(64)
	for i := range numbers {
		numbers[i] = uint64(int64(rng.Uint64()) >> shift)
	}
	return numbers
}

func TestPackedNumbersLieEndToEndAndComeBack(t *testing.T) {
	eachLength(t, func(t *testing.T, rng *rand.Rand, length int) {
		for width := uint(0); width <= 64; width++ {
			if width > MaxWidth && width < 64 {
				continue
			}
			numbers, base, joined := draw(rng, length), rng.Uint64(), new(big.Int)
			kept := make([]uint64, length)
			for i, n := range slices.Backward(numbers) {
				kept[i] = base + (n-base)&(1<<width-1)
				joined.Or(joined.Lsh(joined, width), new(big.Int).SetUint64(kept[i]-base))
			}
			want := joined.FillBytes(make([]byte, (length*int(width)+7)/8))
			slices.Reverse(want)
			packed := bytes.Repeat([]byte{0xaa}, len(want)+8+1)
			Pack(packed[:len(want)+8], numbers, width, base)
			if !bytes.HasPrefix(packed, want) || packed[len(want)+8] != 0xaa {
				t.Fatalf("%d numbers of %d bits are packed as %x, not %x", length, width, packed, want)
			}
			from, got := rng.IntN(length+1), append(make([]uint64, length), 7)
			Unpack(got[from:length], packed[:len(want)+8], uint(from)*width, width, base)
			if !slices.Equal(got[from:length], kept[from:]) || got[length] != 7 {
				t.Fatalf("%d bits from %d are unpacked as %x, not %x", width, from, got, kept)
			}
		}
	})
}

func TestExtremes(t *testing.T) {
	eachLength(t, func(t *testing.T, rng *rand.Rand, length int) {
		numbers := draw(rng, length+1)
		var signed []int64
		for _, n := range numbers {
			signed = append(signed, int64(n))
		}
		if least, greatest := Extremes(numbers); least != slices.Min(signed) || greatest != slices.Max(signed) {
			t.Fatalf("the extremes of %d are not %d and %d", signed, least, greatest)
		}
	})
}
