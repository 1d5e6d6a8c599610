package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// The heading of the times may name their zone, as timestamp_utc does. Like a column of zones, it must bear out --tz.

var (
	wordJoint    = regexp.MustCompile(`([a-z])([A-Z])`)
	headedOffset = regexp.MustCompile(`(?i)(?:^|[^a-z]|time|stamp|date)((?:utc|gmt)(?: ?[+-]\d\d?(?::?\d\d)?)?)`)
	headedName   = regexp.MustCompile(`[A-Z][a-z]+(/[A-Z][a-z][\w-]*)+|\pL+`)
	// otherContinent shows that a word such as Central names no American zone.
	otherContinent = regexp.MustCompile(`(?i)europ|afric|austral|asia|\b(aus|sa)\b`)
)

// spaced parts the words of a heading such as createdAtUtc.
func spaced(heading string) string { return wordJoint.ReplaceAllString(heading, "$1 $2") }

// head notes the name over the times.
func (r *timeReader) head(heading string, given map[string]string) {
	if r.column = heading; given["zone"] == noColumn {
		return
	}
	for _, m := range headedOffset.FindAllStringSubmatch(spaced(strings.ReplaceAll(heading, "−", "-")), -1) {
		ahead, _ := statedOffset(strings.ToUpper(m[1]))
		r.headed = append(r.headed, statedZone{now: []float64{ahead.Hours()}})
	}
	for _, name := range headedName.FindAllString(spaced(heading), -1) {
		word := strings.ToUpper(name)
		if z := readZone(name); z.known() && len(word) > 1 && !headedOffset.MatchString(word) && mayNameZone(name, heading) {
			r.headed = append(r.headed, z)
		}
	}
	clear(r.known)
}

// mayNameZone reports whether a word in a heading of times is free of other meanings, such as German's "Ist".
func mayNameZone(name, heading string) bool {
	word := strings.ToUpper(name)
	return word == "EST" || americanZone.MatchString(word) && !otherContinent.MatchString(heading) || !slices.Contains(otherWords, word) && name != "Ist"
}

// headingOfTimes returns all that stands over the times, in each row of the header.
func (r *Reader) headingOfTimes() string {
	heading := r.header.timeText(r.header.names)
	for _, cells := range r.subheads {
		if max(r.header.time, r.header.date) < len(cells) && !strings.HasPrefix(cells[0], "#") {
			heading = strings.TrimSpace(heading + " " + r.header.timeText(cells))
		}
	}
	return heading
}

// checkHeading fails if the heading contradicts the zone in which a time was read.
func (r *timeReader) checkHeading(at time.Time) error {
	if r.headed == nil {
		return nil
	}
	at = at.In(r.zone)
	name, _ := at.Zone()
	if slices.ContainsFunc(r.headed, func(z statedZone) bool { return z.bearsOut(at) }) || strings.Contains(r.column, name) && !headedOffset.MatchString(name) {
		return nil
	}
	return undecided{error: fmt.Errorf("would be read in %s, but its heading %q names another zone; give that with --tz. "+
		"If the times are in %[1]s all the same, add --column zone=%[3]s", r.zone, r.column, noColumn)}
}
