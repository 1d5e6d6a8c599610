package block

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Summarize turns raw points into one summary for each meter and epoch-aligned bucket that has any.
// Closing the result closes the source.
func Summarize(source point.Cursor[point.Series], bucket int64) point.Cursor[point.Summaries] {
	return &summarizer{source: source, bucket: bucket}
}

type summarizer struct {
	source point.Cursor[point.Series]
	bucket int64
	piece  *point.Series // the source's current piece, if it has rows from index taken on
	taken  int
	ended  bool
	totals []Total
	out    point.Summaries
}

// Next implements point.Cursor.
func (s *summarizer) Next() (*point.Summaries, error) {
	if err := s.fill(); s.piece == nil {
		return nil, err
	}
	summariesShape{}.reset(&s.out, s.piece.Meter, 0, len(s.piece.Values))
	s.totals = column.Resized(s.totals, len(s.piece.Values))
	for s.sameMeter() && len(s.out.Times) < column.MaxRows {
		if err := s.addBucket(); err != nil {
			return nil, err
		}
	}
	return &s.out, nil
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

// addBucket consumes the points of one bucket, which may span pieces.
func (s *summarizer) addBucket() error {
	start, count := point.AlignDown(s.piece.Times[s.taken], s.bucket), 0
	clear(s.totals)
	for s.sameMeter() && s.piece.Times[s.taken]-start < s.bucket {
		times, to := s.piece.Times, s.taken
		for to < len(times) && times[to]-start < s.bucket {
			to++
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
	s.out.Times, s.out.Counts = append(s.out.Times, start), append(s.out.Counts, int64(count))
	for f := range s.totals {
		s.totals[f].AppendTo(&s.out.Fields[f])
	}
	return nil
}

// Close implements point.Cursor.
func (s *summarizer) Close() { s.source.Close() }
