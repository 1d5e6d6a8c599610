package run

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// Finder reads single meters from runs. The zero Finder is ready for use, by one task at a time.
type Finder struct {
	// Recall may be nil. Otherwise it learns from the Finder's look-ups, and every meter must be chosen by a Want, whose Number
	// stands for that meter alone.
	Recall *Recall

	id      []byte
	number  uint32
	hash    uint64
	ranks   []ranked
	roster  rosterCursor
	rosters []*Roster // those that BeginRanks has dealt with
	missed  bool      // a read that was begun has missed the page cache
	runs    []*Run    // those that the first cursors are kept for
	cursors []*cursor // each is large, and outlives a Reset
	plan    plan
	shared  cursor // for the pages that the plan has read
	scratch scratch
}

type ranked struct {
	roster *Roster
	rank   uint32 // End if the meter is not there
}

// Reset forgets the files that were read. Until then the Finder keeps a page of each run, since
// a list of meters tends to have neighbours in it.
func (f *Finder) Reset() {
	for _, c := range f.cursors[:len(f.runs)] {
		c.forget()
	}
	f.shared.forget()
	clear(f.plan.open)
	clear(f.plan.missed)
	f.roster.pages.wait = nil
	clear(f.runs)
	clear(f.ranks[:cap(f.ranks)])
	f.runs, f.ranks, f.roster.roster, f.roster.pages.file = f.runs[:0], f.ranks[:0], nil, nil
}

func (f *Finder) cursorFor(r *Run) *cursor {
	i := slices.Index(f.runs, r)
	if i < 0 {
		i, f.runs = len(f.runs), append(f.runs, r)
	}
	if i == len(f.cursors) {
		f.cursors = append(f.cursors, &cursor{scratch: &f.scratch})
	}
	return f.cursors[i]
}

// Choose names the meter that Collect reads.
func (f *Finder) Choose(id []byte) {
	if string(id) != string(f.id) {
		f.id, f.hash, f.ranks = append(f.id[:0], id...), xxhash.Sum64(id), f.ranks[:0]
	}
}

// ChooseWanted is Choose for the meter of a Want.
func (f *Finder) ChooseWanted(w *Want) {
	f.Choose(w.ID)
	f.number = w.Number
}

func (f *Finder) cache() *RankCache {
	if f.Recall == nil {
		return nil
	}
	return &f.Recall.RankCache
}

func (f *Finder) rankIn(roster *Roster) (uint32, error) {
	for _, known := range f.ranks {
		if known.roster == roster {
			return known.rank, nil
		}
	}
	if rank, known := f.cache().of(roster).get(f.number); known {
		return rank, nil
	}
	if !roster.keys.Admits(f.hash) {
		return End, nil
	}
	rank, found, err := f.roster.seek(roster, f.id)
	if err != nil {
		return End, err
	}
	if !found {
		rank = End
	}
	f.cache().learn(roster, f.number, rank, &f.roster)
	f.ranks = append(f.ranks, ranked{roster, rank})
	return rank, nil
}

// rankFor returns the chosen meter's rank in a run that may have rows of it in [from, to), and otherwise End.
func (f *Finder) rankFor(r *Run, from, to int64) (uint32, error) {
	if !r.Overlaps(from, to) {
		return End, nil
	}
	rank, err := f.rankIn(r.Roster)
	if rank == End || !r.keys.Admits(uint64(rank)) {
		return End, err
	}
	return rank, nil
}

// Collect adds the chosen meter's rows in the selector's time to dst, as its meter 0. With Newest it may leave out all but the last. It stops after
// about a thousand, and returns the time below which it has left out none.
func (f *Finder) Collect(dst *word.Batch, r *Run, sel *point.Selector) (until int64, err error) {
	f.roster.pages.wait = sel.Wait
	rank, err := f.rankFor(r, sel.From, sel.To)
	if rank == End {
		return sel.To, err
	}
	c := f.cursorFor(r)
	c.pages.wait, c.whole = sel.Wait, f.Recall != nil
	until, err = c.collect(dst, r, rank, sel)
	f.Recall.noteLookUp(c)
	return until, err
}
