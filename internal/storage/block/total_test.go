package block

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// totalInGroups adds values by a random mix of batches and of summaries of summaries.
func totalInGroups(rng *rand.Rand, values []point.Value) (total Total) {
	var groups point.FieldSummaries
	for len(values) > 0 {
		var group Total
		n := 1 + rng.IntN(min(len(values), 1<<rng.IntN(9)))
		group.Add(values[:n])
		switch rng.IntN(5) {
		case 0:
			total.Add(values[:n])
		case 1:
			total.Join(&group)
		default:
			group.AppendTo(&groups)
		}
		values = values[n:]
	}
	total.AddSummaries(&groups, 0, len(groups.Counts))
	return total
}

func TestTotalsAreRightHoweverTheyAreGrouped(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 5))
	short := func() point.Value { return point.FromDecimal(rng.Int64N(2e6)-1e6, rng.IntN(6)) }
	kinds := []func() point.Value{
		short,
		func() point.Value { return []point.Value{point.Missing, short()}[rng.IntN(2)] },
		func() point.Value { return point.FromDecimal(rng.Int64N(2e9)-1e9, 9) },
		func() point.Value { return point.FromDecimal(point.MantissaLimit-1-rng.Int64N(9), 0) },
		func() point.Value { return point.FromDecimal(-rng.Int64N(point.MantissaLimit), rng.IntN(10)) },
		func() point.Value { return point.FromFloat(math.Ldexp(rng.NormFloat64(), rng.IntN(2080)-1070)) },
		func() point.Value { return []point.Value{point.FromFloat(rng.NormFloat64()), short()}[rng.IntN(2)] },
	}
	const exactKinds = 3
	for round := range 700 {
		values := []point.Value{short()}
		for range rng.IntN(500) {
			values = append(values, kinds[round%len(kinds)]())
		}
		if round%len(kinds) == 2 {
			values[0] = kinds[2]()
		}
		floats, exact, size := []float64{}, new(big.Rat), 0.0
		for _, v := range slices.DeleteFunc(slices.Clone(values), func(v point.Value) bool { return v == point.Missing }) {
			term := new(big.Rat).SetFloat64(v.Float())
			if mantissa, scale, ok := v.Decimal(); ok {
				term.SetFrac64(mantissa, point.Pow10[scale])
			}
			floats, size = append(floats, v.Float()), size+math.Abs(v.Float())
			exact.Add(exact, term)
		}
		total := totalInGroups(rng, values)
		count, least, greatest, sum := total.Result()
		want, _ := exact.Float64()
		if round%len(kinds) < exactKinds {
			size = 0
		}
		if int(count) != len(floats) || least != point.FromFloat(slices.Min(floats)) ||
			greatest != point.FromFloat(slices.Max(floats)) || !(math.Abs(sum.Float()-want) <= 1e-14*size) {
			t.Fatalf("round %d: got %d, %v, %v, %v; the sum is %v", round, count, least.Float(), greatest.Float(), sum.Float(), want)
		}
	}
}

func TestASumOverflowsAlikeHoweverItIsGrouped(t *testing.T) {
	const most = math.MaxFloat64
	rng := rand.New(rand.NewPCG(3, 5))
	for _, c := range []struct {
		floats []float64
		want   float64
	}{
		{[]float64{most}, most},
		{[]float64{most, 5, -5}, most},
		{[]float64{most, -most}, 0},
		{[]float64{1e300, 1e300, -1e300}, 1e300},
		{[]float64{-most, -most}, math.Inf(1)},
		{[]float64{1.5e308, 1.5e308, -1.5e308, -1.5e308, 5}, math.Inf(1)},
	} {
		var values []point.Value
		for _, f := range c.floats {
			values = append(values, point.FromFloat(f))
		}
		for range 50 {
			total := totalInGroups(rng, values)
			if _, _, _, sum := total.Result(); math.Abs(sum.Float()) != c.want {
				t.Fatalf("the sum of %v is %v, want a size of %v", c.floats, sum.Float(), c.want)
			}
		}
	}
}
