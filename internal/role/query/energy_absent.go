package query

import (
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
)

// A meter that has fallen silent before a range has no row, and no store meets it. So the answer also asks what /v1/silent does, and
// stops at the first few that it finds.

const (
	absentWarning   = "some meters have no reading in the range, so the rows lack them: %s; `wattshed query silent` lists such meters"
	unsoughtWarning = "meters that have no reading in the range could not be sought, so the rows may lack some; ask again later"
	namedAbsent     = 3
)

// warnOfAbsentMeters names the first chosen meters that have labels or earlier readings, and of which a report of energy reads nothing.
func (a *Answer) warnOfAbsentMeters() {
	s := a.program.survey
	// A total's named meters have accounts, which show that.
	if s.terms.OnlyBreaks || s.older || s.unlisted || len(s.named) > 0 && !s.namesSilent || a.plan.NoMeters || max(0, a.Begins) >= min(a.To, s.terms.Due) {
		return
	}
	absent, err := a.absentMeters()
	if len(absent) > namedAbsent {
		absent[namedAbsent] = "and others"
	}
	if len(absent) > 0 {
		a.Warn(fmt.Sprintf(absentWarning, strings.Join(absent, ", ")))
	} else if err != nil {
		a.Warn(unsoughtWarning)
	}
}

// absentMeters returns the first of their ids, quoted.
func (a *Answer) absentMeters() (absent []string, _ error) {
	s := a.program.survey
	q := plan.Plan{Scan: a.plan.Scan, Filter: a.plan.Filter, Terms: plan.Terms{Timeout: max(1, min(pageTimeout, a.deadline.Left()/2))}}
	span := a.absenceSpan()
	if q.From, q.To = span.From, span.To; !a.mayBeCold {
		q.Timeout = min(q.Timeout, coldPatience)
	}
	listing := &survey{errand: errand{labelsBefore: a.To, confirmed: s.confirmed}}
	if tables := instantOf(a.ctx).tables.Load(); tables != nil && (s.byMeter || s.labels.Object != "") {
		listing.labels, listing.unheard = tables.Version, true
	}
	last, err := a.reader.open(a.inner(), q, program{op: opNewest, survey: listing})
	if err != nil {
		return nil, err
	}
	defer last.Close()
	for last.keepBefore(a.sel.From); len(absent) <= namedAbsent; {
		row, err := last.Next()
		if row == nil {
			return absent, err
		}
		if _, risesLater := slices.BinarySearch(s.named, string(row.Meter)); !risesLater {
			absent = append(absent, fmt.Sprintf("%+q", row.Meter))
		}
	}
	return absent, nil
}

// absenceSpan returns the time in which to look for each meter's last reading. That is all hot time for a hot range. Cold time costs
// by its length, so it reaches back as far as the range is long, unless the meters are listed.
func (a *Answer) absenceSpan() point.Span {
	from := roundUp(max(0, a.edges.cold), a.grain)
	if a.mayBeCold && len(a.plan.Meters) > 0 {
		from = 0
	} else if a.mayBeCold {
		from = roundDown(max(0, a.sel.From-max(day, min(a.To, a.program.survey.terms.Due)-max(0, a.Begins))), a.grain)
	}
	return point.Span{From: min(a.sel.From, max(from, a.edges.retained)), To: a.sel.To}
}
