package block

import (
	"bytes"
	"encoding/binary"
	"math"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// indexPage is a parsed node of the index: the first key and the place of each page below it.
type indexPage struct {
	ids     []byte
	entries []indexEntry
}

type indexEntry struct {
	idStart, idEnd uint32
	time           int64
	child          span
}

const indexEntryBytes = 32

func appendSpan(dst []byte, s span) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.offset)), uint64(s.size))
}

// parseIndexPage parses the page at offset. Its children lie before it, and its keys rise.
func parseIndexPage(page []byte, offset int64) (*indexPage, error) {
	payload, err := checkedPayload(page, offset)
	if err != nil {
		return nil, err
	}
	index, parser := &indexPage{}, pageParser{rest: payload}
	for len(parser.rest) > 0 {
		if !parser.advance() {
			return nil, errMalformed
		}
		at, n := binary.Uvarint(parser.body)
		size, m := binary.Uvarint(parser.body[max(n, 0):])
		last := len(index.entries) - 1
		if n <= 0 || m <= 0 || size > maxPageBytes || at > uint64(offset) || at+size > uint64(offset) ||
			last >= 0 && index.key(last).compare(parser.key) >= 0 {
			return nil, errMalformed
		}
		start := uint32(len(index.ids))
		index.ids = append(index.ids, parser.key.meter...)
		entry := indexEntry{start, uint32(len(index.ids)), parser.key.time, span{int64(at), int64(size)}}
		index.entries = append(index.entries, entry)
	}
	return index, nil
}

func (p *indexPage) key(i int) key {
	e := &p.entries[i]
	return key{p.ids[e.idStart:e.idEnd], e.time}
}

// find returns the entry whose page would hold k.
func (p *indexPage) find(k key) int {
	return sort.Search(len(p.entries)-1, func(i int) bool { return p.key(i+1).compare(k) > 0 })
}

func (p *indexPage) bytes() int64 { return int64(cap(p.ids) + cap(p.entries)*indexEntryBytes) }

// pageWalk lists, in order, the data pages that may hold rows of a selector.
type pageWalk struct {
	sel    point.Selector // its Meters shrink as they are passed
	target key            // no selected row below it is left
	done   bool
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
		if w.done = len(meters) == 0; w.done {
			return
		}
		w.sel.Meters, lowest = meters, meters[0]
	} else if w.done = w.sel.Keys.End != "" && string(w.target.meter) >= w.sel.Keys.End; w.done {
		return
	}
	if lowest > string(w.target.meter) {
		w.target = key{append(w.target.meter[:0], lowest...), math.MinInt64}
	}
	w.target.time = max(w.target.time, w.sel.From)
}

// next returns the page that would hold the target, and aims past it. The walk must not be done.
func (w *pageWalk) next(f *file) (span, error) {
	page, following, err := f.locate(w.target)
	if w.sel.Newest && following.time < w.sel.To && bytes.Equal(following.meter, w.target.meter) {
		// The meter has later rows, and may have thousands of pages of them.
		w.target.time = w.sel.To - 1
		page, following, err = f.locate(w.target)
	}
	if w.done = following.meter == nil; !w.done {
		w.aim(following)
	}
	return page, err
}

// locate returns the data page that would hold k, and the first key of the next one, which has no meter at the end.
func (f *file) locate(k key) (_ span, following key, err error) {
	for page, level := f.root, f.levels; ; level-- {
		if len(page.entries) == 0 {
			return span{}, key{}, f.damaged(0, errMalformed)
		}
		i := page.find(k)
		if i+1 < len(page.entries) {
			following = page.key(i + 1)
		}
		if level <= 1 {
			return page.entries[i].child, following, nil
		}
		if page, err = f.indexPage(page.entries[i].child); err != nil {
			return span{}, key{}, err
		}
	}
}
