package run

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Finder reads single meters from runs. The zero Finder is ready for use, by one task at a time.
type Finder struct {
	id      []byte
	hash    uint64
	ranks   []ranked
	roster  rosterCursor
	several bool
	runs    []*Run    // those that the first cursors are kept for
	cursors []*cursor // each is large, and outlives a Reset
	scratch scratch
}

type ranked struct {
	roster *Roster
	rank   uint32 // End if the meter is not there
}

// Reset forgets the files that were read. If several meters are to come, the Finder then keeps a page of each run,
// since a list of meters tends to have neighbours in it.
func (f *Finder) Reset(several bool) {
	for _, c := range f.cursors[:len(f.runs)] {
		c.run, c.pages.file = nil, nil
	}
	clear(f.runs)
	clear(f.ranks[:cap(f.ranks)])
	f.several, f.runs, f.roster.roster, f.roster.pages.file = several, f.runs[:0], nil, nil
}

func (f *Finder) cursorFor(r *Run) *cursor {
	if !f.several {
		f.runs = append(f.runs[:0], r)
	}
	i := slices.Index(f.runs, r)
	if i < 0 {
		i, f.runs = len(f.runs), append(f.runs, r)
	}
	if i == len(f.cursors) {
		f.cursors = append(f.cursors, &cursor{scratch: &f.scratch})
	}
	return f.cursors[i]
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
	c := f.cursorFor(r)
	if err := c.seek(r, rank, from); err != nil || c.rank != rank {
		return err
	}
	return c.take(dst, from, to, true)
}

// Scan reads a range of meters from runs that share a roster.
type Scan struct {
	runs    []*Run
	sel     point.Selector
	roster  rosterCursor
	cursors []cursor
	ranks   []uint32 // the cursors' ranks, side by side since each meter looks at them all
	rank    uint32
	scratch scratch
}

// NewScan returns a Scan of the selector's Keys and times. There must be at least one run, and the oldest come first.
func NewScan(runs []*Run, sel point.Selector) *Scan { return &Scan{runs: runs, sel: sel} }

func (s *Scan) start() error {
	rank, _, err := s.roster.seek(s.runs[0].Roster, []byte(s.sel.Keys.Start))
	s.cursors, s.ranks = make([]cursor, len(s.runs)), make([]uint32, len(s.runs))
	for i := 0; i < len(s.runs) && err == nil; i++ {
		s.cursors[i].scratch = &s.scratch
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
	for i := range s.ranks {
		if s.sel.Newest {
			i = len(s.ranks) - 1 - i
		}
		if s.ranks[i] == s.rank {
			c := &s.cursors[i]
			if err := c.take(dst, dst.WantedFrom(&s.sel), s.sel.To, false); err != nil {
				return err
			}
			s.ranks[i] = c.rank
		}
	}
	return nil
}
