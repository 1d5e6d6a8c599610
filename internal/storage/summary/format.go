// Package summary is the file that holds a cold segment's summaries. Beside each meter's buckets it keeps their sums by hour, and the
// totals of ever larger runs of meters. The package makes such files from points, joins them, and reads any number of them at once
// with few waits for the bucket. docs/formats/summaries.md draws the layout, and journal/summaries.md gives the reasons.
package summary

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/varint"
)

const (
	magic = "WSSM"
	// A file of unstampedVersion differs only in that no chunk has stamps.
	version, unstampedVersion = 2, 1

	// trailerBytes is the size of the head, the version and the magic.
	trailerBytes = 4 + 2 + len(magic)

	hour, day = int64(time.Hour), int64(24 * time.Hour)
	// slabBuckets is the fewest buckets in a slab, so that a chunk's header costs little.
	slabBuckets = 96
	// maxCells bounds the totals of a window, and so a Writer's memory. It lets a month keep every bucket of 5 minutes.
	maxCells = 10_000
)

// Window is the time of a file. Its rows lie in [From, To), and their buckets have a width of whole milliseconds.
type Window struct{ From, To, Bucket int64 }

// slab returns the span of time that each page has a part of, which is whole days.
func (w Window) slab() int64 { return (slabBuckets*min(w.Bucket, day) + day - 1) / day * day }

// hourly returns the width of each meter's coarser rows, or 0 if they would spare a reader too little.
func (w Window) hourly() int64 {
	const leastBuckets = 6
	if hour%w.Bucket != 0 || hour/w.Bucket < leastBuckets || w.To-w.From <= 2*w.slab() {
		return 0
	}
	return hour
}

// cell returns the width of the rows of totals: a bucket, unless the window has too many of those.
func (w Window) cell() int64 {
	for _, width := range []time.Duration{time.Duration(w.Bucket), time.Second, 15 * time.Second, time.Minute, 5 * time.Minute, 15 * time.Minute, time.Hour} {
		if int64(width)%w.Bucket == 0 && (w.To-w.From)/int64(width) <= maxCells {
			return int64(width)
		}
	}
	return ((w.To-w.From)/w.Bucket/maxCells + 1) * w.Bucket
}

// Info describes a file.
type Info struct {
	Size, Rows, Points int64
	// Copied is set by a Writer that has coded none of the buckets itself.
	Copied bool
}

// footer is the fixed-size start of a file's head.
type footer struct {
	Window
	Slab, Hourly, Cell int64
	Rows, Points       int64
	// Fields is one more than the highest field that a row has.
	Fields int64
	// UnpartedUntil lies just after the last bucket that is stored whole, as the first releases did, or is 0.
	UnpartedUntil int64
	// Unjoined has the fields for which some row of the hours lacks its flow.
	Unjoined point.FieldSet
}

// slabOf returns the number of the slab that holds a time of the window.
func (f *footer) slabOf(t int64) int64 { return t/f.Slab - f.From/f.Slab }

// span is where a page lies, its checksum included.
type span struct{ offset, size int64 }

func (s span) end() int64 { return s.offset + s.size }

var errMalformed = errors.New("a page is malformed")

// appendID writes an id as its difference from the one before.
func appendID(dst, id, before []byte) []byte {
	shared := point.SharedPrefix(id, before)
	return append(append(dst, byte(shared), byte(len(id)-shared)), id[shared:]...)
}

// readID returns the next id in the memory of dst, which may be that of the one before.
func readID(r *varint.Reader, dst, before []byte) []byte {
	lengths := r.Take(2)
	if r.Bad || int(lengths[0]) > len(before) {
		r.Fail()
		return dst[:0]
	}
	return append(append(dst[:0], before[:lengths[0]]...), r.Take(int(lengths[1]))...)
}

// chunkPage collects the chunks of one page, each under its meter.
type chunkPage struct{ bytes, last []byte }

func (p *chunkPage) add(meter, chunk []byte) {
	if len(p.bytes) == 0 {
		p.last = p.last[:0]
	}
	p.bytes = appendSection(appendID(p.bytes, meter, p.last), chunk)
	p.last = append(p.last[:0], meter...)
}

// entry points to the pages of the meters from first to last: one for each of some slabs, and then a tail. They lie end to end.
//
//	         slabs         tail
//	A tile   its buckets   its hours, if it keeps them
//	A leaf   none          the entries of its tiles
//	A node   its totals    the entries of its children, if it has any
type entry struct {
	first, last []byte
	// places is the offset and the settled slab, then the number and size of each slab's page, and last the tail's size.
	places []byte
}

// pages is what the places of an entry say.
type pages struct {
	// settled is the earliest slab in which some meter has its last row.
	settled int64
	slabs   []slabPage
	tail    span
}

type slabPage struct {
	slab int64
	span
}

func (p *pages) appendTo(dst []byte) []byte {
	offset := p.tail.offset
	if len(p.slabs) > 0 {
		offset = p.slabs[0].offset
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(offset)), uint64(p.settled))
	for _, page := range p.slabs {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(page.slab)), uint64(page.size))
	}
	return binary.AppendUvarint(dst, uint64(p.tail.size))
}

// read reports whether the places make sense in a file of a size.
func (p *pages) read(places []byte, fileSize int64) bool {
	r := varint.Reader{Rest: places}
	at := int64(r.Below(int(fileSize)))
	p.settled, p.slabs = int64(r.Uint()), p.slabs[:0]
	for !r.Bad {
		n := r.Uint()
		if len(r.Rest) == 0 {
			p.tail = span{at, int64(n)}
			return !r.Bad && n < uint64(fileSize-at)
		}
		page := slabPage{int64(n), span{at, int64(r.Below(int(fileSize - at)))}}
		p.slabs, at = append(p.slabs, page), page.end()
	}
	return false
}

// entryList collects entries in order.
type entryList struct {
	bytes, first, last []byte
	count              int
}

func (l *entryList) add(first, last []byte, p *pages) {
	if l.count++; l.count == 1 {
		l.first, l.last = append(l.first[:0], first...), l.last[:0]
	}
	var places [256]byte
	l.bytes = appendSection(appendID(appendID(l.bytes, first, l.last), last, first), p.appendTo(places[:0]))
	l.last = append(l.last[:0], last...)
}

func (l *entryList) reset() { l.bytes, l.count = l.bytes[:0], 0 }

// eachEntry visits those entries of a list that may have a selected meter. Each is valid only during its visit.
func (f *File) eachEntry(list []byte, sel *point.Selector, visit func(*entry, *pages)) error {
	r, e, p, meters := varint.Reader{Rest: list}, new(entry), new(pages), sel.Meters
	for len(r.Rest) > 0 {
		e.first = readID(&r, e.first, e.last)
		e.last, e.places = readID(&r, e.last, e.first), r.Bytes()
		wanted := sel.Keys.Start
		if len(sel.Meters) > 0 {
			if meters = listedFrom(meters, e.first); len(meters) == 0 {
				break
			}
			wanted = meters[0]
		} else if sel.Keys.End != "" && string(e.first) >= sel.Keys.End {
			break
		}
		switch {
		case string(e.last) < wanted:
		case p.read(e.places, f.size):
			visit(e, p)
		default:
			r.Fail()
		}
	}
	if r.Bad {
		return f.damaged(f.size, errMalformed)
	}
	return nil
}

// listedFrom returns those of the sorted meters that are not below an id.
func listedFrom(meters []string, id []byte) []string {
	if len(meters) == 0 || meters[0] >= string(id) {
		return meters
	}
	skipped, _ := slices.BinarySearch(meters, string(id))
	return meters[skipped:]
}
