package csvimport

import (
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// maxPlainTimes is how many texts a plainTimes remembers. That is every quarter of an hour of three years.
const maxPlainTimes = 1 << 17

// plainTimes reads the times of plain rows, and remembers what each text has meant.
type plainTimes struct {
	reader       timeReader
	learnt       learning
	datesSuffice bool

	// known has what each text means. For a time of ISO 8601 it has the start of the hour, under the text with no minutes and seconds.
	known map[string]*meaning
	last  *meaning
	key   []byte
	// lastText was read as lastNanos. It refers to the share that is being read.
	lastText  string
	lastNanos int64
	// lastSecond is its second of the hour, or -1 unless it has the key of an hour.
	lastSecond int64
}

type meaning struct {
	key   string
	nanos int64
	// next is the one that last followed it, since each meter mostly has the same times.
	next *meaning
}

// learning is all that a timeReader learns from the texts that it reads.
type learning struct {
	kind      kind
	format    string
	order     DateOrder
	dash      Dash
	firstDash *[2]time.Duration
}

func (r *timeReader) learning() learning {
	return learning{r.kind, r.format.name, r.order, r.dash, r.firstDash}
}

// apart returns a copy of a timeReader that shares no scratch space with it.
func (r *timeReader) apart() timeReader {
	own := *r
	for _, m := range []*matcher{&own.epoch, &own.count, &own.civil, &own.formatted, &own.dashed, &own.dashes} {
		*m = matcher{}
	}
	own.known = nil
	return own
}

func (t *plainTimes) learnFrom(r *Reader) {
	t.datesSuffice, t.lastText = r.datesSuffice, ""
	if t.known == nil || t.reader.learning() != r.times.learning() || t.learnt != r.times.learning() {
		t.reader, t.learnt, t.known, t.last = r.times.apart(), r.times.learning(), map[string]*meaning{}, new(meaning)
	}
}

// read returns a time in nanoseconds. It fails unless that is sure, whatever the rows around it are.
func (t *plainTimes) read(text string) (nanos int64, ok bool) {
	if text == t.lastText || text == "" {
		return t.lastNanos, text != ""
	}
	if second := t.secondInLastHour(text); second >= 0 {
		t.lastText, t.lastNanos, t.lastSecond = text, t.lastNanos+(second-t.lastSecond)*int64(time.Second), second
		return t.lastNanos, true
	}
	if t.learnt.kind == epochs && t.learnt.format == "" {
		if nanos, ok = unixTime(text); ok {
			return nanos, true
		}
	}
	within, hourly := t.setKey(text)
	if string(t.key) != t.last.key {
		found := t.last.next
		if found == nil || found.key != string(t.key) {
			found = t.known[string(t.key)]
		}
		if found == nil {
			if nanos, ok = t.parse(strings.Clone(text)); !ok {
				return 0, false
			} else if len(t.known) == maxPlainTimes {
				clear(t.known)
			}
			found = &meaning{key: string(t.key), nanos: nanos - within}
			t.known[found.key] = found
		}
		t.last.next, t.last = found, found
	}
	if t.lastText, t.lastNanos, t.lastSecond = text, t.last.nanos+within, -1; hourly {
		t.lastSecond = within / int64(time.Second)
	}
	return t.lastNanos, true
}

// The hour and the second of a time of ISO 8601 end after so many bytes.
const hourEnd, secondEnd = len("2027-01-05T12"), len("2027-01-05T12:00:15")

// secondInLastHour returns a text's second of the hour, if only that differs from the last text. Otherwise it returns -1.
func (t *plainTimes) secondInLastHour(text string) int64 {
	last := t.lastText
	if t.lastSecond < 0 || len(text) != len(last) || text[:hourEnd] != last[:hourEnd] || text[secondEnd:] != last[secondEnd:] {
		return -1
	}
	return secondOfHour(text)
}

// secondOfHour reads the minute and the second of a time of ISO 8601. It returns -1 if the text has none.
func secondOfHour(text string) int64 {
	minute, second := sexagesimal(text[14:]), sexagesimal(text[17:])
	if text[hourEnd] != ':' || text[16] != ':' || min(minute, second) < 0 {
		return -1
	}
	return 60*minute + second
}

// parse fails for every text once one has taught the reader something, since the Reader may learn otherwise from the rows before.
func (t *plainTimes) parse(text string) (nanos int64, ok bool) {
	const firstYear, lastYear = 1679, 2261 // that nanoseconds can count whole
	if !t.reader.recognises(text) {
		return 0, false
	}
	s, err := t.reader.parse(text)
	alone := s.again.IsZero() && !s.nearChange && (!s.bareDate || t.datesSuffice)
	return s.at.UnixNano(), err == nil && alone && t.reader.learning() == t.learnt && s.at.Year() >= firstYear && s.at.Year() <= lastYear
}

// setKey sets the key of a text, and returns how much later the text is than what the key means.
func (t *plainTimes) setKey(text string) (nanos int64, hourly bool) {
	if len(text) >= secondEnd && text[4] == '-' && text[7] == '-' && text[11:hourEnd] < "24" && t.learnt.format == "" {
		second, rest := secondOfHour(text), text[secondEnd:]
		nanos = second * int64(time.Second)
		if len(rest) > 1 && rest[0] == '.' && isDigit(rest[1]) {
			for unit := int64(time.Second); unit > 1 && len(rest) > 1 && isDigit(rest[1]); rest = rest[1:] {
				unit /= 10
				nanos += int64(rest[1]-'0') * unit
			}
			rest = rest[1:]
		}
		isOffset := len(rest) > 0 && len(rest) <= len("+01:00") && (rest[0] == '+' || rest[0] == '-' && text[10] == 'T' && !t.reader.dashStated)
		if second >= 0 && (rest == "" || rest == "Z" || isOffset) {
			// The marks between the two parts keep this key from being any whole text.
			t.key = append(append(append(t.key[:0], text[:hourEnd]...), '\n', byte(len(text))), rest...)
			return nanos, true
		}
	}
	t.key = append(t.key[:0], text...)
	return 0, false
}

// sexagesimal returns the number from 00 to 59 with which a text begins, or -1.
func sexagesimal(text string) int64 {
	if tens, ones := text[0]-'0', text[1]-'0'; tens < 6 && ones < 10 {
		return int64(10*tens + ones)
	}
	return -1
}

// unixTime reads a whole number of seconds, milliseconds, microseconds or nanoseconds, from the years 2001 to 2255.
func unixTime(text string) (nanos int64, ok bool) {
	const secondDigits = 10
	places := len(text) - secondDigits
	if places < 0 || places > nanosecondDigits || places%3 != 0 || text[0] == '0' || text[0] == '9' {
		return 0, false
	}
	for i := range len(text) {
		if !isDigit(text[i]) {
			return 0, false
		}
		nanos = 10*nanos + int64(text[i]-'0')
	}
	return nanos * point.Pow10[nanosecondDigits-places], true
}
