package importer

import (
	"cmp"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A piece may have to be sent again after its hot time has gone cold. A summary cannot show that it has a given point, so the second
// attempt could refuse what the first one stored. Only the sender has both answers. So it is told which rows are accepted, and leaves
// those out.

// Rows is the first and the last of some rows of a request, counted from 1.
type Rows = [2]int

// appendRows adds later rows to a list.
func appendRows(list []Rows, next Rows) []Rows {
	if last := len(list) - 1; last >= 0 && list[last][1]+1 == next[0] {
		list[last][1] = next[1]
		return list
	}
	return append(list, next)
}

// An acceptedRun is some points of one meter that are durable. It may refer to the request.
type acceptedRun struct {
	rows  Rows
	meter []byte
	times point.Span
}

// acceptedRuns returns those of the answered calls, in order.
func (d *dealer) acceptedRuns() (runs []acceptedRun, err error) {
	for _, c := range d.calls {
		if c.err == nil && c.answer.Staged < int64(c.points) && err == nil {
			runs, err = d.appendAccepted(runs, c)
		}
	}
	slices.SortFunc(runs, func(a, b acceptedRun) int { return cmp.Compare(a.rows[0], b.rows[0]) })
	return runs, err
}

func (d *dealer) appendAccepted(runs []acceptedRun, c *call) ([]acceptedRun, error) {
	firstRows, passed := c.firstRows, 0
	err := strip.Each(c.strips, func(s *strip.Strip) error {
		first, outcomes := firstRows[0], c.answer.Outcomes[min(passed, len(c.answer.Outcomes)):]
		firstRows, passed = firstRows[1:], passed+s.Points()
		switch {
		case s.Last < c.answer.ColdBelow:
			return nil
		case s.First >= c.answer.ColdBelow && len(outcomes) == 0:
			runs = append(runs, acceptedRun{Rows{first, first + s.Points() - 1}, s.Meter, point.Span{From: s.First, To: s.Last + 1}})
			return nil
		}
		err := d.codec.Decode(s, &d.points)
		inRun := false
		for i, time := range d.points.Times {
			accepted := err == nil && time >= c.answer.ColdBelow && (len(outcomes) == 0 || point.Outcome(outcomes[i]).Accepted())
			if accepted && !inRun {
				runs = append(runs, acceptedRun{Rows{first + i}, s.Meter, point.Span{From: time}})
			}
			if inRun = accepted; inRun {
				runs[len(runs)-1].rows[1], runs[len(runs)-1].times.To = first+i, time+1
			}
		}
		return err
	})
	return runs, err
}

// indexOf returns what finds the points of some runs.
func indexOf(runs []acceptedRun) strip.Index {
	spans := make([]strip.Refusal, len(runs))
	for i, run := range runs {
		spans[i] = strip.Refusal{Meter: string(run.meter), Span: run.times}
	}
	return strip.IndexOf(spans)
}
