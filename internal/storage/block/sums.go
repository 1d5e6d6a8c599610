package block

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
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

	times []int64
	runs  []run
}

// run is the rows of a piece or a chunk that lie in one step.
type run struct {
	step     *Step
	from, to int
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

// count counts the times from index from up to to, and leaves their runs in s.runs.
func (s *Sums) count(times []int64, from, to int) {
	for s.runs = s.runs[:0]; from < to; {
		step, end := s.At(times[from]), to
		if times[to-1] >= step.End {
			for end = from + 1; times[end] < step.End; {
				end++
			}
		}
		step.Count += int64(end - from)
		s.runs, from = append(s.runs, run{step, from, end}), end
	}
}

func (s *Sums) addValues(field int, values []point.Value) {
	for _, r := range s.runs {
		r.step.Fields[field].Add(values[r.from:r.to])
	}
}

func (s *Sums) addScaled(field int, scaled column.Scaled) {
	if scaled.Scale == column.AsValues {
		s.addValues(field, scaled.Values())
		return
	}
	for i := 0; i < len(s.runs) && len(scaled.Integers) > 0; i++ {
		r := &s.runs[i]
		r.step.Fields[field].AddIntegers(scaled.Integers[r.from:r.to], scaled.Scale)
	}
}

// AddSeries adds the points of a piece, and calls Spent.
func (s *Sums) AddSeries(piece *point.Series) error {
	s.count(piece.Times, 0, len(piece.Times))
	for f := range (s.wanted() & point.FirstFields(len(piece.Values))).All() {
		s.addValues(f, piece.Values[f])
	}
	return s.Spent(len(piece.Times))
}

// AddParts adds the stored parts of cold buckets, each at the first time that its points can have, and calls Spent.
func (s *Sums) AddParts(piece *point.Summaries) error {
	for i, stored := range piece.Times {
		step := s.At(FirstTimeOf(stored))
		step.Count += piece.Counts[i]
		for f := range (s.wanted() & point.FirstFields(len(piece.Fields))).All() {
			step.Fields[f].AddSummaries(&piece.Fields[f], i, i+1)
		}
	}
	return s.Spent(len(piece.Times))
}

func (s *Sums) wanted() point.FieldSet { return point.FirstFields(s.fields) &^ s.skip }

// countEven is count for so many rows that lie one gap apart from a first time on, of which it takes those in [from, to).
func (s *Sums) countEven(first, gap int64, rows int, from, to int64) {
	last := first + gap*int64(rows-1)
	before := func(t int64) int { // counts the rows
		if t > last {
			return rows
		}
		return int((t - first + gap - 1) / gap)
	}
	row, end := 0, 0
	if first < to {
		end = before(to)
	}
	if first < from {
		row = before(from)
	}
	if len(s.runs) > 0 {
		s.last = s.runs[0].step // Meters begin alike.
	}
	for s.runs = s.runs[:0]; row < end; {
		step := s.At(first + gap*int64(row))
		next := min(end, before(step.End))
		step.Count += int64(next - row)
		s.runs, row = append(s.runs, run{step, row, next}), next
	}
}

// countChunk begins to read a chunk, counts its points in [from, to), and returns how many rows it has.
func (s *Sums) countChunk(c *column.Codec, chunk *record, from, to int64) int {
	// Times within a century and a half of the epoch leave room for any steps.
	if rows, gap := c.BeginEven(chunk.body); gap > 0 && chunk.key.time>>62 == 0 {
		s.countEven(chunk.key.time, gap, rows, from, to)
		return rows
	}
	s.times = c.Begin(s.times, chunk.body, chunk.key.time)
	first, end := 0, len(s.times)
	for first < end && s.times[first] < from {
		first++
	}
	for first < end && s.times[end-1] >= to {
		end--
	}
	if c.Err() != nil {
		end = first
	}
	s.count(s.times, first, end)
	return len(s.times)
}

// addChunk adds a chunk's points in [from, to), and returns how many rows it decoded.
func (s *Sums) addChunk(c *column.Codec, chunk *record, own point.FieldSet, from, to int64) (int, error) {
	rows := s.countChunk(c, chunk, from, to)
	if len(s.runs) == 0 {
		return rows, c.Err()
	}
	for f := range (own & point.FirstFields(column.WantedFields(s.fields, s.skip|^own))).All() {
		if s.skip.Has(f) {
			c.SkipField()
		} else {
			s.addField(c, f)
		}
	}
	return rows, c.Err()
}

// addField reads a chunk's next field, and adds it by s.runs.
func (s *Sums) addField(c *column.Codec, field int) {
	if scaled, values := c.ReadScaled(); values != nil {
		s.addValues(field, values)
	} else {
		s.addScaled(field, scaled)
	}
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
	return slices.DeleteFunc(inOrder(s.steps), func(step *Step) bool { return step.Count == 0 })
}

func inOrder(steps []*Step) []*Step {
	return slices.SortedFunc(slices.Values(steps), func(a, b *Step) int { return cmp.Compare(a.Start, b.Start) })
}
