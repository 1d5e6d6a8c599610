package block

import (
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A file's totals include meters that have since been erased or corrected. A sum reads just those meters, and subtracts them. That
// cannot mend a least or greatest value, so it scans a partition if one of them has an extreme that nothing else in the sum reaches.

// SummedWithout returns a Reader of the same file whose sums leave out some meters. Its scans do not.
func (r *Reader[T]) SummedWithout(meters point.KeyRanges) *Reader[T] {
	if len(meters) == 0 {
		return r
	}
	other := *r
	other.unsummed = meters
	return &other
}

func (p *partition) keys() point.KeyRange {
	return point.KeyRange{Start: p.first, End: p.last + "\x00"}
}

// subtractable reports whether the meters that a partition's sum leaves out are known one by one, and so are quick to read.
func (f *file) subtractable(part *partition) bool {
	return !slices.ContainsFunc(f.unsummed.Within(part.keys()), func(r point.KeyRange) bool { return !r.IsMeter() })
}

// sampleBytes is how much of a partition is searched for another meter with the same extreme. Many meters share a load of 0.
const sampleBytes = 64 << 10

// addWithout adds a partition's totals, less some single meters.
func (p *SumPlan) addWithout(part *partition, meters point.KeyRanges, into *Sums) error {
	all, unwanted, sample, sel := into.empty(), into.empty(), into.empty(), p.sel
	wanted := func(id uint32, meter []byte) bool { return id == part.id && !meters.Contains(meter) }
	err := p.file.addCells(part, sel.From, sel.To, all)
	if err == nil {
		err = p.addScanned(meters.Selectors(sel)[0], unwanted, func(id uint32, _ []byte) bool { return id == part.id })
	}
	if err != nil || into.addDifference(all, unwanted, sample) {
		return err
	}
	sel.Keys.Start = part.first
	if sel.Keys.End, err = p.file.meterAfter(part.first, sampleBytes); err == nil {
		err = p.addScanned(sel, sample, wanted)
	}
	if err != nil || into.addDifference(all, unwanted, sample) {
		return err
	}
	sel.Keys = part.keys()
	return p.addScanned(sel, into, wanted)
}

// addDifference adds what some Sums hold beyond a part of theirs, if it can tell the extremes of the result, and reports whether it has.
// The sample holds some of that difference. Only its extremes count, and it may gain those of s.
func (s *Sums) addDifference(all, part, sample *Sums) bool {
	rest := s.empty()
	rest.Join(all)
	for _, step := range part.steps {
		beside := sample.At(step.Start)
		if beside.join(s.At(step.Start)); !rest.At(step.Start).subtract(step, beside) {
			return false
		}
	}
	s.Join(rest)
	return true
}

func (s *Sums) empty() *Sums { return NewSums(s.fields, s.skip, s.span, s.spent) }

// subtract is Total.subtract for each field.
func (s *Step) subtract(part, beside *Step) bool {
	s.Count -= part.Count
	for f := range s.Fields {
		if !s.Fields[f].subtract(&part.Fields[f], &beside.Fields[f]) {
			return false
		}
	}
	return true
}

// subtract takes some of its values out of a Total that is going to be joined with one that reaches the extremes of beside. It
// reports whether the figures of that join will be right. If not, the Total is of no more use.
func (t *Total) subtract(part, beside *Total) bool {
	switch part.count {
	case 0:
		return true
	case t.count:
		*t = Total{}
		return true
	}
	lowest, above := t.extremes()
	partLowest, partAbove := part.extremes()
	besideLowest, besideAbove := beside.extremes()
	if partLowest >= lowest && besideLowest < lowest || partAbove >= above && besideAbove < above {
		return false
	}
	// Floats would leave their rounding errors behind, which must not spoil a sum of decimals, or of far smaller floats.
	if part.huge != (compensated{}) || part.small != (compensated{}) && math.Abs(t.small.sum) <= 2*math.Abs(part.small.sum) {
		return false
	}
	low, borrow := bits.Sub64(t.low, part.low, 0)
	t.count, t.high, t.low = t.count-part.count, t.high-part.high-int64(borrow), low
	t.small.join(compensated{-part.small.sum, -part.small.lost})
	return true
}

// extremes returns the fields lowest and above as they would be if no batch were kept apart.
func (t *Total) extremes() (lowest, above uint64) {
	if count, least, greatest, _ := t.Result(); count > 0 {
		return ^rank(least), rank(greatest)
	}
	return 0, 0
}
