package run

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

const (
	// A Scan aims at batches of batchWords, which stay in the processor's cache, and of at most batchMeters.
	batchWords, batchMeters = 4096, 512
	// A batch ends before the batchPages-th page of any run.
	batchPages = 4
)

// Scan reads a range of meters from runs that share a roster, a batch at a time.
type Scan struct {
	// Batch holds the selected rows of the meters from one rank on, arranged. Some of the meters have none.
	word.Batch
	// Busy is set if the Batch has one meter, and none of its rows: they are too many, and a Finder must read them.
	Busy bool

	runs      []*Run
	sel       point.Selector
	roster    rosterCursor
	cursors   []cursor
	low, high uint32 // the ranks of the Batch
	end       uint32
	width     int     // how many meters the next batch is to have
	newest    []int64 // by meter: the time that a row must exceed to be its newest
	scratch   scratch
	// scout reads the ids that follow the Batch, if the selector wants only some.
	scout   rosterCursor
	skipper point.Skipper
}

// Start begins a Scan of the selector's Keys and times, and its first reads. There must be at least one run, and the oldest come first.
func (s *Scan) Start(runs []*Run, sel point.Selector) (err error) {
	s.Stop()
	s.runs, s.sel, s.cursors, s.width = runs, sel, column.Resized(s.cursors, len(runs)), batchMeters/8
	s.high, s.end, err = s.roster.ranks(runs[0].Roster, sel.Keys)
	for i, r := range runs {
		if s.cursors[i].scratch, s.cursors[i].pages.wait = &s.scratch, sel.Wait; err == nil && s.high < s.end && !sel.Newest {
			s.cursors[i].try(r, s.high)
		}
	}
	return err
}

// Stop forgets the files that were read, and keeps the memory for the next Start.
func (s *Scan) Stop() {
	for i := range s.cursors {
		s.cursors[i].forget()
	}
	s.runs, s.sel, s.cursors, s.roster.roster, s.roster.pages.file = nil, point.Selector{}, s.cursors[:0], nil, nil
	s.scout.roster, s.scout.pages.file = nil, nil
}

// ID returns the id of one of the Batch's meters, which is valid until the next call. It is quickest in rising order.
func (s *Scan) ID(meter int) ([]byte, error) {
	return s.roster.at(s.runs[0].Roster, s.low+uint32(meter))
}

// Next reads the next batch, and reports whether there was one.
func (s *Scan) Next() (bool, error) {
	s.Reset()
	s.low, s.high = s.high, min(s.high+uint32(s.width), s.end)
	if s.sel.Wants != nil {
		if err := s.seekWanted(); err != nil {
			return false, err
		}
	}
	if s.low >= s.end {
		return false, nil
	}
	for _, r := range s.runs {
		if page := r.pageOf(s.low) + batchPages; page < r.pages() {
			s.high = min(s.high, r.firstRanks[page])
		}
	}
	s.Busy = s.high <= s.low
	if s.Busy {
		s.high = s.low + 1
		s.Arrange(1, 0, 0)
		return true, nil
	}
	meters := int(s.high - s.low)
	s.newest = column.Resized(s.newest, meters)
	for meter := 0; s.sel.Newest && meter < meters; meter++ {
		s.newest[meter] = s.sel.From - 1
	}
	for i := range s.runs {
		if s.sel.Newest {
			i = len(s.runs) - 1 - i
		}
		if err := s.read(s.runs[i], &s.cursors[i]); err != nil {
			return false, err
		}
	}
	s.width = min(batchWords*meters/max(len(s.Words), 1)+1, batchMeters)
	s.Arrange(meters, s.sel.From, s.sel.To)
	return true, nil
}

// seekWanted moves the batch on to the next wanted meter, and ends it where a few in a row are not wanted.
func (s *Scan) seekWanted() error {
	const longestGap = 8
	found := false
	for rank := s.low; rank < s.end && (!found || rank < s.high+longestGap && rank < s.low+uint32(s.width)); rank++ {
		id, err := s.scout.at(s.runs[0].Roster, rank)
		if err != nil {
			return err
		}
		if s.skipper.Skips(&s.sel, id) {
			continue
		}
		if s.high = rank + 1; !found {
			s.low, found = rank, true
		}
	}
	if !found {
		s.low, s.high = s.end, s.end
	}
	return nil
}

// read appends a run's rows of the batch's meters.
func (s *Scan) read(r *Run, c *cursor) error {
	if s.sel.Newest && !slices.ContainsFunc(s.newest, func(time int64) bool { return time < r.Last }) {
		return nil
	}
	for index := r.pageOf(s.low); index < r.pages() && r.firstRanks[index] < s.high; index++ {
		if err := c.load(r, index, End); err != nil {
			return err
		}
		for i := range c.page.sections {
			section := &c.page.sections[i]
			if from, to := section.within(s.low, s.high); s.sel.Newest {
				s.takeNewer(section, from, to, r.Last)
			} else {
				section.decode(&s.Batch, from, to, s.low, &s.scratch)
			}
		}
	}
	return nil
}

// takeNewer takes those of some pieces that may hold their meter's newest row, and keeps the last selected row of each. Newer runs
// have been read, and a point that gained fields is whole in the newest that has it.
func (s *Scan) takeNewer(section *section, from, to int, last int64) {
	first := len(s.Pieces)
	for ; from < to; from++ {
		start := from
		for from < to && s.newest[section.ranks[from]-s.low] < last {
			from++
		}
		if start < from {
			section.decode(&s.Batch, start, from, s.low, &s.scratch)
		}
	}
	for i := first; i < len(s.Pieces); i++ {
		p := &s.Pieces[i]
		at := p.At + (p.Rows-1)*uint32(p.Words)
		for at > p.At && p.Time(s.Words[at]) >= s.sel.To {
			at -= uint32(p.Words)
		}
		p.At, p.Rows = at, 1
		if time := p.Time(s.Words[at]); time < s.sel.To {
			s.newest[p.Meter] = max(s.newest[p.Meter], time)
		}
	}
}

// Rows divides the run's rows of some meters into shares parts, and passes the part numbered share to visit, several
// rows at a time and in no order.
func (r *Run) Rows(meters Ranks, skip point.FieldSet, share, shares int, visit func(word.Frame, []uint64) error) (err error) {
	if len(meters) == 0 {
		return nil
	}
	var rows []uint64
	first := r.pageOf(meters[0].low)
	pages, c := r.pageOf(meters[len(meters)-1].high)+1-first, &cursor{scratch: new(scratch)}
	for index := first + pages*share/shares; err == nil && index < first+pages*(share+1)/shares; index++ {
		err = c.load(r, index, End)
		for i := 0; err == nil && i < len(c.page.sections); i++ {
			section := &c.page.sections[i]
			if rows = section.appendRowsOf(rows[:0], meters, skip, c.scratch); len(rows) > 0 {
				err = visit(section.Frame, rows)
			}
		}
	}
	return err
}
