package bulk

import "encoding/binary"

// Nibbles sets packed to the places of the text's bytes, two to a byte and the first lowest. It reports false if a byte has
// no place below 16.
func Nibbles(packed, text []byte, places *[256]byte) (ok bool) {
	packed = packed[:(len(text)+1)/2]
	var seen byte
	for ; len(text) >= 2 && len(packed) > 0; text, packed = text[2:], packed[1:] {
		low, high := places[text[0]], places[text[1]]
		packed[0], seen = low|high<<4, seen|low|high
	}
	if len(text) > 0 {
		packed[0], seen = places[text[0]], seen|places[text[0]]
	}
	return seen < 16
}

// FromNibbles sets two bytes of text for each packed one, to the letters at its places.
func FromNibbles(text, packed []byte, letters *[16]byte) {
	text = text[:2*len(packed)]
	var pairs [256]uint16
	for both := range pairs {
		pairs[both] = uint16(letters[both&15]) | uint16(letters[both>>4&15])<<8
	}
	for ; len(packed) >= 4 && len(text) >= 8; packed, text = packed[4:], text[8:] {
		low, high := uint64(pairs[packed[0]])|uint64(pairs[packed[1]])<<16, uint64(pairs[packed[2]])|uint64(pairs[packed[3]])<<16
		binary.LittleEndian.PutUint64(text, low|high<<32)
	}
	for i, both := range packed {
		binary.LittleEndian.PutUint16(text[2*i:], pairs[both])
	}
}
