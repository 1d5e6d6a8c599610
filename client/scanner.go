package client

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
)

// scanner reads the JSON tokens of a row without allocating, which
// encoding/json cannot do. A failure sets broken, which stays set.
type scanner struct {
	rest   []byte
	broken bool
}

func (s *scanner) skipSpace() {
	for len(s.rest) > 0 && s.rest[0] <= ' ' {
		s.rest = s.rest[1:]
	}
}

// take consumes c if it is the next token.
func (s *scanner) take(c byte) bool {
	for i, next := range s.rest {
		if next > ' ' {
			if next == c {
				s.rest = s.rest[i+1:]
			}
			return next == c
		}
	}
	return false
}

func (s *scanner) expect(c byte) {
	if !s.take(c) {
		s.broken = true
	}
}

// text returns the contents of a string.
func (s *scanner) text() []byte {
	s.skipSpace()
	quoted := s.rest
	s.expect('"')
	for i, c := range s.rest {
		switch c {
		case '"':
			text := s.rest[:i]
			s.rest = s.rest[i+1:]
			return text
		case '\\':
			return s.escapedText(quoted)
		}
	}
	s.broken = true
	return nil
}

func (s *scanner) escapedText(quoted []byte) []byte {
	var text string
	decoder := json.NewDecoder(bytes.NewReader(quoted))
	if decoder.Decode(&text) != nil {
		s.broken = true
	}
	s.rest = quoted[decoder.InputOffset():]
	return []byte(text)
}

func (s *scanner) key() []byte {
	key := s.text()
	s.expect(':')
	return key
}

func (s *scanner) number() []byte {
	s.skipSpace()
	for i, c := range s.rest {
		if c == ',' || c == '}' || c <= ' ' {
			number := s.rest[:i]
			s.rest = s.rest[i:]
			return number
		}
	}
	s.broken = true
	return nil
}

// digits appends the decimal digits from index at on to n, and returns where they end.
func (s *scanner) digits(at int, n uint64) (end int, _ uint64) {
	for rest := s.rest; at < len(rest) && rest[at]-'0' <= 9; at++ {
		n = 10*n + uint64(rest[at]-'0')
	}
	return at, n
}

// endsValue reports whether the byte at an index follows a member of an object.
func (s *scanner) endsValue(at int) bool {
	return at < len(s.rest) && (s.rest[at] == ',' || s.rest[at] == '}')
}

func (s *scanner) integer() int64 {
	// Nineteen digits cannot overflow a uint64.
	if end, n := s.digits(0, 0); end > 0 && end <= 19 && n <= math.MaxInt64 && s.endsValue(end) {
		s.rest = s.rest[end:]
		return int64(n)
	}
	n, err := strconv.ParseInt(string(s.number()), 10, 64)
	s.broken = s.broken || err != nil
	return n
}

// exactPowers are the powers of ten of a short decimal. Its digits and its power are both exact in a float64, so
// their quotient is the correctly rounded value.
var exactPowers = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15}

func (s *scanner) float() float64 {
	end, n := s.digits(0, 0)
	whole, places := end, 0
	if end < len(s.rest) && s.rest[end] == '.' {
		end, n = s.digits(end+1, n)
		places = end - whole - 1
	}
	if whole > 0 && whole+places < len(exactPowers) && s.endsValue(end) {
		s.rest = s.rest[end:]
		return float64(n) / exactPowers[places]
	}
	number := s.number()
	if string(number) == "null" {
		return math.NaN()
	}
	f, err := strconv.ParseFloat(string(number), 64)
	s.broken = s.broken || err != nil
	return f
}
