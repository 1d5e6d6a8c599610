package window

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// searcher finds single points in runs and early blocks. It keeps a page of each run for as long as the runs stay the same.
type searcher struct {
	runs     []*runFile
	early    int64
	finder   run.Finder
	ranks    run.RankCache // by the numbers of the table that has the identity
	identity uint64
	rows     word.Batch
	blocks   []blockSearch
}

// blockSearch is one pass over the meters that are wanted of an early block.
type blockSearch struct {
	*Block
	side
	err error
}

// begin prepares to find some points, which are in order of meter and time. End must follow.
func (s *searcher) begin(c *contents, wanted []run.Want) {
	if !slices.Equal(s.runs, c.runs) {
		s.runs = c.runs
		s.finder.Reset()
	}
	if identity := c.live().table.identity; identity != s.identity {
		s.ranks, s.identity = run.RankCache{}, identity
	}
	s.early, s.finder.Cache = c.early, &s.ranks
	for _, b := range c.blocks {
		sel := point.Selector{From: b.Info().From, To: b.Info().To}
		for _, w := range wanted {
			if id, n := w.ID, len(sel.Meters); b.overlaps(w.From, w.To) && (n == 0 || sel.Meters[n-1] != string(id)) {
				sel.Meters = append(sel.Meters, string(id))
			}
		}
		if len(sel.Meters) > 0 {
			s.blocks = append(s.blocks, blockSearch{Block: b, side: side{cursor: b.Scan(sel)}})
		}
	}
}

// readAhead begins the reads of runs for the points that are next.
func (s *searcher) readAhead(wanted []run.Want) {
	var runs []*run.Run
	for _, r := range s.runs {
		if slices.ContainsFunc(wanted, func(w run.Want) bool { return s.mayHold(r, w.From) }) {
			runs = append(runs, r.Run)
		}
	}
	s.finder.BeginRanks(runs, wanted)
	s.finder.BeginRows(runs, wanted)
}

// mayHold reports whether a run may have a point with a time that no early block has.
func (s *searcher) mayHold(r *runFile, time int64) bool {
	return r.Overlaps(time, time+1) && (time < r.lateBelow || time >= s.early)
}

func (s *searcher) end() {
	for _, b := range s.blocks {
		b.cursor.Close()
	}
	clear(s.blocks)
	s.blocks = s.blocks[:0]
}

// find sets stored, which must be empty, to what the files have of a point. A run can have a later row than a block only
// below overlapBelow.
func (s *searcher) find(stored *row, w *run.Want, overlapBelow int64) error {
	id, time := w.ID, w.From
	for i := range s.blocks {
		if err := s.blocks[i].find(stored, id, time); err != nil {
			return err
		}
	}
	if stored.found && time >= overlapBelow {
		return nil
	}
	s.finder.ChooseWanted(w)
	sel := point.Selector{From: time, To: time + 1}
	for _, r := range slices.Backward(s.runs) {
		if !s.mayHold(r, time) {
			continue
		}
		s.rows.Reset()
		if _, err := s.finder.Collect(&s.rows, r.Run, &sel); err != nil {
			return err
		}
		if len(s.rows.Pieces) > 0 {
			stored.found, stored.partition = true, s.rows.Join(&stored.Sparse, word.Row{})
			return nil
		}
	}
	return nil
}

func (b *blockSearch) find(stored *row, id []byte, time int64) error {
	if !b.overlaps(time, time+1) {
		return nil
	}
	for b.err == nil {
		b.err = b.fill()
		if b.piece == nil || string(b.piece.Meter) > string(id) {
			break
		}
		at, found := slices.BinarySearch(b.piece.Times, time)
		if string(b.piece.Meter) < string(id) || at == len(b.piece.Times) {
			b.taken = len(b.piece.Times)
			continue
		}
		if found {
			stored.found, stored.partition = true, b.piece.Partition
			for field, values := range b.piece.Values {
				stored.Set(field, values[at])
			}
		}
		break
	}
	return b.err
}
