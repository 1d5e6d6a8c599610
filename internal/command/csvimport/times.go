package csvimport

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// DateOrder says how to read a date such as 01/02/2027 or 01/02/27.
type DateOrder string

// The orders of a date.
const (
	DayFirst   DateOrder = "dmy"
	MonthFirst DateOrder = "mdy"
	YearFirst  DateOrder = "ymd"
)

const nanosecondDigits = 9

// The parts of a time that is spelt for people. They treat all digits alike.
const (
	datePattern  = `(?:(\d{1,4}|[a-z]{3,9})[-/. ]+(\d\d?|[a-z]{3,9})[-/., ]+(\d{1,4})|(\d{4})(\d\d)(\d\d))`
	clockPattern = `(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?[ \x{a0}\x{202f}]*([ap]m)? *\(?(Z|[a-z]{3,5}|[+-]\d\d(?::?\d\d)?)?\)?`
	// endPattern is what follows the start of a period: a date, a time of day, both, or a duration.
	endPattern = ` *(?:[-–—/~]|--|to|bis) *(?:` + datePattern + `|(?:` + datePattern + `[T, ]+)?` + clockPattern + `|P[\dT][\dA-Z]+)`
)

// The groups of civilTime.
const (
	dateGroup        = 1
	compactDateGroup = 4
	hourGroup        = 7
	minuteGroup      = 8
	secondGroup      = 9
	fractionGroup    = 10
	halfGroup        = 11
	zoneGroup        = 12
	endHourGroup     = 25
	endHalfGroup     = 29
	endZoneGroup     = 30
)

var (
	civilTime   = regexp.MustCompile(`(?i)^` + datePattern + `(?:[T, ]+` + clockPattern + `)?(?:` + endPattern + `)?$`)
	basicTime   = regexp.MustCompile(`^\d{8}T\d{6}`)
	basicParts  = regexp.MustCompile(`(\d{8}T\d\d)(\d\d)(\d\d)`)
	epochPeriod = regexp.MustCompile(`^(\d{10}[\d.]*) *(?:[-–—/~]|--|to|bis) *(?:\d{10}[\d.]*|P[\dT][\dA-Z]+)$`)
	clockAlone  = regexp.MustCompile(`(?i)^` + clockPattern + `(?:` + endPattern + `)?$`)
)

// isTimeOfDay reports whether a text starts with an hour and a colon.
func isTimeOfDay(text string) bool { return strings.Contains(text[:min(len(text), 3)], ":") }

func looksLikeTime(text string) bool {
	text, _ = plainTime(text)
	return epochTime.MatchString(text) || epochPeriod.MatchString(text) || civilTime.MatchString(text) || basicTime.MatchString(text) || dashedTime.MatchString(text)
}

// recognises reports whether a text has the form of one of the file's times. It learns nothing from it.
func (r *timeReader) recognises(text string) bool {
	if text != "" && sameShape(text, r.recognised) {
		return true
	}
	known := looksLikeTime(text) && !obisCode.MatchString(text) || countTime.MatchString(text) || r.stated && r.format.layout != nil && r.format.layout.MatchString(text)
	if known {
		r.recognised = text
	}
	return known
}

// kind is what a file's times have shown themselves to be, where no format is in force.
type kind int

const (
	unknown kind = iota
	dates
	epochs
)

// timeReader reads the times of one file, which are all spelt alike.
type timeReader struct {
	zone *time.Location
	// column is the name over the times, and headed has the zones that it names.
	column   string
	headed   []statedZone
	relative bool
	kind     kind
	// The format and the order are stated, or else learnt.
	format              TimeFormat
	order               DateOrder
	stated, orderStated bool
	dash                Dash
	dashStated          bool
	// firstDash is the first time whose dash could mean either thing, as two spans of the day.
	firstDash *[2]time.Duration

	epoch, count, civil, formatted, dashed, dashes matcher
	// recognised is the last text that recognises took.
	recognised string
	// known holds recent texts with their meanings, by hash, since each meter of a file has the same times.
	known []knownTime
}

type knownTime struct {
	text string
	stamp
}

const knownTimes = 4096

func newTimeReader(o Options) timeReader {
	return timeReader{
		zone: o.Zone, relative: o.Relative, dash: o.Dash, dashStated: o.Dash != "", known: make([]knownTime, knownTimes),
		format: o.TimeFormat, stated: o.TimeFormat.name != "", order: o.DateOrder, orderStated: o.DateOrder != "",
	}
}

// matcher skips its pattern for a text that differs from the last only in its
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

func (r *timeReader) read(text string) (stamp, error) {
	known := &r.known[xxhash.Sum64String(text)%knownTimes]
	if text == known.text && text != "" {
		return known.stamp, nil
	}
	s, err := r.parse(text)
	if err != nil {
		return s, fmt.Errorf("the time %.60q %w", text, err)
	}
	*known = knownTime{strings.Clone(text), s}
	return s, nil
}

func (r *timeReader) parse(text string) (stamp, error) {
	isNumber := r.format.name == "" && len(r.count.match(countTime, text)) > 0
	if isNumber && r.kind == unknown {
		if err := r.chooseFormat(text); err != nil {
			return stamp{}, err
		}
	}
	if r.format.name != "" {
		return r.parseFormatted(text)
	}
	if !isNumber {
		s, err := r.parseCivil(text)
		if err != nil && epochPeriod.MatchString(text) {
			return r.parse(epochPeriod.ReplaceAllString(text, "$1"))
		}
		return s, err
	}
	m := r.epoch.match(epochTime, text)
	if len(m) == 0 || text[0] == '0' || r.kind == dates && compactLayouts[1].fits(text) {
		return stamp{}, errors.New("is a number, unlike the times before it")
	}
	return stamp{at: time.Unix(int64(number(m[1])), int64(nanoseconds(m[2]+m[3])))}, nil
}

// parseCivil reads a date and a time of day. Of a period it reads the start.
func (r *timeReader) parseCivil(text string) (s stamp, err error) {
	text, weekday := plainTime(text)
	if len(text) > 11 && text[8] == 'T' && text[11] != ':' {
		text = basicParts.ReplaceAllString(text, "$1:$2:$3")
	}
	text, err = r.readDash(text)
	if err != nil {
		return s, err
	}
	m := r.civil.match(civilTime, text)
	if len(m) == 0 {
		return s, errors.New("is not a date with a time of day, such as 2027-01-05 12:00:15, nor a Unix time; --time-format reads other forms")
	}
	if r.kind == unknown {
		r.kind = dates
	}
	c := clock{
		hour: number(m[hourGroup]), minute: number(m[minuteGroup]), second: number(m[secondGroup]), nanosecond: nanoseconds(m[fractionGroup]),
		half: m[halfGroup], zone: m[zoneGroup], bareDate: m[hourGroup] == "", weekday: weekday,
	}
	if m[endHalfGroup] != "" && c.half == "" || m[endZoneGroup] != "" && c.zone == "" || c.bareDate && m[endHourGroup] != "" {
		return s, errors.New("is a period whose start is not spelt in full")
	}
	if parts := m[compactDateGroup:]; parts[0] != "" {
		c.year, c.month, c.day = number(parts[0]), number(parts[1]), number(parts[2])
		return r.place(c)
	}
	c.year, c.month, c.day, err = r.date(m[dateGroup], m[dateGroup+1], m[dateGroup+2])
	if err != nil {
		return s, err
	}
	return r.place(c)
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

// year reads two digits as POSIX does.
func year(text string) int {
	switch n := number(text); {
	case len(text) != 2:
		return n
	case n < 69:
		return 2000 + n
	default:
		return 1900 + n
	}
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

func (r *timeReader) date(a, b, c string) (y, month, day int, err error) {
	first, second := number(a), number(b)
	switch {
	case len(c) == 2 && len(a) <= 2 && !r.orderStated:
		return 0, 0, 0, undecided{error: errors.New("has no four-digit year, so its order is not known; give --date-order dmy, mdy or ymd")}
	case len(a) == 4 && first > 0, len(a) == 2 && len(c) <= 2 && r.order == YearFirst:
		return year(a), max(second, monthNamed(b)), number(c), nil
	case len(c) != 4 && len(c) != 2:
		return 0, 0, 0, errors.New("has no year of two or four digits")
	case first == 0:
		return year(c), monthNamed(a), second, nil
	case second == 0:
		return year(c), monthNamed(b), first, nil
	case r.order == YearFirst:
		return 0, 0, 0, errors.New("does not have the year first")
	}
	if r.order == "" && first > 12 && first <= 31 && second <= 12 {
		r.order = DayFirst
	} else if r.order == "" && second > 12 && second <= 31 && first <= 12 {
		r.order = MonthFirst
	}
	if r.order == "" && first != second && max(first, second) <= 12 {
		return 0, 0, 0, undecided{
			error:   errors.New("could have the day or the month first; give --date-order dmy or mdy"),
			settled: func() bool { return r.order != "" },
		}
	}
	if r.order == MonthFirst {
		return year(c), first, second, nil
	}
	return year(c), second, first, nil
}
