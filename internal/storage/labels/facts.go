package labels

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
)

// A fact is a column that says how a meter's energy is to be counted. It is dated like a label, but chooses and groups nothing.
// These are the places of the facts among a Row's Values, after those of the labels.
const (
	RateFact = MaxLabels + iota
	IntervalFact
	maxColumns
)

// The names of the facts' columns.
const RateName, IntervalName = "_rate", "_interval"

// factNames are in order of place.
var factNames = []string{RateName, IntervalName}

// Limits on facts. One and a half of the longest interval is within the longest hold of a query.
const (
	maxRate     = 1e20
	maxInterval = 240 * 24 * time.Hour
)

// ParseRate reads the value of a RateFact.
func ParseRate(text string) (float64, error) {
	rate, err := strconv.ParseFloat(text, 64)
	if inRange := 0 < rate && rate <= maxRate; err != nil || !inRange {
		return 0, fmt.Errorf("the _rate %.40q is not a number above 0, such as 250 or 12.5; it is the most by which a total can rise in an hour", text)
	}
	return rate, nil
}

// ParseInterval reads the value of an IntervalFact.
func ParseInterval(text string) (time.Duration, error) {
	interval, err := model.ParseDuration(text)
	if err != nil || interval <= 0 || time.Duration(interval) > maxInterval {
		return 0, fmt.Errorf("the _interval %.40q is not a time of up to %s with its unit, such as 15s, 30m, 1h30m or 1d", text, model.Duration(maxInterval))
	}
	return time.Duration(interval), nil
}

// checkFact returns what is wrong with a column's value, if the column is a fact.
func checkFact(name, value string) (err error) {
	switch MaxLabels + slices.Index(factNames, name) {
	case RateFact:
		_, err = ParseRate(value)
	case IntervalFact:
		_, err = ParseInterval(value)
	}
	return err
}

// Layout names the columns of a file, beside its meters and dates.
type Layout struct {
	// Names are those of the labels, in order of place.
	Names []string `json:"names"`
	Facts []string `json:"facts,omitempty"`
}

// layoutOf parts the names of a Header.
func layoutOf(columns []string) (l Layout) {
	for _, name := range columns {
		if slices.Contains(factNames, name) {
			l.Facts = append(l.Facts, name)
		} else {
			l.Names = append(l.Names, name)
		}
	}
	return l
}

// Columns returns the names of the labels, and then those of the facts.
func (l Layout) Columns() []string { return slices.Concat(l.Names, l.Facts) }

// Places returns the place of each of the Columns among a Row's Values.
func (l Layout) Places() (places []int) {
	for label := range l.Names {
		places = append(places, label)
	}
	return append(places, l.FactPlaces()...)
}

// FactPlaces is Places for the facts alone.
func (l Layout) FactPlaces() (places []int) {
	for _, name := range l.Facts {
		places = append(places, MaxLabels+slices.Index(factNames, name))
	}
	return places
}

// placesOf returns the places of some of the Columns.
func (l Layout) placesOf(names []string) (places []int) {
	for _, name := range names {
		places = append(places, l.Places()[Index(l.Columns(), name)])
	}
	return places
}

// with returns the layout that has another's columns too.
func (l Layout) with(other Layout) (Layout, error) {
	union := func(names, more []string) []string {
		return append(slices.Clone(names), slices.DeleteFunc(slices.Clone(more), func(name string) bool { return Index(names, name) >= 0 })...)
	}
	l.Names, l.Facts = union(l.Names, other.Names), union(l.Facts, other.Facts)
	for _, fact := range l.Facts {
		if Index(l.Names, fact) >= 0 {
			return l, invalidf("%s was imported as a label, before it was a fact; import all that should stay with --replace", fact)
		}
	}
	if len(l.Names) > MaxLabels {
		return l, invalidf("there would be %d labels, %s, and the limit is %d; to drop some, import all that should stay with --replace",
			len(l.Names), strings.Join(l.Names, ", "), MaxLabels)
	}
	return l, nil
}
