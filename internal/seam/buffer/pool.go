// Package buffer lends byte buffers whose sizes vary widely.
package buffer

import (
	"math/bits"
	"sync"
)

// Pool keeps buffers apart by size, since otherwise every borrower would come to hold the largest. The zero Pool is
// ready for use.
type Pool struct{ bySize [bits.UintSize]sync.Pool }

// Size returns the length of the buffer that Get lends for a positive number of bytes, which is a power of two.
func Size(bytes int) int { return 1 << class(bytes) }

func class(bytes int) int { return bits.Len(uint(bytes - 1)) }

// Get returns a buffer with arbitrary contents.
func (p *Pool) Get(bytes int) *[]byte {
	if spare, ok := p.bySize[class(bytes)].Get().(*[]byte); ok {
		return spare
	}
	return new(make([]byte, Size(bytes)))
}

// Put takes back a buffer from Get, whose length must not have changed.
func (p *Pool) Put(b *[]byte) { p.bySize[class(len(*b))].Put(b) }
