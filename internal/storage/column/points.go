package column

import (
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// AsValues is the Scale of a column that holds the bits of point.Values, because some are missing or are no decimals.
const AsValues = -1

// Scaled is a column of decimals, as integers in units of 10^-Scale. Each must be a number that a point.Value can hold as a
// decimal. The Scale is at most point.MaxScale, or is AsValues.
type Scaled struct {
	Integers []int64
	Scale    int
}

// Values returns the memory of a column whose Scale is AsValues.
func (s *Scaled) Values() []point.Value {
	return unsafe.Slice((*point.Value)(unsafe.Pointer(unsafe.SliceData(s.Integers))), len(s.Integers))
}

// At returns the value of one row.
func (s *Scaled) At(row int) point.Value {
	if s.Scale == AsValues {
		return point.Value(s.Integers[row])
	}
	return point.FromDecimal(s.Integers[row], s.Scale)
}

// Points is some of one meter's rows in the form that chunks are coded from. It has a column only for the meter's own fields,
// so its cost does not depend on how many fields the cluster has.
type Points struct {
	Times []int64
	// Columns has one member for each of Fields, in order. Any further ones are columns 64 and up of their file.
	Fields  point.FieldSet
	Columns []Scaled
}

// SetSeries makes p share the times of s, and copies its values.
func (p *Points) SetSeries(s *point.Series) {
	p.Times, p.Fields, p.Columns = s.Times, point.FirstFields(len(s.Values)), Resized(p.Columns, len(s.Values))
	for f, values := range s.Values {
		p.Columns[f].set(values)
	}
}

func (s *Scaled) set(values []point.Value) {
	// A field mostly has the scale that it had in the last chunk.
	s.Integers, s.Scale = Resized(s.Integers, len(values)), max(s.Scale, 0)
	switch scale := bulk.Integers(s.Integers, values, s.Scale).Scale; {
	case scale > plainScale:
		s.Scale = AsValues
		copy(s.Values(), values)
	case int(scale) != s.Scale:
		s.Scale = int(scale)
		bulk.Integers(s.Integers, values, s.Scale)
	}
}

// View makes p share the rows of src from index from up to to.
func (p *Points) View(src *Points, from, to int) {
	p.Times, p.Fields, p.Columns = src.Times[from:to], src.Fields, Resized(p.Columns, len(src.Columns))
	for i, c := range src.Columns {
		p.Columns[i] = Scaled{c.Integers[from:to], c.Scale}
	}
}

// Extend appends a copy of the rows of src from index from up to to. The two may differ in their fields and scales.
func (p *Points) Extend(src *Points, from, to int) {
	if len(p.Times) == 0 {
		p.Fields, p.Columns = src.Fields, Resized(p.Columns, len(src.Columns))
		for i := range p.Columns {
			p.Columns[i].Integers, p.Columns[i].Scale = p.Columns[i].Integers[:0], src.Columns[i].Scale
		}
	}
	if to-from == 1 && p.Fields == src.Fields {
		p.appendRow(src, from)
		return
	}
	for field := range (src.Fields &^ p.Fields).All() {
		p.addField(field)
	}
	p.Times = append(p.Times, src.Times[from:to]...)
	fields, coming := p.Fields, src.Columns
	for i := range p.Columns {
		if fields&-fields&^src.Fields != 0 {
			p.Columns[i].appendMissing(to - from)
		} else {
			p.Columns[i].extend(coming[0].Integers[from:to], coming[0].Scale)
			coming = coming[1:]
		}
		fields &= fields - 1
	}
}

// appendRow is Extend for one row with the same fields, as most late ones are.
func (p *Points) appendRow(src *Points, row int) {
	p.Times = append(p.Times, src.Times[row])
	columns, coming := p.Columns, src.Columns[:len(p.Columns)]
	for i := range columns {
		c := &columns[i]
		if c.Integers = append(c.Integers, coming[i].Integers[row]); c.Scale != coming[i].Scale {
			c.unify(len(c.Integers)-1, coming[i].Scale)
		}
	}
}

// addField gives p a column for a field that none of its rows has.
func (p *Points) addField(field int) {
	at, last := (p.Fields & point.FirstFields(field)).Len(), len(p.Columns)
	p.Fields, p.Columns = p.Fields.With(field), Resized(p.Columns, last+1)
	spare := p.Columns[last].Integers
	copy(p.Columns[at+1:], p.Columns[at:])
	p.Columns[at] = Scaled{spare[:0], AsValues}
	p.Columns[at].appendMissing(len(p.Times))
}

func (s *Scaled) appendMissing(rows int) {
	s.rescale(AsValues)
	held := len(s.Integers)
	s.Integers = slices.Grow(s.Integers, rows)[:held+rows]
	fill(s.Values()[held:], point.Missing)
}

func (s *Scaled) extend(integers []int64, scale int) {
	held := len(s.Integers)
	s.Integers = append(s.Integers, integers...)
	if scale != s.Scale {
		s.unify(held, scale)
	}
}

// unify gives one scale to a column whose rows from an index on have another.
func (s *Scaled) unify(from, scale int) {
	common := max(s.Scale, scale)
	if common > plainScale || min(s.Scale, scale) == AsValues {
		common = AsValues
	}
	(&Scaled{s.Integers[:from], s.Scale}).rescale(common)
	(&Scaled{s.Integers[from:], scale}).rescale(common)
	s.Scale = common
}

// rescale changes the column to AsValues, or to a larger scale of at most plainScale.
func (s *Scaled) rescale(scale int) {
	switch scale {
	case s.Scale:
	case AsValues:
		for i, n := range s.Integers {
			s.Integers[i] = int64(point.FromDecimal(n, s.Scale))
		}
	default:
		unit := point.Pow10[scale-s.Scale]
		for i := range s.Integers {
			s.Integers[i] *= unit
		}
	}
	s.Scale = scale
}

// Reduce gives p the one form that its rows have in a file. A field that no row has loses its column. A column of short decimals
// gets the least scale that holds them, and any other becomes AsValues.
func (p *Points) Reduce() {
	fields, kept := p.Fields, 0
	for i := range p.Columns {
		if c := &p.Columns[i]; fields != 0 && c.empty() {
			p.Fields &^= fields & -fields
		} else {
			if c.reduce(); kept < i {
				p.Columns[kept], *c = *c, p.Columns[kept]
			}
			kept++
		}
		fields &= fields - 1
	}
	p.Columns = p.Columns[:kept]
}

func (s *Scaled) empty() bool {
	return s.Scale == AsValues && !hasValue(s.Values())
}

func (s *Scaled) reduce() {
	if s.Scale == AsValues {
		if scale, allDecimal := commonScale(s.Values()); allDecimal && scale <= plainScale {
			scaleUp(s.Integers, s.Values(), scale)
			s.Scale = scale
		}
		return
	}
	for ; s.Scale > 0 && !slices.ContainsFunc(s.Integers, func(n int64) bool { return n%10 != 0 }); s.Scale-- {
		for i := range s.Integers {
			s.Integers[i] /= 10
		}
	}
	if s.Scale > plainScale {
		s.rescale(AsValues)
	}
}

// AppendPoints appends the chunk of p, which has 1 to MaxRows rows and comes from Reduce or SetSeries. The chunk does not say which
// fields it has. It may scribble on dst's spare capacity.
func (c *Codec) AppendPoints(dst []byte, p *Points) []byte {
	if chunk, ok := c.appendPacked(dst, p); ok {
		return chunk
	}
	c.writeTimes(dst, p.Times)
	for i := range p.Columns {
		if len(p.Times) == 1 && c.writer.lone(&p.Columns[i]) {
			continue
		}
		if column := &p.Columns[i]; c.writer.flag(column.Scale != AsValues) {
			c.writer.bits(uint64(column.Scale), plainScaleBits)
			c.writeWalk(column.Integers)
		} else {
			c.writeMixed(column.Values())
		}
	}
	return c.writer.end()
}

// ReadColumn reads the next field into the memory of s.
func (c *Codec) ReadColumn(s *Scaled) {
	s.Integers, s.Scale = Resized(s.Integers, c.rows), AsValues
	if c.rows == 1 && c.reader.lone(s) {
		return
	}
	switch read, values := c.ReadScaledInto(s.Integers); {
	case len(read.Integers) > 0:
		s.Scale = read.Scale
	case values != nil:
		copy(s.Values(), values)
	default:
		fill(s.Values(), point.Missing)
	}
}

// CountColumns returns how many columns a chunk of points has beside its times. Each takes at least 8 bits, which tells it from
// the padding at the end.
func (c *Codec) CountColumns(chunk []byte) (columns int, _ error) {
	c.Begin(c.lists[0][:0], chunk, 0)
	for r := &c.reader; columns < MaxColumns && !r.failed() && r.size-r.at >= 8; columns++ {
		c.SkipField()
	}
	return columns, c.Verdict()
}
