package batch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/point"
)

var (
	errTruncated = errors.New("batch: a segment is cut short")
	errRow       = errors.New("batch: a row has an impossible length")
	errMeter     = errors.New("batch: a meter id is not UTF-8")
	errValues    = errors.New("batch: a point has no value, or one that is not finite or not in its canonical form")
)

// Decode replaces the contents of p with the points of data, which is any number of segments end to end.
// It accepts only valid points with the given number of fields, and keeps no reference to data. After an
// error p is empty.
func (p *Points) Decode(data []byte, fields int) error {
	p.Reset(fields)
	var err error
	for len(data) > 0 && err == nil {
		data, err = p.decodeSegment(data)
	}
	if err == nil && !utf8.Valid(p.IDs) {
		err = errMeter
	}
	if err != nil {
		p.Reset(fields)
	}
	return err
}

// decodeSegment appends the points of the first segment, and returns what follows it.
func (p *Points) decodeSegment(data []byte) ([]byte, error) {
	switch {
	case len(data) < headerLen:
		return nil, errTruncated
	case data[0] != version:
		return nil, fmt.Errorf("batch: unknown version %d", data[0])
	case int(data[1]) != p.Fields || p.Fields > point.MaxFields:
		return nil, fmt.Errorf("batch: a segment has %d fields, not %d", data[1], p.Fields)
	}
	rows := int(binary.LittleEndian.Uint16(data[2:]))
	if rows*(2+p.Fields) > len(data) {
		return nil, errTruncated
	}
	first := p.Len()
	p.Partitions, p.Times = extend(p.Partitions, rows), extend(p.Times, rows)
	p.IDEnds, p.Values = extend(p.IDEnds, rows), extend(p.Values, rows*p.Fields)
	return p.decodeRows(data[headerLen:], first)
}

func extend[T any](s []T, n int) []T { return slices.Grow(s, n)[:len(s)+n] }

// decodeRows fills in the points from first on.
func (p *Points) decodeRows(data []byte, first int) ([]byte, error) {
	var (
		partition    uint32
		time         int64
		meterLen, at int
		tail         [2 * rowWindow]byte
	)
	padded, base := data, 0 // padded holds data[base:], and a whole window at each row
	for i := first; i < len(p.Times); i++ {
		if at-base+rowWindow > len(padded) {
			copy(tail[:], data[at:])
			padded, base = tail[:], at
		}
		row := (*[rowWindow]byte)(padded[at-base:])
		tag := int(binary.LittleEndian.Uint16(row[:]))
		shared, newLength := tag&sharedMask, tag>>newLengthShift&1
		partitionLen, timeLen := tag>>partitionShift&7, tag>>timeShift&15
		lastLen := meterLen
		meterLen += (int(row[2]) - meterLen) & -newLength
		if shared > min(lastLen, meterLen) || uint(meterLen-1) >= point.MaxMeterLen || partitionLen > 4 || timeLen > 8 {
			return nil, errRow
		}
		n := 2 + newLength

		partition &= uint32(-bit(partitionLen == 0))
		partition |= binary.LittleEndian.Uint32(row[n:]) & uint32(lowBytes[partitionLen])
		n += partitionLen

		zigzag := binary.LittleEndian.Uint64(row[n:]) & lowBytes[timeLen]
		time += (int64(zigzag>>1) ^ -int64(zigzag&1)) * int64(1+tag>>millisShift*(millisecond-1))
		n += timeLen

		// With every id starting a character, one check of all the ids together covers each of them.
		if !utf8.RuneStart(p.appendMeter(lastLen, shared, meterLen, row[n:])) {
			return nil, errMeter
		}
		n, ok := getValues(row, n+meterLen-shared, p.ValuesOf(i))
		if at += n; at > len(data) {
			return nil, errTruncated
		}
		if !ok {
			return nil, errValues
		}
		p.Partitions[i], p.Times[i], p.IDEnds[i] = partition, time, uint32(len(p.IDs))
	}
	return data[at:], nil
}

// appendMeter appends an id made of the start of the last one and of suffix, and returns its first byte.
// It copies in fixed steps, since a copy of the exact length costs a call and a mispredicted branch.
func (p *Points) appendMeter(lastLen, shared, length int, suffix []byte) byte {
	const step, room = 16, 2 * point.MaxMeterLen
	start := len(p.IDs)
	if cap(p.IDs)-start < room {
		p.IDs = slices.Grow(p.IDs, room)
	}
	last, id := p.IDs[start-lastLen:start+room], p.IDs[start:start+room]
	for n := 0; n < length; n += step {
		*(*[step]byte)(id[n:]) = [step]byte(last[n:])
	}
	for n := 0; n < length; n += step {
		*(*[step]byte)(id[shared+n:]) = [step]byte(suffix[n:])
	}
	p.IDs = p.IDs[:start+length]
	return id[0]
}

// getValues reads values from row[n:]. It returns where they end, and whether they make a valid point.
func getValues(row *[rowWindow]byte, n int, values []point.Value) (int, bool) {
	missing, bad := 0, 0
	for i := range values {
		word := binary.LittleEndian.Uint32(row[n:])
		mantissa, scale := int32(uint16(word)>>3), int(word>>1&3)
		switch {
		case word&1 == 0:
			n += 2
		case word&3 == mediumTag:
			mantissa, scale = int32(word)>>5, int(word>>2&7)
			n += 4
		case byte(word) == missingTag:
			values[i] = point.Missing
			missing++
			n++
			continue
		default:
			values[i] = point.Value(binary.LittleEndian.Uint64(row[n+1:]))
			bad |= bit(byte(word) != wideTag || !canonical(values[i]))
			n += 9
			continue
		}
		bad |= bit(mantissa%10 == 0) & bit(scale > 0)
		values[i] = point.FromReduced(int64(mantissa), scale)
	}
	return n, bad == 0 && missing < len(values)
}

// canonical reports whether v is finite, and the one Value that stands for its float.
func canonical(v point.Value) bool {
	if mantissa, scale, ok := v.Decimal(); ok {
		return scale <= point.MaxScale && mantissa > -point.MantissaLimit && point.FromDecimal(mantissa, scale) == v
	}
	f := math.Float64frombits(uint64(v))
	return math.Abs(f) <= math.MaxFloat64 && point.FromFloat(f) == v
}
