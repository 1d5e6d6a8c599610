package block

import (
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// scan is a Reader's cursor. Its buffers go back to a pool when it is closed.
type scan[T Piece] struct {
	shape shape[T]
	*scanState[T]
	prefetched bool
	err        error
}

type scanState[T Piece] struct {
	chunks           chunkScan
	codec            decoder
	decoded, trimmed T
}

var seriesScans, columnsScans, summariesScans sync.Pool

func scanPool[T Piece]() *sync.Pool {
	switch any((*T)(nil)).(type) {
	case *point.Series:
		return &seriesScans
	case *Columns:
		return &columnsScans
	}
	return &summariesScans
}

func newScan[T Piece](r *Reader[T], sel point.Selector) *scan[T] {
	s := &scan[T]{shape: shapeOf[T]()}
	s.scanState, _ = scanPool[T]().Get().(*scanState[T])
	if s.scanState == nil {
		s.scanState = &scanState[T]{}
	}
	s.codec.fields, s.codec.hidden = r.info.Fields, r.columns > r.info.Fields
	f := &r.file
	if sel.Newest && f.lasts.size > 0 && f.info.To <= sel.To {
		f = f.guide(f.lasts)
	}
	s.chunks.start(f, sel, r.ahead)
	return s
}

// Prefetch implements Prefetcher.
func (s *scan[T]) Prefetch() (again bool) {
	if s.err == nil && !s.chunks.done {
		again, s.err = s.chunks.pages.prefetch(s.chunks.file, !s.prefetched)
	}
	s.prefetched = true
	return again
}

// Next implements point.Cursor.
func (s *scan[T]) Next() (*T, error) {
	for s.err == nil && s.scanState != nil {
		var chunk *record
		chunk, s.err = s.chunks.next()
		if chunk == nil {
			break
		}
		var piece *T
		if chunk.key.time < s.chunks.sel.To {
			piece, s.err = s.decode(chunk)
		}
		if piece != nil {
			s.chunks.barren = 0
			return piece, nil
		}
		if s.err == nil && s.chunks.idle() {
			s.chunks.barren = 1
			return asMilestone(&s.decoded, chunk.key.meter, chunk.partition, s.codec.width(&s.chunks.sel)), nil
		}
	}
	return nil, s.err
}

// asMilestone makes a piece say that a cursor has come to a meter, and returns it.
func asMilestone[T Piece](piece *T, meter []byte, partition uint32, fields int) *T {
	shapeOf[T]().reset(piece, meter, partition, fields)
	switch piece := any(piece).(type) {
	case *point.Series:
		piece.Times = append(piece.Times, point.Milestone)
	case *Columns:
		piece.Times = append(piece.Times, point.Milestone)
	case *point.Summaries:
		piece.Times = append(piece.Times, point.Milestone)
	}
	return piece
}

// decode returns the chunk's rows that lie in the selected time, or nil if it has none.
func (s *scan[T]) decode(chunk *record) (*T, error) {
	sel := &s.chunks.sel
	if err := s.shape.read(&s.codec, &s.decoded, chunk, sel); err != nil {
		return nil, s.chunks.damaged(err)
	}
	_, _, times := s.shape.header(&s.decoded)
	if times[0] >= sel.From && times[len(times)-1] < sel.To {
		return &s.decoded, nil
	}
	from, _ := slices.BinarySearch(times, sel.From)
	to, _ := slices.BinarySearch(times, sel.To)
	if from >= to {
		return nil, nil
	}
	s.shape.view(&s.trimmed, &s.decoded, from, to)
	return &s.trimmed, nil
}

// Close implements point.Cursor.
func (s *scan[T]) Close() {
	if s.scanState != nil {
		s.chunks.pages.release()
		s.chunks.parser.reset(nil)
		s.chunks.peek.reset(nil)
		s.chunks.file, s.chunks.pages.walk.search.held, s.chunks.pages.walk.search.leaf = nil, nil, nil
		s.chunks.pages.walk.search.parser.reset(nil)
		scanPool[T]().Put(s.scanState)
		s.scanState = nil
	}
}

// Each calls visit with every piece of the cursor until one fails, and closes the cursor.
func Each[T any](cursor point.Cursor[T], visit func(piece *T) error) error {
	defer cursor.Close()
	for {
		piece, err := cursor.Next()
		if piece == nil || err != nil {
			return err
		}
		if err := visit(piece); err != nil {
			return err
		}
	}
}
