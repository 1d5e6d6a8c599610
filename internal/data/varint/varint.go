// Package varint reads the messages and pages that are built from encoding/binary's variable-length integers.
package varint

import (
	"encoding/binary"
	"math/bits"
)

// Zigzag maps signed numbers to unsigned ones, so that those near zero stay small.
func Zigzag(n int64) uint64 { return uint64(n<<1 ^ n>>63) }

// Unzigzag undoes Zigzag.
func Unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

// Reader reads untrusted bytes. After its first failure it yields only zeros, so a caller checks Bad once, at the end.
type Reader struct {
	Rest []byte
	Bad  bool
}

// Fail ends the reading, as for a value that makes no sense to the caller.
func (r *Reader) Fail() { r.Rest, r.Bad = nil, true }

// Uint reads what binary.AppendUvarint wrote.
func (r *Reader) Uint() uint64 {
	value, size := binary.Uvarint(r.Rest)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[size:]
	return value
}

// Int reads what binary.AppendVarint wrote.
func (r *Reader) Int() int64 { return Unzigzag(r.Uint()) }

// Below reads an unsigned number, and fails unless it is below limit.
func (r *Reader) Below(limit int) int {
	value := r.Uint()
	if value >= uint64(max(limit, 0)) {
		r.Fail()
		return 0
	}
	return int(value)
}

// Take returns the next n bytes without copying them, or nil if there are fewer.
func (r *Reader) Take(n int) (taken []byte) {
	if uint(n) > uint(len(r.Rest)) {
		r.Fail()
		return nil
	}
	taken, r.Rest = r.Rest[:n], r.Rest[n:]
	return taken
}

// Bytes reads an unsigned length and then that many bytes, which cannot be appended to in place. None are nil.
func (r *Reader) Bytes() []byte {
	if taken := r.Take(r.Below(len(r.Rest))); len(taken) > 0 {
		return taken[:len(taken):len(taken)]
	}
	return nil
}

// Short reads, with no branch, the unsigned varint that begins a little-endian word. Its size is 5 if it does not end there.
func Short(word uint32) (n uint32, size int) {
	ends := ^word & 0x80808080
	word &= ends ^ (ends - 1)
	return word&0x7f | word>>1&0x3f80 | word>>2&0x1fc000 | word>>3&0xfe00000, bits.TrailingZeros32(ends)/8 + 1
}
