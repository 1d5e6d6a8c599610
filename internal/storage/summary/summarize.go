package summary

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/energy"
)

// summarizer turns points into the parts of each meter's buckets, and gives those to emit. A part also ends where the partition
// changes, since another group may have the meter's points in between.
type summarizer struct {
	bucket    int64
	emit      func(meter []byte, buckets *table) error
	err       error // the first of emit
	meter     []byte
	partition uint32
	rows      table
	one, lone figures
	values    []point.Value
	// source, unless it is nil, has the points of the rows that emit is given.
	source *source

	// The open bucket begins at start, and has so many pieces of its rest among the rows.
	start  int64
	pieces block.Part
	// cutFor has the fields for whose zeros the bucket has been cut.
	cutFor point.FieldSet

	// The open row has count points. The figures of the fields in totalled are in totals, and those of others in the rows already.
	count    int64
	stamps   stamps
	totalled point.FieldSet
	totals   [point.MaxFields]block.Total
	marks    [point.MaxFields]uint32
	signed   point.FieldSet // the fields that have had a -0
	// mixed is set if the bucket has run out of pieces, so that the row has points of several partitions. It then keeps no flows.
	mixed bool

	declared point.FieldSet
	flows    [point.MaxFields]energy.FlowBuilder
}

// source is some points of one meter.
type source struct {
	column.Points
	// moves has the time of each point whose partition is not that of the one before.
	moves []int64
}

// sourcePoints is how many of those make a summarizer emit its rows at the next bucket.
const sourcePoints = 64 << 10

// AddPoints summarizes all that a cursor yields, and closes it. It keeps the Flow of each field that has one of the Writer's Kinds.
func (w *Writer) AddPoints(points point.Cursor[block.Columns]) error {
	return newSummarizer(w.window.Bucket, w.Kinds, w.Bare).summarize(points, func(meter []byte, buckets *table) error {
		w.addTable(meter, buckets)
		return w.err
	})
}

func newSummarizer(bucket int64, kinds []point.FieldKind, bare bool) *summarizer {
	s := &summarizer{bucket: bucket}
	for field, kind := range kinds {
		if s.flows[field] = energy.NewFlowBuilder(kind, bare); kind.Quantity != 0 {
			s.declared = s.declared.With(field)
		}
	}
	return s
}

func (s *summarizer) summarize(points point.Cursor[block.Columns], emit func([]byte, *table) error) error {
	s.emit = emit
	if err := block.Each(points, s.add); err != nil {
		return err
	}
	s.flush()
	return s.err
}

func (s *summarizer) add(piece *block.Columns) error {
	meter, partition, p := piece.Meter, piece.Partition, &piece.Points
	if s.source != nil && partition != s.partition && len(p.Times) > 0 && bytes.Equal(meter, s.meter) {
		s.source.moves = append(s.source.moves, p.Times[0])
	}
	switch {
	case !bytes.Equal(meter, s.meter):
		s.flush()
		s.meter = append(s.meter[:0], meter...)
	case partition == s.partition:
	case block.FirstPiece+s.pieces+point.MaxFields+1 < block.LastPiece: // Each field may yet need a piece for its zeros.
		s.endPiece()
	default:
		s.mixed = true
	}
	s.partition = partition
	kept := 0
	for from, width := 0, s.bucket; from < len(p.Times); {
		if uint64(p.Times[from]-s.start) >= uint64(width) {
			if s.endBucket(); len(s.rows.times) >= column.MaxRows || s.source != nil && len(s.source.Times) >= sourcePoints {
				s.keep(p, kept, from)
				s.flush()
				kept = from
			}
			from += s.addLone(p, from)
			s.start = point.AlignDown(p.Times[from], width)
		}
		if p.Times[from] == s.start {
			s.addPoints(p, from, from+1, true)
			s.endRow(block.Edge)
			from++
			continue
		}
		to := from + 1
		for end := s.start + width; to < len(p.Times) && p.Times[to] < end; {
			to++
		}
		to = s.stopAtZero(p, from, s.stopAtStep(p, from, to))
		if s.addPoints(p, from, to, to < len(p.Times)); to < len(p.Times) {
			s.endPiece()
		}
		from = to
	}
	s.keep(p, kept, len(p.Times))
	return s.err
}

func (s *summarizer) keep(p *column.Points, from, to int) {
	if s.source != nil && from < to {
		s.source.Extend(p, from, to)
	}
}

func (s *summarizer) flush() {
	s.endBucket()
	s.rows.pad()
	if s.err == nil && len(s.rows.times) > 0 {
		s.err = s.emit(s.meter, &s.rows)
	}
	if s.rows.reset(); s.source != nil {
		s.source.Times, s.source.moves = s.source.Times[:0], s.source.moves[:0]
	}
}

// addPoints adds to the open row. Last says that it will get no more.
func (s *summarizer) addPoints(p *column.Points, from, to int, last bool) {
	if from == to {
		return
	}
	columns, tick, before := p.Columns, tickOf(s.bucket), s.stamps.marks
	s.stamps = s.stamps.with(s.start, tick, p.Times[from:to])
	for field := range p.Fields.All() {
		c := column.Scaled{Integers: columns[0].Integers[from:to], Scale: columns[0].Scale}
		columns = columns[1:]
		switch {
		case c.Scale == column.AsValues:
			s.totalled = s.totalled.With(field)
			s.totals[field].Add(c.Values())
		case !last || s.count > 0 || !s.appendWhole(field, c):
			s.totalled = s.totalled.With(field)
			s.totals[field].AddIntegers(c.Integers, c.Scale)
		}
		if s.totalled.Has(field) {
			s.marks[field] += s.stamps.marks - before - s.stamps.marksOfBlanks(s.start, tick, p.Times[from:to], &c)
		}
		if s.declared.Has(field) {
			s.flows[field].Add(p.Times[from:to], c)
		}
	}
	s.count += int64(to - from)
}

// appendWhole is the short way for a column that has all of a row's points, at the scale of the rows so far. It reports whether it
// has appended their figures.
func (s *summarizer) appendWhole(field int, c column.Scaled) bool {
	all := bulk.SumOf(c.Integers)
	low, high, total := all.Least, all.Greatest, all.Total
	f := s.rows.field(field)
	if f.scale < c.Scale {
		return false
	}
	unit := point.Pow10[f.scale-c.Scale]
	if float64(max(high, -low))*float64(len(c.Integers))*float64(unit) >= point.MantissaLimit {
		return false
	}
	f.pad(len(s.rows.times))
	f.appendRow(int64(len(c.Integers)), low*unit, high*unit, total*unit)
	return true
}

func (f *figures) appendRow(count, low, high, total int64) {
	f.counts, f.columns[sum] = append(f.counts, count), append(f.columns[sum], total)
	f.columns[least], f.columns[greatest] = append(f.columns[least], low), append(f.columns[greatest], high)
}

// stopAtStep returns up to which index, at most to, the open row's flows have room. Half of a bucket's pieces are kept for other needs.
func (s *summarizer) stopAtStep(p *column.Points, from, to int) int {
	columns := p.Columns
	for field := range p.Fields.All() {
		if c := columns[0]; s.declared.Has(field) && 2*s.pieces < block.LastPiece-block.FirstPiece {
			to = from + s.flows[field].Room(p.Times[from:to], column.Scaled{Integers: c.Integers[from:to], Scale: c.Scale})
		}
		columns = columns[1:]
	}
	return to
}

// stopAtZero returns up to which index, at most to, points can be added with no zero taking the other zero's place as an extreme.
// Each field cuts a bucket once at most, since its first zero shows by then.
func (s *summarizer) stopAtZero(p *column.Points, from, to int) int {
	var cause point.FieldSet
	columns := p.Columns
	for field := range p.Fields.All() {
		c := &columns[0]
		if columns = columns[1:]; c.Scale == column.AsValues && slices.Contains(c.Values()[from:to], point.NegativeZero) {
			s.signed = s.signed.With(field)
		}
		if (s.signed &^ s.cutFor).Has(field) {
			if stop := firstClash(s.totals[field], c, from, to); stop < to {
				to, cause = stop, point.FieldSet(0).With(field)
			}
		}
	}
	s.cutFor |= cause
	return to
}

// firstClash returns the index of the first zero that would replace the other zero as an extreme of the total, or to.
func firstClash(total block.Total, c *column.Scaled, from, to int) int {
	for ; from < to; from++ {
		v := c.At(from)
		if v.IsZero() {
			if _, low, high, _ := total.Result(); v == point.NegativeZero && low == point.Zero || v == point.Zero && high == point.NegativeZero {
				break
			}
		}
		total.Add([]point.Value{v})
	}
	return from
}

func (s *summarizer) endPiece() {
	if s.count > 0 {
		s.endRow(block.FirstPiece + s.pieces)
		s.pieces++
	}
}

func (s *summarizer) endRow(part block.Part) {
	row := len(s.rows.times)
	for field := range s.totalled.All() {
		if count, low, high, total := s.totals[field].Result(); count > 0 {
			f := s.rows.field(field)
			f.pad(row)
			if s.appendValues(f, count, low, high, total); count < s.count {
				f.marks = append(padded(f.marks, row), s.marks[field])
			}
		}
		s.totals[field], s.marks[field] = block.Total{}, 0
	}
	for field := range s.declared.All() {
		if flow := s.flows[field].Take(); flow.Known > 0 && !s.mixed {
			f := s.rows.field(field)
			f.flows = append(padded(f.flows, row), flow)
		}
	}
	s.rows.times, s.rows.counts = append(s.rows.times, s.start+int64(part)), append(s.rows.counts, s.count)
	s.rows.stamps = append(padded(s.rows.stamps, row), s.stamps)
	s.count, s.stamps, s.totalled, s.signed, s.mixed = 0, stamps{}, 0, 0, false
}

func (s *summarizer) appendValues(f *figures, count int64, low, high, total point.Value) {
	row, fits := [3]int64{int64(low), int64(high), int64(total)}, true
	for i := 0; i < len(row) && fits && f.scale != asValues; i++ {
		row[i], fits = point.Value(row[i]).Integer(f.scale)
		fits = fits && max(row[i], -row[i]) < point.MantissaLimit
	}
	if fits {
		f.appendRow(count, row[least], row[greatest], row[sum])
		return
	}
	s.one.load([]int64{count}, [3][]point.Value{{low}, {high}, {total}})
	f.extend(&s.one, 0, 1)
}

func (s *summarizer) endBucket() {
	if s.endPiece(); s.pieces == 1 {
		s.rows.times[len(s.rows.times)-1] = s.start + int64(block.Rest)
	} else if s.pieces > 1 {
		s.rows.times[len(s.rows.times)-1] = s.start + int64(block.LastPiece)
	}
	s.pieces, s.cutFor = 0, 0
}
