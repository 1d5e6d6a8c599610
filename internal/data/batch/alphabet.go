package batch

import "encoding/binary"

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

// pack overwrites text with its alphabet and then its places in that, two to a byte, unless it reports false.
func pack(text []byte) bool {
	if len(text) < minPackedLen {
		return false
	}
	var places [256]byte
	rest := text
	for ; len(rest) >= 4; rest = rest[4:] {
		places[rest[0]], places[rest[1]], places[rest[2]], places[rest[3]] = 1, 1, 1, 1
	}
	for _, b := range rest {
		places[b] = 1
	}
	var letters alphabet
	count := 0
	for b, used := range &places {
		if used == 0 {
			continue
		}
		if count == alphabetLen {
			return false
		}
		letters[count], places[b] = byte(b), byte(count)
		count++
	}
	out := text
	for rest = text; len(rest) >= 4 && len(out) >= 2; rest, out = rest[4:], out[2:] {
		out[0], out[1] = places[rest[0]]|places[rest[1]]<<4, places[rest[2]]|places[rest[3]]<<4
	}
	for i, b := range rest {
		out[i/2] = out[i/2]*byte(i%2) | places[b]<<(i%2*4)
	}
	copy(text[alphabetLen:], text[:(len(text)+1)/2])
	copy(text, letters[:])
	return true
}

// appendUnpacked appends the text of the given length that pack turned into data.
func (s *scratch) appendUnpacked(dst, data []byte, textLen int) []byte {
	letters, places := alphabet(data), data[alphabetLen:packedLen(textLen)]
	pairs := &s.pairs
	if letters != s.letters {
		s.letters = letters
		for both := range pairs {
			pairs[both] = uint16(letters[both&15]) | uint16(letters[both>>4])<<8
		}
	}
	start := len(dst)
	dst = extend(dst, 2*len(places))
	out := dst[start:]
	for ; len(places) >= 4 && len(out) >= 8; places, out = places[4:], out[8:] {
		low, high := uint64(pairs[places[0]])|uint64(pairs[places[1]])<<16, uint64(pairs[places[2]])|uint64(pairs[places[3]])<<16
		binary.LittleEndian.PutUint64(out, low|high<<32)
	}
	for i, both := range places {
		binary.LittleEndian.PutUint16(out[2*i:], pairs[both])
	}
	return dst[:start+textLen]
}
