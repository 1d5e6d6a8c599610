package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/fleet"
)

// The questions about the whole fleet are each asked so many times, and every answer is checked.
const askings = 5

// The fleet's load is added up by two steps, counted in intervals. At 15 s the first is 5 minutes, for which Wattshed's files
// keep totals. The second fits none of those, so every point must be read.
var stepIntervals = [2]time.Duration{20, 7}

const loadField = 1

// total is the points of one step, and the sum of their load in units of its resolution.
type total struct{ count, load uint64 }

// totals is keyed by the start of each step, in milliseconds.
type totals map[int64]total

// cost is what a question takes: its median, least and longest time, and its mean processor time.
type cost struct {
	median, least, longest time.Duration
	cpu                    float64
}

func (c cost) String() string {
	if c.median == 0 {
		return "-"
	}
	ms := func(d time.Duration) float64 { return d.Seconds() * 1e3 }
	return fmt.Sprintf("%.1f (%.1f to %.1f); %.2f", ms(c.median), ms(c.least), ms(c.longest), c.cpu)
}

// measure times ask, and then gives its answer to check.
func measure[Answer any](pids []int, ask func() (Answer, error), check func(Answer) error) (c cost, _ error) {
	var times []time.Duration
	for range askings {
		before, began := cpuSeconds(pids), time.Now()
		answer, err := ask()
		times, c.cpu = append(times, time.Since(began)), c.cpu+(cpuSeconds(pids)-before)/askings
		if err == nil {
			err = check(answer)
		}
		if err != nil {
			return c, err
		}
	}
	slices.Sort(times)
	c.median, c.least, c.longest = times[askings/2], times[0], times[askings-1]
	return c, nil
}

// truth is what the answers must be, worked out from the fleet alone.
type truth struct {
	totals [len(stepIntervals)]totals
	latest digest
}

// digest stands for a set of meters' readings.
type digest struct{ meters, hash uint64 }

var hashSeed = maphash.MakeSeed()

func (d *digest) add(meter []byte, r reading) {
	d.meters, d.hash = d.meters+1, d.hash+maphash.Comparable(hashSeed, struct {
		meter uint64
		reading
	}{maphash.Bytes(hashSeed, meter), r})
}

func truthOf(f *fleet.Fleet) truth {
	t, roster := truth{totals: [...]totals{{}, {}}}, f.Roster(fleet.Whole, 1)
	from, to := f.Span()
	for i := range roster.Len() {
		var last reading
		for report := range roster.Meter(i).Reports(from.UnixNano(), to.UnixNano()) {
			last = reading{report.Stamp() / 1e6, report.Scaled()}
			for j, intervals := range stepIntervals {
				start := last.stamp - last.stamp%(intervals*f.Config().Interval).Milliseconds()
				sum := t.totals[j][start]
				t.totals[j][start] = total{sum.count + 1, sum.load + last.scaled[loadField]}
			}
		}
		t.latest.add(roster.Meter(i).AppendID(nil), last)
	}
	return t
}

// askFleetwide times the sums and the latest readings.
func (r *result) askFleetwide(ctx context.Context, f *fleet.Fleet, want truth, under system, pids []int) (err error) {
	from, to := f.Span()
	for i, intervals := range stepIntervals {
		step := intervals * f.Config().Interval
		r.totals[i], err = measure(pids, func() (totals, error) { return under.total(ctx, from, to, step) }, func(got totals) error {
			if !maps.Equal(got, want.totals[i]) {
				return fmt.Errorf("the load by %v is %v, not %v", step, got, want.totals[i])
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	var text bytes.Buffer
	text.Grow(100 * f.Config().Meters)
	r.latest, err = measure(pids, func() (csvLayout, error) {
		text.Reset()
		return under.latest(ctx, &text)
	}, func(layout csvLayout) error {
		got, err := layout.digest(text.Bytes())
		if err == nil && got != want.latest {
			return fmt.Errorf("the latest readings of %d meters are not those of the fleet's %d", got.meters, want.latest.meters)
		}
		return err
	})
	return err
}

// csvLayout is the column of a table's first field. The table has a header, and its first columns are the meter and the time.
type csvLayout int

func (first csvLayout) digest(table []byte) (d digest, _ error) {
	_, rows, _ := bytes.Cut(table, []byte("\n"))
	for row := range bytes.Lines(rows) {
		cells := bytes.Split(bytes.TrimSpace(row), []byte(","))
		if len(cells) < int(first)+len(fleet.Fields) {
			return d, fmt.Errorf("the row %q is short", row)
		}
		var values [3]float64
		for i := range values {
			values[i] = number(cells[int(first)+i])
		}
		d.add(bytes.Trim(cells[0], `"`), newReading(int64(number(cells[1])), values))
	}
	return d, nil
}

// number gives what is no number a value that no reading has.
func number(cell []byte) float64 {
	if value, err := strconv.ParseFloat(string(cell), 64); err == nil {
		return value
	}
	return math.MaxInt32
}
