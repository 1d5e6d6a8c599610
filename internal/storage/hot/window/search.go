package window

import (
	"math"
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
	recall   run.Recall // its ranks go by the numbers of the table that has the identity
	identity uint64
	rows     word.Batch
	blocks   []blockSearch
	chunks   []*recalledChunks // by the same numbers
	packer   word.Packer
}

// blockSearch is one pass over the meters that are wanted of an early block.
type blockSearch struct {
	*Block
	side
	err error
}

// follow turns to the files and the table of some contents.
func (s *searcher) follow(c *contents) {
	if !slices.Equal(s.runs, c.runs) {
		s.runs = c.runs
		s.finder.Reset()
	}
	if t := c.live().table; t.identity != s.identity {
		s.recall.RankCache, s.identity = run.RankCache{Number: t.Number}, t.identity
		s.dropChunks(func(*recalledChunks) bool { return true })
	}
	s.early, s.finder.Recall = c.early, &s.recall
}

// probe looks for at most run.MaxProbes points in what has been recalled of the files. The latest run that has a point has all of it.
func (s *searcher) probe(c *contents, probes []*run.Probe, overlapBelow int64) {
	oldest, newest := int64(math.MaxInt64), int64(0)
	for _, p := range probes {
		oldest, newest = min(oldest, p.From), max(newest, p.From)
	}
	for _, b := range c.blocks {
		chunks := s.chunksOf(b)
		chunks.touch(probes)
		for _, p := range probes {
			if p.IsOpen() && b.overlaps(p.From, p.To) {
				chunks.look(p)
				p.Unknown = p.Unknown || p.From < overlapBelow // A run may then have a later row.
			}
		}
	}
	var buffer [run.MaxProbes]*run.Probe
	for _, r := range slices.Backward(s.runs) {
		if !r.Overlaps(oldest, newest+1) {
			continue
		}
		open := buffer[:0]
		for _, p := range probes {
			if p.IsOpen() && s.mayHold(r, p.From) {
				open = append(open, p)
			}
		}
		if len(open) > 0 {
			s.recall.Look(r.Run, open)
		}
	}
}

// begin prepares to find some points, which are in order of meter and time. End must follow.
func (s *searcher) begin(c *contents, wanted []run.Want) {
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
// below overlapBelow. The layout is one that suits such points.
func (s *searcher) find(stored *row, w *run.Want, overlapBelow int64, layout *word.Layout) error {
	id, time := w.ID, w.From
	for i := range s.blocks {
		b := &s.blocks[i]
		if err := b.find(stored, id, time); err != nil {
			return err
		}
		if b.overlaps(time, time+1) && b.piece != nil && string(b.piece.Meter) == string(id) {
			s.recallChunk(b, w.Number, layout)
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
