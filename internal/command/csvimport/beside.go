package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Other columns may speak of a row's time too: its date, its time of day, its half of the day or its offset. One that contradicts the
// time as it is read stops the file.

const wholeDay = 24 * time.Hour

var (
	atMidnight = regexp.MustCompile(`(?i)(^|[T, ]+)(0?0:00(:00([.,]0+)?)?|12:00(:00)?\pZ*am) ?(Z|UTC|[+-]\d\d(:?\d\d)?)?$`)
	halfOfDay  = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
	offsetCell = regexp.MustCompile(`^(?:UTC|GMT|(?:UTC|GMT)?([+-]\d\d:\d\d|[+-][01]\d[03]0))$`)
)

// withoutMidnight returns a date without the 00:00:00 that databases and spreadsheets add to it.
func withoutMidnight(date string) string {
	if !strings.Contains(date, ":") {
		return date
	}
	return atMidnight.ReplaceAllString(date, "")
}

// witnesses are the columns that are left out, and say how a time is meant.
type witnesses struct{ halves, offsets []int }

// surveyTimes finds the witnesses in the first row. It fails if the times are all midnight, and another column has the time of day.
func (r *Reader) surveyTimes(first []string) error {
	h := &r.header
	for _, column := range h.spare(len(first)) {
		switch cell := first[column]; {
		case halfOfDay.MatchString(cell):
			if r.holdsOnly(column, halfOfDay) {
				r.witnesses.halves = append(r.witnesses.halves, column)
			}
		case offsetCell.MatchString(cell):
			if !strings.Contains(strings.ToLower(r.times.column), "utc") && r.holdsOnly(column, offsetCell) {
				r.witnesses.offsets = append(r.witnesses.offsets, column)
			}
		case !r.times.stated && (clockAlone.MatchString(cell) || isNamed(h.names[column], clockNames)) && r.holdsTheClock(column, first):
			return fmt.Errorf("line %d: the times are all midnight, but column %d, %q, has %s; name that column with --column time=NAME,date=NAME, or give --time-format",
				r.peek(0).line, column+1, h.names[column], cell)
		}
	}
	return nil
}

func (r *Reader) holdsOnly(column int, pattern *regexp.Regexp) bool {
	for i, cells := range r.following(surveyWait) {
		if i >= surveyRows {
			break
		} else if !isMissingMark(cells[column]) && !pattern.MatchString(cells[column]) {
			return false
		}
	}
	return true
}

// holdsTheClock reports whether the times ahead are all midnight, while a column has other times of day. One such time beside a single
// date may be the end of a period.
func (r *Reader) holdsTheClock(column int, first []string) (holds bool) {
	for _, cells := range r.following(surveyWait) {
		text, cell := r.header.timeText(cells), cells[column]
		if withoutMidnight(text) == text {
			return false
		}
		holds = holds || strings.Trim(withoutMidnight(cell), "0") != "" && (cell != first[column] || text != r.header.timeText(first))
	}
	return holds
}

// namedDays remembers the days that the last cell of the date column may mean, as midnights in UTC.
type namedDays struct {
	text string
	days []time.Time
}

func (d *namedDays) of(text string) []time.Time {
	if text != d.text {
		d.text, d.days = strings.Clone(text), d.days[:0]
		for _, order := range []DateOrder{DayFirst, MonthFirst, YearFirst} {
			reader := timeReader{zone: time.UTC, order: order, orderStated: true}
			if s, err := reader.parseCivil(withoutMidnight(d.text)); err == nil && s.bareDate {
				d.days = append(d.days, s.at)
			}
		}
	}
	return d.days
}

// checkBeside fails if another cell of a row contradicts its time, which is local if it was read in the given zone.
func (r *Reader) checkBeside(cells []string, at time.Time, local bool, dates *namedDays) error {
	h := &r.header
	at = at.In(cmp.Or(r.options.Zone, time.UTC))
	_, seconds := at.Zone()
	ahead := time.Duration(seconds) * time.Second
	if h.date >= 0 && h.time >= 0 && !isTimeOfDay(cells[h.time]) && !strings.HasPrefix(cells[h.time], cells[h.date]) {
		// A date beside an instant may be that of any zone.
		wall, slack := at, 14*time.Hour
		if local {
			wall, slack = at.Add(ahead), 0
		}
		holds := func(day time.Time) bool { return wall.Sub(day) >= -slack && wall.Sub(day) <= wholeDay+slack }
		if days := dates.of(cells[h.date]); len(days) > 0 && !slices.ContainsFunc(days, holds) && h.timeText(cells) == cells[h.time] {
			return fmt.Errorf("the time %q is not on the date %q; leave only the time of day in the column %q, or give --column date=%s if its own date is right",
				cells[h.time], cells[h.date], h.names[h.time], noColumn)
		}
	}
	contradicts := func(column int) error {
		return fmt.Errorf("the time would be read as %s, but column %d, %q, has %s; put that in the time's cell, or remove the column",
			at.Format("15:04 -07:00"), column+1, h.names[column], cells[column])
	}
	for _, column := range r.witnesses.halves {
		if cell := cells[column]; local && halfOfDay.MatchString(cell) && (cell[0]|' ' == 'p') != (at.Hour() >= 12) {
			return contradicts(column)
		}
	}
	for _, column := range r.witnesses.offsets {
		if m := offsetCell.FindStringSubmatch(cells[column]); local && m != nil {
			if stated, _ := offset(cmp.Or(m[1], "+00")); stated != ahead {
				return contradicts(column)
			}
		}
	}
	return nil
}
