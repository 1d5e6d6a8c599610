package region

import (
	"sync"
	"syscall"
)

// ChunkBytes is the size of a Pool's chunks, which is that of a huge page.
const ChunkBytes = 2 << 20

// Pool lends chunks of memory, and keeps about as many spare as were lately given back at once. Fresh memory
// is dear: a virtual machine may have handed it back to its host, and then touching it takes some nanoseconds
// for each byte. The zero Pool is ready for use.
type Pool struct {
	mu    sync.Mutex
	spare [][]byte
	limit int
}

// Get returns a chunk with arbitrary contents.
func (p *Pool) Get() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.spare) == 0 {
		return reserve(ChunkBytes)
	}
	chunk := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	return chunk, nil
}

// Put takes chunks back.
func (p *Pool) Put(chunks [][]byte) {
	p.mu.Lock()
	p.limit = max(len(chunks), p.limit*7/8)
	p.spare = append(p.spare, chunks...)
	p.mu.Unlock()
	p.trim(false)
}

// Empty gives all the spare chunks to the system.
func (p *Pool) Empty() { p.trim(true) }

func (p *Pool) trim(all bool) {
	p.mu.Lock()
	if all {
		p.limit = 0
	}
	kept := min(len(p.spare), p.limit)
	surplus := p.spare[kept:]
	p.spare = p.spare[:kept:kept]
	p.mu.Unlock()
	for _, chunk := range surplus {
		_ = syscall.Munmap(chunk)
	}
}
