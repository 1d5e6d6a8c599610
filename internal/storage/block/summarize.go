package block

import (
	"bytes"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// SummarizeParts turns raw points into the parts of each meter's epoch-aligned buckets, which must be whole milliseconds.
// Closing the result closes the source.
func SummarizeParts(source point.Cursor[point.Series], bucket int64) point.Cursor[point.Summaries] {
	return &summarizer{source: source, bucket: bucket, parted: true}
}

type summarizer struct {
	source point.Cursor[point.Series]
	bucket int64
	parted bool
	piece  *point.Series // the source's current piece, if it has rows from index taken on
	taken  int
	ended  bool
	totals []Total
	// cutFor holds the fields for whose zeros the current Rest has been cut.
	cutFor point.FieldSet
	out    point.Summaries
}

// Next implements point.Cursor.
func (s *summarizer) Next() (*point.Summaries, error) {
	if err := s.fill(); s.piece == nil {
		return nil, err
	}
	summariesShape{}.reset(&s.out, s.piece.Meter, 0, len(s.piece.Values))
	s.totals = column.Resized(s.totals, len(s.piece.Values))
	mostParts := 2 + len(s.totals)
	for s.sameMeter() && len(s.out.Times)+mostParts <= column.MaxRows {
		if err := s.addBucket(point.AlignDown(s.piece.Times[s.taken], s.bucket)); err != nil {
			return nil, err
		}
	}
	return &s.out, nil
}

// addBucket consumes the points of the bucket that begins at start, and appends its rows.
func (s *summarizer) addBucket(start int64) error {
	if !s.parted {
		return s.addRow(start, start, s.bucket)
	}
	s.cutFor = 0
	if s.within(start, 1) {
		if err := s.addRow(start+int64(Edge), start, 1); err != nil {
			return err
		}
	}
	part := firstPiece
	for ; s.within(start, s.bucket); part++ {
		if err := s.addRow(start+int64(part), start, s.bucket); err != nil {
			return err
		}
	}
	if last := len(s.out.Times) - 1; part == firstPiece+1 {
		s.out.Times[last] = start + int64(Rest)
	} else if part > firstPiece {
		s.out.Times[last] = start + int64(lastPiece)
	}
	return nil
}

// within reports whether the meter's next point lies within width of start.
func (s *summarizer) within(start, width int64) bool {
	return s.sameMeter() && s.piece.Times[s.taken]-start < width
}

func (s *summarizer) sameMeter() bool {
	return s.piece != nil && bytes.Equal(s.piece.Meter, s.out.Meter)
}

func (s *summarizer) fill() (err error) {
	if s.piece == nil && !s.ended {
		s.piece, err = s.source.Next()
		s.taken, s.ended = 0, s.piece == nil && err == nil
	}
	return err
}

// addRow consumes the points within width of start, which may span pieces, and gives their row the time at. It
// stops early where a Rest must be cut.
func (s *summarizer) addRow(at, start, width int64) error {
	count := 0
	clear(s.totals)
	for s.within(start, width) {
		times, to := s.piece.Times, s.taken
		for to < len(times) && times[to]-start < width {
			to++
		}
		if s.parted {
			to = s.stopAtZeros(to)
		}
		if to == s.taken {
			break
		}
		for f := range s.totals {
			s.totals[f].Add(s.piece.Values[f][s.taken:to])
		}
		count += to - s.taken
		s.taken = to
		if to == len(times) {
			s.piece = nil
		}
		if err := s.fill(); err != nil {
			return err
		}
	}
	s.out.Times, s.out.Counts = append(s.out.Times, at), append(s.out.Counts, int64(count))
	for f := range s.totals {
		s.totals[f].AppendTo(&s.out.Fields[f])
	}
	return nil
}

// stopAtZeros returns up to which index, at most to, points can be added with no zero taking the other zero's place as an
// extreme. It returns the index of the next point if the row must be cut there.
func (s *summarizer) stopAtZeros(to int) int {
	for f := range s.totals {
		total, values := &s.totals[f], s.piece.Values[f][s.taken:to]
		if s.cutFor.Has(f) || total.max != point.NegativeZero && !slices.Contains(values, point.NegativeZero) {
			continue
		}
		// Whether a zero changes an extreme depends on all that comes before it, so it must be the first of a run.
		if i := slices.IndexFunc(values[1:], point.Value.IsZero); i >= 0 {
			to = s.taken + 1 + i
		}
		if !values[0].IsZero() {
			continue
		}
		if _, least, greatest, _ := total.Result(); values[0] == point.NegativeZero && least == point.Zero || values[0] == point.Zero && greatest == point.NegativeZero {
			s.cutFor = s.cutFor.With(f)
			return s.taken
		}
	}
	return to
}

// Close implements point.Cursor.
func (s *summarizer) Close() { s.source.Close() }
