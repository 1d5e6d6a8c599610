package plan

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Filter chooses among the scanned meters. The stores apply it, before they reduce anything.
type Filter struct {
	// Tests must all hold.
	Tests []Test
	// Throughout keeps all the rows of a meter that passes the Tests at any time of the range. Otherwise each row is tested by
	// the labels of its own time, except that Last and IDs take those at the end of the range. Census and Voltage always do.
	Throughout bool
	// NoMeters gives an empty answer for the range. A Scan cannot say that, since with no Meters it selects by Keys.
	NoMeters bool
	// Access is set by Confined.
	Access Access
}

// ID stands for the meter's id where a label is named.
const ID = ""

// A Test looks at one text of a meter. A label that the meter lacks is empty.
type Test struct {
	Label string
	Form  Form
	Texts []string
	// Not turns the outcome round.
	Not bool
}

// Form says how a Test reads its Texts.
type Form uint8

// The forms. All but OneOf have a single text.
const (
	OneOf     Form = iota
	Substring      // the text lies anywhere within
	Pattern        // the RE2 pattern matches the whole
	Forms
)

// Is tests whether a label has one of some values.
func Is(label string, values ...string) Test { return Test{Label: label, Texts: values} }

// Contains tests whether the id has a text in it.
func Contains(text string) Test { return Test{Label: ID, Form: Substring, Texts: []string{text}} }

// Matches tests whether a pattern matches the whole of a label.
func Matches(label, pattern string) Test {
	return Test{Label: label, Form: Pattern, Texts: []string{pattern}}
}

// Where returns the plan with further tests. It can only have fewer rows, or rows of fewer points.
func (p Plan) Where(tests ...Test) Plan {
	p.Tests = slices.Concat(p.Tests, tests)
	return p
}

// Within returns the plan for those of its meters whose ids lie in a range. If none can, its Scan selects no id either.
func (p Plan) Within(keys point.KeyRange) Plan {
	if len(p.Meters) > 0 {
		first, _ := slices.BinarySearch(p.Meters, keys.Start)
		if p.Meters = p.Meters[first:]; keys.End != "" {
			kept, _ := slices.BinarySearch(p.Meters, keys.End)
			p.Meters = p.Meters[:kept]
		}
		p.NoMeters = p.NoMeters || len(p.Meters) == 0
	} else {
		if p.Keys.Start = max(p.Keys.Start, keys.Start); keys.End != "" && (p.Keys.End == "" || keys.End < p.Keys.End) {
			p.Keys.End = keys.End
		}
		p.NoMeters = p.NoMeters || p.Keys.End != "" && p.Keys.Start >= p.Keys.End
	}
	if p.NoMeters {
		p.Meters, p.Keys = nil, point.KeyRange{End: "\x00"}
	}
	return p
}

// TestsLabels reports whether any test needs the labels.
func (f Filter) TestsLabels() bool {
	return slices.ContainsFunc(f.Tests, func(t Test) bool { return t.Label != ID })
}
