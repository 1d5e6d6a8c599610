package batch

import (
	"encoding/binary"
	"math/bits"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The layout of a record. Its first word has the partition, the record's size, the id's
// length, the width of a value and the length of the mask of fields. The time, that mask, the values and the id follow.
const (
	sizeAt, meterLenAt, formAt, timeAt, maskAt = 4, 6, 7, 8, 16

	// opensParcel is the top bit of the size.
	opensParcel = 1 << 15

	// A code takes at least shortWidth bytes, which hold any number of up to 8 digits.
	shortWidth = 4
	// A code of up to maxCodeWidth bytes cannot hold a mantissa that is out of range.
	maxCodeWidth = 6
	// valueWidth is the width in a record that has whole Values and not codes.
	valueWidth = 8
)

// MaxRecordLen is the size of the largest record.
const MaxRecordLen = maskAt + 8 + 64*valueWidth + point.MaxMeterLen

// A Record is one point in a router's memory, between its line and its sheet. It holds only the fields that the point has.
// Equal points have equal records, however their lines were spelled, so a request that is sent again can be told by its bytes.
type Record []byte

// Partition returns the partition in which the router has placed the point.
func (r Record) Partition() uint32 { return binary.LittleEndian.Uint32(r) }

// SetPartition places the point.
func (r Record) SetPartition(id uint32) { binary.LittleEndian.PutUint32(r, id) }

// OpenParcel marks the record as the first of a parcel, which is some of one request's points.
func (r Record) OpenParcel() { r[sizeAt+1] |= opensParcel >> 8 }

// Time returns the point's timestamp.
func (r Record) Time() int64 { return int64(binary.LittleEndian.Uint64(r[timeAt:maskAt])) }

// Meter returns the point's id, which ends the record.
func (r Record) Meter() []byte { return r[len(r)-int(r[meterLenAt]):] }

// Fields returns the point's fields. Bit n stands for field n.
func (r Record) Fields() uint64 {
	length := r.maskLen()
	return r.wordBefore(maskAt+length) >> (-8 * length & 63)
}

// Coded reports whether the values are codes, and not whole. That is so for nearly every point whose values are all decimals.
func (r Record) Coded() bool { return r.width() != valueWidth }

// Code returns the code of the point's kth value, in the order of its own fields, or the whole point.Value unless it is Coded.
func (r Record) Code(k int) int64 {
	width := r.width()
	return int64(r.wordBefore(maskAt+r.maskLen()+(k+1)*width)) >> (-8 * width & 63)
}

func (r Record) width() int { return int(r[formAt] & 15) }

func (r Record) maskLen() int { return int(r[formAt] >> 4) }

func (r Record) wordBefore(end int) uint64 { return binary.LittleEndian.Uint64(r[end-8 : end]) }

// NewCode returns the code of mantissa/10^scale.
func NewCode(mantissa int64, scale int) int64 { return mantissa<<bulk.ScaleBits | int64(scale) }

// Mantissa returns a code's mantissa, whose magnitude is below point.MantissaLimit.
func Mantissa(code int64) int64 { return code >> bulk.ScaleBits }

// Scale returns a code's scale, which is at most point.MaxScale.
func Scale(code int64) int { return int(code & (1<<bulk.ScaleBits - 1)) }

// A Form is what the records with the same fields and the same width of values have in common.
type Form struct {
	head, fields    uint64
	valuesAt, width int
}

// ShortForm returns the form for the given fields, if their values are decimals of up to 8 digits.
func ShortForm(fields uint64) Form { return newForm(fields, shortWidth) }

func newForm(fields uint64, width int) Form {
	maskLen := (bits.Len64(fields) + 7) / 8
	meterAt := maskAt + maskLen + width*bits.OnesCount64(fields)
	return Form{uint64(meterAt)<<(8*sizeAt) | uint64(maskLen<<4|width)<<(8*formAt), fields, maskAt + maskLen, width}
}

// ValueAt returns where a record has its kth value.
func (f *Form) ValueAt(k int) int { return f.valuesAt + k*f.width }

// MeterAt returns where a record's id starts.
func (f *Form) MeterAt() int { return int(uint16(f.head >> (8 * sizeAt))) }

// A Head has room for what precedes the values of any record.
type Head [maskAt + 8]byte

// Begin writes the start of a record with partition 0. The caller then writes the values in their order, and the id last.
// Each code must have the smallest scale, and may be written as a whole little-endian word.
func (f *Form) Begin(head *Head, meterLen int, time int64) {
	binary.LittleEndian.PutUint64(head[:], f.head+uint64(meterLen)*(1<<(8*sizeAt)|1<<(8*meterLenAt)))
	binary.LittleEndian.PutUint64(head[timeAt:], uint64(time))
	binary.LittleEndian.PutUint64(head[maskAt:], f.fields)
}

// AppendRecord appends the record of a valid point, which has values[n] for field n unless that is Missing.
func AppendRecord(dst []byte, partition uint32, meter []byte, time int64, values []point.Value) []byte {
	var fields uint64
	for n, v := range values {
		fields |= uint64(bit(v != point.Missing)) << n
	}
	return appendRecord(dst, partition, meter, time, fields, values)
}

// AppendSparse appends the record of a valid point.
func AppendSparse(dst []byte, partition uint32, meter []byte, time int64, values *point.Sparse) []byte {
	return appendRecord(dst, partition, meter, time, uint64(values.Fields), values.Values[:])
}

func appendRecord(dst []byte, partition uint32, meter []byte, time int64, fields uint64, values []point.Value) []byte {
	form, start := narrowestForm(fields, values), len(dst)
	size := form.MeterAt() + len(meter)
	dst = extend(dst, size+8)
	record := dst[start:]
	form.Begin((*Head)(record), len(meter), time)
	Record(record).SetPartition(partition)
	for at := form.valuesAt; fields != 0; at, fields = at+form.width, fields&(fields-1) {
		v := values[bits.TrailingZeros64(fields)]
		if mantissa, scale := v.Parts(); form.width != valueWidth {
			v = point.Value(NewCode(mantissa, int(scale)))
		}
		binary.LittleEndian.PutUint64(record[at:], uint64(v))
	}
	copy(record[form.MeterAt():], meter)
	return dst[:start+size]
}

func narrowestForm(fields uint64, values []point.Value) Form {
	var greatest int64
	for rest := fields; rest != 0; rest &= rest - 1 {
		mantissa, scale, ok := values[bits.TrailingZeros64(rest)].Decimal()
		if greatest |= NewCode(max(mantissa, -mantissa), scale); !ok || greatest>>(8*maxCodeWidth-1) != 0 {
			return newForm(fields, valueWidth)
		}
	}
	return newForm(fields, max(shortWidth, bits.Len64(uint64(greatest))/8+1))
}
