package csvimport

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// Some files number the hours of a day, so that hour N is N hours after midnight. That is the time on the clock, except on the days of
// a change, which have 23 or 25 hours. The numbers that such a day has show which of the two a file means.

var errCountedHours = errors.New("if hour N is N hours after midnight, give a --time-format with %N for the hour; otherwise check --tz")

// A localDay is a date in some zone.
type localDay struct {
	start  time.Time
	length time.Duration
}

func (c clock) dayIn(zone *time.Location) localDay {
	start := query.DayStart(c.year, time.Month(c.month), c.day, zone)
	return localDay{start.In(zone), query.DayStart(c.year, time.Month(c.month), c.day+1, zone).Sub(start)}
}

// countFromMidnight reads a clock's time of day as the time that has passed since its day began.
func (r *timeReader) countFromMidnight(c clock) (stamp, error) {
	passed, date := c.sinceMidnight(), c
	date.hour = 0
	if _, err := date.wall(); err != nil {
		return stamp{}, err
	} else if r.zone == nil {
		return stamp{}, errNoZone
	}
	day := c.dayIn(r.zone)
	if passed > day.length {
		return stamp{}, fmt.Errorf("is past the end of its day, which has %v hours in %s", day.length.Hours(), r.zone)
	}
	at := day.start.Add(passed)
	return stamp{at: at, local: true}, r.checkHeading(at)
}

// checkLongDay fails for the whole file at a time past 24:00 on a day that is so long, since its other times are not the clock's either.
func (r *timeReader) checkLongDay(c clock) error {
	if passed := c.sinceMidnight(); passed > wholeDay && c.zone == "" && r.zone != nil && passed <= c.dayIn(r.zone).length {
		return undecided{error: fmt.Errorf("is on no clock, but within the day on which the clocks went back; %w", errCountedHours)}
	}
	return nil
}

// hasBareHours reports whether the times may be numbers of hours.
func (f *TimeFormat) hasBareHours() bool {
	has := func(directive string) bool { return strings.Contains(f.name, directive) }
	return has("%H") && !has("%M") && !has("%z") && !has("%Z")
}

// hourOfChange returns a text's clock and day, if it has a bare hour of a day on which the clocks changed.
func (r *timeReader) hourOfChange(text string) (c clock, day localDay, is bool) {
	if r.zone == nil || !r.format.hasBareHours() {
		return c, day, false
	}
	groups := r.formatted.match(r.format.layout, text)
	if len(groups) == 0 {
		return c, day, false
	}
	c = r.format.clock(groups)
	day = c.dayIn(r.zone)
	return c, day, day.length != wholeDay && c.hour <= 25
}

// An hourSet has a bit for each number that the rows of a day have.
type hourSet uint32

func (s hourSet) has(hour int) bool { return s>>hour&1 == 1 }

// A numbering is what the hours of a day of change mean.
type numbering int

const (
	byClock numbering = iota + 1
	fromMidnight
	eitherNumbering
)

// numbering takes the hours for the clock's unless no clock shows them.
func (s hourSet) numbering(day localDay) numbering {
	if day.length > wholeDay {
		if s.has(25) || s.has(0) && s.has(24) {
			return fromMidnight
		}
		return byClock
	}
	_, change := day.start.ZoneBounds()
	skipped := int(change.Sub(day.start).Hours())
	switch has24Rows := s.has(24) || s.has(0) && s.has(23); {
	case !s.has(skipped) || !s.has(skipped+1) || has24Rows:
		return byClock
	case s.has(23) || s.has(0) && s.has(22):
		return fromMidnight
	}
	return eitherNumbering
}

// A numberedDay is the hours that a day of change has had, and how its first row was read.
type numberedDay struct {
	hours hourSet
	read  numbering
}

// readHourNumber reads the current row's time if that is the number of an hour on a day of change, and not the time on the clock.
func (r *Reader) readHourNumber(cells []string, text string) (s stamp, is bool, _ error) {
	c, day, isOfChange := r.times.hourOfChange(text)
	if !isOfChange || r.isBlankRow(cells) {
		return s, false, nil
	}
	known := r.numberedDays[day.start.Unix()]
	if known.read == 0 {
		known.hours = r.hoursAhead(day)
		known.read = known.hours.numbering(day)
	}
	known.hours |= 1 << c.hour
	r.numberedDays[day.start.Unix()] = known
	if known.read == eitherNumbering || known.read != known.hours.numbering(day) {
		return s, true, undecided{error: fmt.Errorf("the time %q is on a day of %v hours, whose numbers may not be the clock's; %w", text, day.length.Hours(), errCountedHours)}
	} else if known.read == byClock {
		return s, false, nil
	}
	s, err := r.times.countFromMidnight(c)
	if err != nil {
		err = fmt.Errorf("the time %q %w", text, err)
	}
	return s, true, err
}

func (r *Reader) hoursAhead(day localDay) (hours hourSet) {
	for _, cells := range r.following(maxWait) {
		if c, own, is := r.times.hourOfChange(r.header.timeText(cells)); is && own.start.Equal(day.start) && !r.isBlankRow(cells) {
			hours |= 1 << c.hour
		}
	}
	return hours
}
