package window

import (
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/run"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/word"
)

// searcher finds single points in runs and early blocks. It keeps a page of each run for as long as the runs stay the same.
type searcher struct {
	runs   []*runFile
	early  int64
	finder run.Finder
	rows   word.Batch
	blocks []blockSearch
}

// blockSearch is one pass over the meters that are wanted of an early block.
type blockSearch struct {
	*Block
	side
	err error
}

// begin prepares to find some points, which are in order of meter and time. End must follow.
func (s *searcher) begin(c *contents, wanted iter.Seq2[[]byte, int64]) {
	if !slices.Equal(s.runs, c.runs) {
		s.runs = c.runs
		s.finder.Reset(true)
	}
	s.early = c.early
	for _, b := range c.blocks {
		sel := point.Selector{From: b.Info().From, To: b.Info().To}
		for id, time := range wanted {
			if n := len(sel.Meters); b.overlaps(time, time+1) && (n == 0 || sel.Meters[n-1] != string(id)) {
				sel.Meters = append(sel.Meters, string(id))
			}
		}
		if len(sel.Meters) > 0 {
			s.blocks = append(s.blocks, blockSearch{Block: b, side: side{cursor: b.Scan(sel)}})
		}
	}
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
func (s *searcher) find(stored *row, id []byte, time, overlapBelow int64) error {
	for i := range s.blocks {
		if err := s.blocks[i].find(stored, id, time); err != nil {
			return err
		}
	}
	if stored.found && time >= overlapBelow {
		return nil
	}
	s.finder.Choose(id)
	sel := point.Selector{From: time, To: time + 1}
	for _, r := range slices.Backward(s.runs) {
		if !r.Overlaps(sel.From, sel.To) || r.lateBelow <= time && time < s.early {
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
