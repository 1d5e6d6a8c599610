package batch

import (
	"encoding/binary"
	"errors"
	"iter"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

var (
	errLength = errors.New("batch: a meter id has an impossible length")
	errMeter  = errors.New("batch: a meter id is not UTF-8")
	errValues = errors.New("batch: a point has no value, or one that is not finite or not in its canonical form")
)

// Records is some valid records. It refers to their bytes, and its own memory is reused from one Set to the next.
type Records struct {
	data   []byte
	starts []uint32 // of each record, and then the end of the last
	opens  []int    // the places after the first at which a parcel begins
}

// Set replaces the contents of r with data, which is any number of valid records end to end.
func (r *Records) Set(data []byte) {
	starts, opens := r.starts[:0], r.opens[:0]
	starts = append(starts, 0)
	for at := 0; at < len(data); {
		size := int(binary.LittleEndian.Uint16(data[at+sizeAt:]))
		if size >= opensParcel {
			if size -= opensParcel; at > 0 {
				opens = append(opens, len(starts)-1)
			}
		}
		// Most records have the size of the one before. This loop need not wait for each to be loaded.
		for more := true; more; more = at < len(data) && int(binary.LittleEndian.Uint16(data[at+sizeAt:])) == size {
			at += size
			starts = append(starts, uint32(at))
		}
	}
	*r = Records{data, starts, opens}
}

// Len returns the number of records.
func (r *Records) Len() int { return max(len(r.starts)-1, 0) }

// At returns record i.
func (r *Records) At(i int) Record { return r.data[r.starts[i]:r.starts[i+1]] }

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

// AppendRecords appends a record for each of the points to dst.
func (p *Points) AppendRecords(dst []byte) []byte {
	for i, time := range p.Times {
		dst = AppendRecord(dst, p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return dst
}

// Validate returns an error unless each point has a possible id, and one or more values that are all finite and canonical.
func (p *Points) Validate() error {
	for i := range p.Len() {
		if uint(len(p.Meter(i))-1) >= point.MaxMeterLen {
			return errLength
		}
		present, valid := 0, 0
		for _, v := range p.ValuesOf(i) {
			present, valid = present+bit(v != point.Missing), valid+bit(v != point.Missing && v.Canonical())
		}
		if present == 0 || valid < present {
			return errValues
		}
	}
	if !p.MetersAreText() {
		return errMeter
	}
	return nil
}
