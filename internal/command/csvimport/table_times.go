package csvimport

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// rowTimes reads the time of each row of a table about meters, and holds it against the row's other cells as an import of readings does.
type rowTimes struct {
	// judge has only the table's header and times. It is given a sample of the rows.
	judge *Reader
	// chosen is set if the user has named the time's column, or it has the command's own name for that.
	chosen bool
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
	return when.at, r.checkBeside(cells, when.at, when.local || when.bareDate, &r.dates)
}

// timeHeading is that of a column whose numbers may be hours or minutes, with or without a mark between them.
var timeHeading = regexp.MustCompile(`(?i)time|hour|minut|clock|zeit|stunde|heure|hor[aá]|orario|tijd|godzin|klok|klock|kello|tidspunkt|hhmm|` +
	`(^|\PL)(h|hh|hrs?|mm|min|std|or[ae]|uhr|uur|kl|klo|tid|timm?e|tunti|aika|saat|[cč]as|czas|hodina|óra|час|время)($|\PL)`)

// spokenClock is a time of day as people say it, and markedClock any under whatever heading. Neither is read as one.
var (
	spokenClock = regexp.MustCompile(`(?i)^(\d\d?([.: ]?\d\d){0,2}\pZ*([ap]\.? ?m|uhr|uur|o.?clock)|(12 ?)?noon|midday|mittags?|midi)\.?$`)
	markedClock = regexp.MustCompile(`(?i)^((T\d\d:?|\d\d? ?h ?|kl\.? ?)\d\d(\D|$)|([01]?\d|2[0-3]) ?h$|\d{4} ?(h|hrs|Z)$)`)
)

// mayBeClock reports whether a cell that is no date may have a time of day. Under a heading that suggests one, any text may.
func mayBeClock(cell, heading string) bool {
	return isTimeOfDay(cell) && clockAlone.MatchString(cell) || markedClock.MatchString(cell) || spokenClock.MatchString(cell) ||
		timeHeading.MatchString(heading) && !looksLikeTime(cell) && !marks.IsMissing(cell) && !marks.IsNull(cell) &&
			(isDigit(cell[0]) || !strings.Contains(strings.ToLower(heading), "zon"))
}

// checkAlone fails if a column that is left out may have a row's time, or the time of day that it lacks.
func (t *rowTimes) checkAlone(cells []string) error {
	r, h := t.judge, &t.judge.header
	text := h.timeText(cells)
	if isTimeOfDay(text) {
		return t.errClock(cells, h.time)
	}
	own, unread := r.times.read(text) // A row is refused for that afterwards.
	isDate := own.bareDate || withoutMidnight(text) != text || !strings.Contains(text, ":") && (unread != nil || beginsADay(own.at, time.UTC) || beginsADay(own.at, r.times.zone))
	for _, column := range append(h.unexplained(len(h.names)), h.date) {
		if column < 0 || cells[column] == "" || slices.Contains(r.timeHints.offsets, column) {
			continue
		}
		cell := cells[column]
		if isDate && column != h.date && mayBeClock(cell, h.names[column]) && strings.Trim(withoutMidnight(cell), "0.") != "" {
			return t.errClock(cells, column)
		}
		if unread == nil && (isDate || !t.chosen) && looksLikeTime(cell) && t.differs(cell, text, own, column) {
			return fmt.Errorf("the column %q has %s, and %q has %s; choose one with --column %s=NAME, and name any other in --ignore",
				h.names[h.time], cells[h.time], h.names[column], cell, t.role)
		}
	}
	return nil
}

func beginsADay(t time.Time, zone *time.Location) bool {
	hour, minute, second := t.In(cmp.Or(zone, time.UTC)).Clock()
	return hour+minute+second == 0
}

// differs reports whether a cell has another time than a row's own. A number may be anything, and checkBeside compares the row's date.
func (t *rowTimes) differs(cell, text string, own stamp, column int) bool {
	r := t.judge
	if looksLikeNumber(cell) && !timeHeading.MatchString(r.header.names[column]) || strings.HasPrefix(text, withoutMidnight(cell)) {
		return false
	}
	reader := timeReader{zone: r.times.zone, order: r.times.order, orderStated: r.times.orderStated} // It must teach the file's reader nothing.
	other, err := reader.parse(cell)
	isOnlyADate := other.bareDate && (column == r.header.date || t.chosen)
	return err != nil || !other.at.Equal(own.at) && !isOnlyADate
}

func (t *rowTimes) errClock(cells []string, column int) error {
	return fmt.Errorf("the time of day %s stands alone in the column %q; name it and its date with --column %s=NAME,date=NAME if it is spelt as 14:30 is, "+
		"or name it in --ignore if it is none", cells[column], t.judge.header.names[column], t.role)
}
