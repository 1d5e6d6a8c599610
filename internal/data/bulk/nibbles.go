package bulk

import "encoding/binary"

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
