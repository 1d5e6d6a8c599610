package reader

import "slices"

// request is what extension/scan.c sends.
type request struct {
	Access  access
	Table   string
	Outputs []column
	Filters []filter
	// Merged lets one row stand for all that agree in the outputs' meter and labels, and in the Grains.
	Merged bool
	Grains []grain
	// AnyRows says that the query may end after a few rows, whichever they are.
	AnyRows bool `json:"any_rows"`
	// OnlyLast says that each meter's last point will do for all its readings.
	OnlyLast bool `json:"only_last"`
	// First is "newest" or "oldest" if readings must come in order of time. Otherwise single rows come by meter and time.
	First string
	// Zone is the session's, which energy's calendar follows.
	Zone zone
}

// A column holds some content, which may be that of a named field, label or figure.
type column struct {
	Holds content
	Name  string
	// MustNotSplit is set for a label of energy that the query may not mean to select.
	MustNotSplit bool `json:"must_not_split"`
}

type content string

// These are the contents of extension/columns.c.
const (
	holdsMeter     content = "meter"
	holdsLabel     content = "label"
	holdsTime      content = "time"
	holdsTimeNS    content = "time_ns"
	holdsValue     content = "value"
	holdsIsSummary content = "is_summary"
	holdsPoints    content = "points"
	holdsCount     content = "count"
	holdsMin       content = "min"
	holdsMax       content = "max"
	holdsSum       content = "sum"
	holdsMeanState content = "mean_state"
	holdsField     content = "field"
	holdsStep      content = "step"
	holdsFigure    content = "figure"
	holdsEstimated content = "estimated"
	holdsValidFrom content = "valid_from"
	holdsValidTo   content = "valid_to"
)

var ofFields = []content{holdsValue, holdsCount, holdsMin, holdsMax, holdsSum, holdsMeanState}

// A filter compares a column with Values, from which NULLs have been dropped. Those of "=" are alternatives.
type filter struct {
	column
	Test   string
	Values []string
	OrNull bool `json:"or_null"`
	// Day is set if it compares the time's date, which is a count of days from the Unix epoch.
	Day *grain
	// MoreDays may pass after the last that the test lets through.
	MoreDays int64 `json:"more_days"`
}

// namesOf returns the distinct names of the outputs that hold any of some contents.
func (r *request) namesOf(contents ...content) (names []string) {
	for _, output := range r.Outputs {
		if slices.Contains(contents, output.Holds) && !slices.Contains(names, output.Name) {
			names = append(names, output.Name)
		}
	}
	return names
}

func (r *request) has(wanted content) bool { return len(r.namesOf(wanted)) > 0 }
