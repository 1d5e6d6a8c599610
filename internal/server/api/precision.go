package api

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// precision says how a request spells times: as integers in a unit of this many nanoseconds, or as
// RFC 3339 text if it is zero.
type precision int64

const rfc3339 precision = 0

// parsePrecision reads the precision parameter, in the spellings of InfluxDB 1 and 2.
func parsePrecision(name string) (precision, error) {
	switch name {
	case "":
		return rfc3339, nil
	case "ns", "n":
		return precision(time.Nanosecond), nil
	case "us", "u", "µ", "µs":
		return precision(time.Microsecond), nil
	case "ms":
		return precision(time.Millisecond), nil
	case "s":
		return precision(time.Second), nil
	case "m":
		return precision(time.Minute), nil
	case "h":
		return precision(time.Hour), nil
	}
	return 0, fmt.Errorf("precision %.20q is not one of ns, us, ms and s", name)
}

// parseTime reads the value of the named parameter as nanoseconds since the Unix epoch.
func (p precision) parseTime(name, text string) (int64, error) {
	if text == "" {
		return 0, fmt.Errorf("%s is missing", name)
	}
	if p == rfc3339 {
		return parseRFC3339(name, text)
	}
	count, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s=%.40q must be a 64-bit integer, because precision is set", name, text)
	}
	if count > math.MaxInt64/int64(p) || count < math.MinInt64/int64(p) {
		return widest(name, count > 0, fmt.Errorf("%s=%d is outside the years 1678 to 2262; is it in a finer unit than precision says?", name, count))
	}
	return count * int64(p), nil
}

// widest takes a bound beyond all timestamps to mean that the range is open on that side. Any other such time is a mistake.
func widest(name string, late bool, mistake error) (int64, error) {
	switch {
	case name == "to" && late:
		return math.MaxInt64, nil
	case name == "from" && !late:
		return 0, nil
	}
	return 0, mistake
}

func parseRFC3339(name, text string) (int64, error) {
	// An unescaped plus sign in a zone offset arrives as a space.
	t, err := time.Parse(time.RFC3339Nano, strings.Replace(text, " ", "+", 1))
	if err != nil {
		return 0, fmt.Errorf("%s=%.40q is not an RFC 3339 time such as 2027-01-05T12:00:00Z; for integers, add precision=ns, us, ms or s", name, text)
	}
	if !time.Unix(0, t.UnixNano()).Equal(t) {
		return widest(name, t.Unix() > 0, fmt.Errorf("%s=%.40q is outside the years 1678 to 2262", name, text))
	}
	return t.UnixNano(), nil
}

// appendTime appends a time as a JSON value: a quoted string in UTC, or an integer rounded down.
func (p precision) appendTime(dst []byte, nanos int64) []byte {
	if p == rfc3339 {
		return append(p.appendBareTime(append(dst, '"'), nanos), '"')
	}
	return p.appendBareTime(dst, nanos)
}

// appendBareTime is appendTime without the quotes.
func (p precision) appendBareTime(dst []byte, nanos int64) []byte {
	if p == rfc3339 {
		return time.Unix(0, nanos).UTC().AppendFormat(dst, time.RFC3339Nano)
	}
	count := nanos / int64(p)
	if nanos%int64(p) < 0 {
		count--
	}
	return strconv.AppendInt(dst, count, 10)
}
