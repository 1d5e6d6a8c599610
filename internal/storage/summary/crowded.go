package summary

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// A tile of a short window has hundreds of meters. So a list of scattered ones needs most of the tiles and a sliver of each, and
// other lists need the same tiles. Lists therefore share the reads of such pages, and the Cache keeps them. See journal/cold-lists.md.

const (
	// A file is crowded if it has crowdedTiles of about crowdedMeters or more.
	crowdedTiles, crowdedMeters = 4, 32
	// A search passes at most markEvery chunks of other meters.
	markEvery = 16
)

// isCrowded takes each meter to have a row in every bucket.
func (f *File) isCrowded() bool {
	meters := f.Rows / max(1, (f.To-f.From)/f.Bucket)
	return f.size >= crowdedTiles*pageBytes && meters >= f.size/pageBytes*crowdedMeters
}

// markedPage is a page of chunks that is known to be sound, and can be searched. It never changes.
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

// markPage returns a copy of a page, or nil if that is malformed.
func markPage(payload []byte) *markedPage {
	p, r, meter := &markedPage{payload: slices.Clone(payload)}, varint.Reader{Rest: payload}, []byte(nil)
	for n := 0; len(r.Rest) > 0; n++ {
		if n%markEvery == 0 {
			p.marks = append(p.marks, mark{len(payload) - len(r.Rest), string(meter)})
		}
		if meter, _ = readChunk(&r, meter); n == 0 {
			p.first = string(meter)
		}
	}
	if p.last = string(meter); r.Bad || len(p.marks) == 0 {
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

func (p *markedPage) memory() int64 {
	const overhead = 256
	return int64(cap(p.payload) + cap(p.marks)*(int(unsafe.Sizeof(mark{}))+len(p.last)) + overhead)
}

// sharedPages has the pages of crowded files that lists have read, or are reading. It is safe for concurrent use.
type sharedPages struct {
	rt   sched.Runtime
	kept *block.LRU[pageID, *markedPage]

	mu     sync.Mutex
	coming map[pageID]*arrival
}

// An arrival is one request in progress. Once it has ended, it has the pages that were sound, by offset.
type arrival struct {
	ended   atomic.Bool
	changed sched.Watch
	pages   map[int64]*markedPage
}

// sharesPages reports whether the view's loads go through the Cache.
func (v *view) sharesPages() bool {
	return v.file.cache.shared != nil && len(v.sel.Meters) > 0 && v.file.isCrowded()
}

// takeKept fills the load's records if that needs no request, and reports whether it has.
func (l *load) takeKept() bool {
	if !l.sharesPages() {
		return false
	}
	pages := make([]*markedPage, len(l.pages))
	for i, page := range l.pages {
		if pages[i], _ = l.file.cache.shared.kept.Peek(l.file.idOf(page.span)); pages[i] == nil {
			return false
		}
	}
	l.takeListed(pages)
	return true
}

// fetchShared is fetchChunks for a view that shares its pages. It waits for other requests only after its own, so none waits in a circle.
func (l *load) fetchShared() error {
	shared, own := l.file.cache.shared, new(arrival)
	pages, arrivals := make([]*markedPage, len(l.pages)), make([]*arrival, len(l.pages))
	if err := shared.fetch(l.view, shared.claim(l, own, pages, arrivals), own); err != nil {
		return err
	}
	var failed []wantedPage
	for i, a := range arrivals {
		if a != nil {
			if a.changed.Await(shared.rt, sched.Forever, a.ended.Load); a.pages[l.pages[i].offset] == nil {
				failed = append(failed, l.pages[i])
			}
		}
	}
	// Another's request may have failed for a page that this one does not need.
	again, err := l.readMarked(failed)
	if err != nil {
		return err
	}
	for i, a := range arrivals {
		if at := l.pages[i].offset; a != nil {
			pages[i] = cmp.Or(a.pages[at], again[at])
		}
	}
	l.takeListed(pages)
	return nil
}

// claim gives each page of a load its kept copy, or else the arrival that will bring it. It returns those that fall to own.
func (s *sharedPages) claim(l *load, own *arrival, pages []*markedPage, arrivals []*arrival) (claimed []wantedPage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, page := range l.pages {
		id := l.file.idOf(page.span)
		if pages[i], _ = s.kept.Peek(id); pages[i] != nil {
			continue
		}
		if s.coming[id] == nil {
			s.coming[id], claimed = own, append(claimed, page)
		}
		arrivals[i] = s.coming[id]
	}
	return claimed
}

// fetch reads the pages that an arrival has claimed, and ends it.
func (s *sharedPages) fetch(v *view, claimed []wantedPage, own *arrival) (err error) {
	defer func() {
		s.mu.Lock()
		for _, page := range claimed {
			delete(s.coming, v.file.idOf(page.span))
		}
		s.mu.Unlock()
		own.ended.Store(true)
		own.changed.Changed()
	}()
	own.pages, err = v.readMarked(claimed)
	for _, page := range claimed {
		if marked := own.pages[page.offset]; marked != nil {
			s.kept.Keep(v.file.idOf(page.span), marked, marked.memory())
		}
	}
	return err
}

// readMarked reads some pages, which are in order, with one request. It returns those that came before any failure, by offset.
func (v *view) readMarked(pages []wantedPage) (map[int64]*markedPage, error) {
	if len(pages) == 0 {
		return nil, nil
	}
	marked := make(map[int64]*markedPage, len(pages))
	l := load{view: v, span: span{pages[0].offset, pages[len(pages)-1].end() - pages[0].offset}, pages: pages}
	defer l.release()
	return marked, l.read(func(page wantedPage, payload []byte) bool {
		marked[page.offset] = markPage(payload)
		return marked[page.offset] != nil
	})
}

// takeListed fills the load's records from its pages.
func (l *load) takeListed(pages []*markedPage) {
	var found recordList
	for i, page := range pages {
		page.eachListed(l.sel.Meters, func(meter, chunk []byte) { found.add(meter, chunk, l.pages[i].use) })
	}
	l.take(&found)
}
