package hot

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/sealed"
)

// Closed is some points below the floor, on their way to being compared with a snapshot and added to its group.
type Closed struct {
	snapshot *Snapshot
	points   *batch.Points
	outcomes []point.Outcome
	places   []int // of those that are neither cold nor found, in order of meter and time
	// Of those that were found, amends have a field more. awaited are those, and any that a restart could still take a field from.
	amends, awaited []int
}

// Compare looks for the points whose outcome is TooOld. One becomes a Repeat if the hot tier has all its values, and a
// Conflict if it has another in some field. The snapshot must outlive the result.
func (s *Snapshot) Compare(pts *batch.Points, outcomes []point.Outcome, job *sched.Job) (*Closed, error) {
	c, sel := &Closed{snapshot: s, points: pts, outcomes: outcomes}, point.Selector{From: math.MaxInt64}
	byMeter := map[string][]int{}
	for i, time := range pts.Times {
		if outcomes[i] != point.TooOld || time < s.Catalog().Below {
			continue
		}
		meter := string(pts.Meter(i))
		c.places, byMeter[meter] = append(c.places, i), append(byMeter[meter], i)
		sel.Meters, sel.From, sel.To = append(sel.Meters, meter), min(sel.From, time), max(sel.To, time+1)
	}
	if len(c.places) == 0 {
		return c, nil
	}
	slices.Sort(sel.Meters)
	sel.Meters = slices.Compact(sel.Meters)
	err := block.Each(s.Scan(sel), func(series *point.Series) error {
		for _, i := range byMeter[string(series.Meter)] {
			if row, found := slices.BinarySearch(series.Times, pts.Times[i]); found {
				c.found(i, series, row)
			}
		}
		job.Yield()
		return nil
	})
	c.places = slices.DeleteFunc(c.places, func(i int) bool { return outcomes[i] != point.TooOld })
	for _, i := range c.awaited {
		outcomes[i] = point.TooOld
	}
	slices.SortStableFunc(c.places, c.order)
	return c, err
}

func (c *Closed) order(i, j int) int {
	return cmp.Or(bytes.Compare(c.points.Meter(i), c.points.Meter(j)), cmp.Compare(c.points.Times[i], c.points.Times[j]))
}

// found compares a point with its row.
func (c *Closed) found(i int, stored *point.Series, row int) {
	partial := false
	for field, value := range c.points.ValuesOf(i) {
		had := stored.Values[field][row]
		if value != point.Missing && had != point.Missing && value != had {
			c.outcomes[i] = point.Conflict
			return
		}
		partial = partial || value != point.Missing && had == point.Missing
	}
	c.outcomes[i] = point.Repeat
	if partial {
		c.amends = append(c.amends, i)
	}
	if partial || c.snapshot.engine.shelf.Unsaved(c.snapshot.version, c.points.Times[i]) {
		c.awaited = append(c.awaited, i)
	}
}

// Add has the group commit the points that Compare did not find, which are then Stored. Those that it cannot take yet are
// Unavailable: all if they are held back, and any whose time is not sealed or whose blocks are changing.
// So are those with a field more, until their block has been made again. Only a leader can add.
func (c *Closed) Add(heldBack bool) error {
	e, v := c.snapshot.engine, c.snapshot.version
	for _, i := range c.awaited {
		c.outcomes[i] = point.Unavailable
	}
	e.shelf.Amend(c.points, c.amends)
	var rows []point.Series
	var taken []int
	for _, i := range c.places {
		c.outcomes[i] = point.Unavailable
		if heldBack || c.points.Times[i] >= v.Catalog.Sealed {
			continue
		}
		if len(taken) == 0 || c.order(taken[len(taken)-1], i) != 0 {
			rows = append(rows, c.emptyRow(i))
		}
		if fill(&rows[len(rows)-1], c.points.ValuesOf(i)) {
			taken = append(taken, i)
		} else {
			c.outcomes[i] = point.Conflict
		}
	}
	if len(rows) == 0 {
		return nil
	}
	_, err := e.work(func() (bool, error) {
		err := e.shelf.Add(v, rows)
		for i := 0; err == nil && i < len(taken); i++ {
			c.outcomes[taken[i]] = point.Stored
		}
		return true, err
	})
	if errors.Is(err, sealed.ErrNotYet) || errors.Is(err, catalog.ErrOvertaken) {
		return nil
	}
	return err
}

func (c *Closed) emptyRow(i int) point.Series {
	row := point.Series{Meter: c.points.Meter(i), Partition: c.points.Partitions[i], Times: c.points.Times[i : i+1]}
	for range c.points.Fields {
		row.Values = append(row.Values, []point.Value{point.Missing})
	}
	return row
}

// fill gives a row the values that it lacks, unless it has another in some field.
func fill(row *point.Series, values []point.Value) bool {
	for field, value := range values {
		if had := row.Values[field][0]; had != point.Missing && value != point.Missing && had != value {
			return false
		}
	}
	for field, value := range values {
		if value != point.Missing {
			row.Values[field][0] = value
		}
	}
	return true
}

// AddedBy returns the points that an edit of the catalog adds to sealed time if it takes effect.
func (e *Engine) AddedBy(edit []byte) (*batch.Points, error) {
	pts, values := &batch.Points{Fields: e.cfg.Fields}, make([]point.Value, e.cfg.Fields)
	named, bodies := catalog.Bodies(edit)
	for i, body := range bodies {
		reader, err := block.Open[point.Series](bytes.NewReader(body), int64(len(body)), named[i].Name, e.cfg.Shared.cache)
		if err != nil {
			return nil, err
		}
		err = block.Each(reader.Scan(point.Selector{To: math.MaxInt64}), func(series *point.Series) error {
			for row, time := range series.Times {
				for field := range values {
					values[field] = series.Values[field][row]
				}
				pts.Add(series.Partition, series.Meter, time, values)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return pts, nil
}
