package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
)

// rowSink is the sink of an import. It gives each point to take as a row, with the cluster's numbers for its fields.
type rowSink struct {
	take    importer.Row
	invalid func(line int, cause error)
	// failure returns why take can keep no more rows, or nil.
	failure func() error
	// input is the part of a tag that the rows of the present input share.
	input int
	// chosen are the fields that the readers look for, in the cluster's order.
	chosen []string

	rows    int64
	counted atomic.Int64 // follows rows

	// Line protocol is read some lines at a time. These are the lines that wait, with their numbers.
	lines   importer.Lines
	text    []byte
	numbers []int

	meter  []byte
	values []point.Value
}

var errTimeOutOfRange = errors.New("the time is outside the years 1678 to 2262")

// A timestamp that is read in too fine a unit falls before endOf1970.
const endOf1970 = int64(365 * 24 * time.Hour)

var errCoarserUnit = errors.New("the time is in 1970, so the timestamp seems to count a larger unit; give that with --precision")

func (s *rowSink) add(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int) {
	if time == math.MaxInt64 {
		s.invalid(line, errTimeOutOfRange)
		return
	}
	if s.rows++; s.rows%4096 == 0 {
		s.counted.Store(s.rows)
	}
	s.take(meter, time, fields, values, s.input|line)
}

// AddPlain is a csvimport.PlainRow.
func (s *rowSink) AddPlain(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int) {
	if all := s.lines.Settings.Fields; len(s.chosen) < len(all) {
		chosen := fields
		fields = 0
		for field := range chosen.All() {
			fields = fields.With(slices.Index(all, s.chosen[field]))
		}
	}
	s.add(meter, time, fields, values, line)
}

// Add implements sink. The point's values are in the order of the chosen fields.
func (s *rowSink) Add(p client.Point, line int) error {
	switch {
	case len(p.Meter) > point.MaxMeterLen || !utf8.ValidString(p.Meter):
		s.invalid(line, fmt.Errorf("the meter id %.40q is not UTF-8 of at most %d bytes", p.Meter, point.MaxMeterLen))
	case !time.Unix(0, p.Time.UnixNano()).Equal(p.Time):
		s.invalid(line, errTimeOutOfRange)
	default:
		var fields point.FieldSet
		s.meter, s.values = append(s.meter[:0], p.Meter...), s.values[:0]
		for _, v := range p.Values {
			fields, s.values = fields.With(slices.Index(s.lines.Settings.Fields, v.Field)), append(s.values, point.FromFloat(v.Value))
		}
		s.add(s.meter, p.Time.UnixNano(), fields, s.values, line)
	}
	return s.failure()
}

// AddLine implements sink.
func (s *rowSink) AddLine(text []byte, line int) error {
	if s.text, s.numbers = append(append(s.text, text...), '\n'), append(s.numbers, line); len(s.text) < textChunkBytes {
		return nil
	}
	return s.Close()
}

// Close implements sink. More may be added afterwards.
func (s *rowSink) Close() error {
	s.lines.Read(s.text, func(meter []byte, time int64, fields point.FieldSet, values []point.Value, line int) {
		if time > 0 && time < endOf1970 {
			s.invalid(s.numbers[line-1], errCoarserUnit)
			return
		}
		s.add(meter, time, fields, values, s.numbers[line-1])
	}, func(line int, cause func() string) { s.invalid(s.numbers[line-1], errors.New(cause())) })
	s.text, s.numbers = s.text[:0], s.numbers[:0]
	return s.failure()
}
