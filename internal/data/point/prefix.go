package point

import (
	"encoding/binary"
	"math/bits"
)

// SharedPrefix returns how many leading bytes two meter ids have in common.
func SharedPrefix(a, b []byte) int {
	limit := min(len(a), len(b))
	if limit < 8 {
		n := 0
		for n < limit && a[n] == b[n] {
			n++
		}
		return n
	}
	for n := 0; ; n = min(n+8, limit-8) {
		difference := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:])
		if difference != 0 || n == limit-8 {
			return n + bits.TrailingZeros64(difference)>>3
		}
	}
}

// LeadBytes is how many bytes of an id a LeadKey holds.
const LeadBytes = 7

// LeadKey orders ids by their first LeadBytes. Its lowest byte is the id's length, up to LeadBytes+1, which tells a
// short id from one that goes on with zero bytes. So different ids with the same key are both longer than LeadBytes.
func LeadKey(id []byte) uint64 {
	if len(id) > LeadBytes {
		return binary.BigEndian.Uint64(id)&^0xff | (LeadBytes + 1)
	}
	var word [8]byte
	word[LeadBytes] = byte(copy(word[:], id))
	return binary.BigEndian.Uint64(word[:])
}
