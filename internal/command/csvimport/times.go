package csvimport

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
)

// DateOrder says how to read a date such as 01/02/2027.
type DateOrder string

// The orders of a date whose year comes last.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
)

const nanosecondDigits = 9

var (
	epochTime = regexp.MustCompile(`^(\d{10})(?:[.,](\d{1,9})|(\d{3}|\d{6}|\d{9}))?$`)
	civilTime = regexp.MustCompile(`(?i)^(\d{1,4}|[a-z]{3,9})[-/. ]+(\d\d?|[a-z]{3,9})[-/., ]+(\d{1,4})` +
		`[T, ]+(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?[ \x{a0}\x{202f}]*([ap]m)? *(Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?$`)
)

// isTimeOfDay reports whether a text starts with an hour and a colon.
func isTimeOfDay(text string) bool { return strings.Contains(text[:min(len(text), 3)], ":") }

func looksLikeTime(text string) bool {
	return epochTime.MatchString(text) || civilTime.MatchString(text)
}

// timeReader reads the times of one file, all of which have the same order of day and month.
type timeReader struct {
	zone         *time.Location
	order        DateOrder
	epoch, civil matcher
}

// matcher spares a pattern the texts that differ from the last only in their
// digits. The patterns treat all digits alike, so their groups stay in place.
type matcher struct {
	last   string
	bounds []int
	groups []string
}

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

func sameShape(a, b string) bool {
	same := len(a) == len(b)
	for i := 0; same && i < len(a); i++ {
		same = a[i] == b[i] || isDigit(a[i]) && isDigit(b[i])
	}
	return same
}

// match returns what FindStringSubmatch would, valid until the next call.
func (m *matcher) match(pattern *regexp.Regexp, text string) []string {
	if !sameShape(text, m.last) {
		m.last, m.bounds = text, pattern.FindStringSubmatchIndex(text)
	}
	m.groups = m.groups[:0]
	for i := 0; i < len(m.bounds); i += 2 {
		m.groups = append(m.groups, text[max(0, m.bounds[i]):max(0, m.bounds[i+1])])
	}
	return m.groups
}

func (r *timeReader) read(text string) (time.Time, error) {
	t, err := r.parse(text)
	if err != nil {
		return t, fmt.Errorf("the time %.60q %w", text, err)
	}
	return t, nil
}

func (r *timeReader) parse(text string) (time.Time, error) {
	if m := r.epoch.match(epochTime, text); len(m) > 0 {
		return time.Unix(int64(number(m[1])), int64(nanoseconds(m[2]+m[3]))), nil
	}
	m := r.civil.match(civilTime, text)
	if len(m) == 0 {
		return time.Time{}, errors.New("is not a date with a time of day, such as 2027-01-05 12:00:15, nor a Unix time")
	}
	year, month, day, err := r.date(m[1], m[2], m[3])
	if err != nil {
		return time.Time{}, err
	}
	hour, minute, second := number(m[4]), number(m[5]), number(m[6])
	if half := strings.ToLower(m[8]); half == "am" && hour == 12 {
		hour = 0
	} else if half == "pm" && hour < 12 {
		hour += 12
	}
	wall := time.Date(year, time.Month(month), day, hour, minute, second, nanoseconds(m[7]), time.UTC)
	if int(wall.Month()) != month || wall.Day() != day || wall.Hour() != hour || wall.Minute() != minute {
		return wall, fmt.Errorf("does not exist, read as day %d of month %d", day, month)
	}
	if m[9] != "" {
		return wall.Add(-offset(m[9])), nil
	}
	return r.inZone(wall)
}

// number reads the digits that a text starts with. None give zero.
func number(text string) (n int) {
	for i := 0; i < len(text) && isDigit(text[i]); i++ {
		n = 10*n + int(text[i]-'0')
	}
	return n
}

func nanoseconds(fraction string) int {
	return number(fraction) * int(math.Pow10(nanosecondDigits-len(fraction)))
}

func offset(text string) time.Duration {
	if text[0] != '+' && text[0] != '-' {
		return 0
	}
	d := time.Duration(number(text[1:3]))*time.Hour + time.Duration(number(strings.TrimPrefix(text[3:], ":")))*time.Minute
	if text[0] == '-' {
		return -d
	}
	return d
}

// monthNamed is zero unless the text is the start of a month's English name.
func monthNamed(text string) int {
	for month := time.January; month <= time.December && len(text) >= 3; month++ {
		if name := month.String(); strings.EqualFold(name[:min(len(name), len(text))], text) {
			return int(month)
		}
	}
	return 0
}

func (r *timeReader) date(a, b, c string) (year, month, day int, err error) {
	first, second := number(a), number(b)
	switch {
	case len(a) == 4 && first > 0:
		return first, max(second, monthNamed(b)), number(c), nil
	case len(c) != 4:
		return 0, 0, 0, errors.New("has no four-digit year")
	case first == 0:
		return number(c), monthNamed(a), second, nil
	case second == 0:
		return number(c), monthNamed(b), first, nil
	}
	if r.order == "" && first > 12 && first <= 31 && second <= 12 {
		r.order = DayFirst
	} else if r.order == "" && second > 12 && second <= 31 && first <= 12 {
		r.order = MonthFirst
	}
	if r.order == "" && first != second && max(first, second) <= 12 {
		return 0, 0, 0, undecided{
			errors.New("could have the day or the month first; give --date-order dmy or mdy"),
			func() bool { return r.order != "" },
		}
	}
	if r.order == MonthFirst {
		return number(c), first, second, nil
	}
	return number(c), second, first, nil
}

// inZone finds the instants at which the zone's clocks showed a time, and accepts exactly one.
func (r *timeReader) inZone(wall time.Time) (time.Time, error) {
	if r.zone == nil {
		return wall, undecided{error: errors.New("has no zone; give one with --tz, such as UTC or Europe/Paris")}
	}
	var found time.Time
	for _, side := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, assumed := wall.Add(side).In(r.zone).Zone()
		instant := wall.Add(-time.Duration(assumed) * time.Second)
		if _, actual := instant.In(r.zone).Zone(); actual != assumed {
			continue
		}
		if !found.IsZero() && !found.Equal(instant) {
			return wall, fmt.Errorf("came twice in %s, when the clocks went back; add its offset, such as %s", r.zone, found.In(r.zone).Format("-07:00"))
		}
		found = instant
	}
	if found.IsZero() {
		return wall, fmt.Errorf("was skipped in %s, when the clocks went forward; is that the file's zone?", r.zone)
	}
	return found, nil
}
