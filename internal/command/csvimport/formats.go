package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file reads times that are bare numbers, and those whose format is stated.

// TimeFormat is the unit of a count, such as "seconds", or a layout, such as "%Y%m%d%H". It is a flag's value.
type TimeFormat struct {
	name   string
	unit   time.Duration
	layout *regexp.Regexp
}

// spreadsheetUnit counts from the end of 1899 on local clocks, where the others count from 1970 in UTC.
const spreadsheetUnit = 24 * time.Hour

var units = map[string]time.Duration{
	"unix": time.Second, "seconds": time.Second, "milliseconds": time.Millisecond, "microseconds": time.Microsecond,
	"nanoseconds": time.Nanosecond, "minutes": time.Minute, "hours": time.Hour, "excel": spreadsheetUnit,
}

// directives are strftime's, and N for the hours since midnight. One that sits beside another takes its full width.
var directives = map[byte]string{
	'Y': `\d{4}`, 'y': `\d\d`, 'm': `\d\d?`, 'b': `[a-z]{3,9}`, 'd': `\d\d?`, 'H': `\d\d?`, 'I': `\d\d?`, 'M': `\d\d`, 'S': `\d\d`,
	'f': `\d{1,9}`, 'p': `[ap]m`, 'z': `Z|[+-]\d\d(?::?\d\d)?`,
	'a': `\pL+`, 'A': `\pL+`, 'B': `[a-z]{3,9}`, 'e': `\d\d?`, 'Z': `[a-z]{3,5}`, 'N': `\d\d?`,
}

func (f *TimeFormat) String() string { return f.name }

// Type names the flag's value.
func (f *TimeFormat) Type() string { return "format" }

// Set reads a unit or a layout.
func (f *TimeFormat) Set(text string) error {
	*f = (TimeFormat{name: text, unit: units[text]})
	if f.unit != 0 {
		return nil
	}
	pattern, seen := "", ""
	for i := 0; i < len(text); i++ {
		if text[i] != '%' {
			// A day of one digit may be padded with a space.
			pattern += strings.Replace(regexp.QuoteMeta(text[i:i+1]), " ", " +", 1)
			continue
		}
		i++
		if i == len(text) || directives[text[i]] == "" || strings.Contains(seen, text[i:i+1]) {
			return errors.New("a layout takes each of %Y %y %m %b %B %d %e %a %A %H %N %I %M %S %f %p %z %Z at most once")
		}
		group := directives[text[i]]
		if i >= 3 && text[i-3] == '%' || strings.HasPrefix(text[i+1:], "%") {
			group = strings.Replace(group, `\d\d?`, `\d\d`, 1)
		}
		pattern, seen = pattern+"(?P<"+text[i:i+1]+">"+group+")", seen+text[i:i+1]
	}
	has := func(letters string) bool { return strings.ContainsAny(seen, letters) }
	if !has("Yy") || !has("mbB") || !has("de") || has("I") != has("p") {
		return errors.New("want a layout with a year, a month and a day, such as %Y%m%d%H, and with %p if it has %I; " +
			"or one of unix, seconds, milliseconds, microseconds, nanoseconds, minutes, hours and excel")
	}
	if has("N") && has("HIzZ") {
		return errors.New("%N counts the hours since midnight in the zone of --tz, so it goes with none of %H, %I, %z and %Z")
	}
	var err error
	f.layout, err = regexp.Compile("(?i)^" + pattern + "$")
	return err
}

func mustLayout(text string) (f TimeFormat) {
	if err := f.Set(text); err != nil {
		panic(err)
	}
	return f
}

// clock takes the groups of a match of the layout.
func (f *TimeFormat) clock(groups []string) (c clock) {
	c.weekday = noWeekday
	for i, name := range f.layout.SubexpNames() {
		switch text := groups[i]; name {
		case "Y", "y":
			c.year = year(text)
		case "a", "A":
			c.weekday = weekdayNamed(text)
		case "m", "b", "B":
			c.month = max(number(text), monthNamed(text))
		case "d", "e":
			c.day = number(text)
		case "H", "I", "N":
			c.hour = number(text)
		case "M":
			c.minute = number(text)
		case "S":
			c.second = number(text)
		case "f":
			c.nanosecond = nanoseconds(text)
		case "p":
			c.half = text
		case "z":
			c.zone = text
		case "Z":
			c.zone = cmp.Or(c.zone, text)
		}
	}
	return c
}

// fits reports whether the text is a recent time in the layout.
func (f *TimeFormat) fits(text string) bool {
	groups := f.layout.FindStringSubmatch(text)
	if groups == nil {
		return false
	}
	wall, err := f.clock(groups).wall()
	return err == nil && wall.Year() < 2100
}

var (
	epochTime = regexp.MustCompile(`^(\d{10})(?:[.,](\d{1,9})|(\d{3}|\d{6}|\d{9}))?$`)
	countTime = regexp.MustCompile(`^(-?)(\d{1,19})(?:[.,](\d+))?$`)
	// otherUnit is a column's name that speaks of a unit other than seconds.
	otherUnit = regexp.MustCompile(`(?i)milli|micro|nano|minute|hour|day|(^|[^a-z])(ms|us|µs|ns|min|h|hrs?)($|[^a-z])`)

	// compactLayouts are the dates that a run of digits may be.
	compactLayouts = []TimeFormat{
		mustLayout("%Y%m%d"), mustLayout("%Y%m%d%H"), mustLayout("%Y%m%d%H%M"), mustLayout("%Y%m%d%H%M%S"), mustLayout("%Y%m%d%H%M%S%f"),
		mustLayout("%y%m%d"), mustLayout("%y%m%d%H%M"), mustLayout("%y%m%d%H%M%S"),
	}
)

// These are a spreadsheet's numbers for the first day of 1970 and the last of
// 2099.
const firstSheetDay, lastSheetDay = 25569, 73050

// chooseFormat decides from a file's first number what all its numbers mean, if that can be only one thing.
func (r *timeReader) chooseFormat(text string) error {
	var meanings []string
	isEpoch := epochTime.MatchString(text) && text[0] != '0'
	for _, f := range compactLayouts {
		// Recent Unix times often spell a date with a year from 10 to 19, and no one means that.
		if f.fits(text) && (!isEpoch || f.name[1] == 'Y' || text[0] > '1') {
			meanings = append(meanings, f.name)
		}
	}
	whole, _, _ := strings.Cut(strings.ReplaceAll(text, ",", "."), ".")
	if day := number(whole); len(whole) == 5 && day >= firstSheetDay && day <= lastSheetDay {
		meanings = append(meanings, "excel")
	}
	if isEpoch {
		meanings = append(meanings, map[int]string{10: "unix", 13: "milliseconds", 16: "microseconds", 19: "nanoseconds"}[len(whole)])
	} else if r.relative && len(whole) < len("1782900001") {
		meanings = append(meanings, "seconds")
	}
	switch {
	case len(meanings) == 0:
		return errors.New("is not a date or a Unix time; give --time-format, or --shift-to for seconds since a recording began")
	case len(meanings) == 1 && isEpoch:
		r.kind = epochs
		return nil
	case slices.Equal(meanings, []string{"seconds"}) && otherUnit.MatchString(r.column):
		return undecided{error: fmt.Errorf("may not count seconds, since its column is %q; give the unit with --time-format, such as milliseconds", r.column)}
	case len(meanings) == 1 && (meanings[0] == "seconds" || strings.HasPrefix(meanings[0], "%Y")):
		return r.format.Set(meanings[0])
	}
	return undecided{error: fmt.Errorf("is a number whose meaning is not sure; give --time-format %s", strings.Join(meanings, " or --time-format "))}
}

// parseFormatted reads a time in the file's format.
func (r *timeReader) parseFormatted(text string) (stamp, error) {
	groups := r.formatted.match(cmp.Or(r.format.layout, countTime), text)
	if len(groups) == 0 {
		return stamp{}, fmt.Errorf("does not have the file's format, %s", r.format.name)
	}
	if strings.Contains(r.format.name, "%N") {
		return r.countFromMidnight(r.format.clock(groups))
	}
	if r.format.layout != nil {
		s, err := r.place(r.format.clock(groups))
		_, _, isOfChange := r.hourOfChange(text)
		s.nearChange = s.nearChange || isOfChange
		s.bareDate = !r.stated && !strings.Contains(r.format.name, "%H")
		return s, err
	}
	unit := r.format.unit
	whole, err := strconv.ParseInt(groups[2], 10, 64)
	if err != nil || whole >= math.MaxInt64/int64(unit) {
		return stamp{}, fmt.Errorf("is too large a count of %s", r.format.name)
	}
	fraction, _ := strconv.ParseFloat("0."+groups[3], 64)
	count := time.Duration(whole)*unit + time.Duration(math.Round(fraction*float64(unit)))
	if groups[1] != "" {
		count = -count
	}
	if unit != spreadsheetUnit {
		return stamp{at: time.Unix(0, int64(count))}, nil
	}
	// A spreadsheet saves a day's fraction to only a few places.
	return r.inZone(time.Unix(0, int64(count-firstSheetDay*unit)).UTC().Round(time.Second), "")
}
