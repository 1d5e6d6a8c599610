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

	meters      batch.CodedMeters
	body        []byte // all between the numbers and the identity
	mayOverflow bool   // its column of times has room for one that is negative or too large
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
		p.Set(s.Columns[i].Field, s.Columns[i].value(n))
	}
}

func (c *Column) value(n int) point.Value {
	if c.Scale == Whole {
		return point.Value(c.At(n))
	}
	return point.FromDecimal(c.At(n), c.Scale)
}

// Len returns the number of points.
func (p *Points) Len() int { return len(p.Times) }

// Decode replaces the contents of p with data, which is any number of sheets end to end, and must stay as it is. It checks the
// layout, but not that the ids and values are valid. After an error p must not be read.
func (p *Points) Decode(data []byte) error {
	p.reset()
	d := varint.Reader{Rest: data}
	for len(d.Rest) > 0 {
		p.addSheet(&d)
	}
	if d.Bad {
		return errMalformed
	}
	return nil
}

func (p *Points) reset() {
	p.Sheets, p.Partitions, p.Times, p.Numbers = p.Sheets[:0], p.Partitions[:0], p.Times[:0], p.Numbers[:0]
	p.shapes, p.columns, p.places, p.seats, p.named, p.asked = p.shapes[:0], p.columns[:0], p.places[:0], p.seats[:0], nil, nil
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

// readCount reads a number from 1 to 256.
func readCount(d *varint.Reader) int {
	if less := d.Take(1); less != nil {
		return int(less[0]) + 1
	}
	return 1
}

func (p *Points) addSheet(d *varint.Reader) {
	count := readCount(d)
	s := Sheet{From: p.Len(), To: p.Len() + count}
	p.Partitions, p.Times, p.Numbers = extend(p.Partitions, count), extend(p.Times, count), extend(p.Numbers, count)
	readNumbers(d, p.Numbers[s.From:])
	body := d.Rest
	shapes := readCount(d)
	readPartitions(d, p.Partitions[s.From:])
	p.readTimes(d, &s)
	if shapes == 1 {
		p.addShape(d, inOrder[:count])
	} else {
		p.addShapes(d, count, shapes)
	}
	s.Shapes = p.shapes[len(p.shapes)-shapes:]
	s.meters.Read(d, count)
	s.body = body[:len(body)-len(d.Rest)]
	if identity := d.Take(8); identity != nil {
		s.Identity = binary.LittleEndian.Uint64(identity)
	}
	p.Sheets = append(p.Sheets, s)
}

func readColumn[T int64 | uint32](d *varint.Reader, numbers []T) {
	var c bulk.Column
	if c.Read(d, len(numbers)); !d.Bad {
		bulk.UnpackColumn(numbers, &c, 0)
	}
}

func readPartitions(d *varint.Reader, partitions []uint32) {
	runs := d.Below(len(partitions) + 1)
	if runs == 0 {
		readColumn(d, partitions)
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

// readLoneNumbers reads runs for as long as each has one number and a short step, as those of shuffled lines do. It returns how many,
// and the number after the last.
func readLoneNumbers(d *varint.Reader, numbers []uint32, expected uint32) (read int, _ uint32) {
	rest := d.Rest
	for ; read < len(numbers) && len(rest) >= 4; read++ {
		step, size := varint.Short(binary.LittleEndian.Uint32(rest))
		if size > 4 || step&1 != 0 || step == 0 {
			break
		}
		numbers[read] = expected + uint32(varint.Unzigzag(uint64(step>>1-1)))
		expected, rest = numbers[read]+1, rest[size:]
	}
	d.Rest = rest
	return read, expected
}

func readNumbers(d *varint.Reader, numbers []uint32) {
	for expected := uint32(0); len(numbers) > 0; {
		var read int
		if read, expected = readLoneNumbers(d, numbers, expected); read == len(numbers) {
			return
		}
		numbers = numbers[read:]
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
		p.meters.Reset(0)
		p.meters.AddMeters(&s.meters)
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
	shape, n := p.seatOf(i)
	shape.Row(values, n)
}

// seatOf returns the shape of which point i is the nth.
func (p *Points) seatOf(i int) (shape *Shape, n int) {
	s := p.sheetOf(i)
	if len(s.Shapes) == 1 {
		return &s.Shapes[0], i - s.From
	}
	return &s.Shapes[p.seats[i].shape], int(p.seats[i].n)
}

// Values sets values[n] to the value of point i for field n, or to Missing. There must be room for each of the point's fields.
func (p *Points) Values(values []point.Value, i int) {
	for n := range values {
		values[n] = point.Missing
	}
	shape, n := p.seatOf(i)
	for k := range shape.Columns {
		values[shape.Columns[k].Field] = shape.Columns[k].value(n)
	}
}

// Spread replaces the contents of dst with all the points, which get at least so many fields.
func (p *Points) Spread(dst *batch.Points, fields int) {
	for i := range p.shapes {
		fields = max(fields, bits.Len64(uint64(p.shapes[i].Fields)))
	}
	dst.Reset(fields)
	values := make([]point.Value, fields)
	for i, time := range p.Times {
		p.Values(values, i)
		dst.Add(p.Partitions[i], p.Meter(i), time, values)
	}
}
