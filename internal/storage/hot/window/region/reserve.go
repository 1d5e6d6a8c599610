package region

import (
	"fmt"
	"sync"
	"syscall"
)

// The reserve is at least one part in reserveShare of what the arrays hold.
const reserveShare = 16

// reserve is the process's chunks that have been touched and are yet to be used. A first touch takes up to 10 ms for a
// chunk on a virtual machine whose host has taken the memory back, which is more than its points cost to store.
var reserve struct {
	sync.Mutex
	chunks [][]byte // they hold zeros
	coming int      // those that are being touched
	used   int      // those that have been handed out
}

// Reserve touches one more chunk ahead of its use, and reports whether one was lacking. The arrays and the reserve
// together are to hold at least so many bytes.
func Reserve(bytes int64) (lacked bool, err error) {
	reserve.Lock()
	lacked = len(reserve.chunks)+reserve.coming < max(int(bytes/ChunkBytes)-reserve.used, reserve.used/reserveShare)
	if !lacked {
		reserve.Unlock()
		return false, nil
	}
	reserve.coming++
	reserve.Unlock()
	chunk, err := mapFresh()
	for at := 0; at < len(chunk); at += syscall.Getpagesize() {
		chunk[at] = 0
	}
	reserve.Lock()
	defer reserve.Unlock()
	reserve.coming--
	if err == nil {
		reserve.chunks = append(reserve.chunks, chunk)
	}
	return true, err
}

// Held returns the bytes of all the chunks, whether they are used or in reserve.
func Held() int64 {
	reserve.Lock()
	defer reserve.Unlock()
	return int64(reserve.used+reserve.coming+len(reserve.chunks)) * ChunkBytes
}

// mapChunk returns a chunk of zeros.
func mapChunk() (chunk []byte, err error) {
	reserve.Lock()
	defer reserve.Unlock()
	if last := len(reserve.chunks) - 1; last >= 0 {
		chunk, reserve.chunks = reserve.chunks[last], reserve.chunks[:last]
	} else if chunk, err = mapFresh(); err != nil {
		return nil, err
	}
	reserve.used++
	return chunk, nil
}

func mapFresh() ([]byte, error) {
	chunk, err := syscall.Mmap(-1, 0, ChunkBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("taking %d MiB of memory: %w", ChunkBytes>>20, err)
	}
	_ = syscall.Madvise(chunk, syscall.MADV_HUGEPAGE) // small pages are slower, but work
	return chunk, nil
}

func unmap(chunks [][]byte) {
	for _, chunk := range chunks {
		_ = syscall.Munmap(chunk)
	}
	reserve.Lock()
	defer reserve.Unlock()
	reserve.used -= len(chunks)
}
