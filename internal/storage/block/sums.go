package block

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Sums adds up the points of any meters, in any order, by step of time. It is not safe for concurrent use.
type Sums struct {
	fields int
	skip   point.FieldSet
	span   func(t int64) (start, end int64)
	spent  func(rows int) error

	steps   []*Step
	byStart map[int64]*Step
	last    *Step
}

// Step holds the totals of the points in [Start, End).
type Step struct {
	Start, End int64
	Count      int64   // of points
	Fields     []Total // a skipped field's is never read
	// following is the step that was asked for after this one. Meters report alike, so it is a good guess.
	following *Step
}

// NewSums returns empty Sums of points with so many fields. Span gives the step that holds a time, and spent is
// told of the work done.
func NewSums(fields int, skip point.FieldSet, span func(t int64) (start, end int64), spent func(rows int) error) *Sums {
	return &Sums{fields: fields, skip: skip, span: span, spent: spent, byStart: map[int64]*Step{}, last: &Step{}}
}

func (s *Step) holds(t int64) bool { return s != nil && s.Start <= t && t < s.End }

// At returns the step that holds t. It stays valid for as long as the Sums.
func (s *Sums) At(t int64) *Step {
	if s.last.holds(t) {
		return s.last
	}
	if !s.last.following.holds(t) {
		s.last.following = s.find(t)
	}
	s.last = s.last.following
	return s.last
}

func (s *Sums) find(t int64) *Step {
	start, end := s.span(t)
	step := s.byStart[start]
	if step == nil {
		step = &Step{Start: start, End: end, Fields: make([]Total, s.fields)}
		s.steps, s.byStart[start] = append(s.steps, step), step
	}
	return step
}

// Spent must be called every few thousand rows, with no lock held. It may wait for other tasks, and fails if the
// sum is to be given up.
func (s *Sums) Spent(rows int) error { return s.spent(rows) }

// AddSeries adds the points of a piece, and calls Spent.
func (s *Sums) AddSeries(piece *point.Series) error {
	for from := 0; from < len(piece.Times); {
		step := s.At(piece.Times[from])
		n, _ := slices.BinarySearch(piece.Times[from:], step.End)
		step.Count += int64(n)
		for f := range step.Fields {
			if !s.skip.Has(f) {
				step.Fields[f].Add(piece.Values[f][from : from+n])
			}
		}
		from += n
	}
	return s.Spent(len(piece.Times))
}

// Join adds all that other Sums of the same steps hold.
func (s *Sums) Join(other *Sums) {
	for _, step := range other.steps {
		s.At(step.Start).join(step)
	}
}

func (s *Step) join(other *Step) {
	s.Count += other.Count
	for f := range s.Fields {
		s.Fields[f].Join(&other.Fields[f])
	}
}

// Len returns how many steps have been asked for.
func (s *Sums) Len() int { return len(s.steps) }

// Steps returns the steps that have a point, in order of time.
func (s *Sums) Steps() []*Step {
	steps := slices.DeleteFunc(slices.Clone(s.steps), func(step *Step) bool { return step.Count == 0 })
	slices.SortFunc(steps, func(a, b *Step) int { return cmp.Compare(a.Start, b.Start) })
	return steps
}
