// Package blocktest has a plain reference for summaries, and stores them as earlier releases did. Only tests use it.
package blocktest

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// Summarize gives each bucket of some points Whole, as clusters stored it before format 2. Closing the result closes the source.
func Summarize(source point.Cursor[point.Series], bucket int64) point.Cursor[point.Summaries] {
	return &summarizer{source: source, bucket: bucket}
}

// SummarizeParts is Summarize, but gives each bucket as its Edge and its Rest, as format 2 did.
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
	totals []block.Total
	out    point.Summaries
}

// Next implements point.Cursor.
func (s *summarizer) Next() (*point.Summaries, error) {
	if err := s.fill(); s.piece == nil {
		return nil, err
	}
	s.out = point.Summaries{Meter: bytes.Clone(s.piece.Meter), Fields: make([]point.FieldSummaries, len(s.piece.Values))}
	s.totals = column.Resized(s.totals, len(s.piece.Values))
	const mostParts = 2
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
	if s.within(start, 1) {
		if err := s.addRow(start+int64(block.Edge), start, 1); err != nil {
			return err
		}
	}
	if s.within(start, s.bucket) {
		return s.addRow(start+int64(block.Rest), start, s.bucket)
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

// addRow consumes the points within width of start, which may span pieces, and gives their row the time at.
func (s *summarizer) addRow(at, start, width int64) error {
	count := 0
	clear(s.totals)
	for s.within(start, width) {
		times, to := s.piece.Times, s.taken
		for to < len(times) && times[to]-start < width {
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
	s.out.Times, s.out.Counts = append(s.out.Times, at), append(s.out.Counts, int64(count))
	for f := range s.totals {
		s.totals[f].AppendTo(&s.out.Fields[f])
	}
	return nil
}

// Close implements point.Cursor.
func (s *summarizer) Close() { s.source.Close() }
