package run

import (
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/point"
)

// cursor stands on one row of a run.
type cursor struct {
	run       *Run
	pages     pageReader
	index, at int    // of the page, and of the row in it
	rank      uint32 // of the row; End after the last
	ranks     [pageRows]uint32
	decoded   Rows // some rows of the page
	first     int  // the row of the page at which they start
	page      page
}

// load moves to the first row of a page, or to the end.
func (c *cursor) load(index int) error {
	c.index, c.at, c.rank = index, 0, End
	c.decoded.width, c.decoded.count, c.first = valueCells+c.run.fields, 0, 0
	if index == c.run.pages() {
		return nil
	}
	data, err := c.pages.read(&c.run.file, index)
	if err != nil {
		return err
	}
	if !c.page.parse(data, c.run.fields) {
		return c.run.corrupt(c.run.starts[index], "a page makes no sense")
	}
	c.page.decodeRanks(&c.ranks, c.run.firstRanks[index])
	c.rank = c.ranks[0]
	return nil
}

// decode decodes the rows from the present one up to end.
func (c *cursor) decode(end int) {
	c.decoded.Reset()
	c.first = c.at
	c.page.decode(&c.decoded, c.at, end)
}

// moveTo moves to a row of the page, or past its last to the next page.
func (c *cursor) moveTo(row int) error {
	if row == c.page.rows {
		return c.load(c.index + 1)
	}
	c.at, c.rank = row, c.ranks[row]
	return nil
}

// seek moves to the first row of a run whose rank is not below the given one. It may pass over rows of that
// rank stamped below from.
func (c *cursor) seek(r *Run, rank uint32, from int64) (err error) {
	c.run = r
	first, _ := slices.BinarySearch(r.firstRanks, rank)
	if first+1 < r.pages() && r.firstRanks[first+1] == rank { // a very busy meter, with pages to itself
		end, _ := slices.BinarySearch(r.firstRanks, rank+1)
		first += sort.Search(end-first, func(i int) bool {
			if err == nil {
				err = c.load(first + i)
			}
			if err == nil {
				c.decode(1)
			}
			return err != nil || c.decoded.time(0) > from
		})
	}
	if err == nil {
		err = c.load(max(first-1, 0))
	}
	if err != nil {
		return err
	}
	row, _ := slices.BinarySearch(c.ranks[:c.page.rows], rank)
	return c.moveTo(row)
}

// take appends the meter's rows in [from, to) to dst. In a scan it decodes ahead, and ends on the next meter.
// Otherwise it does no more than it must, and ends anywhere.
func (c *cursor) take(dst *Rows, from, to int64, scan bool) error {
	for rank := c.rank; c.rank == rank; {
		end := c.at + 1
		for end < c.page.rows && c.ranks[end] == rank {
			end++
		}
		if !scan {
			c.decode(end)
		} else if end > c.first+c.decoded.Len() {
			c.decode(c.page.rows)
		}
		low, high := c.at-c.first, end-c.first
		for low < high && c.decoded.time(low) < from {
			low++
		}
		for low < high && c.decoded.time(high-1) >= to {
			high--
		}
		dst.Append(&c.decoded, low, high)
		if !scan && high < end-c.first {
			return nil
		}
		if err := c.moveTo(end); err != nil {
			return err
		}
	}
	return nil
}

// Finder reads single meters from runs. The zero Finder is ready for use, by one task at a time.
type Finder struct {
	id     []byte
	hash   uint64
	ranks  []ranked
	roster rosterCursor
	cursor cursor
}

type ranked struct {
	roster *Roster
	rank   uint32 // End if the meter is not there
}

// Choose names the meter that Collect reads. The id must stay unchanged until the next call.
func (f *Finder) Choose(id []byte) { f.id, f.hash, f.ranks = id, xxhash.Sum64(id), f.ranks[:0] }

func (f *Finder) rankIn(roster *Roster) (uint32, error) {
	for _, known := range f.ranks {
		if known.roster == roster {
			return known.rank, nil
		}
	}
	if !roster.keys.admits(f.hash) {
		return End, nil
	}
	rank, found, err := f.roster.seek(roster, f.id)
	if !found {
		rank = End
	}
	f.ranks = append(f.ranks, ranked{roster, rank})
	return rank, err
}

// Collect appends the chosen meter's rows in [from, to) to dst.
func (f *Finder) Collect(dst *Rows, r *Run, from, to int64) error {
	if !r.Overlaps(from, to) {
		return nil
	}
	rank, err := f.rankIn(r.Roster)
	if err != nil || rank == End || !r.keys.admits(uint64(rank)) {
		return err
	}
	if err := f.cursor.seek(r, rank, from); err != nil || f.cursor.rank != rank {
		return err
	}
	return f.cursor.take(dst, from, to, false)
}

// Scan reads a range of meters from runs that share a roster.
type Scan struct {
	runs    []*Run
	sel     point.Selector
	roster  rosterCursor
	cursors []cursor
	ranks   []uint32 // the cursors' ranks, side by side since each meter looks at them all
	rank    uint32
}

// NewScan returns a Scan of the selector's Keys and times. There must be at least one run.
func NewScan(runs []*Run, sel point.Selector) *Scan { return &Scan{runs: runs, sel: sel} }

func (s *Scan) start() error {
	rank, _, err := s.roster.seek(s.runs[0].Roster, []byte(s.sel.Keys.Start))
	s.cursors, s.ranks = make([]cursor, len(s.runs)), make([]uint32, len(s.runs))
	for i := 0; i < len(s.runs) && err == nil; i++ {
		err = s.cursors[i].seek(s.runs[i], rank, s.sel.From)
		s.ranks[i] = s.cursors[i].rank
	}
	return err
}

// Next returns the next meter, or nil at the end. Collect must be called before the next call.
func (s *Scan) Next() ([]byte, error) {
	if s.cursors == nil {
		if err := s.start(); err != nil {
			return nil, err
		}
	}
	roster := s.runs[0].Roster
	if s.rank = slices.Min(s.ranks); s.rank == End {
		return nil, nil
	} else if s.rank >= roster.count {
		return nil, s.runs[slices.Index(s.ranks, s.rank)].corrupt(0, "a meter is not in the roster")
	}
	id, err := s.roster.at(roster, s.rank)
	if end := s.sel.Keys.End; err != nil || end != "" && string(id) >= end {
		return nil, err
	}
	return id, nil
}

// Collect appends the rows of the meter that Next returned to dst.
func (s *Scan) Collect(dst *Rows) error {
	for i, rank := range s.ranks {
		if rank == s.rank {
			c := &s.cursors[i]
			if err := c.take(dst, s.sel.From, s.sel.To, true); err != nil {
				return err
			}
			s.ranks[i] = c.rank
		}
	}
	return nil
}
