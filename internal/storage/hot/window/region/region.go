// Package region holds large, pointer-free arrays outside the garbage collector's heap, which would otherwise
// leave as much room again for garbage. They lie on huge pages and grow without being copied.
package region

import (
	"fmt"
	"slices"
	"syscall"
	"unsafe"
)

// heapBytes is the size up to which an array stays on the heap, so that small ones cost no mapping.
const heapBytes = 1 << 20

// Array is a slice that only grows. A copy of Items stays readable until Free, but may miss later writes.
type Array[T byte | uint32 | uint64] struct {
	Items   []T
	limit   int
	mapping []byte
}

// New returns an empty Array that can grow to limit items.
func New[T byte | uint32 | uint64](limit int) Array[T] { return Array[T]{limit: limit} }

// Extend lengthens Items with zeros to at least n items.
func (a *Array[T]) Extend(n int) error {
	if n > cap(a.Items) {
		if err := a.move(n); err != nil {
			return err
		}
	}
	a.Items = a.Items[:max(n, len(a.Items))]
	return nil
}

func (a *Array[T]) move(n int) error {
	size := int(unsafe.Sizeof(T(0)))
	if n > a.limit {
		return fmt.Errorf("a table in memory has reached its limit of %d MiB", a.limit*size>>20)
	}
	if n*size <= heapBytes {
		a.Items = slices.Grow(a.Items, n-len(a.Items))
		return nil
	}
	// Address space for the whole limit is reserved at once. Only the pages that are touched take memory.
	mapping, err := reserve(a.limit * size)
	if err != nil {
		return err
	}
	items := unsafe.Slice((*T)(unsafe.Pointer(&mapping[0])), a.limit)
	a.Items, a.mapping = items[:copy(items, a.Items)], mapping
	return nil
}

// Bytes returns the memory in use.
func (a *Array[T]) Bytes() int64 { return int64(len(a.Items)) * int64(unsafe.Sizeof(T(0))) }

// Free gives the memory back. No copy of Items may be used afterwards.
func (a *Array[T]) Free() {
	if a.mapping != nil {
		_ = syscall.Munmap(a.mapping)
	}
	*a = Array[T]{}
}

func reserve(bytes int) ([]byte, error) {
	mapping, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE,
		syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving %d MiB of address space: %w", bytes>>20, err)
	}
	_ = syscall.Madvise(mapping, syscall.MADV_HUGEPAGE) // small pages are slower, but work
	return mapping, nil
}
