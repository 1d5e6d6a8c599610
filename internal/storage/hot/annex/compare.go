package annex

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// pauseRows is how many rows a comparison or a merge passes before it gives way to other work.
const pauseRows = 1 << 10

// A Comparison judges a batch of late points by what their group holds. The caller has it Search each place that may hold one of
// them, with later postings after earlier ones, and then calls Decide.
type Comparison struct {
	points *batch.Points
	job    *sched.Job
	places []int32 // of the points to judge, in order of meter, time and place

	// The distinct points are numbered in that order. Those of meter m are from starts[m] up to starts[m+1].
	meters []string
	starts []int
	times  []int64
	stored []point.Value // what the group has of each, a row after a row
	under  []uint32      // the partition of each
	span   point.Span    // of all the times
}

// NewComparison prepares to judge the points at some places, which it sorts. It gives way to other work through the job.
func NewComparison(points *batch.Points, places []int32, job *sched.Job) *Comparison {
	slices.SortFunc(places, func(i, j int32) int {
		if order := bytes.Compare(points.Meter(int(i)), points.Meter(int(j))); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(points.Times[i], points.Times[j]), cmp.Compare(i, j))
	})
	job.Yield()
	c := &Comparison{points: points, job: job, places: places, span: point.Span{From: math.MaxInt64}}
	ids := string(points.IDs)
	for _, i := range places {
		end, time := int(points.IDEnds[i]), points.Times[i]
		meter := ids[end-len(points.Meter(int(i))) : end]
		if n := len(c.meters); n == 0 || c.meters[n-1] != meter {
			c.meters, c.starts = append(c.meters, meter), append(c.starts, len(c.times))
		} else if c.times[len(c.times)-1] == time {
			continue
		}
		c.times, c.under = append(c.times, time), append(c.under, points.Partitions[i])
		c.span = point.Span{From: min(c.span.From, time), To: max(c.span.To, time+1)}
	}
	c.starts, c.stored = append(c.starts, len(c.times)), slices.Repeat([]point.Value{point.Missing}, len(c.times)*points.Fields)
	return c
}

func (c *Comparison) row(n int) []point.Value { return c.stored[n*c.points.Fields:][:c.points.Fields] }

// Search looks for the points stamped in [from, to) in a cursor that scan opens. It asks only for the meters that have such a
// point, so that one old point does not make the others read all the time in between.
func (c *Comparison) Search(from, to int64, scan func(point.Selector) cursor) error {
	sel, numbers := c.selector(from, to)
	if len(numbers) == 0 {
		return nil
	}
	meters, rows := sel.Meters, 0
	return block.Each(scan(sel), func(series *point.Series) error {
		for meters[0] != string(series.Meter) {
			meters, numbers = meters[1:], numbers[1:]
		}
		c.take(numbers[0], series)
		if rows += len(series.Times); rows >= pauseRows {
			rows = 0
			c.job.Yield()
		}
		return nil
	})
}

// SearchAnnexes is Search for all the files of a Version.
func (c *Comparison) SearchAnnexes(v *Version) error {
	for _, f := range v.Files {
		if err := c.Search(f.From, f.To, f.reader.Scan); err != nil {
			return err
		}
	}
	return nil
}

// selector chooses the meters that have a point in [from, to), and returns their numbers too.
func (c *Comparison) selector(from, to int64) (sel point.Selector, numbers []int) {
	if from >= c.span.To || to <= c.span.From {
		return sel, nil
	}
	c.job.Yield()
	sel.From = math.MaxInt64
	for m, meter := range c.meters {
		times := c.times[c.starts[m]:c.starts[m+1]]
		first, _ := slices.BinarySearch(times, from)
		if end, _ := slices.BinarySearch(times, to); first < end {
			sel.Meters, numbers = append(sel.Meters, meter), append(numbers, m)
			sel.From, sel.To = min(sel.From, times[first]), max(sel.To, times[end-1]+1)
		}
	}
	return sel, numbers
}

// take notes the rows of a series that are among the points of meter m.
func (c *Comparison) take(m int, series *point.Series) {
	skipped, _ := slices.BinarySearch(c.times[c.starts[m]:c.starts[m+1]], series.Times[0])
	for n, row := c.starts[m]+skipped, 0; n < c.starts[m+1] && row < len(series.Times); {
		switch time := series.Times[row]; {
		case time < c.times[n]:
			row++
		case time > c.times[n]:
			n++
		default:
			for field := range c.points.Fields {
				c.row(n)[field] = series.Values[field][row]
			}
			c.under[n], n, row = series.Partition, n+1, row+1
		}
	}
}

// Decide sets the outcome of each point that was to be judged, as if they came one after the other: Stored, Repeat or Conflict. It
// returns the posting that makes the Stored ones true, or nil if there are none. The posting follows the catalog that was searched,
// and its time is the first free one from now on.
func (c *Comparison) Decide(outcomes []point.Outcome, searched *catalog.Catalog, now int64) (*entry.Posting, error) {
	posting := &entry.Posting{After: searched.Postings, Posted: point.AlignDown(max(now-1, searched.Posted), catalog.PostedUnit) + catalog.PostedUnit}
	var body bytes.Buffer
	fields, places := c.points.Fields, c.places
	w := newRowWriter(&body, fields)
	for m, meter := range c.meters {
		for n := c.starts[m]; n < c.starts[m+1]; n++ {
			row, id := c.row(n), c.points.Meter(int(places[0]))
			prior := fieldsOf(row)
			for ; len(places) > 0 && c.points.Times[places[0]] == c.times[n] && string(c.points.Meter(int(places[0]))) == meter; places = places[1:] {
				outcomes[places[0]] = fill(row, c.points.ValuesOf(int(places[0])))
			}
			if fieldsOf(row) != prior {
				w.add(id, c.under[n], c.times[n], row, 0, prior)
			}
			if n%pauseRows == 0 {
				c.job.Yield()
			}
		}
	}
	if _, err := w.close(); err != nil || w.points+w.amends == 0 {
		return nil, err
	}
	posting.Points, posting.Amends, posting.Body = w.points, w.amends, body.Bytes()
	return posting, nil
}

func fieldsOf(row []point.Value) (set point.FieldSet) {
	for field, value := range row {
		if value != point.Missing {
			set = set.With(field)
		}
	}
	return set
}

// fill gives a row the values that it lacks, unless it has another in some field, and returns the outcome.
func fill(row, values []point.Value) point.Outcome {
	outcome := point.Repeat
	for field, value := range values {
		switch had := row[field]; {
		case value == point.Missing || value == had:
		case had != point.Missing:
			return point.Conflict
		default:
			outcome = point.Stored
		}
	}
	for field, value := range values {
		if value != point.Missing {
			row[field] = value
		}
	}
	return outcome
}
