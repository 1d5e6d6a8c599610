package client

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// anyMeasurement is the name that a cluster takes whatever its --measurements, and that claims none.
const anyMeasurement = "_"

// Point is one report of one meter.
type Point struct {
	Meter  string
	Time   time.Time
	Values []Value
}

// Value is the reading of one field.
type Value struct {
	Field string
	Value float64
}

// AppendLine appends p as one line of line protocol, stamped in nanoseconds.
// It refuses only what that syntax cannot carry, and leaves the rest to the router.
func (p Point) AppendLine(dst []byte, meterTag string) ([]byte, error) {
	if !time.Unix(0, p.Time.UnixNano()).Equal(p.Time) {
		return dst, fmt.Errorf("time %s is outside the years 1678 to 2262", p.Time.Format(time.RFC3339))
	}
	if len(p.Values) == 0 {
		return dst, errors.New("the point has no values")
	}
	line, _ := appendName(append(dst, anyMeasurement+","...), meterTag)
	line, ok := appendName(append(line, '='), p.Meter)
	if !ok {
		return dst, fmt.Errorf("line protocol cannot carry the meter id %q", p.Meter)
	}
	separator := byte(' ')
	for _, v := range p.Values {
		line, ok = appendName(append(line, separator), v.Field)
		if !ok {
			return dst, fmt.Errorf("line protocol cannot carry the field name %q", v.Field)
		}
		line, separator = appendValue(append(line, '='), v.Value), ','
	}
	return append(strconv.AppendInt(append(line, ' '), p.Time.UnixNano(), 10), '\n'), nil
}

var special = [256]bool{',': true, ' ': true, '=': true, '\r': true, '\n': true}

// appendName escapes a name, and reports whether it survives that. A line break would end
// the line, and a final backslash would escape the separator after it.
func appendName(dst []byte, name string) ([]byte, bool) {
	start := 0
	for i := range len(name) {
		if c := name[i]; special[c] {
			if c == '\r' || c == '\n' {
				return dst, false
			}
			dst, start = append(append(dst, name[start:i]...), '\\'), i
		}
	}
	return append(dst, name[start:]...), !strings.HasSuffix(name, `\`)
}

// appendValue appends the shortest text that reads back as v. A meter's values have few decimals, and need no search for it.
func appendValue(dst []byte, v float64) []byte {
	thousandths := uint32(v*1000 + 0.5)
	if !(v > 0 && v < 1e6) || float64(thousandths)/1000 != v {
		return strconv.AppendFloat(dst, v, 'g', -1, 64)
	}
	dst = strconv.AppendUint(dst, uint64(thousandths/1000), 10)
	rest := thousandths % 1000
	if rest != 0 {
		dst = append(dst, '.')
	}
	for ; rest != 0; rest = rest % 100 * 10 {
		dst = append(dst, byte('0'+rest/100))
	}
	return dst
}
