package block

import (
	"math"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Total adds up one field's values, or summaries of them. The zero Total is empty. Decimals are added
// exactly, so their sum does not depend on order or grouping; other values are added with compensation.
type Total struct {
	count         int64
	min, max      point.Value
	lowest, above uint64 // the rank of min inverted, and the rank of max, so that 0 suits an empty Total

	high  int64 // high and low are the decimals' sum in units of 10^-MaxScale
	low   uint64
	scale int // the largest scale among them

	small, huge compensated

	// The extremes of batches stay in their units until the Result, since making Values of them is slow.
	batched                   bool
	batchLeast, batchGreatest int64
}

// Values above hugeValue are summed after scaling by hugeScale, so that no partial sum overflows.
const (
	hugeValue = 0x1p900
	hugeScale = 0x1p-128
)

// compensated is a float sum with the rounding error that it has gathered.
type compensated struct{ sum, lost float64 }

func (c *compensated) add(f float64) {
	sum := c.sum + f
	part := sum - c.sum
	c.sum, c.lost = sum, c.lost+((c.sum-(sum-part))+(f-part))
}

func (c *compensated) join(other compensated) {
	c.add(other.sum)
	c.lost += other.lost
}

// rank orders values as unsigned integers, with -0 below 0.
func rank(v point.Value) uint64 {
	b := math.Float64bits(v.Float())
	return b ^ (uint64(int64(b)>>63) | 1<<63)
}

// Add adds values, leaving out the Missing ones.
func (t *Total) Add(values []point.Value) {
	if len(values) >= batchFrom {
		if least, greatest, sum, ok := addUpShort(values); ok {
			t.AddScaled(int64(len(values)), least, greatest, sum, batchScale)
			return
		}
	}
	for _, v := range values {
		if v != point.Missing {
			r := rank(v)
			t.count++
			t.widen(v, r, v, r)
			t.addToSum(v)
		}
	}
}

// AddSummary adds the figures of one summary. With a count of 0 it does nothing.
func (t *Total) AddSummary(count int64, least, greatest, sum point.Value) {
	if count > 0 {
		t.count += count
		t.widen(least, rank(least), greatest, rank(greatest))
		t.addToSum(sum)
	}
}

// AddSummaries adds the buckets of f from index from up to to.
func (t *Total) AddSummaries(f *point.FieldSummaries, from, to int) {
	if to-from >= batchFrom {
		least, _, _, minOK := addUpShort(f.Min[from:to])
		_, greatest, _, maxOK := addUpShort(f.Max[from:to])
		if _, _, sum, ok := addUpShort(f.Sum[from:to]); ok && minOK && maxOK {
			var count int64
			for _, n := range f.Counts[from:to] {
				count += n
			}
			t.AddScaled(count, least, greatest, sum, batchScale)
			return
		}
	}
	for i := from; i < to; i++ {
		t.AddSummary(f.Counts[i], f.Min[i], f.Max[i], f.Sum[i])
	}
}

// AddScaled adds count decimals, given by their extremes and their sum in units of 10^-scale. With a count of 0 it
// does nothing.
func (t *Total) AddScaled(count, least, greatest, sum int64, scale int) {
	if count == 0 {
		return
	}
	t.addDecimal(sum, scale)
	if scale <= batchScale {
		t.addBatch(count, least*batchUnits[scale], greatest*batchUnits[scale])
		return
	}
	low, high := point.FromDecimal(least, scale), point.FromDecimal(greatest, scale)
	t.count += count
	t.widen(low, rank(low), high, rank(high))
}

// AddIntegers adds decimals that are given in units of 10^-scale.
func (t *Total) AddIntegers(list []int64, scale int) { t.addSummed(list, scale, bulk.SumOf(list)) }

// addSummed is AddIntegers for a caller that has their Sum.
func (t *Total) addSummed(list []int64, scale int, sum bulk.Sum) {
	if sumFits(len(list), sum.Least, sum.Greatest) {
		t.AddScaled(sum.Count, sum.Least, sum.Greatest, sum.Total, scale)
		return
	}
	for _, n := range list {
		t.AddScaled(1, n, n, n, scale)
	}
}

func sumFits(count int, least, greatest int64) bool {
	return bits.Len64(uint64(max(greatest, -least)))+bits.Len(uint(count)) < 64
}

// Join adds all that another Total holds, with no rounding of its decimals.
func (t *Total) Join(other *Total) {
	if other.batched {
		t.addBatch(0, other.batchLeast, other.batchGreatest)
	}
	t.widen(other.min, ^other.lowest, other.max, other.above)
	low, carry := bits.Add64(t.low, other.low, 0)
	t.count, t.high, t.low, t.scale = t.count+other.count, t.high+other.high+int64(carry), low, max(t.scale, other.scale)
	t.small.join(other.small)
	t.huge.join(other.huge)
}

// A batch of at least batchFrom short decimals is added up in plain integers, in units of 10^-batchScale.
const (
	batchFrom  = 4
	batchScale = 5
)

// batchUnits converts a mantissa by its scale.
var batchUnits = [batchScale + 1]int64{1e5, 1e4, 1e3, 1e2, 1e1, 1}

// addUpShort fails unless all the values are short decimals whose sum is sure to fit.
func addUpShort(values []point.Value) (least, greatest, sum int64, ok bool) {
	least, greatest = math.MaxInt64, math.MinInt64
	for _, v := range values {
		mantissa, scale := v.Parts()
		if scale > batchScale {
			return 0, 0, 0, false
		}
		n := mantissa * batchUnits[scale]
		least, greatest, sum = min(least, n), max(greatest, n), sum+n
	}
	return least, greatest, sum, sumFits(len(values), least, greatest)
}

func (t *Total) addBatch(count, least, greatest int64) {
	if t.batched {
		least, greatest = min(least, t.batchLeast), max(greatest, t.batchGreatest)
	}
	t.count, t.batched, t.batchLeast, t.batchGreatest = t.count+count, true, least, greatest
}

func (t *Total) widen(least point.Value, leastRank uint64, greatest point.Value, greatestRank uint64) {
	if ^leastRank > t.lowest {
		t.min, t.lowest = least, ^leastRank
	}
	if greatestRank > t.above {
		t.max, t.above = greatest, greatestRank
	}
}

func (t *Total) addToSum(v point.Value) {
	mantissa, scale, ok := v.Decimal()
	if !ok {
		if f := v.Float(); math.Abs(f) < hugeValue {
			t.small.add(f)
		} else {
			t.huge.add(f * hugeScale)
		}
		return
	}
	t.addDecimal(mantissa, scale)
}

func (t *Total) addDecimal(mantissa int64, scale int) {
	unit := point.Pow10[point.MaxScale-scale]
	high, low := bits.Mul64(uint64(mantissa), uint64(unit))
	low, carry := bits.Add64(t.low, low, 0)
	t.high += int64(high+carry) - mantissa>>63&unit
	t.low, t.scale = low, max(t.scale, scale)
}

// Result returns the figures, which are Missing if count is 0. A sum of decimals is exact if a Value can
// hold it as a decimal. Any other is right to 1 part in 10^12 of the sum of magnitudes, or is infinite if it
// lies beyond the range of a float64 or if mayCancelOverflow.
func (t *Total) Result() (count int64, least, greatest, sum point.Value) {
	if t.count == 0 {
		return 0, point.Missing, point.Missing, point.Missing
	}
	if t.batched {
		low, high := point.FromDecimal(t.batchLeast, batchScale), point.FromDecimal(t.batchGreatest, batchScale)
		if t.above == 0 {
			// Nothing else was added.
			return t.count, low, high, t.decimalSum()
		}
		t.widen(low, rank(low), high, rank(high))
	}
	if t.mayCancelOverflow() {
		return t.count, t.min, t.max, point.FromFloat(math.Inf(1))
	}
	sum = t.decimalSum()
	if t.small != (compensated{}) || t.huge != (compensated{}) {
		// How a sum is split from its error depends on the grouping, so each pair is joined before anything else is added.
		f := sum.Float() + (t.small.sum + t.small.lost) + (t.huge.sum+t.huge.lost)/hugeScale
		if math.IsInf(t.huge.sum, 0) {
			f = t.huge.sum
		} else if math.IsNaN(f) {
			f = math.Inf(1)
		}
		sum = point.FromFloat(f)
	}
	return t.count, t.min, t.max, sum
}

// mayCancelOverflow reports whether the sum of some of the values could overflow while the sum of all does not. A
// summary cannot hold such a part, so the whole is given up too. The rule uses only the count and the extremes,
// which every summary keeps, and so gives the same answer however the values were grouped.
func (t *Total) mayCancelOverflow() bool {
	if _, _, ok := t.max.Decimal(); ok {
		return false
	}
	least, greatest := t.min.Float(), t.max.Float()
	return least <= -hugeValue && greatest >= hugeValue && math.IsInf(float64(t.count-1)*max(greatest, -least), 0)
}

func (t *Total) decimalSum() point.Value {
	sign, high, low := int64(1), uint64(t.high), t.low
	if t.high < 0 {
		sign, high, low = -1, ^high, -low
		if low == 0 {
			high++
		}
	}
	for scale := t.scale; scale >= 0; scale-- {
		unit := uint64(point.Pow10[point.MaxScale-scale])
		if high >= unit {
			continue
		}
		if mantissa, rest := bits.Div64(high, low, unit); rest == 0 && mantissa < point.MantissaLimit {
			return point.FromDecimal(sign*int64(mantissa), scale)
		}
	}
	return point.FromFloat(float64(sign) * (float64(high)*0x1p64 + float64(low)) / 1e9)
}

// AppendTo appends the Result to f as one more bucket.
func (t *Total) AppendTo(f *point.FieldSummaries) { f.Append(t.Result()) }
