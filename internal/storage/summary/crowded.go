package summary

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// A tile of a short window has hundreds of meters. So a list of scattered ones needs most of the tiles and a sliver of each, and
// other lists need the same tiles. Such a file is read in fixed stretches, which lists share. See journal/cold-lists.md.

const (
	// A file is crowded if it has crowdedTiles of about crowdedMeters or more.
	crowdedTiles, crowdedMeters = 4, 32
	// A stretch has the pages that begin within stretchBytes, and end at most overhang after that. It costs about as much as two requests
	// for a page.
	stretchBytes, overhang = 256 << 10, DayOfTileBytes
	// With less than leastRoom, a stretch is gone before another list comes to it, and has only cost more than its pages would.
	leastRoom = 64 << 20
	// A page is markShare times as large as its marks.
	markShare = 16
)

// isCrowded takes each meter to have a row in every bucket. A tile of such a file has one page.
func (f *File) isCrowded() bool {
	meters := f.Rows / max(1, (f.To-f.From)/f.Bucket)
	return f.slabOf(f.To-1) == 0 && f.size >= crowdedTiles*pageBytes && meters >= f.size/pageBytes*crowdedMeters
}

// stretchOf returns the stretch in which a page begins, and whether it ends there too.
func (f *File) stretchOf(page span) (_ span, fits bool) {
	start := page.offset - page.offset%stretchBytes
	all := span{start, min(stretchBytes+overhang, f.size-start)}
	return all, page.end() <= all.end()
}

// isSharedBy reports whether a selector's loads should go through the Cache.
func (f *File) isSharedBy(sel *point.Selector) bool {
	return f.cache.stretches != nil && len(sel.Meters) > 0 && f.isCrowded() && f.cache.stretches.Room() >= f.cache.leastRoom
}

// joinByStretch is fetcher.join for a view that is shared. A load of several pages is their whole stretch.
func joinByStretch(queue []*load, next load) []*load {
	next.span = next.pages[0].span
	if all, fits := next.file.stretchOf(next.span); fits && len(queue) > 0 {
		if last := queue[len(queue)-1]; last.view == next.view && last.offset >= all.offset {
			last.pages, last.span = append(last.pages, next.pages...), all
			return queue
		}
	}
	return append(queue, new(next))
}

// A stretch is in the Cache from the start of its request. Each of its pages is checked when it is first needed.
type stretch struct {
	span
	arrived atomic.Bool
	changed sched.Watch
	bytes   []byte // nil if the request has failed

	mu    sync.Mutex
	pages map[int64]*markedPage
}

// keptStretch returns the Cache's stretch of a load, or nil.
func (l *load) keptStretch() *stretch {
	all, fits := l.file.stretchOf(l.span)
	if !fits || !l.shared {
		return nil
	}
	s, _ := l.file.cache.stretches.Peek(l.file.idOf(all))
	return s
}

// takeKept fills the load's records if that needs no wait, and reports whether it has.
func (l *load) takeKept() bool {
	s := l.keptStretch()
	return s != nil && s.arrived.Load() && l.takeFrom(s)
}

// fetchShared fills the load's records from a stretch, which it reads unless another load does. If that is of no help, it reports that
// the load must make a request of its own.
func (l *load) fetchShared() (done bool, _ error) {
	s, cache := l.keptStretch(), l.file.cache
	if s == nil && len(l.pages) > 1 && l.shared {
		s = &stretch{span: l.span, pages: map[int64]*markedPage{}}
		if !cache.stretches.Keep(l.file.idOf(l.span), s, l.size+2*l.size/markShare) {
			s = l.keptStretch()
		} else if err := s.fetch(l.file); err != nil {
			return true, err
		}
	}
	return s != nil && s.changed.Await(cache.rt, sched.Forever, s.arrived.Load) && l.takeFrom(s), nil
}

func (s *stretch) fetch(f *File) error {
	defer s.changed.Changed()
	defer s.arrived.Store(true)
	bytes := make([]byte, s.size)
	if err := f.read(bytes, s.offset); err != nil {
		f.cache.stretches.Drop(f.idOf(s.span))
		return err
	}
	s.bytes = bytes
	return nil
}

// takeFrom fills the load's records from a stretch that has arrived, and reports whether its pages are sound there.
func (l *load) takeFrom(s *stretch) bool {
	var found recordList
	for _, page := range l.pages {
		marked := s.page(l.file, page.span)
		if marked == nil {
			l.file.cache.stretches.Drop(l.file.idOf(s.span))
			return false
		}
		marked.eachListed(l.sel.Meters, func(meter, chunk []byte) { found.add(meter, chunk, page.use) })
	}
	l.take(&found)
	return true
}

// page returns nil unless the page is sound.
func (s *stretch) page(f *File, at span) *markedPage {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pages[at.offset] == nil && s.bytes != nil {
		if payload, err := block.CheckedPayload(s.bytes[at.offset-s.offset:][:at.size], at.offset+f.salt); err == nil {
			s.pages[at.offset] = markPage(payload)
		}
	}
	return s.pages[at.offset]
}

// markedPage is a sound page of chunks, which can be searched. It never changes.
type markedPage struct {
	payload     []byte
	first, last string
	marks       []mark
}

// A mark is where a chunk's id begins, and the id before that.
type mark struct {
	at     int
	before string
}

// markPage returns nil if the page is malformed.
func markPage(payload []byte) *markedPage {
	r := varint.Reader{Rest: payload}
	meter, _ := readChunk(&r, nil)
	p := &markedPage{payload: payload, first: string(meter), marks: []mark{{}}}
	for marked := 0; len(r.Rest) > 0; meter, _ = readChunk(&r, meter) {
		if at := len(payload) - len(r.Rest); at-marked >= markShare*(int(unsafe.Sizeof(mark{}))+len(meter)) {
			p.marks, marked = append(p.marks, mark{at, string(meter)}), at
		}
	}
	if p.last = string(meter); r.Bad {
		return nil
	}
	return p
}

// eachListed visits the chunks of some meters, which are in order. An id is valid only during its visit.
func (p *markedPage) eachListed(meters []string, visit func(meter, chunk []byte)) {
	var meter, chunk []byte
	from, _ := slices.BinarySearch(meters, p.first)
	for _, wanted := range meters[from:] {
		if wanted > p.last {
			return
		}
		start := p.marks[sort.Search(len(p.marks)-1, func(i int) bool { return p.marks[i+1].before >= wanted })]
		r := varint.Reader{Rest: p.payload[start.at:]}
		for meter = append(meter[:0], start.before...); len(r.Rest) > 0 && string(meter) <= wanted; {
			if meter, chunk = readChunk(&r, meter); string(meter) == wanted {
				visit(meter, chunk)
			}
		}
	}
}
