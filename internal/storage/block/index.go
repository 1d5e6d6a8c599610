package block

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// indexPage is a node of the index: the first key and the place of each page below it. It stays as it is stored, which takes a
// sixth of the memory of parsed entries. A search starts at one of its marks.
type indexPage struct {
	offset  int64
	payload []byte
	marks   []mark
	ids     []byte // of the marks
}

// mark is one in markEvery of the entries, parsed.
type mark struct {
	idStart, idEnd uint32
	time           int64
	child          span
	rest           int // where the next entry starts
}

const markEvery, markBytes = 16, 48

func appendSpan(dst []byte, s span, linked bool) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.offset)), uint64(s.size))
	if linked {
		dst = binary.LittleEndian.AppendUint32(dst, s.sum)
	}
	return dst
}

// parseIndexPage checks a page, and keeps it.
func (f *file) parseIndexPage(page []byte, at span) (*indexPage, error) {
	payload, err := f.checked(page, at, 0)
	if err != nil {
		return nil, err
	}
	p, parser := &indexPage{offset: at.offset, payload: payload}, pageParser{rest: payload}
	for i := 0; len(parser.rest) > 0; i++ {
		if !parser.advance() {
			return nil, errMalformed
		}
		if i%markEvery == 0 {
			start := uint32(len(p.ids))
			p.ids = append(p.ids, parser.key.meter...)
			p.marks = append(p.marks, mark{start, uint32(len(p.ids)), parser.key.time, p.child(parser.body), len(payload) - len(parser.rest)})
		}
	}
	return p, nil
}

// child reads an entry's pointer. It is empty unless it lies before the page.
func (p *indexPage) child(body []byte) span {
	at, n := binary.Uvarint(body)
	size, m := binary.Uvarint(body[max(n, 0):])
	if n <= 0 || m <= 0 || size > maxPageBytes || at > uint64(p.offset) || at+size > uint64(p.offset) {
		return span{}
	}
	return span{int64(at), int64(size), sumIn(body[n+m:])}
}

// sumIn returns the checksum that ends a pointer, or 0 if there is none.
func sumIn(end []byte) uint32 {
	if len(end) != checksumBytes {
		return 0
	}
	return binary.LittleEndian.Uint32(end)
}

func (p *indexPage) key(m *mark) key { return key{p.ids[m.idStart:m.idEnd], m.time} }

func (p *indexPage) bytes() int64 { return int64(cap(p.payload) + cap(p.ids) + cap(p.marks)*markBytes) }

// indexSearch is the memory and the results of searches in one file's index.
type indexSearch struct {
	parser pageParser
	// following is the first key of the page after the one that was found. It has no meter at the end of the file.
	following key
	// held has pages that were read ahead, whatever the cache does with them.
	held map[int64]*indexPage
	// leaf is the last index page of the lowest level that was searched, and afterLeaf the first key beyond it.
	leaf      *indexPage
	afterLeaf key
	// hasty makes a search fail with errNotYet where it would wait for the disk.
	hasty bool
}

// pick returns the child of the page's last entry that does not lie beyond, or of its first if all do. If an entry follows
// that one, its key becomes s.following, and its child is returned too.
func (s *indexSearch) pick(p *indexPage, beyond func(k key, pointer []byte) bool, markBeyond func(*mark) bool) (child, next span) {
	if len(p.marks) == 0 {
		return span{}, span{}
	}
	m := &p.marks[sort.Search(len(p.marks)-1, func(i int) bool { return markBeyond(&p.marks[i+1]) })]
	parser := &s.parser
	parser.reset(p.payload[m.rest:])
	parser.key = key{append(parser.id[:0], p.key(m).meter...), m.time}
	var pointer []byte
	for len(parser.rest) > 0 && parser.advance() {
		if beyond(parser.key, parser.body) {
			s.following.set(parser.key)
			next = p.child(parser.body)
			break
		}
		pointer = parser.body
	}
	if pointer == nil {
		return m.child, next
	}
	return p.child(pointer), next
}

// locate returns the page of a level that would hold k. Data pages are level 0.
func (s *indexSearch) locate(f *file, k key, level int) (child span, err error) {
	s.following.meter = s.following.meter[:0]
	page, below := f.root, f.levels-1
	if level == 0 && s.inLeaf(k) {
		page, below = s.leaf, 0
		s.following.set(s.afterLeaf)
	} else if page == nil {
		if page, err = f.indexPage(f.rootAt, !s.hasty); err != nil {
			return child, err
		}
	}
	for ; ; below-- {
		if below == 0 && page != s.leaf {
			s.leaf = page
			s.afterLeaf.set(s.following)
		}
		child, _ = s.pick(page, func(entry key, _ []byte) bool { return entry.compare(k) > 0 }, func(m *mark) bool { return page.key(m).compare(k) > 0 })
		if child.size == 0 {
			return child, f.damaged(page.offset, errMalformed)
		}
		if below <= level {
			return child, nil
		}
		page = s.held[child.offset]
		if page == nil {
			page, err = f.indexPage(child, !s.hasty)
			if err != nil {
				return child, err
			}
		}
	}
}

func (s *indexSearch) inLeaf(k key) bool {
	return s.leaf != nil && len(s.leaf.marks) > 0 && s.leaf.key(&s.leaf.marks[0]).compare(k) <= 0 &&
		(len(s.afterLeaf.meter) == 0 || k.compare(s.afterLeaf) < 0)
}

// passOffset sets s.following to the first key of a data page that lies at that offset, or soon after it.
func (s *indexSearch) passOffset(f *file, offset int64) (err error) {
	for page, level := f.root, f.levels; ; {
		s.following.meter = s.following.meter[:0]
		child, next := s.pick(page, func(_ key, pointer []byte) bool { return page.child(pointer).offset >= offset },
			func(m *mark) bool { return m.child.offset >= offset })
		// An index page lies after the pages that it points to, so the offset is under the first that lies beyond it.
		if child.offset < offset {
			child = next
		}
		switch {
		case level <= 1 && next.size > 0, page == f.root && (level <= 1 || child.size == 0):
			return nil
		case level <= 1 || child.size == 0:
			// It lies between this page and the last that this page points to.
			offset, page, level = max(offset, page.offset)+1, f.root, f.levels
		default:
			page, err = f.indexPage(child, true)
			if err != nil {
				return err
			}
			level--
		}
	}
}

// pageWalk lists, in order, the data pages that may hold rows of a selector.
type pageWalk struct {
	sel    point.Selector // its Meters shrink as they are passed
	target key            // no selected row below it is left
	done   bool
	search indexSearch
}

// aim moves the target to the first key at or above k that the selector could choose.
func (w *pageWalk) aim(k key) {
	w.target.set(k)
	if k.time >= w.sel.To {
		w.target = key{append(w.target.meter, 0), math.MinInt64}
	}
	lowest := w.sel.Keys.Start
	if meters := w.sel.Meters; len(meters) > 0 {
		for len(meters) > 0 && meters[0] < string(w.target.meter) {
			meters = meters[1:]
		}
		w.done = len(meters) == 0
		if w.done {
			return
		}
		w.sel.Meters, lowest = meters, meters[0]
	} else if w.sel.Keys.End != "" && string(w.target.meter) >= w.sel.Keys.End {
		w.done = true
		return
	}
	if lowest > string(w.target.meter) {
		w.target = key{append(w.target.meter[:0], lowest...), math.MinInt64}
	}
	w.target.time = max(w.target.time, w.sel.From)
}

// next returns the page that would hold the target, and aims past it. After an error the target stays. The walk must not be done.
func (w *pageWalk) next(f *file) (span, error) {
	page, err := w.search.locate(f, w.target, 0)
	following := &w.search.following
	if err == nil && w.sel.Newest && following.time < w.sel.To && bytes.Equal(following.meter, w.target.meter) {
		// The meter has later rows, and may have thousands of pages of them.
		w.target.time = w.sel.To - 1
		page, err = w.search.locate(f, w.target, 0)
	}
	if err != nil {
		return page, err
	}
	w.done = len(following.meter) == 0
	if !w.done {
		w.aim(*following)
	}
	return page, nil
}

// reaches reports whether a meter begins within so many pages. The walk must be aimed again afterwards, and then meets any error again.
func (w *pageWalk) reaches(f *file, meter []byte, pages int) bool {
	for range pages {
		if _, err := w.next(f); err != nil || w.done || string(meter) <= string(w.target.meter) {
			return err == nil
		}
	}
	return false
}

// listedAfter returns how many of the listed meters lie wholly beyond the page that next returned.
func (w *pageWalk) listedAfter() int {
	switch meters := w.sel.Meters; {
	case w.done || len(meters) == 0:
		return 0
	case meters[0] == string(w.search.following.meter):
		return len(meters) - 1
	default:
		return len(meters)
	}
}

// readIndexAhead reads side by side the lowest index pages of the next listed meters, at most so many. In a large file each
// scattered meter has a page of its own, and a walk would wait for them one after the other.
func (w *pageWalk) readIndexAhead(f *file, meters int, run func(int, func(int) error) error) error {
	var wanted []span
	for _, meter := range w.sel.Meters[:min(meters, len(w.sel.Meters))] {
		page, err := w.search.locate(f, key{[]byte(meter), w.sel.From}, 1)
		if err != nil {
			return err
		}
		if len(wanted) == 0 || wanted[len(wanted)-1] != page {
			wanted = append(wanted, page)
		}
	}
	pages := make([]*indexPage, len(wanted))
	err := run(len(wanted), func(i int) (err error) {
		pages[i] = w.search.held[wanted[i].offset]
		if pages[i] == nil {
			pages[i], err = f.indexPage(wanted[i], true)
		}
		return err
	})
	w.search.held = make(map[int64]*indexPage, len(pages))
	for i, page := range pages {
		w.search.held[wanted[i].offset] = page
	}
	return err
}
