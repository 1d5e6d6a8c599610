package lineproto

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"strconv"

	"github.com/veltra-grid/wattshed/internal/point"
)

// parseFields reads the fields into Values, and returns where they end.
func (p *Parser) parseFields(s []byte, i int) (int, Fault) {
	values := p.Values
	for field := range values {
		values[field] = point.Missing
	}
	for position := 0; ; position++ {
		expected := &p.order[position&(point.MaxFields-1)]
		if !p.keys[*expected].starts(s, i) {
			if fault := p.findField(s, i, expected); fault != 0 {
				return 0, fault
			}
		}
		key, field := i, *expected
		i += len(p.keys[field].text)
		if values[field] != point.Missing {
			return 0, p.blame(RepeatedField, s[key:i-1])
		}
		value, length := shortDecimal((*[16]byte)(s[i:]))
		end := i + length
		if length == 0 {
			var fault Fault
			end = tokenEnd(s, i)
			if value, fault = parseNumber(s[i:end]); fault != 0 {
				return 0, p.blame(fault, s[key:end])
			}
		}
		values[field] = value
		if s[end] != ',' {
			return end, 0
		}
		i = end + 1
	}
}

// findField stores in found which field's name is at s[i:].
func (p *Parser) findField(s []byte, i int, found *uint8) Fault {
	for field := range p.keys {
		if p.keys[field].starts(s, i) {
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

// shortDecimal reads a decimal of up to 7 characters and a sign that ends at a comma or a space, which is
// nearly all that meters send. It has no branch on the number's length. For anything else, size is 0.
func shortDecimal(s *[16]byte) (value point.Value, size int) {
	text, sign := word(s[:], 0), int64(1)
	if byte(text) == '-' {
		text, sign, size = word(s[:], 1), -1, 1
	}
	digits := text ^ '0'*eachByte
	others := nonDigits(digits)
	whole := uint(bits.TrailingZeros64(others)) &^ 7 // like the other lengths here, in bits
	length, count := whole, whole
	if byte(text>>whole) == '.' {
		length = uint(bits.TrailingZeros64(others&(others-1))) &^ 7
		count = length - 8
		before := uint64(1)<<(whole&63) - 1
		digits = digits&before | digits>>8&^before
	}
	if stop := byte(text >> length); stop != ',' && stop != ' ' || count == 0 {
		return 0, 0
	}
	digits <<= (64 - count) & 63
	if digits == 0 && sign < 0 {
		return 0, 0
	}
	zeros := min(uint(bits.LeadingZeros64(digits))&^7, count-whole)
	mantissa := int64(eightDigits(digits << (zeros & 63)))
	return point.FromReduced(sign*mantissa, int(count-whole-zeros)>>3), size + int(length>>3)
}

// nonDigits takes 8 characters less '0', and sets the high bit of each that is no digit. Past the first
// character that is not ASCII it may set more.
func nonDigits(digits uint64) uint64 { return (digits | (digits + (0x80-10)*eachByte)) & highBits }

// eightDigits returns the number whose decimal digits are the bytes of a word, the first one lowest.
func eightDigits(digits uint64) uint64 {
	pairs := digits * (10<<8 + 1) >> 8 & 0x00ff00ff00ff00ff
	fours := pairs * (100<<16 + 1) >> 16 & 0x0000ffff0000ffff
	return fours * (10000<<32 + 1) >> 32
}

// parseNumber reads any spelling of a number.
func parseNumber(text []byte) (point.Value, Fault) {
	if len(text) == 0 {
		return 0, NotANumber
	}
	if suffix := text[len(text)-1]; suffix == 'i' || suffix == 'u' {
		return parseInteger(text[:len(text)-1], suffix == 'i')
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if math.IsInf(f, 0) || math.IsNaN(f) {
		return 0, NotFinite
	}
	if err != nil || text[0] == '+' {
		return 0, NotANumber
	}
	for _, c := range text {
		// Go also reads hexadecimal numbers and underscores.
		if c > '9' && c != 'e' && c != 'E' {
			return 0, NotANumber
		}
	}
	return point.FromFloat(f), 0
}

func parseInteger(text []byte, signed bool) (point.Value, Fault) {
	negative := signed && len(text) > 0 && text[0] == '-'
	if negative {
		text = text[1:]
	}
	magnitude, err := strconv.ParseUint(string(text), 10, 64)
	const significandBits = 53
	switch {
	case errors.Is(err, strconv.ErrSyntax):
		return 0, NotANumber
	case err != nil || bits.Len64(magnitude)-bits.TrailingZeros64(magnitude) > significandBits:
		return 0, InexactInteger
	case negative && magnitude > 0:
		return point.FromFloat(-float64(magnitude)), 0
	}
	return point.FromFloat(float64(magnitude)), 0
}

// parseTime reads the timestamp, which must end the line.
func (p *Parser) parseTime(s []byte, start int) Fault {
	if p.unit == 1 {
		var ok bool
		if p.Time, ok = nanosecondStamp((*[24]byte)(s[start:])); ok {
			return 0
		}
	}
	i, sign := start, int64(1)
	if s[i] == '-' {
		i, sign = i+1, -1
	}
	first := i
	var count, overflow uint64
	for length := 8; length == 8; i += length {
		digits := word(s, i) ^ '0'*eachByte
		length = bits.TrailingZeros64(nonDigits(digits)) >> 3
		high, low := bits.Mul64(count, uint64(point.Pow10[length]))
		count = low + eightDigits(digits<<uint(64-8*length))
		overflow |= high | low>>63
	}
	switch {
	case i == first && atEnd(s, start):
		return p.blame(NoTime, nil)
	case i == first || !atEnd(s, i):
		return p.blame(BadTime, s[start:start+bytes.IndexByte(s[start:], '\n')])
	case overflow != 0 || count > uint64(p.maxCount):
		return p.blame(TimeOutOfRange, s[start:i])
	}
	p.Time = sign * int64(count) * p.unit
	return 0
}

// nanosecondStamp reads the usual timestamp: 19 digits and the end of the line.
func nanosecondStamp(text *[24]byte) (time int64, ok bool) {
	high, middle := word(text[:], 0)^'0'*eachByte, word(text[:], 8)^'0'*eachByte
	low := (word(text[:], 16) ^ '0'*eachByte) << 40
	time = int64(eightDigits(high)*1e11 + eightDigits(middle)*1e3 + eightDigits(low))
	return time, nonDigits(high)|nonDigits(middle)|nonDigits(low) == 0 && text[19] == '\n' && time >= 0
}
