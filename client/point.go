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
	line := appendEscaped(append(dst, anyMeasurement+","...), meterTag)
	line = appendEscaped(append(line, '='), p.Meter)
	if !spellable(p.Meter) {
		return dst, fmt.Errorf("line protocol cannot carry the meter id %q", p.Meter)
	}
	separator := byte(' ')
	for _, v := range p.Values {
		if !spellable(v.Field) {
			return dst, fmt.Errorf("line protocol cannot carry the field name %q", v.Field)
		}
		line = appendEscaped(append(line, separator), v.Field)
		line = strconv.AppendFloat(append(line, '='), v.Value, 'g', -1, 64)
		separator = ','
	}
	return append(strconv.AppendInt(append(line, ' '), p.Time.UnixNano(), 10), '\n'), nil
}

// spellable reports whether a name survives escaping. A line break would end
// the line, and a final backslash would escape the separator after it.
func spellable(name string) bool {
	return !strings.ContainsAny(name, "\r\n") && !strings.HasSuffix(name, `\`)
}

func appendEscaped(dst []byte, name string) []byte {
	for i := range len(name) {
		if c := name[i]; c == ',' || c == ' ' || c == '=' {
			dst = append(dst, '\\')
		}
		dst = append(dst, name[i])
	}
	return dst
}
