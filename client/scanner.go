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
	s.skipSpace()
	if len(s.rest) == 0 || s.rest[0] != c {
		return false
	}
	s.rest = s.rest[1:]
	return true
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

func (s *scanner) integer() int64 {
	n, err := strconv.ParseInt(string(s.number()), 10, 64)
	s.broken = s.broken || err != nil
	return n
}

func (s *scanner) float() float64 {
	number := s.number()
	if string(number) == "null" {
		return math.NaN()
	}
	f, err := strconv.ParseFloat(string(number), 64)
	s.broken = s.broken || err != nil
	return f
}
