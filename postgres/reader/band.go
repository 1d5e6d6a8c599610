package reader

import (
	"errors"
	"math"
	"slices"
	"strconv"

	"github.com/veltra-grid/wattshed/client"
)

// A filter such as voltage < 207 keeps few points. Each meter's extremes show whether it has any, in either tier, and cost the stores far
// less than its points. So only the meters that pass are fetched.

// A band of a field is where a filter keeps no value. It lies between low and high, either of which may be infinite.
type band struct {
	field     string
	low, high float64
}

// bandsOf returns a filter's bands, each of which a meter must leave.
func bandsOf(f filter) []band {
	var limits []float64
	for _, text := range f.Values {
		limit, err := strconv.ParseFloat(text, 64)
		if err != nil || math.IsNaN(limit) {
			return nil
		}
		limits = append(limits, limit)
	}
	first, last, bottom, top := limits[0], limits[len(limits)-1], math.Inf(-1), math.Inf(1)
	switch f.Test {
	case "<":
		return []band{{f.Name, math.Nextafter(first, bottom), top}}
	case "<=":
		return []band{{f.Name, first, top}}
	case ">":
		return []band{{f.Name, bottom, math.Nextafter(first, top)}}
	case ">=":
		return []band{{f.Name, bottom, first}}
	case "=":
		return []band{{f.Name, first, top}, {f.Name, bottom, first}}
	}
	// It has a limit on each side. If one was NULL, the other stands for both, and every value passes.
	return []band{{f.Name, first, last}}
}

// mayHaveKept reports whether the filters may keep a point of one summary. fields names the run's.
func mayHaveKept(bands []band, fields []string, run *client.Run, row int) bool {
	for _, b := range bands {
		field := run.Summaries[slices.Index(fields, b.field)]
		if leaves := field.Min[row] <= b.low || field.Max[row] >= b.high; !leaves {
			return false
		}
	}
	return true
}

// errEnough ends an answer whose rest is not wanted.
var errEnough = errors.New("the rest of the answer is not wanted")

// sieve has the chosen meters read in order, in one part or more, but may leave out those that stay within a band.
func (s *scan) sieve(chosen choice, read func(choice) error) error {
	const fewMeters = 8
	if len(chosen.bands) == 0 || chosen.isEmpty() || chosen.meters != nil && len(chosen.meters) <= fewMeters {
		return read(chosen)
	}
	for q := range chosen.queries(metersAtOnce) {
		for more := true; more; {
			passed, next, err := s.metersOutside(q, chosen.bands)
			if chosen.meters = passed; err == nil && len(passed) > 0 {
				err = read(chosen)
			}
			if err != nil {
				return err
			}
			q.Start, more = next, next != ""
		}
	}
	return nil
}

// metersOutside returns the first meters that leave all the bands, and where to go on from, if anywhere. It drops the rest of the answer,
// since a router would not wait while they are read.
func (s *scan) metersOutside(q client.Query, bands []band) (meters []string, next string, _ error) {
	q.ByMeter = true
	for _, b := range bands {
		q.Fields = append(q.Fields, b.field)
	}
	runs, err := s.api.AggregateRuns(s.ctx, q)
	if err != nil {
		return nil, "", err
	}
	err = s.each(runs, func(run *client.Run) error {
		if !mayHaveKept(bands, runs.Fields, run, 0) {
			return nil
		}
		if len(meters) == metersAtOnce {
			next = run.Meter
			return errEnough
		}
		meters = append(meters, run.Meter)
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return meters, next, err
}
