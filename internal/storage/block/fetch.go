package block

import (
	"math"

	"github.com/veltra-grid/wattshed/internal/data/buffer"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// ReadAhead says how a scan fetches the pages that it is about to need.
type ReadAhead struct {
	// A round of reads ends once it has First bytes. Each later round may have twice as many, up to Most.
	First, Most int64
	Gap         int64 // up to this many unwanted bytes are read to join two reads
	// Run makes the reads of one round, in any order or all at once.
	Run func(reads int, read func(i int) error) error
}

// maxRead cuts a long run of pages into reads that can go side by side.
const maxRead = 1 << 20

var diskReadAhead = ReadAhead{First: 32 << 10, Most: 128 << 10, Gap: 4 << 10, Run: inTurn}

func inTurn(reads int, read func(i int) error) error {
	for i := range reads {
		if err := read(i); err != nil {
			return err
		}
	}
	return nil
}

// pageFetcher yields the data pages of a selector, reading them in rounds.
type pageFetcher struct {
	walk    pageWalk
	ahead   ReadAhead
	pages   []placed // of the current round
	reads   []placed
	visited int
	end     int64   // of the last page planned
	buffer  *[]byte // nil until the first round
}

var buffers buffer.Pool

func (p *pageFetcher) reserve(size int64) {
	if p.buffer != nil && int64(len(*p.buffer)) >= size {
		return
	}
	p.release()
	p.buffer = buffers.Get(int(size))
}

func (p *pageFetcher) release() {
	if p.buffer != nil {
		buffers.Put(p.buffer)
		p.buffer = nil
	}
}

// placed is a part of the file, and where it lies in the buffer.
type placed struct {
	span
	at int64
	// listedAfter is how many of the listed meters lie wholly in later pages.
	listedAfter int
}

func (p *pageFetcher) start(sel point.Selector, ahead ReadAhead) {
	p.walk.sel, p.walk.done, p.ahead = sel, false, ahead
	p.pages, p.visited, p.end = p.pages[:0], 0, 0
	p.walk.aim(key{time: math.MinInt64})
}

// next returns the next page, unchecked, or nil at the end.
func (p *pageFetcher) next(f *file) (page []byte, at placed, err error) {
	if p.visited == len(p.pages) {
		if p.walk.done {
			return nil, at, nil
		}
		if err := p.fetch(f); err != nil {
			return nil, at, err
		}
	}
	next := p.pages[p.visited]
	p.visited++
	return (*p.buffer)[next.at:][:next.size], next, nil
}

func (p *pageFetcher) fetch(f *file) error {
	if stopped := p.walk.sel.Stopped; stopped != nil && p.end > 0 {
		if err := stopped(); err != nil {
			return err
		}
	}
	if p.ahead.First > indexPageBytes && len(p.walk.sel.Meters) > 1 && f.levels > 1 {
		if err := p.walk.readIndexAhead(f, int(p.ahead.First/indexPageBytes), p.ahead.Run); err != nil {
			return err
		}
	}
	p.pages, p.reads, p.visited = p.pages[:0], p.reads[:0], 0
	var size int64
	for !p.walk.done && size < p.ahead.First {
		page, err := p.walk.next(f)
		if err != nil {
			return err
		}
		if page.offset < p.end || page.size < checksumBytes {
			return f.damaged(page.offset, errMalformed)
		}
		if len(p.reads) == 0 || page.offset-p.end > p.ahead.Gap || p.reads[len(p.reads)-1].size >= maxRead {
			p.reads = append(p.reads, placed{span: page, at: size})
		}
		read := &p.reads[len(p.reads)-1]
		read.size = page.end() - read.offset
		size, p.end = read.at+read.size, page.end()
		p.pages = append(p.pages, placed{page, size - page.size, p.walk.listedAfter()})
	}
	p.reserve(size)
	p.ahead.First = min(2*p.ahead.First, p.ahead.Most)
	return p.ahead.Run(len(p.reads), func(i int) error {
		read := p.reads[i]
		return f.read((*p.buffer)[read.at:][:read.size], read.offset)
	})
}
