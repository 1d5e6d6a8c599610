package windows

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/kahansum"

	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// A Tally is a partial aggregate of the samples that some series have at one time. Tallies can be joined in any order. The zero
// Tally is empty. It takes half a line of the processor's cache.
type Tally struct {
	count uint32
	kind  plan.AggregateKind
	// value is a sum, an extreme or, for a variance, the mean. rest is the sum's rounding error, or the sum of the squared distances
	// from that mean.
	value, rest float64
	more        *rarities
}

// rarities are what most tallies do without.
type rarities struct {
	// samples are all of a quantile's.
	samples []float64
	// zeroOf is the meter of an extreme that is zero. Of 0 and -0 the lowest meter's stays, or 0 if that meter has both.
	zeroOf string
	// huge is the sum of an average's huge samples, by hugeScale.
	huge float64
}

// An average adds the samples beyond hugeSample apart, by hugeScale, so that no sum overflows.
const hugeSample, hugeScale = 0x1p900, 0x1p-64

// SampleBytes is what each sample adds to the memory of a quantile, whose list grows by doubling.
const SampleBytes = 16

// IsEmpty reports whether the tally has no sample.
func (t *Tally) IsEmpty() bool { return t.count == 0 }

func (t *Tally) rare() *rarities {
	if t.more == nil {
		t.more = new(rarities)
	}
	return t.more
}

func (t *Tally) hugeSum() float64 {
	if t.more == nil {
		return 0
	}
	return t.more.huge
}

// Add takes a meter's sample.
func (t *Tally) Add(kind plan.AggregateKind, sample float64, meter []byte) {
	switch t.kind = kind; kind {
	case plan.Total, plan.Average:
		if kind == plan.Average && math.Abs(sample) > hugeSample {
			t.rare().huge += sample * hugeScale
		} else {
			t.value, t.rest = kahansum.Inc(sample, t.value, t.rest)
		}
	case plan.Least, plan.Greatest:
		t.challenge(sample, meter)
	case plan.Variance, plan.Deviation:
		t.spread(1, sample, 0*sample*sample) // An infinite sample has no variance.
	case plan.Quantile:
		t.rare().samples = append(t.rare().samples, sample)
	}
	t.count++
}

func (t *Tally) challenge(sample float64, meter []byte) {
	isFirst := t.count == 0 || math.IsNaN(t.value)
	isBetter := t.kind == plan.Least && sample < t.value || t.kind == plan.Greatest && sample > t.value
	isEarlierZero := sample == 0 && t.value == 0 && t.more != nil &&
		(string(meter) < t.more.zeroOf || string(meter) == t.more.zeroOf && !math.Signbit(sample))
	if isFirst || isBetter || isEarlierZero {
		if t.value = sample; sample == 0 {
			t.rare().zeroOf = string(meter)
		}
	}
}

// spread joins so many samples to a variance, by their mean and the sum of their squared distances from it.
func (t *Tally) spread(count uint32, mean, squares float64) {
	if t.count == 0 {
		t.value, t.rest = mean, squares
		return
	}
	t.value, t.rest = pooled(float64(t.count), t.value, t.rest, float64(count), mean, squares)
}

func appendFloats(dst []byte, floats ...float64) []byte {
	for _, f := range floats {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
	}
	return dst
}

func readFloat(r *varint.Reader) float64 {
	if len(r.Rest) < 8 {
		r.Fail()
		return 0
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(r.Take(8)))
}

// Append encodes a tally that is not empty.
func (t *Tally) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, byte(t.kind)), uint64(t.count))
	switch t.kind {
	case plan.Total, plan.Variance, plan.Deviation:
		return appendFloats(dst, t.value, t.rest)
	case plan.Average:
		return appendFloats(dst, t.value, t.rest, t.hugeSum())
	case plan.Quantile:
		return appendFloats(dst, t.more.samples...)
	case plan.Least, plan.Greatest:
		if dst = appendFloats(dst, t.value); t.value == 0 {
			dst = append(binary.AppendUvarint(dst, uint64(len(t.more.zeroOf))), t.more.zeroOf...)
		}
	}
	return dst
}

// Join adds a tally that Append encoded.
func (t *Tally) Join(r *varint.Reader) {
	kind, count := plan.AggregateKind(r.Below(int(plan.AggregateKinds))), uint32(r.Below(math.MaxInt32))
	if count == 0 || t.count > math.MaxInt32 || t.count > 0 && kind != t.kind {
		r.Fail()
		return
	}
	switch t.kind = kind; kind {
	case plan.Total, plan.Average:
		t.value, t.rest = kahansum.Inc(readFloat(r), t.value, t.rest)
		if t.rest += readFloat(r); kind == plan.Average {
			if huge := readFloat(r); huge != 0 {
				t.rare().huge += huge
			}
		}
	case plan.Variance, plan.Deviation:
		t.spread(count, readFloat(r), readFloat(r))
	case plan.Quantile:
		more := t.rare()
		for i := uint32(0); i < count && !r.Bad; i++ {
			more.samples = append(more.samples, readFloat(r))
		}
	case plan.Least, plan.Greatest:
		var meter []byte
		extreme := readFloat(r)
		if extreme == 0 {
			meter = r.Bytes()
		}
		t.challenge(extreme, meter)
	}
	t.count += count
}

// Skip passes a tally that Append encoded.
func Skip(r *varint.Reader) {
	switch kind, count := plan.AggregateKind(r.Uint()), r.Below(math.MaxInt32); kind {
	case plan.Total, plan.Variance, plan.Deviation:
		r.Take(2 * 8)
	case plan.Average:
		r.Take(3 * 8)
	case plan.Quantile:
		r.Take(count * 8)
	case plan.Least, plan.Greatest:
		if readFloat(r) == 0 {
			r.Bytes()
		}
	}
}

// Result returns the aggregate of a tally that is not empty. The rank is that of a quantile.
func (t *Tally) Result(rank float64) float64 {
	count := float64(t.count)
	switch t.kind {
	case plan.Total:
		return t.value + t.rest
	case plan.Average:
		return (t.value+t.rest)/count + t.hugeSum()/count/hugeScale
	case plan.Size:
		return count
	case plan.Exists:
		return 1
	case plan.Variance:
		return t.rest / count
	case plan.Deviation:
		return math.Sqrt(t.rest / count)
	case plan.Quantile:
		return quantile(t.more.samples, rank)
	}
	return t.value
}

// quantile interpolates between the two samples nearest to a rank. NaN counts as the least, and -0 as 0 if there are both.
func quantile(samples []float64, rank float64) float64 {
	if slices.ContainsFunc(samples, func(sample float64) bool { return math.Float64bits(sample) == 0 }) {
		for i, sample := range samples {
			if sample == 0 {
				samples[i] = 0
			}
		}
	}
	slices.Sort(samples)
	whole, fraction := math.Modf(rank * float64(len(samples)-1))
	below := samples[int(whole)]
	if fraction == 0 {
		return below
	}
	return below*(1-fraction) + samples[int(whole)+1]*fraction
}
