package csvimport

import (
	"regexp"
	"slices"
	"strings"
)

// Loggers write the units of their columns under the header, or how each is sampled, or its type.
var (
	volts    = regexp.MustCompile(`(?i)^(m|k|milli|kilo)?(v|volts?) ?(ac|dc|rms|eff)?$`)
	nonVolts = regexp.MustCompile(`(?i)^(` +
		`([mµμukg]|milli|kilo|mega)?(w|watts?|va|vars?|a|amps?|amperes?|hz|hertz|j|pa|bar|ohms?|Ω|l|m|m3|m³|g|s) ?(h|p|ac|dc|rms|eff)?(/\S+)?|` +
		`%|(°|deg ?)?[cfk]|°|deg|p\.?u\.?|rpm|ppm|psi|dbm?|` +
		`avg|average|mean|min|max|sum|tot|total|smp|sample|std|inst|rms|` +
		`(float|u?int)(8|16|32|64)?|double|real|integer|long|decimal|number|numeric)$`)
)

// givesUnits reports whether a line has a unit or nothing for each value, and none that belies its column's name.
func (r *Reader) givesUnits(cells []string) bool {
	h := &r.header
	if len(cells) > len(h.names) {
		cells = cells[r.shape.rowNames:]
	}
	isVoltage := func(c fieldColumn) bool { return strings.Contains(strings.ToLower(c.field), "volt") }
	some := false
	for _, c := range h.fields {
		switch unit := strings.Trim(strings.TrimPrefix(cells[c.index], "in "), "[]() "); {
		case r.kindOf(unit) == missing:
			continue
		case volts.MatchString(unit):
			if !isVoltage(c) && (c.field == "load" || slices.ContainsFunc(h.fields, isVoltage)) {
				return false
			}
		case !nonVolts.MatchString(unit) && !strings.HasPrefix(cells[c.index], "["):
			return false
		}
		some = true
	}
	// With nothing under the values, only the units of other columns are left to show what the line is.
	return some || slices.ContainsFunc(cells, nonVolts.MatchString)
}
