package reader

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/client"
)

const (
	// maxTextBytes is the longest id or label's value. The cluster refuses a longer one, which SQL must only fail to find.
	maxTextBytes = 128
	endOfTime    = math.MaxInt64
)

// A choice is what all of a scan's filters leave.
type choice struct {
	// meters and fields are sorted. They are nil if no filter lists them.
	meters, fields []string
	prefix         string
	// The ids lie in [start, end), and the times in [from, to). An empty end is no bound.
	start, end string
	from, to   int64
	// labels has the values that each may have. An empty one stands for none.
	labels map[string][]string
	step   *interval
	// The query keeps only points whose values are outside all the bands, and checks that itself.
	bands []band
	// isRuledOut is set if a filter can never hold.
	isRuledOut bool
}

type interval struct{ months, days, micros int64 }

func choose(filters []filter) (choice, error) {
	c := choice{to: endOfTime, labels: map[string][]string{}}
	for _, f := range filters {
		if len(f.Values) == 0 && !f.OrNull { // It compares with NULL.
			return choice{isRuledOut: true}, nil
		}
		if err := c.narrow(f); err != nil {
			return c, fmt.Errorf("the filter on %s: %w", f.Holds, err)
		}
	}
	if c.meters != nil {
		c.meters = slices.DeleteFunc(c.meters, func(id string) bool { return !c.spans(id) })
	}
	return c, nil
}

func (c *choice) spans(id string) bool {
	return strings.HasPrefix(id, c.prefix) && c.start <= id && (c.end == "" || id < c.end)
}

func (c *choice) isEmpty() bool {
	isNone := func(listed []string) bool { return listed != nil && len(listed) == 0 }
	for _, values := range c.labels {
		if isNone(values) {
			return true
		}
	}
	return c.isRuledOut || isNone(c.meters) || c.from >= c.to || c.end != "" && c.start >= c.end || len(c.prefix) > maxTextBytes
}

func (c *choice) narrow(f filter) error {
	switch f.Holds {
	case holdsMeter:
		c.narrowMeters(f)
	case holdsLabel:
		c.labels[f.Name] = intersect(c.labels[f.Name], f)
	case holdsField:
		c.fields = intersect(c.fields, f)
	case holdsTime, holdsTimeNS:
		return c.narrowTime(f)
	case holdsValue:
		c.bands = append(c.bands, bandsOf(f)...)
	case holdsStep:
		var step interval
		if _, err := fmt.Sscan(strings.Join(f.Values, " "), &step.months, &step.days, &step.micros); err != nil {
			return err
		}
		c.isRuledOut = c.isRuledOut || c.step != nil && *c.step != step
		c.step = &step
	default:
		return errors.New("it cannot be applied")
	}
	return nil
}

// intersect returns those of a filter's values that can be stored, and are among some others unless these are nil.
func intersect(others []string, f filter) []string {
	values := []string{}
	if f.OrNull {
		values = append(values, "")
	}
	for _, value := range f.Values {
		if value != "" && len(value) <= maxTextBytes {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return slices.DeleteFunc(slices.Compact(values), func(value string) bool {
		_, found := slices.BinarySearch(others, value)
		return others != nil && !found
	})
}

func (c *choice) narrowMeters(f filter) {
	switch text := f.Values[0]; f.Test {
	case "=":
		c.meters = intersect(c.meters, f)
	case "like":
		c.narrowPrefix(literalStart(text))
	case "starts with":
		c.narrowPrefix(text)
	case ">=":
		c.start = max(c.start, text)
	case ">":
		c.start = max(c.start, text+"\x00")
	case "<=":
		c.narrowEnd(text + "\x00")
	case "<":
		c.narrowEnd(text)
	}
}

func (c *choice) narrowEnd(end string) {
	if c.isRuledOut = c.isRuledOut || end == ""; c.end == "" || end < c.end {
		c.end = end
	}
}

func (c *choice) narrowPrefix(prefix string) {
	if strings.HasPrefix(prefix, c.prefix) {
		c.prefix = prefix
	} else if !strings.HasPrefix(c.prefix, prefix) {
		c.isRuledOut = true
	}
}

// literalStart returns what all the texts that match a pattern of LIKE begin with.
func literalStart(pattern string) string {
	var start []byte
	for i := 0; i < len(pattern) && pattern[i] != '%' && pattern[i] != '_'; i++ {
		if pattern[i] == '\\' {
			if i++; i == len(pattern) {
				break
			}
		}
		start = append(start, pattern[i])
	}
	return string(start)
}

// spanOf returns the nanoseconds [first, next) that are equal to a count in SQL, which rounds them down.
func spanOf(f filter, count int64) (first, next int64) {
	unit := int64(time.Microsecond)
	if f.Holds == holdsTimeNS {
		unit = 1
	}
	switch {
	case f.Day != nil:
		return f.Day.Zone.midnight(count, true), f.Day.Zone.midnight(count+f.MoreDays+1, false)
	case count >= endOfTime/unit:
		return endOfTime, endOfTime
	case count < 0:
		return 0, 0
	}
	return count * unit, (count + 1) * unit
}

// narrowTime takes a list of times for all that lie from the least to the greatest.
func (c *choice) narrowTime(f filter) error {
	first, next := int64(endOfTime), int64(0)
	for _, text := range f.Values {
		count, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			return err
		}
		start, end := spanOf(f, count)
		first, next = min(first, start), max(next, end)
	}
	switch f.Test {
	case "=":
		c.from, c.to = max(c.from, first), min(c.to, next)
	case ">=":
		c.from = max(c.from, first)
	case ">":
		c.from = max(c.from, next)
	case "<=":
		c.to = min(c.to, next)
	case "<":
		c.to = min(c.to, first)
	}
	return nil
}

func (c choice) during(from, to int64) choice {
	c.from, c.to = from, to
	return c
}

// queries yields the choice as one query, or as several in order of id if it lists over so many meters.
func (c choice) queries(mostMeters int) iter.Seq[client.Query] {
	return func(yield func(client.Query) bool) {
		q := client.Query{From: time.Unix(0, c.from), To: time.Unix(0, c.to), Labels: c.labels}
		if c.meters == nil {
			q.Prefix, q.Start, q.End = c.prefix, shortBound(c.start), shortBound(c.end)
			yield(q)
			return
		}
		for q.Meters = range slices.Chunk(c.meters, mostMeters) {
			if !yield(q) {
				return
			}
		}
	}
}

// shortBound returns a bound that parts the ids as another does, and is hardly longer than they are.
func shortBound(bound string) string {
	size := maxTextBytes + 1
	for size < len(bound) && !utf8.RuneStart(bound[size]) {
		size++
	}
	return bound[:min(size, len(bound))]
}
