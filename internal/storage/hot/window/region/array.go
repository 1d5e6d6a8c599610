// Package region holds large, pointer-free arrays outside the garbage collector's heap, which would otherwise
// leave as much room again for garbage. They lie on huge pages, grow without being copied, and reserve no more
// address space than they use.
package region

import (
	"errors"
	"math"
	"unsafe"
)

// heapBytes is the size up to which an Array stays on the heap, so that a small one costs no mapping.
const heapBytes = ChunkBytes / 4

// ErrFull is the error of an Array that has as many items as an index can name.
var ErrFull = errors.New("a table in memory has reached its limit")

// Array is a list of items without pointers that only grows. A copy stays readable until Free, but may miss later
// writes. The zero Array is empty.
type Array[T any] struct {
	chunks [][]T
	mapped bool // until then there is one chunk, which grows on the heap
	len    int
}

func (*Array[T]) perChunk() uint32 {
	var item T
	return ChunkBytes / uint32(unsafe.Sizeof(item))
}

// Len returns the index after the last item.
func (a *Array[T]) Len() int { return a.len }

// At returns an item.
func (a *Array[T]) At(i uint32) *T { return &a.chunks[i/a.perChunk()][i%a.perChunk()] }

// From returns the items from one on, as far as they lie together.
func (a *Array[T]) From(i uint32) []T { return a.chunks[i/a.perChunk()][i%a.perChunk():] }

// Take adds n zero items that lie together, at least one and far fewer than a chunk has, and returns the index of the first. Single
// items get consecutive indexes.
func (a *Array[T]) Take(n int) (uint32, error) {
	start, per := a.len, int(a.perChunk())
	if start%per+n > per {
		start += per - start%per
	}
	if chunk := start / per; chunk == len(a.chunks) || start%per+n > len(a.chunks[chunk]) {
		if err := a.grow(start + n); err != nil {
			return 0, err
		}
	}
	a.len = start + n
	return uint32(start), nil
}

// grow makes room for the given number of items.
func (a *Array[T]) grow(items int) error {
	per := int(a.perChunk())
	if items > math.MaxUint32-per {
		return ErrFull
	}
	var chunk []T
	onHeap := items <= per/(ChunkBytes/heapBytes)
	if onHeap {
		chunk = make([]T, min(2*items, per/(ChunkBytes/heapBytes)))
	} else {
		bytes, err := takeChunk(true)
		if err != nil {
			return err
		}
		chunk = unsafe.Slice((*T)(unsafe.Pointer(&bytes[0])), per)
	}
	if a.mapped {
		a.chunks = append(a.chunks, chunk)
		return nil
	}
	if a.len > 0 {
		copy(chunk, a.chunks[0])
	}
	a.chunks, a.mapped = [][]T{chunk}, !onHeap // a new list, since copies of the Array share the old one
	return nil
}

// Bytes returns the memory in use.
func (a *Array[T]) Bytes() int64 {
	var item T
	return int64(a.len) * int64(unsafe.Sizeof(item))
}

// Free gives the memory back. No copy may be used afterwards.
func (a *Array[T]) Free() {
	var chunks [][]byte
	for i := 0; a.mapped && i < len(a.chunks); i++ {
		chunks = append(chunks, unsafe.Slice((*byte)(unsafe.Pointer(&a.chunks[i][0])), ChunkBytes))
	}
	giveBack(chunks)
	*a = Array[T]{}
}
