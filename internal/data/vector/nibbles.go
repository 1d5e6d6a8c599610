package vector

// Nibbles sets packed to the places of the text's bytes, two to a byte and the first lowest. It reports false if a byte has
// no place below 16.
func Nibbles(packed, text []byte, places *[256]byte) (ok bool) {
	if packed = packed[:(len(text)+1)/2]; Wide && len(text) > 0 {
		return nibbles(&packed[0], &text[0], len(text), places)
	}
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
	if text = text[:2*len(packed)]; Wide && len(packed) > 0 {
		fromNibbles(&text[0], &packed[0], len(packed), letters)
		return
	}
	for i, both := range packed {
		text[2*i], text[2*i+1] = letters[both&15], letters[both>>4]
	}
}
