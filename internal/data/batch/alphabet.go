package batch

import (
	"bytes"

	"github.com/veltra-grid/wattshed/internal/data/bulk"
)

// Ids are most of a batch's bytes unless they share a long prefix, and what follows that is usually a serial number
// in decimal or hexadecimal. So if the rest of a segment's ids uses at most 16 different bytes, each takes four bits.

// An alphabet lists those bytes in rising order, and is filled up with zeros.
type alphabet = [alphabetLen]byte

const (
	alphabetLen = 16
	// minPackedLen is the length of text from which the saving is worth the search for an alphabet.
	minPackedLen = 8 * alphabetLen
)

func packedLen(textLen int) int { return alphabetLen + (textLen+1)/2 }

// Most ids suit the hexadecimal digits, and spare the search for an alphabet of their own.
const hexDigits = "0123456789abcdef"

var hexPlaces = func() *[256]byte {
	places := (*[256]byte)(bytes.Repeat([]byte{alphabetLen}, 256))
	for place, letter := range []byte(hexDigits) {
		places[letter] = byte(place)
	}
	return places
}()

// appendText appends text, as its alphabet and then its places in that if that is possible and worth it.
func appendText(dst, text []byte) (_ []byte, packed bool) {
	if len(text) < minPackedLen {
		return append(dst, text...), false
	}
	start := len(dst)
	dst = extend(dst, packedLen(len(text)))
	letters, nibbles := dst[start:][:alphabetLen], dst[start+alphabetLen:]
	copy(letters, hexDigits)
	if bulk.Nibbles(nibbles, text, hexPlaces) {
		return dst, true
	}
	var places [256]byte
	for _, b := range text {
		places[b] = 1
	}
	clear(letters)
	count := 0
	for b, used := range &places {
		if used == 0 {
			continue
		}
		if count == alphabetLen {
			return append(dst[:start], text...), false
		}
		letters[count], places[b] = byte(b), byte(count)
		count++
	}
	return dst, bulk.Nibbles(nibbles, text, &places)
}

// appendUnpacked appends the text of the given length that appendText packed into data.
func appendUnpacked(dst, data []byte, textLen int) []byte {
	start, nibbles := len(dst), data[alphabetLen:packedLen(textLen)]
	dst = extend(dst, 2*len(nibbles))
	bulk.FromNibbles(dst[start:], nibbles, (*alphabet)(data))
	return dst[:start+textLen]
}
