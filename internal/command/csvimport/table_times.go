package csvimport

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// rowTimes reads the time of each row of a table about meters, and holds it against the row's other cells as an import of readings does.
type rowTimes struct {
	// judge has only the table's header and times. It is given a sample of the rows.
	judge *Reader
	// rivals are the other columns with a usual name of the time, unless the user has chosen one.
	rivals []int
	// role is what --column calls the time.
	role string
}

// surveyTimes chooses the columns of the time and of a date that may go with it. Those that have other roles, or are ignored, say nothing of it.
func (c *tableCopy) surveyTimes(role string, time, date int, others []int) {
	r := c.when.judge
	r.header = header{names: c.names, delimiter: c.delimiter, meter: -1, field: -1, time: time, date: date, ignored: others}
	r.times.head(c.names[time], r.options.Columns)
	c.when.role = role
	if len(r.header.unexplained(len(c.names))) == 0 {
		return
	}
	for at := 0; len(r.ahead) < maxLookAhead; {
		row, n := c.peek(at, nil)
		if row.final() {
			break
		}
		if at += n; c.check(row) == nil && r.times.recognises(r.header.timeText(row.cells)) {
			r.ahead = append(r.ahead, record{line: row.line, cells: row.cells[:len(c.names)]})
		}
	}
	if r.ahead = append(r.ahead, record{err: io.EOF}); len(r.ahead) > 1 {
		r.findTimeHints(r.sample(r.ahead[0].cells))
	}
	r.ahead = nil
}

// read returns a row's time.
func (t *rowTimes) read(cells []string) (time.Time, error) {
	r := t.judge
	text := r.header.timeText(cells)
	when, err := r.times.read(text)
	switch {
	case err != nil:
		return when.at, err
	case !when.again.IsZero():
		return when.at, fmt.Errorf("the clocks showed the time %.60q twice; give its offset", text)
	}
	for _, column := range t.rivals {
		if err := t.checkRival(cells, column, text); err != nil {
			return when.at, err
		}
	}
	return when.at, r.checkBeside(cells, when.at, when.local || when.bareDate, &r.dates)
}

// checkRival fails if a column has a time too, which is not a row's or its date.
func (t *rowTimes) checkRival(cells []string, column int, text string) error {
	r, cell := t.judge, cells[column]
	if !looksLikeTime(cell) || strings.HasPrefix(text, withoutMidnight(cell)) {
		return nil
	}
	own, _ := r.times.read(text) // It has been read.
	if other, err := r.times.read(cell); err == nil && (other.at.Equal(own.at) || other.bareDate && column == r.header.date) {
		return nil // checkBeside compares a date.
	}
	h := &r.header
	return fmt.Errorf("the column %q has %s, and %q has %s; choose one with --column %s=NAME", h.names[h.time], cells[h.time], h.names[column], cell, t.role)
}

// checkClock fails if a row's time of day is not read, since midnight would name the wrong moment.
func (t *rowTimes) checkClock(cells []string) error {
	h := &t.judge.header
	isClock := func(column int) bool { return isTimeOfDay(cells[column]) && clockAlone.MatchString(cells[column]) }
	clock := h.time
	if text := h.timeText(cells); !isClock(clock) || text != cells[clock] {
		spare := slices.DeleteFunc(h.unexplained(len(h.names)), func(column int) bool { return !isClock(column) || withoutMidnight(cells[column]) == "" })
		if len(spare) == 0 || strings.Contains(withoutMidnight(text), ":") {
			return nil
		}
		clock = spare[0]
	}
	return fmt.Errorf("the time of day %s stands alone in the column %q; name it and its date with --column %s=NAME,date=NAME", cells[clock], h.names[clock], t.role)
}
