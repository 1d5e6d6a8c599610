package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Loggers write the units of their columns under the header, or how each is sampled, or its type.

// unitPattern matches any of the units, and what may qualify it, as in "V L-N" or "kW (avg)".
func unitPattern(units string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(` + units + `)(ac|dc|rms|eff)?([ ./·*(_-].*)?$`)
}

// quantities holds the units that show which column they belong to, by a part of its field's name.
var quantities = map[string]*regexp.Regexp{
	"volt": unitPattern(`(m|k|milli|kilo)?(v|volts?)`),
	"temp": unitPattern(`([°ºo] ?|deg(rees?)?[. _]*)?(c|f|celsius|fahrenheit)|k|kelvin|℃|℉`),
}

var (
	otherUnits = unitPattern(`([mµμukg]|milli|kilo|mega)?(w|watts?|va|vars?|a|amps?|amperes?|hz|hertz|j|pa|bar|ohms?|Ω|l|m|m3|m³|g|s)[hp]?|` +
		`%|percent|°|deg(rees?)?|p\.?u|rpm|ppm|psi|dbm?`)
	samplings = regexp.MustCompile(`(?i)^(avg|average|mean|min|max|sum|tot|total|smp|sample|std|inst|rms|rn|` +
		`(float|u?int)(8|16|32|64)?|double|real|integer|long|decimal|number|numeric)$`)
)

// unitNames are those of a column that gives each row's unit.
var unitNames = []string{"unit", "units", "uom"}

// Units holds the unit in which each field first came.
type Units map[unitKey]string

// A unitKey has the name of a column that may be of the field's units, or none for the one that surely is.
type unitKey struct{ field, column string }

var (
	unitHeading = regexp.MustCompile(`(?i)unit|uom|einheit|unidad|eenheid|enhe[td]`)
	// sureUnit matches the units that are hardly anything else, as a flat's letter or a reading's grade could be.
	sureUnit = regexp.MustCompile(`(?i)^(([mkg]|milli|kilo|mega)?(wh|vah?|varh?|watts?([ -]?hours?)?|volts?)|[mkg][wvj]|(?-i:[WV]|m[Aa])|(°|deg) ?[cf]|celsius|fahrenheit|m3|m³)$`)
	// scaledUnit finds a unit of power or energy among the words of a heading. Other units have too many spellings to be compared.
	scaledUnit = regexp.MustCompile(`(?i)(?:^|[^a-z])([mkg]?(?:wh|vah|varh?)|[mkg](?:w|va)|(?-i:W|VA))(?:$|[^a-z])`)
)

// findUnitColumns takes the columns that are left out, and whose name or first cell speaks of units.
func (r *Reader) findUnitColumns(first []string) {
	r.unitColumns = slices.DeleteFunc(r.header.spare(len(first)), func(i int) bool {
		return i == r.header.unit || !unitHeading.MatchString(r.header.names[i]) && !sureUnit.MatchString(bareUnit(first[i]))
	})
}

// checkHeadedUnits fails if the header gives a field another unit than an earlier file did.
func (r *Reader) checkHeadedUnits() error {
	h := &r.header
	for _, c := range h.fields {
		unit := ""
		for _, cells := range append([][]string{h.names}, r.subheads...) {
			if c.index >= len(cells) || h.field >= 0 || h.unit >= 0 {
				continue
			}
			if m := scaledUnit.FindStringSubmatch(cells[c.index]); m != nil && cells[c.index] != c.field {
				unit = m[1]
			}
		}
		if err := r.firstUnits.check(unitKey{field: c.field}, c.field, unit); err != nil {
			return fmt.Errorf("line %d: %w", r.peek(0).line, err)
		}
	}
	return nil
}

// keepsUnits reports whether a row has just the units that a field has had.
func (r *Reader) keepsUnits(field string, cells []string) bool {
	for _, column := range r.unitColumns {
		if cells[column] != r.firstUnits[unitKey{field, r.header.names[column]}] && sureUnit.MatchString(bareUnit(cells[column])) {
			return false
		}
	}
	return true
}

// checkUnit fails if a row gives a value in another unit than the field's first row did.
func (r *Reader) checkUnit(field string, cells []string) error {
	for _, column := range r.unitColumns {
		key, unit := unitKey{field, r.header.names[column]}, cells[column]
		// V and W alone may be grades, or phases.
		if first := r.firstUnits[key]; unit == first || !sureUnit.MatchString(bareUnit(unit)) || len(unit) == 1 && len(first) == 1 && !unitHeading.MatchString(key.column) {
			continue
		}
		if err := r.firstUnits.check(key, fmt.Sprintf("column %q", key.column), unit); err != nil {
			return err
		}
	}
	if r.header.unit < 0 {
		return nil
	}
	return r.firstUnits.check(unitKey{field: field}, field, cells[r.header.unit])
}

func (u Units) check(key unitKey, subject, unit string) error {
	switch first := u[key]; {
	case unit == first || !isUnit(unit):
	case first == "":
		u[key] = unit
	case !strings.EqualFold(bareUnit(unit), bareUnit(first)) || unit[0] != first[0] && strings.EqualFold(unit[:1], "m"):
		return fmt.Errorf("the %s is in %s here, but in %s above, and units are not converted; give it in one unit", subject, unit, first)
	}
	return nil
}

// givesUnits reports whether a line has a unit or nothing under each value, and no unit that
// contradicts its column's name.
func (r *Reader) givesUnits(cells []string) bool {
	h := &r.header
	some := false
	for _, c := range h.fields {
		if cell := cells[c.index]; !r.isBlank(cell) {
			if some = true; !h.suits(c, cell) {
				return false
			}
		}
	}
	// With nothing under the values, another column may have a value's name.
	return some || !slices.ContainsFunc(h.unused(), func(i int) bool { return !r.isBlank(cells[i]) && !h.suits(fieldColumn{}, cells[i]) })
}

func bareUnit(cell string) string { return strings.Trim(strings.TrimPrefix(cell, "in "), "[]() ") }

func isUnit(cell string) bool {
	unit := bareUnit(cell)
	return otherUnits.MatchString(unit) || quantities["volt"].MatchString(unit) || quantities["temp"].MatchString(unit)
}

// suits reports whether a cell could be the unit of a column.
func (h *header) suits(column fieldColumn, cell string) bool {
	unit := bareUnit(cell)
	for name, units := range quantities {
		if isOf := func(c fieldColumn) bool { return strings.Contains(strings.ToLower(c.field), name) }; units.MatchString(unit) {
			return isOf(column) || column.field != "load" && !slices.ContainsFunc(h.fields, isOf)
		}
	}
	return otherUnits.MatchString(unit) || samplings.MatchString(unit) || strings.HasPrefix(cell, "[")
}
