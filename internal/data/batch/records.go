package batch

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"math/bits"
	"unicode/utf8"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

var (
	errLength = errors.New("batch: a meter id has an impossible length")
	errMeter  = errors.New("batch: a meter id is not UTF-8")
	errValues = errors.New("batch: a point has no value, or one that is not finite or not in its canonical form")
	errRecord = errors.New("batch: a record is malformed or cut short")
)

// Records is the checked records of a call. It refers to the call's bytes, and its own memory is reused from one call to the next.
type Records struct {
	// Fields has the fields that any of the points has.
	Fields uint64
	// Oldest and Newest are the extremes of the timestamps, if there are any.
	Oldest, Newest int64

	data   []byte
	starts []uint32 // of each record, and then the end of the last
	opens  []int    // the places after the first at which a parcel begins
}

// Read replaces the contents of r with data, which is any number of records end to end. It accepts only valid points.
// After an error r is empty.
func (r *Records) Read(data []byte) error {
	*r = Records{starts: append(r.starts[:0], 0), opens: r.opens[:0]}
	starts, fields, oldest, newest := r.starts, uint64(0), int64(math.MaxInt64), int64(math.MinInt64)
	var known checkedForm
	for at := 0; at < len(data); {
		if len(data)-at < minRecordLen {
			return errRecord
		}
		record := unsafe.Pointer(&data[at])
		head := wordAt(record, 0)
		size, meterLen := int(uint16(head>>(8*sizeAt))), int(uint8(head>>(8*meterLenAt)))
		if size >= opensParcel {
			if size -= opensParcel; at > 0 {
				r.opens = append(r.opens, len(starts)-1)
			}
		}
		if size > len(data)-at {
			return errRecord
		}
		if uint(meterLen-1) >= point.MaxMeterLen {
			return errLength
		}
		if !known.describes(record, head, size-meterLen) {
			if !known.learn(data[at:at+size], size-meterLen) {
				return errRecord
			}
			fields |= known.fields
		}
		if (uint(meterLen-8) > 16 || known.doubts(record, meterLen)) && known.unusual(record, meterLen) {
			if err := Record(data[at : at+size]).validate(); err != nil {
				return err
			}
		}
		time := int64(wordAt(record, timeAt))
		at += size
		starts, oldest, newest = append(starts, uint32(at)), min(oldest, time), max(newest, time)
	}
	*r = Records{fields, oldest, newest, data, starts, r.opens}
	return nil
}

// A checkedForm is the form of the last record that was read. The next one nearly always has it too.
type checkedForm struct {
	Form
	meterAt int
	// scales has the bits of the scales in the 16 bytes before the id. It is zero unless all the values are codes, and lie there.
	scales [2]uint64
}

// describes reports whether a record, whose id starts at meterAt, has the form.
func (f *checkedForm) describes(record unsafe.Pointer, head uint64, meterAt int) bool {
	return (head^f.head)>>(8*formAt) == 0 && meterAt == f.meterAt && f.fields != 0 &&
		wordAt(record, f.valuesAt-8)>>(-8*f.valuesAt&63) == f.fields
}

// learn takes the form of a record, and reports whether that is a possible one.
func (f *checkedForm) learn(r Record, meterAt int) bool {
	if meterAt <= maskAt || meterAt <= maskAt+r.maskLen() || r.width() < shortWidth || r.Coded() && r.width() > maxCodeWidth {
		return false
	}
	*f = checkedForm{newForm(r.Fields(), r.width()), meterAt, [2]uint64{}}
	for at := f.valuesAt - meterAt + 16; r.Coded() && uint(at) < 16; at += f.width {
		f.scales[at/8] |= 15 << (at % 8 * 8)
	}
	return f.fields != 0 && f.valuesAt == maskAt+r.maskLen() && f.MeterAt() == meterAt
}

// doubts is unusual without a loop, for a few values and an id of 8 to 24 bytes.
func (f *checkedForm) doubts(record unsafe.Pointer, meterLen int) bool {
	const each = 0x0101010101010101
	id := unsafe.Add(record, f.meterAt)
	large := (wordAt(id, -16)&f.scales[0] + (0x7f-point.MaxScale)*each) | (wordAt(id, -8)&f.scales[1] + (0x7f-point.MaxScale)*each)
	return (large|wordAt(id, 0)|wordAt(id, (meterLen-8)>>1)|wordAt(id, meterLen-8))&(0x80*each) != 0 || f.scales[1] == 0
}

// unusual reports false only for a valid record, given that it has the form. Most have codes and an id in ASCII.
func (f *checkedForm) unusual(record unsafe.Pointer, meterLen int) bool {
	var scales byte
	for at := f.valuesAt; at < f.meterAt; at += f.width {
		scales |= *(*byte)(unsafe.Add(record, at))&15 + (15 - point.MaxScale)
	}
	var letters uint64
	for ; meterLen > 8; meterLen -= 8 {
		letters |= wordAt(record, f.meterAt+meterLen-8)
	}
	letters |= wordAt(record, f.meterAt+meterLen-8) >> (-8 * meterLen & 63)
	return f.width == valueWidth || scales > 15 || letters&0x8080808080808080 != 0
}

// validate checks the id and the values of a record whose form is possible.
func (r Record) validate() error {
	if !utf8.Valid(r.Meter()) {
		return errMeter
	}
	for k := range bits.OnesCount64(r.Fields()) {
		if code := r.Code(k); r.Coded() && Scale(code) > point.MaxScale || !r.Coded() && !canonical(point.Value(code)) {
			return errValues
		}
	}
	return nil
}

// Len returns the number of records.
func (r *Records) Len() int { return max(len(r.starts)-1, 0) }

// At returns record i. Its capacity reaches to the end of the call's.
func (r *Records) At(i int) Record { return r.Bytes(i, i+1) }

// Meter returns the id of point i.
func (r *Records) Meter(i int) []byte { return r.At(i).Meter() }

// Bytes returns the records from one place up to another, end to end.
func (r *Records) Bytes(from, to int) []byte { return r.data[r.starts[from]:r.starts[to]] }

// Parcels yields where each parcel begins and ends.
func (r *Records) Parcels() iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for n, from := 0, 0; from < r.Len(); n++ {
			to := r.Len()
			if n < len(r.opens) {
				to = r.opens[n]
			}
			if !yield(from, to) {
				return
			}
			from = to
		}
	}
}

// First returns the first of some records that are known to be valid.
func First(records []byte) Record {
	return records[:binary.LittleEndian.Uint16(records[sizeAt:])&^opensParcel]
}

// AddRecords appends the points of some records, whose fields must all be below p.Fields.
func (p *Points) AddRecords(records *Records) {
	first := p.Len()
	p.Extend(records.Len(), 0)
	for i := first; i < p.Len(); i++ {
		r := records.At(i - first)
		r.Spread(p.ValuesOf(i))
		p.IDs = appendShort(p.IDs, r.Meter())
		p.Partitions[i], p.Times[i], p.IDEnds[i] = r.Partition(), r.Time(), uint32(len(p.IDs))
	}
}

// AppendRecords appends a record for each of the points to dst.
func (p *Points) AppendRecords(dst []byte) []byte {
	for i, time := range p.Times {
		dst = AppendRecord(dst, p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return dst
}

// canonical reports whether v is finite, and the one Value that stands for its float.
func canonical(v point.Value) bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= point.MaxScale && mantissa > -point.MantissaLimit && point.FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && point.FromFloat(f) == v
}
