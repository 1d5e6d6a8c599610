package point

import (
	"sort"
	"unicode/utf8"
)

// AsText returns the range of the same ids whose bounds are UTF-8, as ids are. The end of a prefix need not be.
func (r KeyRange) AsText() KeyRange {
	start := textFrom(r.Start)
	if start == "" && r.Start != "" {
		return KeyRange{"\x00", "\x00"}
	}
	return KeyRange{start, textFrom(r.End)}
}

// textFrom returns the first UTF-8 that does not sort before some bytes, or "" if there is none.
func textFrom(bound string) string {
	if utf8.ValidString(bound) {
		return bound
	}
	const afterSurrogates = 0xE000
	for kept := len(bound) - 1; kept >= 0; kept-- {
		with := func(c int) string {
			if !utf8.ValidRune(rune(c)) {
				c = afterSurrogates
			}
			return bound[:kept] + string(rune(c))
		}
		if c := sort.Search(utf8.MaxRune+1, func(c int) bool { return with(c) >= bound }); c <= utf8.MaxRune && utf8.ValidString(bound[:kept]) {
			return with(c)
		}
	}
	return ""
}
