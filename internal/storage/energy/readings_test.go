package energy

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// evenRows are rows of one width, of which every seventh is left out. The Sum at -1 has what is unplaced.
type evenRows struct {
	width int64
	sums  map[int64]*Sum
}

func (r evenRows) sum(row int64) *Sum {
	if r.sums[row] == nil {
		r.sums[row] = new(Sum)
	}
	return r.sums[row]
}

func (r evenRows) Unplaced(rise point.Span) (*Sum, int64) { return r.sum(-1), rise.To - rise.From }

func (r evenRows) At(t int64) Place {
	row := point.AlignDown(t, r.width) / r.width
	place := Place{Span: point.Span{From: row * r.width, To: (row + 1) * r.width}}
	if row%7 != 6 {
		place.Sum = r.sum(row)
	}
	return place
}

// randomColumn returns readings that follow a time. Their gaps, sizes and scales lie on both sides of each limit of the quick loops.
func randomColumn(rng *rand.Rand, t int64) (times []int64, c column.Scaled) {
	oneOf := func(choices ...int64) int64 { return choices[rng.IntN(len(choices))] }
	pace, jitter := oneOf(15, 15, 300, 900, 4000)*second, oneOf(0, 0, millisecond, 1)
	c.Scale = rng.IntN(point.MaxScale + 1)
	n := oneOf(0, 1, 1, -1) * oneOf(50, 1e6*point.Pow10[min(c.Scale, 7)]-50, shortMantissa-50, point.MantissaLimit/2)
	for range 1 + rng.IntN(60) {
		t += pace + jitter*rng.Int64N(3) + rng.Int64N(20)/19*oneOf(885, 886, 20_000)*second
		n += rng.Int64N(12) - 4
		times, c.Integers = append(times, t), append(c.Integers, n*min(1, rng.Int64N(30))+rng.Int64N(50)/49*oneOf(1<<44, -1<<44))
	}
	if rng.IntN(3) == 0 {
		for i := range c.Integers {
			if c.Values()[i] = c.At(i); rng.IntN(8) == 0 {
				c.Values()[i] = []point.Value{point.Missing, point.NegativeZero, point.FromFloat(math.Pi)}[rng.IntN(3)]
			}
		}
		c.Scale = column.AsValues
	}
	return times, c
}

func TestColumnsGiveTheEnergyOfTheirReadingsOneByOne(t *testing.T) {
	kinds := []point.FieldKind{
		{Quantity: point.Power}, {Quantity: point.PowerEnd},
		{Quantity: point.Register, Rate: 100, Slack: 1}, {Quantity: point.Register, Rate: 1e15, Slack: 1}, {Quantity: point.Register, Rate: 1e4, Slack: 1, Modulus: 5},
		{Quantity: point.Net, Rate: 100, Slack: 1}, {Quantity: point.Counter, Rate: 1e15, Slack: 1},
	}
	for seed := range uint64(2000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		kind, hold := kinds[rng.IntN(len(kinds))], []time.Duration{15 * time.Minute, 24 * time.Hour}[rng.IntN(2)]
		width := []int64{300 * second, 300*second + 1, 86400 * second}[rng.IntN(3)]
		got, want := evenRows{width, map[int64]*Sum{}}, evenRows{width, map[int64]*Sum{}}
		terms := Terms{Kind: kind, First: kind, Hold: hold, Bucket: time.Minute}
		quick, plain, last := NewIntegrator(terms, got), NewIntegrator(terms, want), int64(hold)
		quick.Begin(Facts{})
		plain.Begin(Facts{})
		for range 4 {
			times, values := randomColumn(rng, last)
			quick.AddPoints(times, values)
			for i := range times {
				if last = times[i]; values.At(i) != point.Missing {
					plain.(taker).add(point.Reading{Time: last, Value: values.At(i)})
				}
			}
		}
		quick.Finish(quick.End())
		plain.Finish(plain.End())
		near := func(a, b Amount) bool { return math.Abs(a.Float()-b.Float()) <= 1e-12*(1+math.Abs(b.Float())) }
		for row := int64(-1); row <= last/width; row++ {
			if a, b := got.sum(row), want.sum(row); !near(a.Gain, b.Gain) || !near(a.Loss, b.Loss) || a.Covered != b.Covered || a.Breaks != b.Breaks ||
				a.Estimated != b.Estimated || !near(a.InDoubt, b.InDoubt) {
				t.Fatalf("seed %d, %+v: row %d has %+v, not %+v", seed, kind, row, a, b)
			}
		}
	}
}
