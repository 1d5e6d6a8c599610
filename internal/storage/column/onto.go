package column

import (
	"encoding/binary"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

// usualHead reads the head of a packed column of n members at a byte of the input, and returns where the next begins. It is
// bitReader.packedColumn with no state, and gives a width over wordBits for any column that is not usual.
func usualHead(in []byte, at, n uint) (least int64, width, scale, start, next uint) {
	word := binary.LittleEndian.Uint64(in[at:])
	code, size := varint.Short(uint32(word >> 8))
	width, start = uint(word&noWidth)|uint(size/5)<<widthBits, at+1+uint(size)
	return varint.Unzigzag(uint64(code)), width, uint(byte(word) >> widthBits), start, start + (n*width+7)/8
}

// UnpackOnto decodes a packed chunk into the times and the wanted fields from a row on, and returns how many rows it has. They
// must have room for packedRows more. A few points are read in half the time that a Codec takes. It returns 0, and a Codec must
// read the chunk, unless that is packed and sound, has slack after it, and has each wanted field at the scale of its list.
func UnpackOnto(times []int64, fields []Scaled, row int, chunk []byte, first int64, skip point.FieldSet) int {
	rows, size := uint(Rows(chunk)), uint(len(chunk))
	if !isPacked(chunk) || rows > packedRows || cap(chunk)-len(chunk) < slackBytes {
		return 0
	}
	in := chunk[:len(chunk)+slackBytes]
	least, width, scale, start, next := usualHead(in, 2, rows-1)
	if width > wordBits || next > size {
		return 0
	}
	unit, low, bit := thousands[scale%4], mask(width), 8*start
	times = times[row:][:rows]
	if width == 0 {
		for i, step := 0, least*unit; i < len(times); i++ {
			times[i], first = first, first+step
		}
	} else {
		for i := range times {
			times[i], first, bit = first, first+(least+int64(load(in, bit)&low))*unit, bit+width
		}
	}
	for f := range fields {
		least, width, scale, start, next = usualHead(in, next, rows)
		if width > wordBits || next > size {
			return 0
		}
		if skip.Has(f) {
			continue
		}
		if int(scale) != fields[f].Scale {
			return 0
		}
		bulk.Unpack(fields[f].Integers[row:][:rows], in, 8*start, width, least)
	}
	return int(rows)
}
