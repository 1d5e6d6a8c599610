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
