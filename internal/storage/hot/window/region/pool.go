package region

import "sync"

// ChunkBytes is the size of a Pool's chunks, which is that of a huge page.
const ChunkBytes = 2 << 20

const (
	// trimEvery is how many times chunks come back between two trims. The engines of a store give theirs back in
	// turn, and a trim should see a whole round.
	trimEvery = 8
	// With over maxSpareRatio times as much spare as is used, the load has gone.
	maxSpareRatio = 64
)

// Pool lends chunks of memory, and frees only those that have long been of no use. Fresh memory is dear: a virtual
// machine may have handed it back to its host, and then touching it takes some nanoseconds for each byte. The zero
// Pool is ready for use.
type Pool struct {
	mu     sync.Mutex
	spare  [][]byte
	lent   int
	puts   int
	unused int // the fewest spare chunks since the last trim
}

// get returns a chunk with arbitrary contents.
func (p *Pool) get() ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.spare) == 0 {
		chunk, err := mapChunk()
		if err != nil {
			return nil, err
		}
		p.spare = append(p.spare, chunk)
	}
	chunk := p.spare[len(p.spare)-1]
	p.spare = p.spare[:len(p.spare)-1]
	p.lent, p.unused = p.lent+1, min(p.unused, len(p.spare))
	return chunk, nil
}

// put takes chunks back.
func (p *Pool) put(chunks [][]byte) {
	p.mu.Lock()
	p.spare = append(p.spare, chunks...)
	p.lent, p.puts = p.lent-len(chunks), p.puts+min(len(chunks), 1)
	kept := len(p.spare)
	if kept > maxSpareRatio*p.lent {
		kept, p.puts, p.unused = 0, 0, 0
	} else if p.puts == trimEvery {
		kept -= p.unused
		p.puts, p.unused = 0, kept
	}
	surplus := p.spare[kept:]
	p.spare = p.spare[:kept:kept]
	p.mu.Unlock()
	unmap(surplus)
}
