package sheet

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

var errMalformed = errors.New("a sheet of points is malformed or cut short")

// Points is the points of some sheets. Their values and ids stay in the sheets' bytes until they are asked for. Its memory is
// reused from one Decode to the next.
type Points struct {
	Sheets     []Sheet
	Partitions []uint32
	Times      []int64
	Numbers    []uint32

	shapes   []Shape
	columns  []Column
	places   []uint8
	seats    []seat // by point, in the sheets that have several shapes
	integers [MaxPoints]int64
	meters   batch.Points // has the ids of the sheet that is named
	named    *Sheet
	asked    *Sheet // that of the point which was asked for last
}

// seat says that a point is the nth of a shape.
type seat struct{ shape, n uint8 }

// Sheet is the points from one place up to another.
type Sheet struct {
	From, To             int
	Oldest, Newest, Unit int64 // of its times, each of which is a multiple of the unit
	// Identity is that of the Table that gave the numbers, or 0.
	Identity uint64
	Shapes   []Shape
	meters   batch.CodedMeters
}

// Shape is some points of a sheet that have the same fields.
type Shape struct {
	Fields  point.FieldSet
	Whole   point.FieldSet // those whose columns have that scale
	Places  []uint8        // within the sheet, rising
	Columns []Column       // by rising field
}

// Column holds one field of a shape's points, as integers in units of 10^-Scale.
type Column struct {
	bulk.Column
	Field, Scale int
}

// Row sets p to the values of the shape's nth point.
func (s *Shape) Row(p *point.Sparse, n int) {
	p.Fields = 0
	for i := range s.Columns {
		if c := &s.Columns[i]; c.Scale == Whole {
			p.Set(c.Field, point.Value(c.At(n)))
		} else {
			p.Set(c.Field, point.FromDecimal(c.At(n), c.Scale))
		}
	}
}

// Len returns the number of points.
func (p *Points) Len() int { return len(p.Times) }

// Decode replaces the contents of p with data, which is any number of sheets end to end, and must stay as it is. It checks the
// layout, but not that the ids and values are valid. After an error p must not be read.
func (p *Points) Decode(data []byte) error {
	p.Sheets, p.Partitions, p.Times, p.Numbers = p.Sheets[:0], p.Partitions[:0], p.Times[:0], p.Numbers[:0]
	p.shapes, p.columns, p.places, p.seats, p.named, p.asked = p.shapes[:0], p.columns[:0], p.places[:0], p.seats[:0], nil, nil
	d := varint.Reader{Rest: data}
	for len(d.Rest) > 2 {
		head := d.Take(2)
		p.addSheet(&d, int(head[0])+1, int(head[1])+1)
	}
	if d.Bad || len(d.Rest) > 0 {
		return errMalformed
	}
	return nil
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

func (p *Points) addSheet(d *varint.Reader, count, shapes int) {
	s := Sheet{From: p.Len(), To: p.Len() + count}
	p.Partitions, p.Times, p.Numbers = extend(p.Partitions, count), extend(p.Times, count), extend(p.Numbers, count)
	readNumbers(d, p.Numbers[s.From:])
	integers, times := p.integers[:count], p.Times[s.From:]
	readPartitions(d, p.Partitions[s.From:], integers)
	s.Unit = units[d.Below(len(units))]
	s.Oldest = readColumn(d, times) * s.Unit
	s.Newest = multiply(times, s.Unit)
	if shapes == 1 {
		p.addShape(d, inOrder[:count])
	} else {
		p.addShapes(d, count, shapes)
	}
	s.Shapes = p.shapes[len(p.shapes)-shapes:]
	s.meters.Read(d, count)
	if identity := d.Take(8); identity != nil {
		s.Identity = binary.LittleEndian.Uint64(identity)
	}
	p.Sheets = append(p.Sheets, s)
}

// multiply returns the greatest product.
//
//go:noinline
func multiply(times []int64, unit int64) (newest int64) {
	for i, n := range times {
		times[i], newest = n*unit, max(newest, n*unit)
	}
	return newest
}

func readColumn(d *varint.Reader, integers []int64) (least int64) {
	var c bulk.Column
	if c.Read(d, len(integers)); !d.Bad {
		bulk.UnpackColumn(integers, &c, 0)
	}
	return c.Least
}

func readPartitions(d *varint.Reader, partitions []uint32, integers []int64) {
	runs := d.Below(len(partitions) + 1)
	if runs == 0 {
		readColumn(d, integers)
		for i, n := range integers[:len(partitions)] {
			partitions[i] = uint32(n)
		}
		return
	}
	for ; runs > 0 && len(partitions) > 0; runs-- {
		partition, length := uint32(d.Uint()), 1+d.Below(len(partitions))
		fill(partitions[:length], partition, 0)
		partitions = partitions[length:]
	}
	if runs > 0 || len(partitions) > 0 {
		d.Fail()
	}
}

// fill sets numbers that rise from the first.
func fill(numbers []uint32, next, rise uint32) {
	for ; len(numbers) >= 4; numbers, next = numbers[4:], next+4*rise {
		numbers[0], numbers[1], numbers[2], numbers[3] = next, next+rise, next+2*rise, next+3*rise
	}
	for i := range numbers {
		numbers[i], next = next, next+rise
	}
}

func readNumbers(d *varint.Reader, numbers []uint32) {
	for expected := uint32(0); len(numbers) > 0; {
		step, length := d.Uint(), 1
		if step&1 != 0 {
			length += d.Below(len(numbers))
		}
		next, rise := uint32(Unnumbered), uint32(0)
		if step >>= 1; step != 0 {
			next, rise = expected+uint32(varint.Unzigzag(step-1)), 1
			expected = next + uint32(length)
		}
		fill(numbers[:length], next, rise)
		numbers = numbers[length:]
	}
}

// addShapes reads those of a sheet that has several.
func (p *Points) addShapes(d *varint.Reader, count, shapes int) {
	p.seats, p.places = extend(p.seats, p.Len()-len(p.seats)), extend(p.places, count)
	shapeOf, seats, places := p.integers[:count], p.seats[p.Len()-count:], p.places[len(p.places)-count:]
	readColumn(d, shapeOf)
	var starts [MaxPoints + 1]uint16 // of each shape's places
	for i, n := range shapeOf {
		shape := min(uint64(n), uint64(shapes-1))
		seats[i] = seat{uint8(shape), uint8(starts[shape+1])}
		starts[shape+1]++
	}
	for shape := range shapes {
		starts[shape+1] += starts[shape]
		p.addShape(d, places[starts[shape]:starts[shape+1]])
	}
	for i, s := range seats {
		places[starts[s.shape]+uint16(s.n)] = uint8(i)
	}
}

func (p *Points) addShape(d *varint.Reader, places []uint8) {
	fields, start := d.Uint(), len(p.columns)
	s := Shape{Fields: point.FieldSet(fields), Places: places}
	if fields == 0 || s.Fields&^point.AllFields != 0 || len(places) == 0 {
		d.Fail()
	}
	for ; fields != 0 && !d.Bad; fields &= fields - 1 {
		c := Column{Field: bits.TrailingZeros64(fields), Scale: d.Below(Whole + 1)}
		if c.Scale == Whole {
			s.Whole = s.Whole.With(c.Field)
		} else if c.Scale > point.MaxScale {
			d.Fail()
		}
		c.Read(d, len(places))
		p.columns = append(p.columns, c)
	}
	s.Columns = p.columns[start:]
	p.shapes = append(p.shapes, s)
}

// Meters returns the ids of one of the Sheets, as points that have nothing else. They are valid until those of another are asked for.
func (p *Points) Meters(s *Sheet) *batch.Points {
	if p.named != s {
		p.meters.SetMeters(&s.meters)
		p.named = s
	}
	return &p.meters
}

func (p *Points) sheetOf(i int) *Sheet {
	if s := p.asked; s == nil || i < s.From || i >= s.To {
		p.asked = &p.Sheets[sort.Search(len(p.Sheets), func(n int) bool { return p.Sheets[n].To > i })]
	}
	return p.asked
}

// Meter returns the id of point i, which is valid as those of Meters are.
func (p *Points) Meter(i int) []byte {
	s := p.sheetOf(i)
	return p.Meters(s).Meter(i - s.From)
}

// Row sets values to those of point i.
func (p *Points) Row(values *point.Sparse, i int) {
	s := p.sheetOf(i)
	if len(s.Shapes) == 1 {
		s.Shapes[0].Row(values, i-s.From)
	} else {
		s.Shapes[p.seats[i].shape].Row(values, int(p.seats[i].n))
	}
}

// Spread replaces the contents of dst with all the points, which get at least so many fields.
func (p *Points) Spread(dst *batch.Points, fields int) {
	for i := range p.shapes {
		fields = max(fields, bits.Len64(uint64(p.shapes[i].Fields)))
	}
	dst.Reset(fields)
	var row point.Sparse
	for i, time := range p.Times {
		for field := range fields {
			row.Values[field] = point.Missing
		}
		p.Row(&row, i)
		dst.Add(p.Partitions[i], p.Meter(i), time, row.Values[:fields])
	}
}
