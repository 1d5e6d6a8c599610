package labels

import (
	"bytes"
	"errors"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// blocksAtOnce is how many reads a scan of a bucket makes side by side. Its window has about as many rows as so many blocks of labels.
	blocksAtOnce = 32
	// Blocks share a read of up to sharedReadBytes.
	sharedReadBytes = 128 << 10
)

// Scan says what a Scanner reads.
type Scan struct {
	// Keys are disjoint, and in order.
	Keys []point.KeyRange
	// Labels are the places of the labels and facts that are wanted. The others are empty in each Row.
	Labels []int
	// Hint lets Next leave out the meters that it never matches. Its labels must be among those that are wanted.
	Hint Match
	// Cache may be nil. Without a Runner, blocks are read one at a time.
	Cache *Cache
	Run   Runner
}

// Scanner yields meters in order, each with its whole history.
type Scanner struct {
	// Meter is nil before the first, at the end and after an error. Rows is overwritten when the Scanner moves, but no text is.
	Meter []byte
	Rows  []Row
	Err   error

	file *File
	scan Scan
	// places are those of the file's columns.
	places []int
	// unread are the blocks that follow those of the window, whose first is the one in hand.
	unread []int
	window []openBlock
	passed int
	row    int // the next in that block
	// likely has its rows that may match the hint, if hinted is set. Both are known once it has been searched.
	likely           []int
	searched, hinted bool
	// sifts is set if blocks that the hint never matches may be left unread.
	sifts bool
}

type openBlock struct {
	index, rows int
	// chunks has a label or fact at firstLabelChunk plus its place.
	chunks [maxChunks]chunkCursor
}

// Scan returns a Scanner that stands before its first meter.
func (f *File) Scan(scan Scan) *Scanner {
	s, next := &Scanner{file: f, scan: scan, places: f.Places()}, 0
	for _, keys := range scan.Keys {
		for next = max(next, f.blockOf(keys.Start)); next < len(f.blocks) && (keys.End == "" || f.blocks[next].first < keys.End); next++ {
			s.unread = append(s.unread, next)
		}
	}
	return s
}

// ScanAll is Scan for every meter and label.
func (f *File) ScanAll() *Scanner {
	return f.Scan(Scan{Keys: []point.KeyRange{{}}, Labels: f.Places()})
}

// blockOf returns the only block that can have a meter.
func (f *File) blockOf(meter string) int {
	return max(0, sort.Search(len(f.blocks), func(i int) bool { return f.blocks[i].first > meter })-1)
}

// endsBefore reports whether all of a block's meters lie below an id.
func (f *File) endsBefore(block int, meter []byte) bool {
	return block+1 < len(f.blocks) && f.blocks[block+1].first <= string(meter)
}

// Next moves to the next meter, and reports whether there is one.
func (s *Scanner) Next() bool {
	for s.Meter, s.sifts = nil, s.scan.Cache != nil; s.open(); {
		b := &s.window[0]
		from := s.row
		s.skipUnlikely(b)
		if s.passed += s.row - from + 1; s.row == b.rows {
			continue
		}
		meter, keys := b.chunks[meterChunk].at(s.row), &s.scan.Keys
		for len(*keys) > 0 && (*keys)[0].End != "" && (*keys)[0].End <= string(meter) {
			*keys = (*keys)[1:]
		}
		switch {
		case len(*keys) == 0:
			s.window, s.unread = nil, nil
		case string(meter) < (*keys)[0].Start:
			s.skipTo(b, []byte((*keys)[0].Start))
		default:
			s.take(b)
			return true
		}
	}
	return false
}

// Passed returns about how many meters Next has yielded, or left out for the hint.
func (s *Scanner) Passed() int { return s.passed }

// Find returns the history of a meter within the scan's keys, which is empty if it has none. Meters must be asked for in order, and
// Next must not be used.
func (s *Scanner) Find(meter []byte) []Row {
	// Mostly every meter has labels, so it is the next.
	if len(s.window) > 0 && s.row < s.window[0].rows && bytes.Equal(s.window[0].chunks[meterChunk].at(s.row), meter) {
		s.take(&s.window[0])
		return s.Rows
	}
	if bytes.Equal(s.Meter, meter) {
		return s.Rows
	}
	for len(s.window) > 0 && s.file.endsBefore(s.window[0].index, meter) {
		s.window, s.row = s.window[1:], 0
	}
	for len(s.window) == 0 && len(s.unread) > 0 && s.file.endsBefore(s.unread[0], meter) {
		s.unread = s.unread[1:]
	}
	if !s.open() {
		return nil
	}
	b := &s.window[0]
	if s.skipTo(b, meter); s.row == b.rows || !bytes.Equal(b.chunks[meterChunk].at(s.row), meter) {
		return nil
	}
	s.take(b)
	return s.Rows
}

// skipTo passes the block's rows below a meter.
func (s *Scanner) skipTo(b *openBlock, meter []byte) {
	reached := func(row int) bool { return row >= b.rows || bytes.Compare(b.chunks[meterChunk].at(row), meter) >= 0 }
	stride := 1
	for ; !reached(s.row + stride - 1); stride *= 2 {
		s.row += stride
	}
	s.row += sort.Search(stride-1, func(i int) bool { return reached(s.row + i) })
}

// skipUnlikely passes the block's meters up to the next that the hint may match.
func (s *Scanner) skipUnlikely(b *openBlock) {
	if !s.searched {
		s.likely, s.hinted = s.scan.Hint.likelyRows(s.likely[:0], b)
		s.searched = true
	}
	if !s.hinted {
		return
	}
	i, _ := slices.BinarySearch(s.likely, s.row)
	if i == len(s.likely) {
		s.row = b.rows
		return
	}
	s.skipTo(b, b.chunks[meterChunk].at(s.likely[i]))
}

// take reads the meter of the next row.
func (s *Scanner) take(b *openBlock) {
	s.Meter, s.Rows = b.chunks[meterChunk].at(s.row), s.Rows[:0]
	for same := true; same; same = s.row < b.rows && bytes.Equal(b.chunks[meterChunk].at(s.row), s.Meter) {
		var date uint64
		for i, part := range b.chunks[dateChunk].at(s.row) {
			date |= uint64(part) << (8 * i)
		}
		s.Rows = slices.Grow(s.Rows, 1)[:len(s.Rows)+1]
		row := &s.Rows[len(s.Rows)-1]
		row.From, row.Blank = int64(date>>1), date&1 != 0
		for _, label := range s.scan.Labels {
			row.Values[label] = b.chunks[firstLabelChunk+label].at(s.row)
		}
		s.row++
	}
}

// open reports whether the block in hand has a row left, after moving on to the next if need be.
func (s *Scanner) open() bool {
	for s.Err == nil && (len(s.window) == 0 || s.row == s.window[0].rows) {
		if s.row, s.searched = 0, false; len(s.window) > 1 {
			s.window = s.window[1:]
		} else if s.window = nil; len(s.unread) > 0 {
			s.Err = s.fill()
		} else {
			return false
		}
	}
	return s.Err == nil
}

var errNotCached = errors.New("the chunk is not in the cache")

// fill makes the next blocks the window. Those that are not cached and follow each other share a read, since the blocks of exchanges
// are small.
func (s *Scanner) fill() error {
	run, width := s.scan.Run, blocksAtOnce
	if run == nil {
		run, width = InTurn, 1
	}
	// Each read is of the window's blocks from first up to end.
	type read struct{ first, end int }
	var reads []read
	s.window = make([]openBlock, 0, min(width, len(s.unread)))
	for rows := 0; len(s.unread) > 0 && len(reads) < width && rows < width*2*usualBlockRows; s.unread = s.unread[1:] {
		ref, at := &s.file.blocks[s.unread[0]], len(s.window)
		if s.sifts && s.scan.Cache.rulesOut(&s.scan.Hint, ref) {
			s.passed += ref.rows
			continue
		}
		s.window, rows = append(s.window, openBlock{index: s.unread[0], rows: ref.rows}), rows+ref.rows
		if s.load(&s.window[at], nil) == nil {
			continue
		}
		if n := len(reads) - 1; n >= 0 && reads[n].end == at && s.joins(reads[n].first, at) {
			reads[n].end++
		} else {
			reads = append(reads, read{at, at + 1})
		}
	}
	if len(reads) == 0 {
		return nil
	}
	return run(len(reads), func(i int) error {
		blocks := s.window[reads[i].first:reads[i].end]
		stored, err := s.file.read(s.file.blocks[blocks[0].index:][:len(blocks)])
		for j := 0; j < len(blocks) && err == nil; j++ {
			err = s.load(&blocks[j], stored[j])
		}
		return err
	})
}

// joins reports whether one read may have the window's blocks from first through last.
func (s *Scanner) joins(first, last int) bool {
	from, to := s.window[first].index, s.window[last].index
	return to-from == last-first && s.file.blocks[to].end()-s.file.blocks[from].offset <= sharedReadBytes
}

// load gives a block the chunks that are wanted, from the cache or else from their stored bytes, which may be nil.
func (s *Scanner) load(b *openBlock, stored [][]byte) (err error) {
	ref := &s.file.blocks[b.index]
	for i := 0; i < len(ref.chunks) && err == nil; i++ {
		isLabel, slot := i >= firstLabelChunk, i
		if isLabel {
			slot = firstLabelChunk + s.places[i-firstLabelChunk]
		}
		decode := func() (*chunk, int64, error) {
			if stored == nil {
				return nil, 0, errNotCached
			}
			c := decodeChunk(stored[i], ref.rows, isLabel)
			if c == nil {
				return nil, 0, s.file.damaged(ref.offset, "a block is malformed")
			}
			return c, int64(entryBytes + cap(c.texts) + 4*cap(c.marks) + cap(c.tags)), nil
		}
		switch {
		case isLabel && !slices.Contains(s.scan.Labels, slot-firstLabelChunk):
		case s.scan.Cache == nil:
			b.chunks[slot].chunk, _, err = decode()
		default:
			b.chunks[slot].chunk, err = s.scan.Cache.chunks.Get(ref.keyOf(i), decode)
		}
	}
	if err == nil && s.sifts {
		s.scan.Cache.keepSieves(&s.scan.Hint, ref, b)
	}
	return err
}
