package lineproto

import (
	"bytes"
	"errors"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// parseFields reads the fields into Values, and returns where they end.
func (p *Parser) parseFields(s []byte, i int) (int, Fault) {
	values := p.Values
	for position := 0; ; position++ {
		expected := &p.dialect.order[position&(point.MaxFields-1)]
		if !p.dialect.keys[*expected].starts(s, i) {
			if fault := p.findField(s, i, expected); fault != 0 {
				return 0, fault
			}
		}
		key, field := i, *expected
		i += len(p.dialect.keys[field].text)
		if values[field] != point.Missing {
			return 0, p.blame(RepeatedField, s[key:i-1])
		}
		end := tokenEnd(s, i)
		value, fault := parseNumber(s[i:end])
		if fault != 0 {
			return 0, p.blame(fault, s[key:end])
		}
		values[field], p.Fields = value, p.Fields|1<<field
		if s[end] != ',' {
			return end, 0
		}
		i = end + 1
	}
}

// findField stores in found which field's name is at s[i:].
func (p *Parser) findField(s []byte, i int, found *uint8) Fault {
	for field := range p.dialect.keys {
		if p.dialect.keys[field].starts(s, i) {
			*found = uint8(field)
			return 0
		}
	}
	switch end := nameEnd(s, i); {
	case s[end] == '=' && end > i:
		return p.blame(UnknownField, s[i:end])
	case s[i-1] != ',' && atEnd(s, i):
		return p.blame(NoFields, nil)
	default:
		return p.blame(BadField, s[i:tokenEnd(s, i)])
	}
}

// parseTime reads the timestamp, which must end the line.
func (p *Parser) parseTime(s []byte, start int) Fault {
	if atEnd(s, start) {
		return p.blame(NoTime, nil)
	}
	end := tokenEnd(s, start)
	count, err := strconv.ParseInt(string(s[start:end]), 10, 64)
	switch {
	case errors.Is(err, strconv.ErrSyntax) || s[start] == '+' || !atEnd(s, end):
		return p.blame(BadTime, s[start:start+bytes.IndexByte(s[start:], '\n')])
	case err != nil || count > p.maxCount || count < -p.maxCount:
		return p.blame(TimeOutOfRange, s[start:end])
	}
	p.Time = nanoseconds(count, p.unit)
	return 0
}

// nanoseconds converts a timestamp that is within maxCount. With AnyUnit, it takes the coarsest unit that keeps the
// timestamp before the year 2128, as InfluxDB 3 does.
func nanoseconds(count, unit int64) int64 {
	if unit > 0 {
		return count * unit
	}
	const latest = 5e18
	for range 3 {
		if count > -latest/1000 && count < latest/1000 {
			count *= 1000
		}
	}
	return count
}
