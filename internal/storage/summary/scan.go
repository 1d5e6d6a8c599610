package summary

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// Scan returns the selected rows of some windows as they are stored, or added up as the selector's Steps allow. The windows are in
// order of time, and the files of each in order of id. Nothing is read until the first call of Next. The scan holds ahead.Most bytes,
// or a tile of each window if that is more.
func Scan(windows [][]Source, sel point.Selector, ahead ReadAhead) point.Cursor[point.Summaries] {
	if sel.Newest {
		// A meter's newest window then comes first, and its chunks in the others need no decoding.
		windows = slices.Clone(windows)
		slices.Reverse(windows)
	}
	return &scan{chunks: newChunkScan(windows, sel, ahead), codec: codecs.Get().(*codec)}
}

type scan struct {
	chunks *chunkScan
	codec  *codec // nil once it is closed
	out    point.Summaries
	// fruitful is the round that gave the last row or milestone.
	fruitful int
	// With Newest, these are the last meter that had a row, and the window in which it had it.
	found   []byte
	foundIn int
	err     error
}

// Next implements point.Cursor.
func (s *scan) Next() (*point.Summaries, error) {
	for sel := &s.chunks.sel; s.err == nil; {
		r, l, err := s.chunks.next()
		if s.err = err; r == nil {
			break
		}
		if sel.Newest && s.superseded(r, l) {
			continue
		}
		t, err := l.decode(s.codec, r)
		if s.err = err; err != nil {
			break
		}
		idle := sel.Milestones && s.chunks.rounds > s.fruitful+1
		if len(t.times) == 0 && !idle {
			continue
		}
		s.narrow(t)
		t.show(&s.out, cmp.Or(sel.Fields, int(l.file.Fields)))
		if s.out.Meter, s.fruitful = r.meter, s.chunks.rounds; len(t.times) == 0 {
			s.out.Times, s.fruitful = append(s.out.Times, point.Milestone), s.fruitful-1
		} else if sel.Newest {
			s.found, s.foundIn = append(s.found[:0], r.meter...), s.chunks.at
		}
		return &s.out, nil
	}
	return nil, s.err
}

// superseded reports whether the meter of a load's chunk is known to have a selected row in a later one.
func (s *scan) superseded(r *record, l *load) bool {
	if s.chunks.at > s.foundIn && string(r.meter) == string(s.found) {
		return true
	}
	return len(l.records) > 0 && string(l.records[0].meter) == string(r.meter) && startOf(l.records[0].chunk) < s.chunks.sel.To
}

func (l *load) decode(c *codec, r *record) (*table, error) {
	t, err := c.decode(r.chunk, l.sel)
	if err != nil {
		return nil, l.file.damaged(l.offset, err)
	}
	return t, nil
}

// narrow leaves as few rows as the selector's hints allow, since making Values of them costs as much as decoding them.
func (s *scan) narrow(t *table) {
	switch sel, c := &s.chunks.sel, s.codec; {
	case len(t.times) == 0:
	case sel.Newest:
		start, _ := block.PartAt(t.times[len(t.times)-1])
		from, _ := slices.BinarySearch(t.times, start)
		t.keep(min(from, len(t.times)-1), len(t.times))
	case sel.Steps != nil && !sel.Flows:
		c.ends = runs(c.ends[:0], t.times, sel.Steps)
		t.reduce(c.ends, nil)
	}
}

// Close implements point.Cursor.
func (s *scan) Close() {
	if s.chunks.close(); s.codec != nil {
		codecs.Put(s.codec)
		s.codec = nil
	}
}
