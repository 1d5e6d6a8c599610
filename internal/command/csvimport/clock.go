package csvimport

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// clock is a time as a calendar and a clock show it.
type clock struct {
	year, month, day, hour, minute, second, nanosecond int
	// half is am or pm, and zone an offset or an abbreviation. Either may be empty.
	half, zone string
	bareDate   bool
	weekday    time.Weekday
}

// stamp is the instant that a text means.
type stamp struct {
	at time.Time
	// again is the second instant, if the clocks showed that time twice.
	again time.Time
	// nearChange means that the clocks changed within a day.
	nearChange bool
	bareDate   bool
	// local means that the text has no offset, and was read in the given zone.
	local bool
}

var (
	errBefore1970 = errors.New("is before 1970")
	errNoZone     = undecided{error: errors.New("has no zone or offset; give one with --tz, such as UTC or Europe/Paris")}
)

func (c clock) sinceMidnight() time.Duration {
	hour := c.hour
	if c.half != "" {
		hour %= 12
		if strings.EqualFold(c.half, "pm") {
			hour += 12
		}
	}
	return time.Duration((hour*60+c.minute)*60+c.second)*time.Second + time.Duration(c.nanosecond)
}

// wall returns the time as though it were UTC. A day may end at 24:00.
func (c clock) wall() (time.Time, error) {
	midnight := time.Date(c.year, time.Month(c.month), c.day, 0, 0, 0, 0, time.UTC)
	sinceMidnight := c.sinceMidnight()
	switch _, month, day := midnight.Date(); {
	case int(month) != c.month || day != c.day:
		return midnight, fmt.Errorf("does not exist, read as day %d of month %d", c.day, c.month)
	case c.weekday != noWeekday && c.weekday != midnight.Weekday():
		return midnight, fmt.Errorf("says %s, but %s is a %s; mend the weekday or the date, or check --date-order", c.weekday, midnight.Format("2 January 2006"), midnight.Weekday())
	case c.minute > 59 || c.second > 59 || sinceMidnight > 24*time.Hour || c.hour > 12 && strings.EqualFold(c.half, "am") || c.hour > 24:
		return midnight, errors.New("does not exist on any clock")
	case c.year < 1970:
		return midnight, errBefore1970
	}
	return midnight.Add(sinceMidnight), nil
}

// offset reads a UTC offset such as +01:00, and reports whether any place uses
// it.
func offset(text string) (d time.Duration, used bool) {
	hours, minutes := number(text[1:3]), number(strings.TrimPrefix(text[3:], ":"))
	d = time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute
	if text[0] == '-' {
		return -d, hours <= 12 && (minutes == 0 || minutes == 30 && (hours >= 2 && hours <= 4 || hours == 9))
	}
	return d, hours <= 14 && (minutes == 0 || minutes == 30 || minutes == 45)
}

// place finds the instant of a clock's time.
func (r *timeReader) place(c clock) (stamp, error) {
	wall, err := c.wall()
	switch {
	case err != nil:
		if ofFile := r.checkLongDay(c); ofFile != nil {
			return stamp{}, ofFile
		}
		return stamp{}, err
	case c.zone == "Z" || c.zone == "z" || strings.EqualFold(c.zone, "UTC") || strings.EqualFold(c.zone, "GMT"):
		return stamp{at: wall}, nil
	case c.zone != "" && (c.zone[0] == '+' || c.zone[0] == '-'):
		ahead, used := offset(c.zone)
		if !used {
			return stamp{}, fmt.Errorf("ends in %s, which is the offset of no place", c.zone)
		}
		return stamp{at: wall.Add(-ahead)}, nil
	case c.bareDate && r.zone != nil:
		start := query.DayStart(c.year, time.Month(c.month), c.day, r.zone)
		return stamp{at: start, bareDate: true}, r.checkHeading(start)
	}
	return r.inZone(wall, c.zone)
}

// inZone finds the instants at which the zone's clocks showed a time, under the abbreviation if one is given.
func (r *timeReader) inZone(wall time.Time, abbreviation string) (s stamp, err error) {
	if r.zone == nil {
		return s, errNoZone
	}
	_, before := wall.Add(-24 * time.Hour).In(r.zone).Zone()
	_, after := wall.Add(24 * time.Hour).In(r.zone).Zone()
	s.nearChange, s.local = before != after, true
	for _, assumed := range [...]int{before, after} {
		instant := wall.Add(-time.Duration(assumed) * time.Second)
		name, actual := instant.In(r.zone).Zone()
		switch {
		case actual != assumed || abbreviation != "" && !strings.EqualFold(name, abbreviation):
		case s.at.IsZero():
			s.at = instant
		default:
			s.again = instant
		}
		if !s.nearChange {
			break
		}
	}
	if s.at.IsZero() && abbreviation != "" {
		return s, fmt.Errorf("is not one that %s had under the name %s; is that the file's zone?", r.zone, abbreviation)
	} else if s.at.IsZero() {
		byOldClock := wall.Add(-time.Duration(before) * time.Second).In(r.zone)
		change, _ := byOldClock.ZoneBounds()
		return s, skippedTime{change, change.Equal(byOldClock)}
	}
	if abbreviation == "" {
		err = r.checkHeading(s.at)
	}
	return s, err
}

// endsRepeatedHour reports whether a local time is the one at which the clocks were put back, and when that was.
func (r *timeReader) endsRepeatedHour(s stamp) (change time.Time, ends bool) {
	if !s.local {
		return change, false
	}
	change, _ = s.at.In(r.zone).ZoneBounds()
	_, before := change.Add(-time.Second).Zone()
	_, after := change.Zone()
	return change, s.at.Sub(change) == time.Duration(before-after)*time.Second
}
