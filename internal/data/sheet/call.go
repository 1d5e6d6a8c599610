package sheet

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// A router's call to a leader is any number of bundles. A bundle is a list of its parcels' lengths, and then sheets that hold their
// points and have no numbers. The leader checks those sheets, and logs the same bytes with its numbers put in.

// LargeParcel is the fewest points with which a parcel has a bundle to itself. Smaller ones share sheets, each of which costs
// about as much as ten points do.
const LargeParcel = 64

var (
	errMeters = errors.New("a meter id is cut short, or is not UTF-8")
	errTimes  = errors.New("a sheet's times are not what its head says")
	errValues = errors.New("a value is not finite, or not in its canonical form")
)

// AppendCall appends the bundles of some valid records, which lie end to end.
func AppendCall(dst, records []byte) []byte { return Plain.AppendCall(dst, records) }

// AppendCall is that function for sheets of any form.
func (f Form) AppendCall(dst, records []byte) []byte {
	e := takeEncoder(f)
	defer encoders.Put(e)
	e.records.Set(records)
	first := 0
	for from, to := range e.records.Parcels() {
		if to-from >= LargeParcel {
			dst, first = e.appendBundle(dst, first, from), from
		}
		if e.lengths = append(e.lengths, to-from); to-from >= LargeParcel {
			dst, first = e.appendBundle(dst, first, to), to
		}
	}
	return e.appendBundle(dst, first, e.records.Len())
}

// appendBundle appends the records from one place up to another, if there are any. They are the parcels in e.lengths, which it empties.
func (e *encoder) appendBundle(dst []byte, from, to int) []byte {
	if from == to {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(e.lengths)-1))
	for _, length := range e.lengths {
		dst = binary.AppendUvarint(dst, uint64(length-1))
	}
	e.lengths = e.lengths[:0]
	return e.appendSheets(dst, from, to)
}

// Call is the checked points of a call. It refers to the call's bytes, and its own memory is reused from one Read to the next.
type Call struct {
	Points
	Parcels []Parcel
	// Fields has the fields that any of the points has.
	Fields point.FieldSet
	// Oldest and Newest are the extremes of the timestamps, if there are any.
	Oldest, Newest int64

	ids     batch.Points // of all the points
	values  int          // how many all the points have together
	part    batch.Points // what MetersOf returned last
	content contents
	row     point.Sparse
}

// A Parcel is the points of a call, from one place up to another, that one request has brought.
type Parcel struct {
	From, To int
	bundle   []byte // if it is large and has one to itself
}

// Read replaces the contents of c with a call's. It accepts only valid points. After an error c must not be read.
func (c *Call) Read(data []byte) error {
	c.reset()
	c.ids.Reset(0)
	c.content.ends = c.content.ends[:0]
	c.Parcels, c.Fields, c.values, c.Oldest, c.Newest = c.Parcels[:0], 0, 0, math.MaxInt64, math.MinInt64
	d := varint.Reader{Rest: data}
	for len(d.Rest) > 0 {
		c.addBundle(&d)
	}
	if d.Bad {
		return errMalformed
	}
	for i := range c.Sheets {
		if err := c.check(&c.Sheets[i]); err != nil {
			return err
		}
	}
	if !c.ids.MetersAreText() {
		return errMeters
	}
	return nil
}

func (c *Call) addBundle(d *varint.Reader) {
	bundle, end := d.Rest, c.Len()
	parcels := 1 + d.Below(len(d.Rest))
	for range parcels {
		c.Parcels = append(c.Parcels, Parcel{From: end, To: end + 1 + d.Below(math.MaxInt32)})
		end = c.Parcels[len(c.Parcels)-1].To
	}
	for c.Len() < end && len(d.Rest) > 0 {
		c.addSheet(d)
	}
	if last := &c.Parcels[len(c.Parcels)-1]; c.Len() != end {
		d.Fail()
	} else if parcels == 1 && last.To-last.From >= LargeParcel {
		last.bundle = bundle[:len(bundle)-len(d.Rest)]
	}
}

// check takes a sheet's ids, and makes sure that every replica will read the same valid points from it.
func (c *Call) check(s *Sheet) error {
	if !c.ids.AddMeters(&s.meters) {
		return errMeters
	}
	times := c.Times[s.From:s.To]
	if s.mayOverflow && (slices.Min(times) < s.Oldest || slices.ContainsFunc(times, func(time int64) bool { return time%s.Unit != 0 })) {
		return errTimes
	}
	c.Oldest, c.Newest = min(c.Oldest, s.Oldest), max(c.Newest, s.Newest)
	for i := range s.Shapes {
		shape := &s.Shapes[i]
		c.Fields, c.values = c.Fields|shape.Fields, c.values+len(shape.Columns)*len(shape.Places)
		for k := range shape.Columns {
			if !shape.Columns[k].valid(c.integers[:len(shape.Places)]) {
				return errValues
			}
		}
	}
	return nil
}

// valid reports whether a column holds only values that a point may have. It is given room for exactly its numbers.
func (c *Column) valid(numbers []int64) bool {
	if c.Scale != Whole && c.Within(1-point.MantissaLimit, point.MantissaLimit-1) {
		return true
	}
	bulk.UnpackColumn(numbers, &c.Column, 0)
	if c.Scale == Whole {
		return !slices.ContainsFunc(numbers, func(n int64) bool { return !point.Value(n).Canonical() })
	}
	least, greatest := bulk.Extremes(numbers)
	return least > -point.MantissaLimit && greatest < point.MantissaLimit
}

// Size returns about how many bytes the points' ids and values take once they are unpacked.
func (c *Call) Size() int { return len(c.ids.IDs) + 4*c.values }

// Meter returns the id of point i.
func (c *Call) Meter(i int) []byte { return c.ids.Meter(i) }

// MetersOf returns the ids of one of the Sheets, as points that have nothing else. They are valid until those of another are asked for.
func (c *Call) MetersOf(s *Sheet) *batch.Points {
	c.part.ShareMeters(&c.ids, s.From, s.To)
	return &c.part
}

// Outside returns the first point from one on that may lie in none of an owner's plots, or the number of points.
func (c *Call) Outside(plots *batch.Plots, owner uint64, i int) int {
	return plots.Outside(&batch.Points{Partitions: c.Partitions, Times: c.Times, IDs: c.ids.IDs, IDEnds: c.ids.IDEnds}, owner, i)
}

// AppendRecord appends the record of point i, which opens no parcel.
func (c *Call) AppendRecord(dst []byte, i int) []byte {
	shape, n := c.seatOf(i)
	shape.Row(&c.row, n)
	return batch.AppendSparse(dst, c.Partitions[i], c.Meter(i), c.Times[i], &c.row)
}

// AppendNumbered appends the call's sheets with the numbers of a table, which may be nil. Unless omitted is nil, it has a byte for each
// point, and only those with a zero are appended.
func (c *Call) AppendNumbered(dst []byte, table Table, omitted []byte) []byte {
	e := takeEncoder(Plain)
	defer encoders.Put(e)
	e.numbers[0] = Unnumbered
	for i := range c.Sheets {
		s := &c.Sheets[i]
		if omitted == nil || slices.Max(omitted[s.From:s.To]) == 0 {
			identity := e.beginNumbered(table, c.MetersOf(s))
			e.sheets = binary.LittleEndian.AppendUint64(append(e.sheets, s.body...), identity)
		} else if e.setKept(c, s, omitted) {
			identity := e.beginNumbered(table, &e.Points)
			e.sheets = binary.LittleEndian.AppendUint64(e.appendBody(e.sheets), identity)
		}
	}
	dst, e.sheets = append(dst, e.sheets...), e.sheets[:0]
	return dst
}

// setKept gives the encoder those points of a sheet that are not omitted, and reports whether there are any.
func (e *encoder) setKept(c *Call, s *Sheet, omitted []byte) bool {
	e.kept = e.kept[:0]
	for i := s.From; i < s.To; i++ {
		if omitted[i] == 0 {
			e.kept = c.AppendRecord(e.kept, i)
		}
	}
	if len(e.kept) > 0 {
		e.records.Set(e.kept)
		e.Set(&e.records, 0, e.records.Len())
	}
	return len(e.kept) > 0
}

// beginNumbered adds to the encoder's sheets what precedes the body of one with some meters. It returns the identity that ends it.
func (e *encoder) beginNumbered(table Table, meters *batch.Points) (identity uint64) {
	numbers := e.numbers[:len(meters.IDEnds)]
	if table != nil {
		identity = table.Number(meters, numbers)
	}
	if identity == 0 {
		fill(numbers, Unnumbered, 0)
	}
	e.sheets = appendNumbers(append(e.sheets, byte(len(numbers)-1)), numbers)
	numbers[0] = numbers[len(numbers)-1] + 1 // the guess for the next sheet
	return identity
}

// Width returns one more than the highest field that any of the points has.
func (c *Call) Width() int { return bits.Len64(uint64(c.Fields)) }
