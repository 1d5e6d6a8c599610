package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/marks"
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

// unitNames are those of a column that gives each row's unit, whatever its cells are.
var unitNames = []string{"unit", "units", "uom", "unit_of_measure", "unit_of_measurement", "einheit", "unité", "unidad", "unità", "eenheid"}

var (
	// sureUnit matches the units that are hardly anything else, as a flat's letter or a reading's grade could be.
	sureUnit = regexp.MustCompile(`(?i)^(([mkg]|milli|kilo|mega)?(wh|vah?|varh?|watts?([ -]?hours?)?|volts?)|[mkg][wvj]|(?-i:[WV]|m[Aa])|` +
		`(°|deg) ?[cf]|celsius|fahrenheit|m3|m³|therms?|[cm]cf|(k|mm)?btu|gallons?)$`)
	// scaledUnit finds a unit of power or energy among the words of a heading. Other units have too many spellings to be compared.
	scaledUnit = regexp.MustCompile(`(?i)(?:^|[^a-z])([mkg]?(?:wh|vah|varh?)|[mkg](?:w|va)|(?-i:W|VA))(?:$|[^a-z])`)
)

func namesUnit(heading, cell string) bool {
	return isNamed(heading, unitNames) || sureUnit.MatchString(bareUnit(cell))
}

// unitInTitle returns the unit of a line such as "Unit: kWh", in one cell or two, or else "".
func unitInTitle(cells []string) string {
	name, unit, _ := strings.Cut(strings.Join(cells[:filled(cells)], ":"), ":")
	unit = bareUnit(strings.TrimLeft(unit, ": "))
	if !isNamed(strings.Trim(name, "# "), unitNames) || !sureUnit.MatchString(unit) {
		return ""
	}
	return unit
}

// checkHeadedUnits fails if the header or a title gives a field another unit than an earlier file did.
func (r *Reader) checkHeadedUnits() error {
	h := &r.header
	for _, c := range h.fields {
		unit := ""
		if len(h.fields) == 1 && h.field < 0 && h.unit < 0 {
			unit = r.titledUnit
		}
		for _, cells := range append([][]string{h.names}, r.subheads...) {
			if c.index >= len(cells) || h.field >= 0 || h.unit >= 0 {
				continue
			}
			if m := scaledUnit.FindStringSubmatch(cells[c.index]); m != nil && cells[c.index] != c.field {
				unit = m[1]
			}
		}
		r.spare.noteUnit(c.field, unit, "", r.peek(0).line)
	}
	return r.spare.mismatch
}

// noteUnit takes a field's unit, from the given column or else from a header.
func (s *Spare) noteUnit(field, unit, column string, line int) {
	switch first, known := s.units[field]; {
	case unit == first || marks.IsMissing(unit):
	case known:
		s.compareUnits(field, first, unit, column, line)
	case column != "" && contradictsName(field, unit):
		s.mismatch = fmt.Errorf("line %d: the %s is in %s here, and units are not converted; import it into a field of that unit, or give --ignore %q if that column is wrong",
			line, field, bareUnit(unit), column)
	case s.units == nil:
		s.units = map[string]string{field: strings.Clone(unit)}
	default:
		s.units[field] = strings.Clone(unit)
	}
}

// contradictsName reports whether a field is named for one unit of power or energy, as kwh is, and a cell has just another.
func contradictsName(field, cell string) bool {
	named, stated := scaledUnit.FindStringSubmatch(field), scaledUnit.FindStringSubmatch(cell)
	return named != nil && stated != nil && stated[1] == bareUnit(cell) && !strings.EqualFold(named[1], stated[1])
}

// compareUnits ignores case, but for the difference between milli and mega.
func (s *Spare) compareUnits(field, first, unit, column string, line int) {
	a, b := bareUnit(first), bareUnit(unit)
	if s.mismatch != nil || strings.EqualFold(a, b) && strings.HasPrefix(a, "m") == strings.HasPrefix(b, "m") {
		return
	}
	shown := func(text string) string { return strings.Trim(fmt.Sprintf("%.40q", text), `"`) }
	s.mismatch = fmt.Errorf("line %d: the %s is in %s here, but in %s before, and units are not converted; import each unit by itself, into a field of its own",
		line, field, shown(unit), shown(first))
	if column != "" {
		s.mismatch = fmt.Errorf("%w, or give --ignore %q if that column has no units", s.mismatch, column)
	}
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
