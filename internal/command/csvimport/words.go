package csvimport

import (
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// This file takes the words out of a time, so that one pattern reads what is left.

var (
	// yearLast is the order of C's ctime and of the date command, in a time or at either end of a period.
	yearLast = regexp.MustCompile(`(?i)(^|(?:[-–—/~]|to|bis) *)([a-z]{3,9} +\d\d?|\d\d? +[a-z]{3,9}),? +(\d\d?:\d\d.*?) (\d{4})\b`)
	// zoneInFull is how JavaScript names the zone after its offset.
	zoneInFull = regexp.MustCompile(`(GMT[-+]\d{4}) \([^()]*\)$`)
	ordinals   = []string{"st", "nd", "rd", "th"}
)

// noWeekday stands for the weekday of a time that names none.
const noWeekday time.Weekday = -1

func isLetter(c byte) bool { return c|' ' >= 'a' && c|' ' <= 'z' }

// weekdayNamed takes the start of a weekday's English name, of two letters or more.
func weekdayNamed(text string) time.Weekday {
	for day := time.Sunday; day <= time.Saturday && len(text) >= 2; day++ {
		if name := day.String(); strings.EqualFold(name[:min(len(name), len(text))], text) {
			return day
		}
	}
	if strings.EqualFold(text, "weds") {
		return time.Wednesday
	}
	return noWeekday
}

// plainTime returns a time without its weekdays, its "at" and the ending of "1st", and with its year before its
// time of day. It also returns the first of those weekdays.
func plainTime(text string) (plain string, weekday time.Weekday) {
	if strings.HasSuffix(text, ")") {
		text = zoneInFull.ReplaceAllString(text, "$1")
	}
	weekday = noWeekday
	for end := 0; end < len(text); end++ {
		if text[end] < 'A' {
			continue
		}
		start := end
		for end < len(text) && isLetter(text[end]) {
			end++
		}
		if end-start < 2 {
			continue
		}
		before, word, after := text[:start], text[start:end], text[end:]
		if start > 0 && isDigit(text[start-1]) && slices.Contains(ordinals, strings.ToLower(word)) {
			text, end = before+after, start
		} else if day := weekdayNamed(word); day != noWeekday || word == "at" && start > 0 {
			before = strings.TrimRight(before, " ,([")
			text, end = strings.TrimSpace(before+" "+strings.TrimLeft(after, " .,)]")), len(before)-1
			if weekday == noWeekday {
				weekday = day
			}
		}
	}
	if strings.Contains(text[:min(len(text), len("September 30, 12:"))], ":") && strings.ContainsFunc(text[:min(len(text), len("30  S"))], unicode.IsLetter) {
		text = yearLast.ReplaceAllString(text, "$1$2 $4 $3")
	}
	return text, weekday
}
