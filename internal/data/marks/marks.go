// Package marks knows what people and programs put in a cell that has no value.
package marks

import (
	"regexp"
	"slices"
	"strings"
)

var (
	missing = []string{"", "?", "-", "--", "–", "—", "NA", "N/A", "#N/A", "NaN", "<NA>", "null", "none", `\N`}
	nulls   = []string{"null", `\N`, "<NA>", "(null)", "[null]", "<null>", "<nil>"}
	// In another case, these are names.
	exactNulls = []string{"NaN", "nan", "NaT"}
	sheetError = regexp.MustCompile(`^#(N/?[ADV]|##+|[\p{Lu}/0¡¿]+[!?])$`)
)

func isAny(cell string, marks ...string) bool {
	return slices.ContainsFunc(marks, func(mark string) bool { return strings.EqualFold(mark, cell) })
}

// IsMissing reports whether a cell stands in the place of a number.
func IsMissing(cell string) bool { return len(cell) <= len("null") && isAny(cell, missing...) }

// IsNull reports whether a cell is how a database or a program spells no value of any type.
func IsNull(cell string) bool { return isAny(cell, nulls...) || slices.Contains(exactNulls, cell) }

// IsNoText reports whether a cell stands in the place of a text. NA, Nan and none do not, since they also name regions and tariffs.
func IsNoText(cell string) bool {
	return IsNull(cell) || IsMissing(cell) && !isAny(cell, "NA", "NaN", "none")
}

// IsSheetError reports whether a cell is what a spreadsheet shows for a formula that failed.
func IsSheetError(cell string) bool {
	return strings.HasPrefix(cell, "#") && sheetError.MatchString(cell)
}
