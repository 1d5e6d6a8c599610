package csvimport

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/marks"
)

// A column may give each row's zone: as an offset in any unit, as an abbreviation, or by name. It never changes how a time is read,
// since it may only say where the meter stands. But one that does not bear out --tz stops the file.

var (
	// zoneHeading is that of a column of zones, whatever its cells. One with a vagueZoneHeading may hold regions, or positions in a log.
	zoneHeading = regexp.MustCompile(`(?i)((utc|gmt|tz|time.?zone).*|zonen?.?)(offset|diff|versatz)|offset.*(utc|gmt)|^(utc|gmt)$|` +
		`(time.?zone|(^|[^a-z])tz|zeitzone|tijdzone|tidszon|fuseau|fuso|zona.horaria)(.?(name|abbr[a-z]*|code|info|horaire|h?orario|h|hrs?|hours?|min|mins|minutes|s|secs?|seconds))?$`)
	vagueZoneHeading = regexp.MustCompile(`(?i)^offset(.?(h|hours?|min|minutes))?$|utc|gmt|zone[^a-z]*(h|hours?|min|minutes|id|code|name)?[^a-z]*$|(^|[^a-z])tz`)
	// zoneIDHeading is that of a column whose words name zones, though its numbers need be no offsets.
	zoneIDHeading = regexp.MustCompile(`(?i)time.?zone.?id$`)
	// tariffHeading is that of a column whose zones may be parts of the day.
	tariffHeading = regexp.MustCompile(`(?i)tarif|(^|[^a-z])(tou|rate)($|[^a-z])`)

	offsetCell  = regexp.MustCompile(`^(UTC|GMT|(UTC|GMT) ?[+-]\d\d?|((UTC|GMT) ?)?([+-]\d\d?:\d\d(:00)?|[+-][01]\d([03]0|45)))$`)
	offsetParts = regexp.MustCompile(`^\(?(?:Z|UTC|GMT)? ?(?:([+-])(\d\d?):?(\d\d)?(?::00)?)?(?:\).*)?$`)
	// zoneName finds the name of a zone, alone or after an offset and other words.
	zoneName   = regexp.MustCompile(`^(?:\(.*[ (])?([A-Z][A-Za-z]+/[A-Z][\w/+-]+)\)?$`)
	summerWord = regexp.MustCompile(`DAYLIGHT|SUMMER|SOMMER`)
)

// standardHours has the offsets of the abbreviations that may stand for a zone all year, and summerHours those of the others.
var (
	standardHours = map[string][]float64{
		"GMT": {0}, "WET": {0}, "CET": {1}, "MEZ": {1}, "MET": {1}, "WAT": {1}, "EET": {2}, "SAST": {2}, "MSK": {3}, "EAT": {3}, "GST": {4},
		"PKT": {5}, "IST": {5.5, 2}, "NPT": {5.75}, "ICT": {7}, "WIB": {7}, "SGT": {8}, "HKT": {8}, "AWST": {8}, "JST": {9}, "KST": {9},
		"ACST": {9.5}, "AEST": {10}, "NZST": {12}, "BRT": {-3}, "ART": {-3}, "NST": {-3.5}, "AST": {-4, 3}, "AKST": {-9}, "HST": {-10},
		"EST": {-5, 10}, "ET": {-5, 10}, "EPT": {-5}, "CST": {-6, 8, 9.5}, "CT": {-6, 9.5}, "CPT": {-6}, "MST": {-7}, "MT": {-7}, "PST": {-8}, "PT": {-8},
	}
	summerHours = map[string][]float64{
		"BST": {1}, "WEST": {1}, "CEST": {2}, "MESZ": {2}, "EEST": {3}, "ACDT": {10.5}, "AEDT": {11}, "NZDT": {13},
		"ADT": {-3}, "EDT": {-4}, "CDT": {-5}, "MDT": {-6}, "PDT": {-7}, "AKDT": {-8},
	}
	// otherWords are the abbreviations that also stand for an estimate, a region or the like.
	otherWords = []string{"EST", "WEST", "WET", "MET", "WAT", "EAT", "ART", "GST", "HST", "ET", "CT", "MT", "PT", "EASTERN", "CENTRAL", "MOUNTAIN", "PACIFIC"}
	// americanZone matches the names whose initials are among the abbreviations.
	americanZone = regexp.MustCompile(`^(?:(E)ASTERN|(C)ENTRAL|(M)OUNTAIN|(P)ACIFIC)(?: STANDARD| (D)AYLIGHT)?(?: TIME.*)?$`)
)

// A statedZone is what a cell says of its row's zone. It may mean any of these.
type statedZone struct {
	// now has hours ahead of UTC at the row's time, and standard in winter.
	now, standard []float64
	place         *time.Location
}

func (z statedZone) known() bool { return z.now != nil || z.standard != nil || z.place != nil }

// statedOffset reads a text that has nothing but an offset.
func statedOffset(text string) (ahead time.Duration, ok bool) {
	m := offsetParts.FindStringSubmatch(text)
	if m != nil && m[1] != "" {
		ahead, _ = offset(m[1] + "0"[len(m[2])-1:] + m[2] + m[3])
	}
	return ahead, m != nil && text != ""
}

func readZone(cell string) (z statedZone) {
	text := americanZone.ReplaceAllString(strings.ToUpper(strings.ReplaceAll(cell, "−", "-")), "$1$2$3$4${5}T")
	z.now, z.standard = slices.Clone(summerHours[text]), standardHours[text]
	if ahead, ok := statedOffset(text); ok && strings.Contains(text, ") ") && !summerWord.MatchString(text) {
		z.standard = []float64{ahead.Hours()} // Windows names a zone by its offset in winter, and its cities.
	} else if ok {
		z.now = append(z.now, ahead.Hours())
	}
	if n, ok := roughly(strings.TrimPrefix(strings.Replace(text, ":", "", 1), "+")); ok {
		// It counts hours, hours and minutes, minutes, seconds or milliseconds. JavaScript's minutes have the other sign.
		for _, hours := range []float64{n, math.Trunc(n/100) + math.Mod(n, 100)/60, n / 60, -n / 60, n / 3600, n / 3600e3} {
			if math.Abs(hours) <= 14 && math.Mod(hours, 0.25) == 0 {
				z.now = append(z.now, hours)
			}
		}
	}
	if m := zoneName.FindStringSubmatch(cell); m != nil {
		z.place, _ = time.LoadLocation(m[1]) // Any other text is no name of a zone.
	}
	return z
}

// holdsZones reports whether a column that is left out has zones. The less its heading says so, the more its cells must.
func (r *Reader) holdsZones(column int, first string) bool {
	heading := r.header.names[column]
	if r.options.Columns["zone"] == noColumn || headedOffset.MatchString(spaced(r.times.column)) {
		return false
	} else if zoneHeading.MatchString(heading) || zoneIDHeading.MatchString(heading) && r.kindOf(first) == word {
		isTime := looksLikeTime(first) || clockAlone.MatchString(first) && len(heading) == len("utc")
		return !isTime && (readZone(first).known() || r.kindOf(first) == word && len(heading) != len("utc") && !tariffHeading.MatchString(heading))
	}
	vague := vagueZoneHeading.MatchString(heading)
	isZone := func(cell string) bool {
		signed := strings.HasPrefix(cell, "+") || strings.HasPrefix(cell, "-")
		named := len(cell) > 1 && isLetter(cell[1]) && !slices.Contains(otherWords, strings.ToUpper(cell))
		return offsetCell.MatchString(cell) || (named || vague && (signed || cell == "EST")) && readZone(cell).known()
	}
	return isZone(first) && r.holdsOnly(column, func(cell string) bool { return cell == first || isZone(cell) })
}

// statedZones remembers what cells say.
type statedZones map[string]statedZone

// allow reports whether a cell bears out the zone of a time. One that is not understood is taken to name some zone other than UTC.
func (s *statedZones) allow(cell string, at time.Time) bool {
	name, seconds := at.Zone()
	if cell == name || marks.IsMissing(cell) {
		return true
	}
	z, seen := (*s)[cell]
	if !seen {
		if z = readZone(cell); *s == nil || len(*s) >= maxNames {
			*s = statedZones{}
		}
		(*s)[strings.Clone(cell)] = z
	}
	if !z.known() {
		return seconds != 0 || name != "UTC" || strings.Contains(strings.ToUpper(cell), "UTC") || strings.Contains(cell, "Universal")
	}
	return z.bearsOut(at)
}

func (z statedZone) bearsOut(at time.Time) bool {
	hoursAt := func(t time.Time) float64 {
		_, seconds := t.Zone()
		return float64(seconds) / 3600
	}
	if z.place != nil {
		return hoursAt(at.In(z.place)) == hoursAt(at)
	}
	return slices.Contains(z.now, hoursAt(at)) || slices.Contains(z.standard, min(hoursAt(at), hoursAt(at.AddDate(0, 4, 0)), hoursAt(at.AddDate(0, 8, 0))))
}

// checkZones fails if a cell of a row contradicts the zone in which its time was read.
func (r *Reader) checkZones(cells []string, at time.Time, stated *statedZones) error {
	for _, column := range r.timeHints.offsets {
		if !stated.allow(cells[column], at) {
			return fmt.Errorf("the time would be read as %s, but column %d, %q, has %s; give that zone with --tz, or put its offset in the time's cell. "+
				"If the times are in %s all the same, add --column zone=%s", at.Format("15:04 -07:00"), column+1, r.header.names[column], cells[column], at.Location(), noColumn)
		}
	}
	return nil
}
