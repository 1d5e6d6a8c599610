package strip

import (
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// pageBytes is about how much of a Part is read at a time.
const pageBytes = 64 << 10

// Bounds is the least rectangle of ids and time that holds some points.
type Bounds struct {
	Keys     point.KeyRange
	From, To int64
	Points   int64
}

// Selector selects the rectangle.
func (b Bounds) Selector() point.Selector {
	return point.Selector{Keys: b.Keys, From: b.From, To: b.To}
}

// Add makes the rectangle hold the points of another too.
func (b *Bounds) Add(other Bounds) {
	if b.Points == 0 {
		*b = other
	} else if other.Points > 0 {
		b.Keys = point.KeyRange{Start: min(b.Keys.Start, other.Keys.Start), End: max(b.Keys.End, other.Keys.End)}
		b.From, b.To, b.Points = min(b.From, other.From), max(b.To, other.To), b.Points+other.Points
	}
}

func (b Bounds) touches(sel point.Selector) bool {
	return sel.Overlaps(b.From, b.To) && sel.Keys.Overlaps(b.Keys)
}

func (b Bounds) within(sel point.Selector) bool {
	return sel.From <= b.From && b.To <= sel.To && sel.Keys.Start <= b.Keys.Start && (sel.Keys.End == "" || b.Keys.End <= sel.Keys.End)
}

// outline finds the Bounds of points that come in order of meter. It keeps their ids without copying them.
type outline struct {
	first, last      []byte
	from, to, points int64
}

func (o *outline) add(meter []byte, first, last int64, points int) {
	if o.points == 0 {
		o.first, o.from, o.to = meter, first, last
	}
	o.last, o.from, o.to, o.points = meter, min(o.from, first), max(o.to, last+1), o.points+int64(points)
}

func (o *outline) bounds() Bounds {
	return Bounds{point.KeyRange{Start: string(o.first), End: string(o.last) + "\x00"}, o.from, o.to, o.points}
}

// Storage is a file that need not outlast the process.
type Storage interface {
	io.ReaderAt
	io.WriterAt
}

// File keeps Parts. It is safe for concurrent use.
type File struct {
	Storage Storage
	size    atomic.Int64
}

// A Part is strips in a File, in order of meter and then of time.
type Part []page

type page struct {
	Bounds
	file     *File
	offset   int64
	size     int
	checksum uint32
}

// Size returns how many bytes have been written.
func (f *File) Size() int64 { return f.size.Load() }

// Write stores strips that are in order, and have no point at math.MaxInt64.
func (f *File) Write(strips []byte) (part Part, err error) {
	offset := f.size.Add(int64(len(strips))) - int64(len(strips))
	if _, err := f.Storage.WriteAt(strips, offset); err != nil {
		return nil, err
	}
	for s := new(Strip); len(strips) > 0; {
		var held outline
		rest := strips
		for len(rest) > 0 && len(strips)-len(rest) < pageBytes {
			if rest, err = s.Cut(rest); err != nil {
				return nil, err
			}
			held.add(s.Meter, s.First, s.Last, s.Points())
		}
		size := len(strips) - len(rest)
		part = append(part, page{held.bounds(), f, offset, size, block.Checksum(strips[:size], offset)})
		strips, offset = rest, offset+int64(size)
	}
	return part, nil
}

// UnreadableError reports that a File has lost some of what it was given.
type UnreadableError struct{ cause string }

func (e *UnreadableError) Error() string {
	return "a temporary file of points cannot be read: " + e.cause
}

func (p *page) read(buffer []byte) ([]byte, error) {
	buffer = column.Resized(buffer, p.size)
	if n, err := p.file.Storage.ReadAt(buffer, p.offset); n < p.size {
		return nil, &UnreadableError{fmt.Sprint(err)}
	}
	if block.Checksum(buffer, p.offset) != p.checksum {
		return nil, &UnreadableError{"a page fails its checksum"}
	}
	return buffer, nil
}

// Survey returns the Bounds of the parts' points within a selector's Keys and time. A point counts once for each part that has it.
// It reads only the pages that the selector cuts, and calls pause after each.
func Survey(parts []Part, sel point.Selector, pause func()) (all Bounds, err error) {
	var s surveyor
	for _, part := range parts {
		for i := range part {
			switch p := &part[i]; {
			case p.within(sel):
				all.Add(p.Bounds)
			case p.touches(sel):
				some, err := s.survey(p, sel)
				if err != nil {
					return Bounds{}, err
				}
				all.Add(some)
				pause()
			}
		}
	}
	return all, nil
}

type surveyor struct {
	codec  Codec
	buffer []byte
	points block.Columns
}

func (v *surveyor) survey(p *page, sel point.Selector) (_ Bounds, err error) {
	if v.buffer, err = p.read(v.buffer); err != nil {
		return Bounds{}, err
	}
	var held outline
	err = Each(v.buffer, func(s *Strip) error {
		switch {
		case !s.touches(&sel):
		case sel.From <= s.First && s.Last < sel.To:
			held.add(s.Meter, s.First, s.Last, s.Points())
		default:
			if err := v.codec.Decode(s, &v.points); err != nil {
				return err
			}
			if from, to := Between(v.points.Times, sel.From, sel.To); from < to {
				held.add(s.Meter, v.points.Times[from], v.points.Times[to-1], to-from)
			}
		}
		return nil
	})
	return held.bounds(), err
}

func (s *Strip) touches(sel *point.Selector) bool {
	return s.First < sel.To && sel.From <= s.Last && sel.Keys.Contains(s.Meter)
}

// Between returns the range of indexes of the rising times that lie from start up to end.
func Between(times []int64, start, end int64) (from, to int) {
	from, _ = slices.BinarySearch(times, start)
	to, _ = slices.BinarySearch(times, end)
	return from, to
}

// Sample returns the first meter of each page, in order. So about as many bytes lie between any two neighbours.
func Sample(parts []Part) (meters []string) {
	for _, p := range slices.Concat(parts...) {
		meters = append(meters, p.Keys.Start)
	}
	slices.Sort(meters)
	return meters
}

// Earliest returns the time of the parts' first point.
func Earliest(parts []Part) int64 {
	earliest := int64(math.MaxInt64)
	for _, p := range slices.Concat(parts...) {
		earliest = min(earliest, p.From)
	}
	return earliest
}

// Crossing returns a function that counts the parts which have meters both below an id and from it on.
func Crossing(parts []Part) func(id string) int {
	var starts, ends []string
	for _, part := range parts {
		starts, ends = append(starts, part[0].Keys.Start), append(ends, part[len(part)-1].Keys.End)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return func(id string) int { return sort.SearchStrings(starts, id) - sort.SearchStrings(ends, id+"\x00") }
}
