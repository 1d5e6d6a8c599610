package run

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

const (
	// A Scan aims at batches of batchRows, which stay in the processor's cache, and of at most batchMeters.
	batchRows, batchMeters = 4096, 512
	// A batch ends before the batchPages-th page of any run.
	batchPages = 4
)

// Scan reads a range of meters from runs that share a roster, a batch at a time.
type Scan struct {
	// Batch holds the selected rows of the meters from one rank on, settled. Some of the meters have none.
	Batch
	// Busy is set if the Batch has one meter, and none of its rows: they are too many, and a Finder must read them.
	Busy bool

	runs      []*Run
	sel       point.Selector
	roster    rosterCursor
	cursors   []cursor
	low, high uint32 // the ranks of the Batch
	end       uint32
	width     int      // how many meters the next batch is to have
	owners    []uint16 // by row: its meter
	newest    []int64  // by meter: the time that a row must exceed to be its newest
	scratch   scratch
}

// NewScan returns a Scan of the selector's Keys and times. There must be at least one run, and the oldest come first.
func NewScan(runs []*Run, sel point.Selector) (*Scan, error) {
	s := &Scan{runs: runs, sel: sel, cursors: make([]cursor, len(runs)), width: batchMeters / 8}
	s.Rows = NewRows(runs[0].fields)
	for i := range s.cursors {
		s.cursors[i].scratch = &s.scratch
	}
	var err error
	s.high, s.end, err = s.roster.ranks(runs[0].Roster, sel.Keys)
	return s, err
}

// ID returns the id of one of the Batch's meters, which is valid until the next call. It is quickest in rising order.
func (s *Scan) ID(meter int) ([]byte, error) {
	return s.roster.at(s.runs[0].Roster, s.low+uint32(meter))
}

// Next reads the next batch, and reports whether there was one.
func (s *Scan) Next() (bool, error) {
	s.Reset()
	if s.high >= s.end {
		return false, nil
	}
	s.low, s.high = s.high, min(s.high+uint32(s.width), s.end)
	for _, r := range s.runs {
		if page := r.pageOf(s.low) + batchPages; page < r.pages() {
			s.high = min(s.high, r.firstRanks[page])
		}
	}
	s.Busy = s.high <= s.low
	if s.Busy {
		s.high, s.Ends = s.low+1, append(s.Ends, 0)
		return true, nil
	}
	meters := int(s.high - s.low)
	s.owners, s.Ends, s.newest = s.owners[:0], resized(s.Ends, meters), resized(s.newest, meters)
	for meter := range meters {
		s.Ends[meter], s.newest[meter] = 0, s.sel.From-1
	}
	for i := range s.runs {
		if s.sel.Newest {
			i = len(s.runs) - 1 - i
		}
		if err := s.read(s.runs[i], &s.cursors[i]); err != nil {
			return false, err
		}
	}
	s.width = min(batchRows*meters/max(s.Len(), 1)+1, batchMeters)
	s.list()
	s.Settle(s.sel.From, s.sel.To)
	return true, nil
}

// read appends a run's rows of the batch's meters.
func (s *Scan) read(r *Run, c *cursor) error {
	if s.sel.Newest && !slices.ContainsFunc(s.newest, func(time int64) bool { return time < r.Last }) {
		return nil
	}
	for index := r.pageOf(s.low); index < r.pages() && r.firstRanks[index] < s.high; index++ {
		from, to, err := c.within(r, index, s.low, s.high)
		if err != nil {
			return err
		}
		if s.sel.Newest {
			s.takeNewer(&c.page, from, to, r.Last)
		} else {
			s.take(&c.page, from, to)
		}
	}
	return nil
}

// take appends the rows of some pieces, and counts them in Ends.
func (s *Scan) take(p *page, from, to int) {
	p.decode(&s.Rows, from, to, s.sel.Skip, &s.scratch)
	row := len(s.owners)
	s.owners = resized(s.owners, s.Len()+4)
	for piece := from; piece < to; piece++ {
		meter, rows := uint16(p.ranks[piece]-s.low), int(p.starts[piece+1]-p.starts[piece])
		s.Ends[meter] += int32(rows)
		for i := 0; i < rows; i += 4 {
			*(*[4]uint16)(s.owners[row+i:]) = [4]uint16{meter, meter, meter, meter}
		}
		row += rows
	}
	s.owners = s.owners[:row]
}

// takeNewer takes those of some pieces that may hold their meter's newest row. Newer runs have been read, and a point
// that gained fields is whole in the newest that has it.
func (s *Scan) takeNewer(p *page, from, to int, last int64) {
	first := s.Len()
	for ; from < to; from++ {
		start := from
		for from < to && s.newest[p.ranks[from]-s.low] < last {
			from++
		}
		s.take(p, start, from)
	}
	for row, time := range s.Times[first:] {
		if meter := s.owners[first+row]; time < s.sel.To {
			s.newest[meter] = max(s.newest[meter], time)
		}
	}
}

// list sets Order from the owners, and turns the counts in Ends into ends.
func (s *Scan) list() {
	start := int32(0)
	for meter, count := range s.Ends {
		s.Ends[meter], start = start, start+count
	}
	s.Order = resized(s.Order, len(s.owners))
	order, ends := s.Order, s.Ends
	for row, meter := range s.owners {
		order[ends[meter]] = int32(row)
		ends[meter]++
	}
}

// Rows passes to visit one of so many shares of the run's rows of a range of meters, a page at a time. The rows have no
// partitions, and unless timed no times.
func (r *Run) Rows(sel *point.Selector, share, shares int, timed bool, visit func(*Rows) error) error {
	low, high, err := new(rosterCursor).ranks(r.Roster, sel.Keys)
	if err != nil || low >= high {
		return err
	}
	first, rows := r.pageOf(low), NewRows(r.fields)
	pages, c := r.pageOf(high)+1-first, &cursor{scratch: new(scratch)}
	for index := first + pages*share/shares; index < first+pages*(share+1)/shares; index++ {
		from, to, err := c.within(r, index, low, high)
		if err != nil {
			return err
		}
		if from == to {
			continue
		}
		c.scratch.layout.set(c.page.starts[from : to+1])
		rows.Resize(len(c.scratch.layout.places))
		if timed {
			c.page.decodeTimes(rows.Times, from, c.scratch)
		}
		c.page.decodeValues(&rows, 0, from, sel.Skip, c.scratch)
		if err := visit(&rows); err != nil {
			return err
		}
	}
	return nil
}
