package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// Other columns may speak of a row's time too: its date, its time of day, its half of the day or its offset. One that contradicts the
// time as it is read stops the file.

const wholeDay = 24 * time.Hour

var (
	atMidnight = regexp.MustCompile(`(?i)(^|[T, ]+)(0?0:00(:00([.,]0+)?)?|12:00(:00)?\pZ*am) ?(Z|UTC|[+-]\d\d(:?\d\d)?)?$`)
	halfOfDay  = regexp.MustCompile(`(?i)^[ap]\.? ?m\.?$`)
)

// withoutMidnight returns a date without the 00:00:00 that databases and spreadsheets add to it.
func withoutMidnight(date string) string {
	if !strings.Contains(date, ":") {
		return date
	}
	return atMidnight.ReplaceAllString(date, "")
}

// sample returns the first row, in which each blank cell that is left out has been filled from the first row that has one.
func (r *Reader) sample(first []string) []string {
	first, blank := slices.Clone(first), r.header.unexplained(len(first))
	for _, cells := range r.following(surveyWait) {
		blank = slices.DeleteFunc(blank, func(column int) bool {
			first[column] = cells[column]
			return !marks.IsMissing(cells[column]) || r.isTyped(column)
		})
		if len(blank) == 0 {
			break
		}
	}
	return first
}

// timeHints are the columns that are left out, and say how a time is meant.
type timeHints struct{ halves, offsets []int }

// findTimeHints finds those columns in a sample.
func (r *Reader) findTimeHints(first []string) {
	for _, column := range r.header.unexplained(len(first)) {
		switch cell := first[column]; {
		case halfOfDay.MatchString(cell):
			if r.holdsOnly(column, halfOfDay.MatchString) {
				r.timeHints.halves = append(r.timeHints.halves, column)
			}
		case r.holdsZones(column, cell):
			r.timeHints.offsets = append(r.timeHints.offsets, column)
		}
	}
}

// surveyTimes is findTimeHints, and fails if the times are all midnight while another column has the time of day.
func (r *Reader) surveyTimes(first []string) error {
	r.findTimeHints(first)
	h := &r.header
	for _, column := range h.unexplained(len(first)) {
		cell := first[column]
		isHint := halfOfDay.MatchString(cell) || slices.Contains(r.timeHints.offsets, column)
		if !isHint && !r.times.stated && (clockAlone.MatchString(cell) || isNamed(h.names[column], clockNames)) && r.holdsTheClock(column, first) {
			return fmt.Errorf("line %d: the times are all midnight, but column %d, %q, has %s; name that column with --column time=NAME,date=NAME, or give --time-format",
				r.peek(0).line, column+1, h.names[column], cell)
		}
	}
	return nil
}

func (r *Reader) holdsOnly(column int, fits func(cell string) bool) bool {
	for i, cells := range r.following(surveyWait) {
		if i >= surveyRows {
			break
		} else if !marks.IsMissing(cells[column]) && !fits(cells[column]) {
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
	// zone is the offset of its midnight, if it has one.
	zone string
	// zones has what the cells of other columns have said.
	zones statedZones
}

func (d *namedDays) of(text string) []time.Time {
	if text != d.text {
		d.text, d.days = strings.Clone(text), d.days[:0]
		if d.zone = ""; strings.Contains(text, ":") {
			if m := atMidnight.FindStringSubmatch(d.text); m != nil {
				d.zone = strings.ToUpper(m[len(m)-2])
			}
		}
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
	if local && min(h.date, h.time) >= 0 && strings.Contains(cells[h.date], ":") && isTimeOfDay(cells[h.time]) {
		// The offset of a midnight need not be that of the whole day, so the zone is still needed.
		days := dates.of(cells[h.date])
		if stated, ok := statedOffset(dates.zone); ok && !slices.ContainsFunc(days, func(day time.Time) bool {
			_, seconds := day.Add(-stated).In(at.Location()).Zone()
			return time.Duration(seconds)*time.Second == stated
		}) {
			return fmt.Errorf("the date %q has an offset that is not that of %s; give its zone with --tz", cells[h.date], at.Location())
		}
	}
	for _, column := range r.timeHints.halves {
		if cell := cells[column]; local && halfOfDay.MatchString(cell) && (cell[0]|' ' == 'p') != (at.Hour() >= 12) {
			return contradicts(column)
		}
	}
	if !local {
		return nil
	}
	return r.checkZones(cells, at, &dates.zones)
}
