package reader

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
)

// metersAtOnce keeps a request well within a router's limits.
const metersAtOnce = 20_000

// A question is one of the client's methods.
type question func(*client.Client, context.Context, client.Query) (*client.Runs, error)

// A copier sends an answer's runs as the rows of the scan's outputs.
type copier struct {
	*scan
	// opened and seen, if set, may refuse the answer or one of its runs. seen returns the part [first, end) to send.
	opened func(client.Extent) error
	seen   func(*client.Run) (first, end int, _ error)
	// field and step are the texts of those columns of energy.
	field, step string
	// splits is set if some labels must not split a step.
	splits *splitCheck

	// places has the place of each output among the answer's fields or labels, or -1.
	places []int
	// answered has the answer's fields.
	answered []string
	width    int
}

// copy asks a question, with the labels of the outputs, and sends the rows.
func (c *copier) copy(ask question, q client.Query) error {
	if err := c.endCalendar(&q); err != nil {
		return err
	}
	q.By = c.namesOf(holdsLabel)
	runs, err := ask(c.api, c.ctx, q)
	if err != nil {
		return err
	}
	defer runs.Close()
	if c.opened != nil {
		if err := c.opened(runs.Extent()); err != nil {
			return err
		}
	}
	if err := c.findPlaces(runs); err != nil {
		return err
	}
	return c.each(runs, c.copyRun)
}

// endCalendar gives an end to steps of the calendar that have none, since a router would list each day up to the year 2262. That takes far
// longer than asking whether any point lies a year ahead. The end leaves time for the longest hold of a power.
func (s *scan) endCalendar(q *client.Query) error {
	ahead := time.Now().AddDate(1, 0, 0)
	end := ahead.AddDate(2, 0, 0)
	if q.Period != client.Day && q.Period != client.Week || !q.To.After(end) || !q.From.Before(ahead) {
		return nil
	}
	future := *q
	future.From = ahead
	runs, err := s.api.ReadingRuns(s.ctx, future)
	if err != nil {
		return err
	}
	defer runs.Close()
	if !runs.Next() && runs.Err() == nil {
		q.To = end
	}
	return nil
}

// each passes on an answer's runs, and what it says of itself. A loss ends it before any row that it may affect.
func (s *scan) each(runs *client.Runs, use func(*client.Run) error) error {
	defer runs.Close()
	if s.basis["version"] == "" {
		s.ctx = runs.Onward(s.ctx)
	}
	if err := s.checkBasis(runs.Basis); err != nil {
		return err
	}
	for told := (client.Extent{}); ; {
		more := runs.Next()
		if loss := runs.Loss(); loss != nil {
			return loss
		} else if extent := runs.Extent(); extent != told {
			s.warnOf(extent)
			told = extent
		}
		if !more {
			return runs.Err()
		}
		if err := use(runs.Run()); err != nil {
			return err
		}
	}
}

func (c *copier) findPlaces(runs *client.Runs) error {
	c.places, c.width, c.answered = c.places[:0], len(c.Outputs), runs.Fields
	for _, output := range c.Outputs {
		place, isRequired := slices.Index(runs.Fields, output.Name), slices.Contains(ofFields, output.Holds)
		switch output.Holds {
		case holdsLabel:
			place = slices.IndexFunc(runs.Labels, func(name string) bool { return strings.EqualFold(name, output.Name) })
			isRequired = true
		case holdsEstimated:
			place = slices.Index(runs.Fields, "estimated")
		case holdsMeanState:
			c.width++
		}
		if place < 0 && isRequired {
			return fmt.Errorf("the answer lacks %q", output.Name)
		}
		c.places = append(c.places, place)
	}
	return nil
}

func (c *copier) copyRun(run *client.Run) (err error) {
	first, end := 0, len(run.Times)
	if c.seen != nil {
		if first, end, err = c.seen(run); err != nil || first >= end {
			return err
		}
	}
	if err := cmp.Or(c.checkRun(run, first, end), c.checkSplits(run)); err != nil {
		return err
	}
	words, at := c.out.addRows(end-first, c.width), 0
	for i, output := range c.Outputs {
		if output.Holds == holdsMeanState {
			c.fill(cells{words[at:], c.width, first, end}, holdsCount, c.places[i], run)
			output.Holds, at = holdsSum, at+1
		}
		c.fill(cells{words[at:], c.width, first, end}, output.Holds, c.places[i], run)
		at++
	}
	return c.out.flushIfFull()
}

// checkRun refuses what SQL cannot hold.
func (c *copier) checkRun(run *client.Run, first, end int) error {
	if err := c.checkID(run.Meter); err != nil {
		return err
	}
	for i, output := range c.Outputs {
		var sums []float64
		switch holds := output.Holds; {
		case run.IsSummary() && (holds == holdsSum || holds == holdsMeanState || holds == holdsValue):
			sums = run.Summaries[c.places[i]].Sum[first:end]
		case holds == holdsFigure && c.places[i] >= 0:
			sums = run.Values[c.places[i]][first:end]
		}
		if slices.ContainsFunc(sums, func(sum float64) bool { return math.IsInf(sum, 0) || output.Holds == holdsFigure && math.IsNaN(sum) }) {
			return &failure{outOfRange, fmt.Sprintf("a sum of %s is too large for double precision", output.Name), ""}
		}
	}
	return nil
}

func (s *scan) checkID(meter string) error {
	if strings.IndexByte(meter, 0) < 0 || !s.has(holdsMeter) {
		return nil
	}
	return &failure{notText, fmt.Sprintf("the id %q has a zero byte, which PostgreSQL's text cannot hold", meter), "Leave that meter out by a range of ids."}
}

// cells are one column of the words that rows [first, end) of a run become.
type cells struct {
	words             []uint64
	width, first, end int
}

func (c cells) repeat(word uint64) {
	for i := range c.end - c.first {
		c.words[i*c.width] = word
	}
}

func (c cells) each(word func(row int) uint64) {
	for i := range c.end - c.first {
		c.words[i*c.width] = word(c.first + i)
	}
}

func (c cells) integers(values []int64) { c.each(func(row int) uint64 { return uint64(values[row]) }) }

func (c cells) floats(values []float64) {
	c.each(func(row int) uint64 { return floatWord(values[row]) })
}

func floatWord(value float64) uint64 {
	if math.IsNaN(value) {
		return null
	}
	return math.Float64bits(value)
}

func boolWord(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

func (c *copier) fill(to cells, holds content, place int, run *client.Run) {
	switch holds {
	case holdsMeter:
		to.repeat(c.out.text(run.Meter))
	case holdsLabel:
		to.repeat(c.out.text(run.Labels[place]))
	case holdsField:
		to.repeat(c.out.text(c.field))
	case holdsStep:
		to.repeat(c.out.text(c.step))
	case holdsTime:
		// The first step of the calendar may begin before any point can, and no word is negative.
		to.each(func(row int) uint64 { return uint64(max(0, run.Times[row]) / 1000) })
	case holdsTimeNS:
		to.integers(run.Times)
	case holdsIsSummary:
		to.repeat(boolWord(run.IsSummary()))
	case holdsEstimated:
		to.each(func(row int) uint64 { return boolWord(run.Values[place][row] == 1) })
	default:
		if run.IsSummary() {
			fillFromSummaries(to, holds, place, run)
		} else {
			fillFromPoints(to, holds, place, run)
		}
	}
}

// fillFromPoints takes each point for a summary of one.
func fillFromPoints(to cells, holds content, place int, run *client.Run) {
	switch {
	case holds == holdsPoints:
		to.repeat(1)
	case holds == holdsCount:
		to.each(func(row int) uint64 { return boolWord(!math.IsNaN(run.Values[place][row])) })
	case place < 0: // Only a total's energy has every figure.
		to.repeat(null)
	default:
		to.floats(run.Values[place])
	}
}

func fillFromSummaries(to cells, holds content, place int, run *client.Run) {
	if holds == holdsPoints {
		to.integers(run.Counts)
		return
	}
	switch field := &run.Summaries[place]; holds {
	case holdsCount:
		to.integers(field.Counts)
	case holdsMin:
		to.floats(field.Min)
	case holdsMax:
		to.floats(field.Max)
	case holdsSum:
		to.floats(field.Sum)
	case holdsValue:
		to.each(func(row int) uint64 { return floatWord(field.Sum[row] / float64(field.Counts[row])) })
	}
}

// fields returns those to ask for. Naming none would fetch them all.
func (s *scan) fields() ([]string, error) {
	if fields := s.namesOf(ofFields...); len(fields) > 0 {
		return fields, nil
	}
	schema, err := s.recentSchema(s.ctx)
	return schema.Fields[:min(1, len(schema.Fields))], err
}

// copyAll asks a question about the outputs' fields of all the chosen meters.
func (c *copier) copyAll(ask question, chosen choice, steps stepping) error {
	fields, err := c.fields()
	if err != nil || chosen.isEmpty() {
		return err
	}
	for q := range chosen.queries(metersAtOnce) {
		q.Fields, q.ByMeter = fields, !c.Merged || c.has(holdsMeter)
		if err := c.copy(ask, steps.apply(q)); err != nil {
			return err
		}
	}
	return nil
}
