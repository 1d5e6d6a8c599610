package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Dash says how to read a time such as 04:00-05:00.
type Dash string

// The meanings of what follows the dash.
const (
	PeriodEnd Dash = "period"
	UTCOffset Dash = "offset"
)

var (
	// dashedTime is a time of day, and then a sign and hours.
	dashedTime = regexp.MustCompile(`(?i)^(` + datePattern + `[T, ]+(\d\d?):(\d\d)(:\d\d(?:[.,]\d{1,9})?)?(?:[ \x{a0}\x{202f}]*([ap]m))?)` +
		`([ \x{a0}\x{202f}]*)\(?(UTC|GMT)? *([-+–])( *)(\d\d?)(?:(:?)(\d\d))?\)?$`)
	// twoDashes may be a period and its offset, or an offset and a period's end.
	twoDashes = regexp.MustCompile(`:\d\d ?-\d\d:\d\d ?-\d\d?:\d\d$`)
	// isoTime is the standard's spelling, in which the dash can only begin an offset.
	isoTime = regexp.MustCompile(`^\d{4}-\d\d-\d\dT`)
)

// dashed is a match of dashedTime.
type dashed struct {
	start, hour, minute, seconds, half                  string
	before, name, sign, after, hours, colon, endMinutes string
}

func dashedOf(m []string) dashed {
	return dashed{m[1], m[8], m[9], m[10], m[11], m[12], m[13], m[14], m[15], m[16], m[17], m[18]}
}

func (d *dashed) offset() string {
	return strings.Replace(d.sign, "–", "-", 1) + "0"[len(d.hours)-1:] + d.hours + ":" + cmp.Or(d.endMinutes, "00")
}

// spans returns the start and the end as times of day.
func (d *dashed) spans() [2]time.Duration {
	hour := number(d.hour)
	if strings.EqualFold(d.half, "pm") {
		hour = hour%12 + 12
	}
	behind, _ := offset(d.offset())
	return [2]time.Duration{time.Duration(hour)*time.Hour + time.Duration(number(d.minute))*time.Minute, -behind}
}

// readDash rewrites a time that ends in a period's end or in an offset, so that it can be read in
// only one way.
func (r *timeReader) readDash(text string) (string, error) {
	m := r.dashed.match(dashedTime, text)
	if len(m) == 0 {
		if len(r.dashes.match(twoDashes, text)) > 0 {
			return "", errors.New("has two dashes, either of which could begin an offset; spell a period as A/B")
		}
		return text, nil
	}
	d := dashedOf(m)
	if d.name == "" && d.colon == "" && (len(d.hours) == 1 || d.after != "" || d.sign == "–") {
		return text, nil
	}
	meaning, err := r.meaningOf(&d)
	if meaning == PeriodEnd {
		return d.start + " " + d.name, err
	}
	return d.start + d.offset(), err
}

func (r *timeReader) meaningOf(d *dashed) (Dash, error) {
	spans, tight := d.spans(), d.sign == "-" && d.after == ""
	_, used := offset(d.offset())
	// A period's start and end are spelt alike, and seldom have a zone between them.
	unlike := d.seconds != "" || d.name != ""
	likeOffset := unlike && tight && (len(d.hours) == 2 || d.name != "")
	switch {
	case r.dashStated && d.sign != "+":
		return r.dash, nil
	case d.sign == "+", likeOffset && strings.Trim(d.seconds, ":.,0") != "":
		r.dash = cmp.Or(r.dash, UTCOffset)
		return UTCOffset, nil
	case d.colon == "", likeOffset && (!used || isoTime.MatchString(d.start)):
		return UTCOffset, nil
	case !unlike && (!tight || len(d.hours) == 1 && d.before == "" && (len(d.hour) == 1 || spans[1] > spans[0])):
		return PeriodEnd, nil
	}
	if first := r.firstDash; likeOffset && first != nil && first[0] == spans[0] && first[1] != spans[1] {
		// The clocks have gone back, or the meters are in several zones.
		r.dash = cmp.Or(r.dash, UTCOffset)
	}
	if unlike || !r.mayEndByNewClock(d) {
		r.learnDash(spans, used)
	}
	question := undecided{error: fmt.Errorf("could be a period, or end in the offset %s; give --dash period or --dash offset", d.offset())}
	switch length := (spans[1] - spans[0] + 24*time.Hour) % (24 * time.Hour); {
	case likeOffset && r.dash == PeriodEnd:
		return "", question
	case r.dash != "":
		return r.dash, nil
	case likeOffset && (length == 0 || length > 12*time.Hour):
		return UTCOffset, nil
	case likeOffset, isoTime.MatchString(d.start):
		question.otherwise = func() { r.dash = UTCOffset }
	}
	question.settled = func() bool { return r.dash != "" }
	return "", question
}

// mayEndByNewClock reports whether a time such as 01:00-01:00 may be the hour at whose end the clocks go back.
// It ends as the hour before it does, which is no sign of an offset.
func (r *timeReader) mayEndByNewClock(d *dashed) bool {
	if spans := d.spans(); spans[0] != spans[1] {
		return false
	}
	return r.zone == nil || slices.ContainsFunc([]DateOrder{DayFirst, MonthFirst, YearFirst}, func(order DateOrder) bool {
		reader := timeReader{zone: r.zone, order: order, orderStated: true}
		start, err := reader.parseCivil(d.start)
		return err == nil && !start.again.IsZero()
	})
}

// isUsualPeriod reports whether a start and an end are those of a meter's interval. Two of different lengths may end together.
func isUsualPeriod(spans [2]time.Duration) bool {
	return spans[0] < spans[1] && spans[1] <= spans[0]+time.Hour
}

// learnDash compares a time with the file's first. What follows the dash is an offset if it stays
// the same as the time moves, and a period's end if it moves along.
func (r *timeReader) learnDash(this [2]time.Duration, usedOffset bool) {
	switch first := r.firstDash; {
	case r.dash != "":
	case !usedOffset:
		r.dash = PeriodEnd
	case first == nil:
		r.firstDash = &this
	case this[0] != first[0] && this[1] == first[1] && (!isUsualPeriod(this) || !isUsualPeriod(*first)):
		r.dash = UTCOffset
	case this[0] != first[0] && (this[1]-this[0]-first[1]+first[0])%(24*time.Hour) == 0:
		r.dash = PeriodEnd
	}
}
