package point

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func TestFloatsComeBackBitForBit(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	floats := []float64{0, math.Copysign(0, -1), 5e-324, math.MaxFloat64, MantissaLimit, MantissaLimit - 1, 0.1 + 0.2}
	for range 200_000 {
		floats = append(floats, math.Float64frombits(rng.Uint64()), rng.NormFloat64()*1e3)
	}
	for _, f := range floats {
		if math.IsNaN(f) {
			continue
		}
		if got := FromFloat(f).Float(); math.Float64bits(got) != math.Float64bits(f) {
			t.Fatalf("%v came back as %v", f, got)
		}
	}
}

func TestADecimalHasOneValueHoweverItIsMade(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	for i := range 400_000 {
		mantissa, scale := rng.Int64N(MantissaLimit>>rng.IntN(46)), rng.IntN(MaxScale+1)
		if i%100 == 0 {
			mantissa = MantissaLimit - 1 - rng.Int64N(3)
		}
		mantissa *= int64(rng.IntN(2)*2 - 1)
		f, err := strconv.ParseFloat(fmt.Sprintf("%de-%d", mantissa, scale), 64)
		if err != nil {
			t.Fatal(err)
		}
		if v := FromDecimal(mantissa, scale); v != FromFloat(f) || v.Float() != f {
			t.Fatalf("%de-%d: FromDecimal gives %x, FromFloat %x", mantissa, scale, v, FromFloat(f))
		}
	}
}
