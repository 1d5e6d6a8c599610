package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A meter that has fallen silent before a range has no row, and no store meets it. So the answer also asks what /v1/silent does, and
// stops at the first few that it finds. See journal/energy-says-what-it-lacks.md.

const (
	absentWarning   = "some meters have no reading in the range, so the rows lack them: %s; `wattshed query silent` lists such meters"
	unsoughtWarning = "meters that have no reading in the range could not be sought, so the rows may lack some; ask again later, or choose fewer meters"
	namedAbsent     = 3
)

// absence is the search for the chosen meters that have labels or earlier readings, and of which a report of energy reads nothing.
type absence struct {
	answer   *Answer
	deadline sched.Deadline
	// byID is set if a list of ids is all that chooses the meters.
	byID bool
	// unsure has, in order, those whose last row does not show whether they are among the absent.
	absent, unsure []string
}

// warnOfAbsentMeters names the first of those.
func (a *Answer) warnOfAbsentMeters(quiet quietMeters) {
	s := a.program.survey
	// A total's named meters have accounts, which show that.
	if s.terms.OnlyBreaks || s.older || s.unlisted || len(s.named) > 0 && !s.namesSilent || a.plan.NoMeters || max(0, a.Begins) >= min(a.To, s.terms.Due) {
		return
	}
	if quiet.known && len(quiet.ids) == 0 {
		return
	}
	patience := coldPatience
	if a.mayBeCold {
		patience = pageTimeout
	}
	search := absence{answer: a, deadline: sched.After(a.reader.rt, min(patience, a.deadline.Left()/2)), byID: len(a.plan.Meters) > 0 && len(a.plan.Tests) == 0}
	whole := search.listLastRows(quiet) && (len(search.absent) > 0 || search.followField())
	var names []string
	for _, meter := range slices.Sorted(slices.Values(search.absent)) {
		names = append(names, fmt.Sprintf("%+q", meter))
	}
	if len(names) > namedAbsent {
		names = append(names[:namedAbsent], "and others")
	}
	if len(names) > 0 {
		a.Warn(fmt.Sprintf(absentWarning, strings.Join(names, ", ")))
	} else if !whole {
		a.Warn(unsoughtWarning)
	}
}

func (x *absence) survey() *survey {
	s := x.answer.program.survey
	return &survey{errand: errand{labelsBefore: x.answer.To, horizon: s.horizon, confirmed: s.confirmed}}
}

// listLastRows judges each meter by its last row, and reports whether it could. Only a bill or a list keeps the unsure ones, since
// following those costs far more than a sum over a fleet that has the field in few of its meters.
func (x *absence) listLastRows(quiet quietMeters) (whole bool) {
	a, s, listing := x.answer, x.answer.program.survey, x.survey()
	q := plan.Plan{Scan: a.plan.Scan, Filter: a.plan.Filter, Terms: plan.Terms{Timeout: max(1, x.deadline.Left())}}
	if q.From, q.To = x.lookBack(), a.sel.To; x.byID {
		q.From = a.sel.From
	}
	if tables := instantOf(a.ctx).tables.Load(); tables != nil && (s.byMeter && !x.byID || s.labels.Object != "") {
		listing.labels, listing.unheard = tables.Version, true
	}
	if quiet.known {
		q.Meters = quiet.ids
	}
	last, err := a.reader.open(a.inner(), q, program{op: opNewest, survey: listing})
	if err != nil {
		return false
	}
	defer last.Close()
	if !s.byMeter && len(a.plan.Meters) == 0 {
		last.keepBefore(a.sel.From)
	}
	unmet := q.Meters[:flag(x.byID, int64(len(q.Meters)))]
	for len(x.absent) <= namedAbsent {
		row, err := last.Next()
		for ; len(unmet) > 0 && (row == nil || unmet[0] <= string(row.Meter)); unmet = unmet[1:] {
			if row == nil || unmet[0] != string(row.Meter) {
				x.unsure = append(x.unsure, unmet[0])
			}
		}
		if row == nil {
			return err == nil
		}
		switch _, risesLater := slices.BinarySearch(s.named, string(row.Meter)); {
		case risesLater:
		case row.Times[0] < a.sel.From:
			x.absent = append(x.absent, string(row.Meter))
		case lacksField(row) && len(x.unsure) < mostListed:
			x.unsure = append(x.unsure, string(row.Meter))
		}
	}
	return true
}

// followField finds those of the unsure meters that sent the field only before the report's time, and reports whether it could.
func (x *absence) followField() (whole bool) {
	a := x.answer
	q := plan.Plan{Scan: plan.Scan{Skip: a.sel.Skip}, Terms: plan.Terms{Timeout: x.deadline.Left()}}.Confined(plan.Access{Labels: a.plan.Access.Labels})
	hasAll := len(x.unsure) < mostListed
	if _, x.unsure, whole = a.reader.sending(a.inner(), q, x.survey(), x.unsure, point.Span{From: a.sel.From, To: a.sel.To}, len(x.unsure)+1); whole {
		q.Timeout = x.deadline.Left()
		x.absent, _, whole = a.reader.sending(a.inner(), q, x.survey(), x.unsure, point.Span{From: x.lookBack(), To: a.sel.From}, namedAbsent+1)
	}
	return whole && hasAll
}

// lookBack returns from when to look for a meter's last reading. That is all time for a list, and all hot time for a hot range.
// Cold time costs by its length, so it reaches back only as far as the range is long.
func (x *absence) lookBack() int64 {
	a := x.answer
	from := roundUp(max(0, a.edges.cold), a.grain)
	if x.byID {
		from = 0
	} else if a.mayBeCold {
		from = roundDown(max(0, a.sel.From-max(day, min(a.To, a.program.survey.terms.Due)-max(0, a.Begins))), a.grain)
	}
	return min(a.sel.From, max(from, a.edges.retained))
}
