package plan

import (
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Access is what a reader may see: the meters whose ids have a prefix, for the time in which they have some labels. That is each
// meter's own time. The zero Access allows everything.
type Access struct {
	Prefix string
	// Labels must all hold. Each is a list of values, as Is makes it, and none of those is empty.
	Labels []Test
}

// IsLimited reports whether anything is hidden.
func (a Access) IsLimited() bool { return a.Prefix != "" || a.ByLabels() }

// ByLabels reports whether a meter may be hidden for some time only.
func (a Access) ByLabels() bool { return len(a.Labels) > 0 }

// Owns reports whether some values of the named labels allow a meter to be seen. A label that is not named has none.
func (a Access) Owns(names, values []string) bool {
	return !slices.ContainsFunc(a.Labels, func(t Test) bool {
		place := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, t.Label) })
		return place < 0 || !slices.Contains(t.Texts, values[place])
	})
}

// Confined returns the plan as a reader with some Access may run it. The labels become tests like any other. But where a plan takes
// the labels of one moment for a whole range, they also hide the rows of all but each meter's own time.
func (p Plan) Confined(to Access) Plan {
	if !to.IsLimited() {
		return p
	}
	p.Access, p.Tests = to, slices.Concat(to.Labels, p.Tests)
	return p.Within(point.PrefixRange(to.Prefix))
}
