package word

import (
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Stretch is some rows, at least one, of one meter and partition. Their times rise.
type Stretch struct {
	batch     *Batch
	rows      []Row
	layout    *Layout // of all the rows, or nil if they have several
	Partition uint32
	Fields    point.FieldSet // that any of their layouts has
}

// Cut returns the first Stretch of some of a meter's rows, and the rest of them.
func (b *Batch) Cut(meter int, rows []Row) (Stretch, []Row) {
	first := &b.Pieces[rows[0].Piece]
	s := Stretch{b, rows, first.Layout, first.Partition, first.Fields}
	for i := 1; b.lists[meter].mixed && i < len(rows); i++ {
		p := &b.Pieces[rows[i].Piece]
		if p.Partition != s.Partition {
			s.rows = rows[:i]
			break
		}
		if p.Layout != first.Layout {
			s.layout, s.Fields = nil, s.Fields|p.Fields
		}
	}
	return s, rows[len(s.rows):]
}

// Times returns the rows' times, in the memory of a buffer.
func (s *Stretch) Times(buffer []int64) []int64 {
	rows := s.rows
	times := column.Resized(buffer, len(rows))[:len(rows)]
	for i := range rows {
		times[i] = rows[i].Time
	}
	return times
}

// bitField returns the bit field of a field, or nil if the layout lacks the field.
func (l *Layout) bitField(field int) *BitField {
	if !l.Fields.Has(field) {
		return nil
	}
	return &l.BitFields[(l.Fields & point.FirstFields(field)).Len()]
}

// Values fills values with each row's value of a field.
func (s *Stretch) Values(values []point.Value, field int) {
	for rows := s.rows; len(rows) > 0; {
		l, count := s.firstLayout(rows)
		pickValues(values[:count], rows, s.batch.Words, l.bitField(field))
		values, rows = values[count:], rows[count:]
	}
}

func pickValues(values []point.Value, rows []Row, words []uint64, bitField *BitField) {
	if bitField == nil {
		for i := range values {
			values[i] = point.Missing
		}
		return
	}
	rows, words = rows[:len(values)], words[bitField.Word:]
	if bitField.Scale == Whole {
		for i := range rows {
			values[i] = point.Value(words[rows[i].At])
		}
		return
	}
	loose := bitField.loosener()
	for i := range rows {
		values[i] = loose.value(words[rows[i].At])
	}
	bulk.Reduce(values)
}

// loosener reads a bit field of integers. Each decimal gets the bit field's scale, though it may end in zeros.
type loosener struct {
	zero       point.Value
	shift      uint8
	mask, base uint64
}

func (l *BitField) loosener() loosener {
	return loosener{point.FromReduced(0, int(l.Scale)), l.Shift, l.mask(), uint64(l.Base)}
}

func (l loosener) value(word uint64) point.Value {
	const mantissaMask = 2*point.MantissaLimit - 1
	code := word >> (l.shift % 64) & l.mask
	missing := point.Value(int64(code-1) >> 63) // all ones, as point.Missing is, if the code is 0
	return l.zero | point.Value(code+l.base)&mantissaMask | missing
}

// Integers fills integers with each row's value of a field, in units of 10^-scale. It returns false unless all the rows
// have one layout, and hold the field as an integer.
func (s *Stretch) Integers(integers []int64, field int) (scale int, ok bool) {
	for rows := s.rows; len(rows) > 0; {
		l, count := s.firstLayout(rows)
		bitField := l.bitField(field)
		if bitField == nil || bitField.Scale == Whole || len(rows) < len(s.rows) && int(bitField.Scale) != scale {
			return 0, false
		}
		if !pickIntegers(integers[:count], rows[:count], s.batch.Words[bitField.Word:], bitField) {
			return 0, false
		}
		scale, integers, rows = int(bitField.Scale), integers[count:], rows[count:]
	}
	return scale, true
}

// firstLayout returns that of the first of some of its rows, and how many in a row have it.
func (s *Stretch) firstLayout(rows []Row) (l *Layout, count int) {
	if s.layout != nil {
		return s.layout, len(rows)
	}
	pieces := s.batch.Pieces
	for l, count = pieces[rows[0].Piece].Layout, 1; count < len(rows) && pieces[rows[count].Piece].Layout == l; {
		count++
	}
	return l, count
}

func pickIntegers(integers []int64, rows []Row, words []uint64, bitField *BitField) bool {
	shift, mask, base, missing := bitField.Shift%64, bitField.mask(), bitField.Base, int64(0)
	integers = integers[:len(rows)]
	for i := range rows {
		code := int64(words[rows[i].At] >> shift & mask)
		integers[i], missing = code+base, missing|(code-1)
	}
	return missing >= 0
}

// Unpacker makes a point.Series of one Stretch after another.
type Unpacker struct {
	series  point.Series
	values  []point.Value // the columns, end to end
	missing []point.Value
}

// Series returns the stretch as a series with the given number of fields, which is valid until the next call. Skipped
// fields, and those that no row has, share one column that must not be changed.
func (u *Unpacker) Series(meter []byte, s *Stretch, fields int, skip point.FieldSet) *point.Series {
	series, rows, wanted := &u.series, len(s.rows), s.Fields&^skip
	series.Meter, series.Partition, series.Times, series.Values = meter, s.Partition, s.Times(series.Times), column.Resized(series.Values, fields)
	u.values = column.Resized(u.values, rows*wanted.Len())
	for len(u.missing) < rows {
		u.missing = append(u.missing, point.Missing)
	}
	for field, rest := 0, u.values; field < fields; field++ {
		if !wanted.Has(field) {
			series.Values[field] = u.missing[:rows:rows]
			continue
		}
		series.Values[field], rest = rest[:rows:rows], rest[rows:]
		s.Values(series.Values[field], field)
	}
	return series
}

// Times sets a time for each of some rows that lie together.
func (f Frame) Times(times []int64, rows []uint64) {
	base, mask, unit, words := f.Base, f.TimeMask, f.Unit, f.Words
	for i := range times {
		times[i] = base + int64(rows[i*words]&mask)*unit
	}
}

// LooseValues sets a value for each of some rows that lie together, at least one. A decimal gets its bit field's scale, though it may end in zeros.
func (l *Layout) LooseValues(values []point.Value, rows []uint64, bitField *BitField) {
	if bitField.Scale != Whole {
		loose, rows, words := bitField.loosener(), rows[bitField.Word:], l.Words
		for i := range values {
			values[i] = loose.value(rows[i*words])
		}
		return
	}
	for i := range values {
		values[i] = point.Value(rows[i*l.Words+int(bitField.Word)])
	}
}

// Sum describes a bit field's integers in some rows that lie together, at least one. It fails if any row lacks the field, or has it whole.
func (l *Layout) Sum(rows []uint64, bitField *BitField) (_ bulk.Sum, ok bool) {
	if bitField.Scale == Whole {
		return bulk.Sum{}, false
	}
	shift, mask, least, greatest, total := bitField.Shift%64, bitField.mask(), bitField.mask(), uint64(0), uint64(0)
	for at, words := uint(bitField.Word), uint(l.Words); at < uint(len(rows)); at += words {
		code := rows[at] >> shift & mask
		least, greatest, total = min(least, code), max(greatest, code), total+code
	}
	count := int64(len(rows) / l.Words)
	return bulk.Sum{Count: count, Least: int64(least) + bitField.Base, Greatest: int64(greatest) + bitField.Base, Total: int64(total) + count*bitField.Base}, least > 0
}
