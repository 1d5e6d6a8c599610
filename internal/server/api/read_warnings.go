package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// longStep is the width from which a step is easily taken for one of the calendar.
const longStep = 7 * 24 * time.Hour

const expiredWarning = "the range reaches past the cold retention; points before retained_from have expired"

// firstLongStep returns when the first step of the answer's range begins, if the steps are long and of one width.
func (f *readForm) firstLongStep(a *query.Answer) (start int64, long bool) {
	if f.step < longStep {
		return 0, false
	}
	return point.AlignDown(max(a.Begins, 0), int64(f.step)), true
}

// warnings says in words how an answer may differ from what its reader expects.
func (f *readForm) warnings(a *query.Answer) (warnings []string) {
	if a.SilentSince != 0 {
		warnings = append(warnings, "since lies in a cold bucket, so these are the meters that have been silent since its start, "+spellTime(a.SilentSince))
	}
	if a.Widened {
		warnings = append(warnings, "the range was widened to whole cold buckets; from and to are those of the answer")
	}
	if a.RetainedFrom > max(a.Begins, 0) {
		warnings = append(warnings, "some points before retained_from expired before the cold retention was lengthened; rows of that time have only the others")
	} else if a.RetainedFrom != 0 {
		warnings = append(warnings, expiredWarning)
	}
	if f.cutsSteps {
		warnings = append(warnings, "the range has only a part of its first or last step, whose load and meters are lower in proportion")
	}
	if f.defaultFrom {
		warnings = append(warnings, lookedBackWarning(a.From, "from"))
	}
	if start, long := f.firstLongStep(a); long {
		warnings = append(warnings, fmt.Sprintf(
			"steps of %v are counted from the Unix epoch, so the first begins on %s %s; step=week begins on Monday, month on the 1st, and year on 1 January",
			model.Duration(f.step), time.Unix(0, start).UTC().Weekday(), spellTime(start)))
	}
	return append(warnings, a.Warnings()...)
}

// lateWarnings keeps a table's warnings up to date, since any page may add one.
type lateWarnings struct {
	answer *query.Answer
	header http.Header
	given  []string // the answer's own Warnings that the header has
}

var errLateWarning = rpc.Errorf(rpc.Unavailable, "the answer needs a warning that its headers lacked; ask again, or give end_mark")

// update fails if the answer has gained a warning, and the headers have been sent.
func (l *lateWarnings) update(sent bool) error {
	const name = "Wattshed-Warning"
	now := l.answer.Warnings()
	if sent && len(now) > len(l.given) {
		return errLateWarning
	}
	if !sent && !slices.Equal(now, l.given) {
		others := slices.DeleteFunc(l.header[name], func(warning string) bool { return slices.Contains(l.given, warning) })
		l.header[name], l.given = append(others, now...), now
	}
	return nil
}

// warnOfUnplaced keeps a table's headers up to date on the energy that its rows lack. A long answer sends them before that is known.
func warnOfUnplaced(header http.Header, a *query.Answer) {
	const name, cause = "Wattshed-Warning", " by which registers rose over gaps longer than hold; raise hold to include it"
	const unknown = "the rows may leave out energy, which a JSON answer gives as unplaced," + cause
	// No row need be marked, since the doubt may lie in what the rows leave out.
	const estimate = "the answer is an estimate, in the rows that say so or in energy that no row has; /v1/breaks lists any breaks to settle"
	i := slices.IndexFunc(a.Figures.Totals, func(f plan.Column) bool { return f.Name == "unplaced" })
	header[name] = slices.DeleteFunc(header[name], func(warning string) bool { return strings.HasSuffix(warning, cause) || warning == estimate })
	if i < 0 {
		return
	}
	totals := a.Figures.TotalValues
	if totals == nil {
		header.Add(name, unknown)
		return
	}
	if totals[i] != point.Zero {
		header.Add(name, fmt.Sprintf("the rows leave out %v of energy,%s", totals[i].Float(), cause))
	}
	if totals[slices.IndexFunc(a.Figures.Totals, func(f plan.Column) bool { return f.Name == "estimated" })] != point.Zero {
		header.Add(name, estimate)
	}
}

// lookedBackWarning is for a listing of meters that was not given the parameter for its start.
func lookedBackWarning(from int64, parameter string) string {
	return fmt.Sprintf("this looked back only as far as the hot retention, to %s; give %s to include meters that were last heard earlier", spellTime(from), parameter)
}

func spellTime(nanos int64) string { return string(rfc3339.appendBareTime(nil, nanos)) }
