package lineproto

import (
	"bytes"
	"math"
	"time"
)

// NewerEnd returns the later timestamp of a body's first and last lines, as far as they end in one. It checks nothing else.
func NewerEnd(body []byte, unit time.Duration) (stamp int64, found bool) {
	first, _, _ := bytes.Cut(body[:min(len(body), MaxLineLen)], []byte{'\n'})
	count := max(finalNumber(first), finalNumber(body))
	if count == 0 || count > math.MaxInt64/max(int64(unit), 1) {
		return 0, false
	}
	return nanoseconds(count, int64(unit)), true
}

// finalNumber returns the word that ends some text if that is a number, and otherwise 0.
func finalNumber(text []byte) (number int64) {
	const longest = len(" 9223372036854775807\r\n")
	text = bytes.TrimRight(text[max(0, len(text)-longest):], "\r\n")
	for _, digit := range text[bytes.LastIndexByte(text, ' ')+1:] {
		if digit < '0' || digit > '9' || number >= math.MaxInt64/10 {
			return 0
		}
		number = 10*number + int64(digit-'0')
	}
	return number
}
