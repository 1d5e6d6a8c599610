package planner

import (
	"unicode"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// cutBetween returns the shortest whole-character prefix of high that sorts above low.
func cutBetween(low, high string) string {
	for end := range high {
		if high[:end] > low {
			return high[:end]
		}
	}
	return high
}

// cutsInside reports whether cut is a valid id that leaves some of keys on both sides.
func cutsInside(keys point.KeyRange, cut string) bool {
	return cut > keys.Start && (keys.End == "" || cut < keys.End) && len(cut) <= point.MaxMeterLen && utf8.ValidString(cut)
}

// midpoint returns a cut halfway through keys, for a range whose ids are unknown. It favours letters and
// digits, as ids do. It fails only for a range that is too narrow to cut.
func midpoint(keys point.KeyRange) (string, bool) {
	start, end := []rune(keys.Start), []rune(keys.End)
	for shared := 0; shared <= len(start); shared++ {
		low, high := rune(-1), rune(unicode.MaxRune+1)
		if shared < len(start) {
			low = start[shared]
		}
		if shared < len(end) && string(end[:shared]) == string(start[:shared]) {
			high = end[shared]
		}
		for _, middle := range []rune{(max(low, '0') + min(high, 'z') + 1) / 2, (low + high + 1) / 2, low + 1} {
			if cut := string(start[:shared]) + string(middle); cutsInside(keys, cut) {
				return cut, true
			}
		}
	}
	return "", false
}

// take returns how many samples, counted from one end, come nearest to the wanted weight, and their weight.
// It always leaves one.
func take(samples []sample, want float64, fromTop bool) (count int, weight float64) {
	for ; count < len(samples)-1; count++ {
		next := samples[count]
		if fromTop {
			next = samples[len(samples)-1-count]
		}
		if weight+next.weight/2 > want {
			break
		}
		weight += next.weight
	}
	return count, weight
}
