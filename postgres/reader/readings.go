package reader

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// The table readings always means the original points. Merged rows come from the stores' summaries wherever those fit the query's
// bounds and steps, and from points elsewhere. A query fails only if it needs a point that is no longer kept.

// coldError says that a summary stands where points were needed.
type coldError struct {
	meter      string
	start, end int64
}

func (e *coldError) Error() string {
	return fmt.Sprintf("the readings of meter %q from %s are kept only as a summary of %v", e.meter, spellNanos(e.start), e.bucket())
}

func (e *coldError) bucket() time.Duration { return time.Duration(e.end - e.start) }

// explainCold turns a coldError into a failure that gives its cause and its cure.
func explainCold(err error, explain func(bucket time.Duration) (cause, cure string)) error {
	cold, isCold := errors.AsType[*coldError](err)
	if !isCold {
		return err
	}
	cause, cure := explain(cold.bucket())
	return &failure{notExact, cause + ", and " + cold.Error(), cure}
}

func (s *scan) readings(chosen choice) error {
	if s.Merged {
		return s.mergedReadings(chosen)
	}
	if s.OnlyLast {
		return s.lastPoints(chosen)
	}
	read := s.points
	if s.First != "" {
		read = s.pointsByTime
	}
	err := read(chosen)
	if !errors.As(err, new(*coldError)) {
		return err
	}
	schema, schemaErr := s.freshSchema(s.ctx)
	if schemaErr != nil {
		return schemaErr
	}
	hotFrom := roundUp(max(0, schema.HotFrom.UnixNano()), schema.ColdBucket)
	if s.AnyRows && !s.out.sentAny {
		// A tool that shows a few rows gets hot ones. The failure follows them, if it reads on.
		if err := s.pointsAmongSummaries(chosen.during(max(chosen.from, hotFrom), chosen.to)); err != nil {
			return err
		}
	}
	return explainCold(err, func(time.Duration) (cause, cure string) {
		return "the query needs single points", fmt.Sprintf("Ask for time >= '%s', or only for count, min, max, sum and avg of fields, "+
			"or read the table summaries.", spellNanos(hotFrom+int64(schema.ColdBucket)))
	})
}

// within returns the part of a run of points that lies in the chosen time. An answer may have more, if it was widened to cold buckets.
func within(chosen choice, run *client.Run) (first, end int) {
	first, _ = slices.BinarySearch(run.Times, chosen.from)
	end, _ = slices.BinarySearch(run.Times, chosen.to)
	return first, end
}

// missedPoints returns a coldError for the last of a run's summaries whose points the query may need, or nil.
func (c *copier) missedPoints(chosen choice, run *client.Run) error {
	for row := len(run.Times) - 1; row >= 0; row-- {
		if mayHaveKept(chosen.bands, c.answered, run, row) {
			return &coldError{run.Meter, run.Times[row], run.Ends[row]}
		}
	}
	return nil
}

// points sends each point as a row. It fails at the first summary that it needs, unless the query wants any few rows and has had some.
// The other points then come first.
func (s *scan) points(chosen choice) error {
	var met error
	c := copier{scan: s}
	c.seen = func(run *client.Run) (first, end int, _ error) {
		if !run.IsSummary() {
			first, end = within(chosen, run)
			return first, end, nil
		}
		if met = cmp.Or(met, c.missedPoints(chosen, run)); s.AnyRows && s.out.sentAny {
			return 0, 0, s.out.flush()
		}
		return 0, 0, met
	}
	err := c.copyPoints(chosen)
	return cmp.Or(err, met)
}

func (c *copier) copyPoints(chosen choice) error {
	return c.sieve(chosen, func(part choice) error { return c.copyAll((*client.Client).ReadingRuns, part, stepping{}) })
}

func (s *scan) pointsAmongSummaries(chosen choice) error {
	s.out.sentAny = true
	if err := s.points(chosen); !errors.As(err, new(*coldError)) {
		return err
	}
	return nil
}

// lastPoints sends each meter's last point in the chosen time.
func (s *scan) lastPoints(chosen choice) error {
	c := copier{
		scan: s,
		opened: func(extent client.Extent) error {
			if extent.To.UnixNano() > chosen.to { // A later point could hide the last.
				return &widenedError{chosen.from, extent.To.UnixNano()}
			}
			return nil
		},
		seen: func(run *client.Run) (first, end int, _ error) {
			if run.IsSummary() {
				return 0, 0, &coldError{run.Meter, run.Times[0], run.Ends[0]}
			}
			first, end = within(chosen, run)
			return first, end, nil
		},
	}
	access, err := s.api.Access(s.ctx)
	if err != nil {
		return err
	}
	// A token that is limited by a label gets no last row of a meter that it has lost, though it may read that meter's earlier points.
	byLabel := len(access.Labels) > 0
	if !byLabel {
		err = c.copyAll((*client.Client).LatestRuns, chosen, stepping{})
	}
	if byLabel || errors.As(err, new(*widenedError)) && !s.out.sentAny {
		err = s.points(chosen)
	}
	return explainCold(err, func(time.Duration) (cause, cure string) {
		return "the query needs each meter's last point", "Read the table latest, or give time a lower bound in hot time."
	})
}

// widenedError says that an answer covers more than was asked, since a bound lies in a cold bucket.
type widenedError struct{ from, to int64 }

func (*widenedError) Error() string {
	return "a bound of the query lies in a bucket that has just gone cold"
}

// aggregate sends the stores' summaries of exactly the chosen time.
func (s *scan) aggregate(chosen choice, steps stepping, grains []grain) error {
	check := stepCheck{grains: grains}
	c := copier{
		scan: s,
		seen: check.wholeRun,
		opened: func(extent client.Extent) error {
			if from, to := extent.From.UnixNano(), extent.To.UnixNano(); from < chosen.from || to > chosen.to {
				return &widenedError{from, to}
			}
			return nil
		},
	}
	return c.copyAll((*client.Client).AggregateRuns, chosen, steps)
}

func (s *scan) mergedReadings(chosen choice) error {
	steps := stepFor(s.Grains, chosen.from, chosen.to)
	err := s.aggregate(chosen, steps, s.Grains)
	if s.out.sentAny {
		return err
	}
	if wide, isWidened := errors.AsType[*widenedError](err); isWidened {
		return s.withCutBuckets(chosen, *wide)
	} else if statusOf(err) != http.StatusBadRequest {
		return err
	}
	// The steps would divide a cold bucket, or are too many for a router's memory. Any other fault comes again.
	return explainCold(s.points(chosen), func(bucket time.Duration) (cause, cure string) {
		if steps.width%bucket == 0 {
			return err.Error(), "Ask for fewer steps or groups, or read the table summaries."
		}
		return fmt.Sprintf("the query needs steps of %v", steps.width),
			fmt.Sprintf("Group by multiples of %v, counted from the Unix epoch, or read the table summaries.", bucket)
	})
}

// withCutBuckets reads the points of each bucket that a bound cuts, which may be kept or may be none, and summaries between them.
func (s *scan) withCutBuckets(chosen choice, wide widenedError) error {
	schema, err := s.recentSchema(s.ctx)
	if err != nil {
		return err
	}
	from, to := chosen.from, chosen.to
	if wide.from < from {
		from = min(to, roundUp(from, schema.ColdBucket))
	}
	if wide.to > to {
		to = max(from, roundDown(to, schema.ColdBucket))
	}
	if from == chosen.from && to == chosen.to {
		return fmt.Errorf("the cluster's cold bucket is no longer %v", schema.ColdBucket)
	}
	fits := fmt.Sprintf("time >= '%s'", spellNanos(wide.from))
	if wide.to < endOfTime {
		fits += fmt.Sprintf(" AND time < '%s'", spellNanos(wide.to))
	}
	for _, edge := range []choice{chosen.during(chosen.from, from), chosen.during(to, chosen.to)} {
		if err := s.points(edge); err != nil {
			return explainCold(err, func(time.Duration) (cause, cure string) {
				return "a bound on time cuts a cold bucket", "Ask for " + fits + ", or read the table summaries."
			})
		}
	}
	// What is left does not overlap those rows, so it may still be read in either way.
	s.out.sentAny = false
	return s.mergedReadings(chosen.during(from, to))
}

// summaries has a row for each meter's bucket, which bounds choose by its start.
func (s *scan) summaries(chosen choice) error {
	schema, err := s.recentSchema(s.ctx)
	if err != nil {
		return err
	}
	bucket := schema.ColdBucket
	chosen = chosen.during(roundUp(chosen.from, bucket), roundUp(chosen.to, bucket))
	if s.Merged && !needsEachTime(s.Grains) {
		// Longer steps must hold whole buckets, in hot time too.
		if widthFor(s.Grains, chosen.from, chosen.to)%bucket == 0 {
			return s.aggregate(chosen, stepFor(s.Grains, chosen.from, chosen.to), s.Grains)
		}
	}
	return s.aggregate(chosen, stepping{width: bucket}, nil)
}

// latest looks back through all of history, unless a filter leaves out the meters that were silent since some time.
func (s *scan) latest(chosen choice) error {
	return (&copier{scan: s}).copyAll((*client.Client).LatestRuns, chosen, stepping{})
}
