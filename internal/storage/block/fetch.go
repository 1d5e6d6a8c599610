package block

import (
	"errors"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/buffer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// ReadAhead says how a scan fetches the pages that it is about to need.
type ReadAhead struct {
	// A round of reads ends once it has First bytes. Each later round may have twice as many, up to Most.
	First, Most int64
	Gap         int64 // up to this many unwanted bytes are read to join two reads
	// Run makes the reads of one round, in any order or all at once. It is nil for a file on a local disk.
	Run func(reads int, read func(i int) error) error
}

// maxRead cuts a long run of pages into reads that can go side by side.
const maxRead = 1 << 20

// nearPages is how many pages cost about as much to pass as one read that waits for the disk.
const nearPages = 6

var diskReadAhead = ReadAhead{First: 32 << 10, Most: 128 << 10, Gap: 4 << 10}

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
	// begun is set if the round has been planned, and has reads left.
	begun  bool
	end    int64   // of the last page planned
	buffer *[]byte // nil until the first round
	stream stream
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
	p.pages, p.visited, p.end, p.begun, p.stream = p.pages[:0], 0, 0, false, stream{}
	p.walk.aim(key{time: math.MinInt64})
}

// next returns the next page, unchecked, or nil at the end.
func (p *pageFetcher) next(f *file) (page []byte, at placed, err error) {
	if p.visited == len(p.pages) {
		if p.walk.done {
			return nil, at, nil
		}
		if err := p.plan(f); err != nil {
			return nil, at, err
		}
		p.tryReads(f)
	}
	if p.begun {
		if err := p.finishReads(f); err != nil {
			return nil, at, err
		}
	}
	next := p.pages[p.visited]
	p.visited++
	return p.bytesOf(next), next, nil
}

// skipTo drops the pages in hand and reports true, if a meter lies beyond them. The next round is then one page, unless
// the meter is so near that the scan may as well read on.
func (p *pageFetcher) skipTo(f *file, meter []byte) bool {
	if p.walk.done || string(meter) <= string(p.walk.target.meter) {
		return false
	}
	if !p.walk.reaches(f, meter, nearPages) {
		p.ahead.First = disk.BlockBytes / 2
	}
	p.visited, p.walk.done = len(p.pages), false
	p.walk.aim(key{meter, math.MinInt64})
	return true
}

// prefetch begins the first round of a file on a local disk. It reports true if it has begun to read an index page instead, which the
// next call waits for.
func (p *pageFetcher) prefetch(f *file, first bool) (again bool, err error) {
	if p.ahead.Run != nil || p.walk.done || p.end > 0 {
		return false, nil
	}
	p.walk.search.hasty = first
	err = p.plan(f)
	p.walk.search.hasty = false
	if errors.Is(err, errNotYet) {
		return true, nil
	}
	if err == nil {
		p.tryReads(f)
	}
	return false, err
}

// plan chooses the pages and the reads of the next round.
func (p *pageFetcher) plan(f *file) error {
	if stopped := p.walk.sel.Stopped; stopped != nil && p.end > 0 {
		if err := stopped(); err != nil {
			return err
		}
	}
	if p.ahead.Run != nil && p.ahead.First > indexPageBytes && len(p.walk.sel.Meters) > 1 && f.levels > 1 {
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
		p.walk.search.hasty = false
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
	p.ahead.First, p.begun = min(2*p.ahead.First, p.ahead.Most), true
	return nil
}

// tryReads makes those of the round's reads that the page cache can answer, and has the disk begin the others.
func (p *pageFetcher) tryReads(f *file) {
	p.reads = slices.DeleteFunc(p.reads, func(read placed) bool { return disk.TryReadAt(f.source, p.bytesOf(read), read.offset) })
	if !p.walk.done {
		last := p.pages[len(p.pages)-1]
		for at := range p.stream.follow(span{offset: p.pages[0].offset, size: last.at + last.size}, p.end, len(p.reads) > 0) {
			disk.BeginReading(f.source, at, streamStep)
		}
	}
}

func (p *pageFetcher) finishReads(f *file) error {
	p.begun = false
	if p.ahead.Run != nil {
		return p.ahead.Run(len(p.reads), func(i int) error { return f.read(p.bytesOf(p.reads[i]), p.reads[i].offset) })
	}
	// The last that was begun ends last, so the others then need no wait.
	for _, read := range slices.Backward(p.reads) {
		if disk.ReadAside(f.source, p.bytesOf(read), read.offset, p.walk.sel.Wait) {
			continue
		}
		if err := f.read(p.bytesOf(read), read.offset); err != nil {
			return err
		}
	}
	return nil
}

func (p *pageFetcher) bytesOf(part placed) []byte { return (*p.buffer)[part.at:][:part.size] }
