package csvimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// This file reads the times whose meaning lies in the rows around them.

// instant reads the time of the current row.
func (r *Reader) instant(cells []string) (time.Time, error) {
	text := r.header.timeText(cells)
	s, err := r.readStamp(cells, text)
	if err != nil {
		return s.at, err
	}
	if s.bareDate && !r.datesSuffice {
		if err := r.checkBareDates(); err != nil {
			return s.at, undecided{error: fmt.Errorf("the date %q has no time of day, but %w; name that column with --column time=NAME,date=NAME, or give the dates' own --time-format to store them at midnight", text, err)}
		}
		r.datesSuffice = true
	}
	at, err := r.choosePass(cells, text, s)
	if err != nil {
		return at, err
	}
	if err := cmp.Or(r.checkBeside(cells, at, s.local, &r.dates), r.checkDayEnd(cells, at.UnixNano())); err != nil {
		return at, undecided{error: err}
	}
	return at, nil
}

// readStamp reads the current row's time, with what the rows around it show of a change of the clocks.
func (r *Reader) readStamp(cells []string, text string) (stamp, error) {
	if s, is, err := r.readHourNumber(cells, text); is {
		return s, err
	}
	s, err := r.times.read(text)
	if err != nil {
		return r.readSkipped(cells, err)
	}
	if s.nearChange && !r.isBlankRow(cells) {
		r.noteNewClock(s)
	}
	return s, nil
}

// clockNames are those of a column that counts a day's parts.
var clockNames = []string{"hour", "hour_ending", "minute"}

// readTimeHeading is that of a column which says when a reading was taken, in whatever form.
var readTimeHeading = regexp.MustCompile(`(?i)^(read(ing)?|measure(d|ment)?|sample|meter|local|able?se)[ _-]?(date[ _]?)?(time(stamp)?|at|zeit)$|` +
	`^(time.?of.?day|clock(.?time)?|uhrzeit)$`)

// clockOrDate matches what may be either, such as 10.12.15.
var clockOrDate = regexp.MustCompile(`^([01]?\d|2[0-4])[-. ][0-5]?\d[-. ][0-5]?\d$`)

// isPastMidnight reports whether a cell with a time of day, or with a whole time, has more than a date. One that may be either
// is a date only if it repeats the row's own.
func isPastMidnight(cell, date string) bool {
	days := new(namedDays).of(cell)
	if clockOrDate.MatchString(cell) {
		own := new(namedDays).of(date)
		days = slices.DeleteFunc(days, func(day time.Time) bool { return !slices.ContainsFunc(own, day.Equal) })
	}
	return len(days) == 0 && strings.ContainsAny(withoutMidnight(cell), "123456789")
}

// checkBareDates looks for signs that a column which is left out holds the time of day.
func (r *Reader) checkBareDates() error {
	seen, unused := map[[2]string][]string{}, r.header.unexplained(r.width())
	// A column called date is found unasked, so --column time=date can only mean that it has the whole time. Any other has to be named.
	chosen := r.header.time >= 0 && isNamed(r.header.names[r.header.time], usualNames["date"])
	for i, cells := range r.following(maxWait) {
		text := r.header.timeText(cells)
		if strings.Contains(text, ":") {
			// A spreadsheet leaves out the time of midnight alone.
			return nil
		}
		for _, column := range unused {
			if isTimeOfDay(cells[column]) && clockAlone.MatchString(cells[column]) || i == 0 && isNamed(r.header.names[column], clockNames) ||
				!chosen && readTimeHeading.MatchString(r.header.names[column]) && isPastMidnight(cells[column], text) {
				return fmt.Errorf("the column %q has %s", r.header.names[column], cells[column])
			}
		}
		key := [2]string{r.seriesOf(cells), text}
		if earlier := seen[key]; earlier != nil && !slices.Equal(earlier, cells) {
			return fmt.Errorf("line %d has the same meter and date as a row before it", r.peek(i).line)
		}
		seen[key] = cells
	}
	if r.gaveUp && len(unused) > 0 {
		return fmt.Errorf("the column %q may have one", r.header.names[unused[0]])
	}
	return nil
}
