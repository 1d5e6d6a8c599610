package vector

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// agree runs some work on many seeds, with the plain loops and with the processor's best, and compares what it returns.
func agree(t *testing.T, work func(rng *rand.Rand, length int) []any) {
	if !Wide {
		t.Skip("this processor lacks AVX-512")
	}
	defer func() { Wide = true }()
	for seed := range uint64(4000) {
		var results [2][]any
		for way := range results {
			Wide = way == 1
			results[way] = work(rand.New(rand.NewPCG(seed, 0)), 1+int(seed%70))
		}
		if !reflect.DeepEqual(results[0], results[1]) {
			t.Fatalf("seed %d: the plain loop gives\n%x\nand vectors\n%x", seed, results[0], results[1])
		}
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

func TestCodesAgree(t *testing.T) {
	agree(t, func(rng *rand.Rand, length int) []any {
		stride, codes := 1+rng.IntN(point.MaxFields), make([]int64, length+1)
		values := drawValues(rng, length*stride)
		if !Codes(codes[:length], values, stride) {
			return nil
		}
		back := slices.Clone(values)
		FromCodes(back, stride, codes[:length])
		if !slices.Equal(back, values) {
			t.Fatalf("%x come back as %x", values, back)
		}
		return []any{codes}
	})
}

func TestFromCodesVouchesOnlyForCanonicalValues(t *testing.T) {
	for code, canonical := range map[int64]bool{
		231<<ScaleBits | 1: true, -231<<ScaleBits | 9: true, 230 << ScaleBits: true, 0: true, (point.MantissaLimit - 1) << ScaleBits: true,
		230<<ScaleBits | 1: false, -230<<ScaleBits | 3: false, 1: false, 231<<ScaleBits | 10: false, MissingCode: false,
		point.MantissaLimit << ScaleBits: false, -point.MantissaLimit << ScaleBits: false, math.MinInt64: false,
	} {
		for place := range 19 {
			codes := make([]int64, 19)
			codes[place] = code
			if got := FromCodes(make([]point.Value, len(codes)), 1, codes); got != (canonical && Wide) {
				t.Fatalf("the code %x at place %d gives %v", code, place, got)
			}
		}
	}
}

func TestFieldsAgree(t *testing.T) {
	agree(t, func(rng *rand.Rand, length int) []any {
		width, stride := 1+rng.IntN(62), 1+rng.IntN(point.MaxFields)
		f := Field{Scale: rng.IntN(point.MaxScale + 1), Base: -rng.Int64N(1 << width), Mask: 1<<width - 1, Shift: uint(rng.IntN(65 - width)), WordStride: 1}
		values, words, misfit, back := drawValues(rng, length*stride), make([]uint64, length+1), make([]bool, length+1), make([]point.Value, length+1)
		f.Insert(words, misfit[:length], values, stride)
		f.Extract(back[:length], words)
		for i, value := range back[:length] {
			if !misfit[i] && value != values[i*stride] && value.Float() != values[i*stride].Float() {
				t.Fatalf("%+v: %x comes back as %x", f, values[i*stride], value)
			}
		}
		return []any{words, misfit, back}
	})
}

func TestIntegersAndReducedValuesAgree(t *testing.T) {
	agree(t, func(rng *rand.Rand, length int) []any {
		values, list := drawValues(rng, length+1), make([]int64, length+1)
		figures := Integers(list, values[:length], rng.IntN(point.MaxScale+1))
		Reduce(values[:length])
		return []any{figures, list, values}
	})
}

func TestPiecesAgree(t *testing.T) {
	agree(t, func(rng *rand.Rand, length int) []any {
		values, starts, pieces, rarity := drawValues(rng, length), make([]byte, length/8+1), 0, 1+rng.IntN(20)
		for row := range 8 * len(starts) {
			if row == 0 || rng.IntN(rarity) == 0 {
				starts[row/8] |= 1 << (row % 8)
				pieces += min(max(length-row, 0), 1)
			}
		}
		firsts, steps, back := make([]uint64, length+1), make([]uint64, length+1), make([]point.Value, length+1)
		unlike, used := Split(firsts[:length], steps[:length], values, starts)
		const mask = 2*point.MantissaLimit - 1
		Join(back[:length], firsts, steps, starts, 1<<63, mask)
		for i, value := range values {
			if back[i] != value&mask|1<<63 {
				t.Fatalf("%x come back as %x", values, back)
			}
		}
		return []any{unlike, used, firsts[:pieces], steps[:length-pieces], firsts[length], steps[length], back}
	})
}

func TestNibblesAgree(t *testing.T) {
	agree(t, func(rng *rand.Rand, length int) []any {
		var letters [16]byte
		places := [256]byte(slices.Repeat([]byte{0xff}, 256))
		for place, letter := range rng.Perm(256)[:16] {
			letters[place], places[letter] = byte(letter), byte(place)
		}
		text := make([]byte, length*(1+rng.IntN(3)))
		for i := range text {
			text[i] = letters[rng.IntN(16)]
		}
		if rng.IntN(4) == 0 {
			text[rng.IntN(len(text))] = byte(rng.Uint32())
		}
		packed, back := make([]byte, len(text)+1), make([]byte, len(text)+2)
		if !Nibbles(packed, text, &places) {
			return nil
		}
		FromNibbles(back, packed[:(len(text)+1)/2], &letters)
		if !slices.Equal(back[:len(text)], text) {
			t.Fatalf("%x comes back as %x", text, back)
		}
		return []any{packed, back}
	})
}
