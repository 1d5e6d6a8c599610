package region

import (
	"fmt"
	"math"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// ChunkBytes is the size of a chunk, which is that of a huge page.
const ChunkBytes = 2 << 20

const (
	// The reserve is at least one part in reserveShare of what is in use.
	reserveShare = 16
	// trimEvery is how many times chunks come back between two trims. The engines of a store give theirs back in
	// turn, and a trim should see a whole round.
	trimEvery = 8
	// With over maxSpareRatio times as many chunks returned as are in use, the load has gone.
	maxSpareRatio = 64
)

// reserve is the process's chunks that have been touched and are not in use. A first touch takes up to 10 ms for a
// chunk on a virtual machine whose host has taken the memory back, which is more than its points cost to store. So chunks are touched
// ahead of their use, and those that come back are freed only once they have long been of no use, or lie beyond the ceiling.
var reserve = stock{ceiling: math.MaxInt}

type stock struct {
	sync.Mutex
	zeroed   [][]byte
	returned [][]byte // they hold anything
	coming   int      // those that are being touched
	used     int      // those that have been handed out
	ceiling  int      // none is kept in reserve while so many are held
	returns  int
	unneeded int // the fewest returned chunks since the last trim
}

func (s *stock) spare() int { return len(s.zeroed) + len(s.returned) + s.coming }

// Reserve touches one more chunk ahead of its use, and reports whether one was lacking. The chunks in use and in reserve
// together are to hold at least so many bytes. The reserve never brings them beyond the ceiling.
func Reserve(bytes, ceiling int64) (lacked bool, err error) {
	s := &reserve
	s.Lock()
	s.ceiling = int(ceiling / ChunkBytes)
	wanted := max(int(bytes/ChunkBytes)-s.used, s.used/reserveShare)
	if s.spare() >= min(wanted, s.ceiling-s.used) {
		s.unlockAndFree(0)
		return false, nil
	}
	s.coming++
	s.Unlock()
	chunk, err := mapFresh()
	if err == nil {
		touch(chunk)
	}
	s.Lock()
	defer s.Unlock()
	s.coming--
	if err == nil {
		s.zeroed = append(s.zeroed, chunk)
	}
	return true, err
}

// touch has the kernel give a chunk its memory. Other tasks run during a system call, and would not during a page fault.
func touch(chunk []byte) {
	if unix.Madvise(chunk, unix.MADV_POPULATE_WRITE) == nil {
		return
	}
	for at := 0; at < len(chunk); at += syscall.Getpagesize() { // Linux before 5.14
		chunk[at] = 0
	}
}

// Held returns the bytes of all the chunks, whether they are used or in reserve.
func Held() int64 {
	reserve.Lock()
	defer reserve.Unlock()
	return int64(reserve.used+reserve.spare()) * ChunkBytes
}

// takeChunk returns a chunk, which holds zeros if that is asked for and otherwise anything.
func takeChunk(zeros bool) (chunk []byte, err error) {
	s := &reserve
	s.Lock()
	dirty := len(s.returned) > 0 && (!zeros || len(s.zeroed) == 0)
	switch {
	case dirty:
		chunk = pop(&s.returned)
		s.unneeded = min(s.unneeded, len(s.returned))
	case len(s.zeroed) > 0:
		chunk = pop(&s.zeroed)
	default:
		chunk, err = mapFresh()
	}
	if err == nil {
		s.used++
	}
	if s.Unlock(); dirty && zeros {
		clear(chunk)
	}
	return chunk, err
}

// giveBack returns chunks to the reserve.
func giveBack(chunks [][]byte) {
	if len(chunks) == 0 {
		return
	}
	s, surplus := &reserve, 0
	s.Lock()
	s.returned, s.used, s.returns = append(s.returned, chunks...), s.used-len(chunks), s.returns+1
	if len(s.returned) > maxSpareRatio*s.used {
		surplus, s.returns, s.unneeded = len(s.returned), 0, 0
	} else if s.returns == trimEvery {
		surplus = max(min(s.unneeded, s.spare()-s.used/reserveShare), 0)
		s.returns, s.unneeded = 0, len(s.returned)-surplus
	}
	s.unlockAndFree(surplus)
}

// unlockAndFree frees so many spare chunks, or more if the ceiling calls for that.
func (s *stock) unlockAndFree(surplus int) {
	var freed [][]byte
	for surplus = max(surplus, s.used+s.spare()-s.ceiling); surplus > 0 && s.spare() > s.coming; surplus-- {
		if len(s.returned) > 0 {
			freed = append(freed, pop(&s.returned))
		} else {
			freed = append(freed, pop(&s.zeroed))
		}
	}
	s.unneeded = min(s.unneeded, len(s.returned))
	s.Unlock()
	for _, chunk := range freed {
		_ = syscall.Munmap(chunk)
	}
}

func pop(chunks *[][]byte) []byte {
	last := len(*chunks) - 1
	chunk := (*chunks)[last]
	*chunks = (*chunks)[:last]
	return chunk
}

func mapFresh() ([]byte, error) {
	chunk, err := syscall.Mmap(-1, 0, ChunkBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON)
	if err != nil {
		return nil, fmt.Errorf("taking %d MiB of memory: %w", ChunkBytes>>20, err)
	}
	_ = syscall.Madvise(chunk, syscall.MADV_HUGEPAGE) // small pages are slower, but work
	return chunk, nil
}
