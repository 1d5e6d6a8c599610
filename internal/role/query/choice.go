package query

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// Never is the time of the row that stands for a meter with no point. It has no values.
const Never = -1

// Unheard reports whether the rows stand for a meter with no point. See Never.
func (r *Rows) Unheard() bool { return r.Times[0] == Never && r.Raw() }

var errOlderFilter = rpc.Errorf(rpc.Unavailable, "this choice of meters or labels needs cluster format 5; ask again once every node is upgraded")

// newSurvey completes the survey of a program by the plan's filter and the answer's labels. It returns nil if the answer needs none.
func (r *Reader) newSurvey(ctx context.Context, q *plan.Plan, p program, deadline sched.Deadline) (*survey, error) {
	if p.survey == nil && len(q.Tests)+len(p.group.By) == 0 {
		return nil, nil
	}
	s, view := new(*cmp.Or(p.survey, &survey{})), r.agent.View()
	switch {
	case s.moment.isFixed():
	case q.Throughout:
		s.moment = throughout
	case p.op == opNewest && s.report != reportOfWindows:
		s.moment = atEnd
	}
	if s.at = min(cmp.Or(s.labelsBefore, q.To)-1, r.nowOf(ctx)); s.report == reportOfEnergy {
		s.at = s.terms.Due
	}
	namesLabels := q.TestsLabels() || len(p.group.By) > 0
	census, _ := q.Reduce.(plan.Census)
	usesFacts := (s.report == reportOfEnergy || census.Overdue) && view.Settings.ColdURL != ""
	if namesLabels || usesFacts {
		current, err := instantOf(ctx).tablesOf(namesLabels, func() (labelling.Listing, error) {
			if namesLabels {
				return r.currentLabels(ctx, true, min(pageTimeout, deadline.Left()))
			}
			return r.currentFacts(ctx, deadline)
		})
		if err != nil {
			return nil, err
		}
		if usesFacts {
			s.facts = factSourcesOf(current.Current, s.terms.Kind, view.Settings.Fields[bits.TrailingZeros64(uint64(^q.Skip))])
		}
		if census.Overdue && startStamped(&view.Settings) != 0 {
			s.facts.dated.LongestInterval = stretched(s.facts.dated.LongestInterval)
		}
		if namesLabels {
			s.labels = current.Version
		}
	}
	if err := cmp.Or(s.confineTo(q.Access), s.addTests(q.Tests), s.groupBy(p.group.By)); err != nil {
		return nil, err
	}
	if s.isExtended() && view.Format < cluster.FormatPlans {
		return nil, errOlderFilter
	}
	s.confined = s.report == reportOfEnergy && len(s.own) > 0 && view.Format >= cluster.FormatOwnEnergy
	return s, nil
}

// placeOf returns that of a label in the survey's version.
func (s *survey) placeOf(name string) (int, error) {
	place := labels.Index(s.labels.Names, name)
	if place < 0 {
		known := cmp.Or(strings.Join(s.labels.Names, ", "), "none")
		return 0, rpc.Errorf(rpc.Invalid, "there is no label %.70q for label= or by=; `wattshed labels import` has added %s", name, known)
	}
	return place, nil
}

// addTests gives the survey a filter's tests. A label's first list of values goes into its match, by which stores search the file of labels.
func (s *survey) addTests(tests []plan.Test) (err error) {
	for _, test := range tests {
		place := placeOfID
		if test.Label != plan.ID {
			if place, err = s.placeOf(test.Label); err != nil {
				return err
			}
		}
		texts := slices.Compact(slices.Sorted(slices.Values(test.Texts)))
		isList := test.Form == plan.OneOf && !test.Not && len(texts) > 0
		isSubstring := test.Form == plan.Substring && !test.Not && len(texts) == 1
		switch {
		case isList && place != placeOfID && s.match[place] == nil:
			s.match[place] = texts
		case isSubstring && place == placeOfID && s.contains == "":
			s.contains = texts[0]
		default:
			t := textTest{place: place, form: test.Form, texts: texts, not: test.Not}
			if err := t.compile(); err != nil {
				return rpc.Errorf(rpc.Invalid, "%v", err)
			}
			s.tests = append(s.tests, t)
		}
	}
	return nil
}

func (s *survey) groupBy(names []string) error {
	for _, name := range names {
		place, err := s.placeOf(name)
		if err != nil {
			return err
		}
		if slices.Contains(s.by, place) {
			return rpc.Errorf(rpc.Invalid, "by=%s is given more than once", name)
		}
		s.by = append(s.by, place)
	}
	return nil
}

func (r *Reader) currentLabels(ctx context.Context, names bool, timeout time.Duration) (labelling.Listing, error) {
	current, err := labelling.Describe(r.agent, instantOf(ctx).version(), names, timeout)
	if err != nil {
		return current, errLabelsUnread(err)
	}
	return current, nil
}

// currentFacts is currentLabels for a survey that names no label. It does without the first group if there have never been any facts.
func (r *Reader) currentFacts(ctx context.Context, deadline sched.Deadline) (labelling.Listing, error) {
	view, patience := r.View(), pageTimeout
	if view.LacksFacts() {
		patience = patienceWith(view, labels.Group)
	}
	current, err := r.currentLabels(ctx, false, min(patience, deadline.Left()))
	if err != nil && view.LacksFacts() && r.confirmsNoFacts(deadline) {
		return labelling.Listing{}, nil
	}
	return current, err
}

// fitSurvey gives a request the survey of this attempt at the answer, and the time that it must read for that.
func (a *Answer) fitSurvey(req *request) {
	if a.program.survey == nil {
		return
	}
	s := *a.program.survey
	req.survey, s.span, a.By = &s, point.Span{From: max(0, req.sel.From), To: req.sel.To}, a.program.group.By
	switch s.report {
	case reportOfSums:
		a.gatherSums(&s)
	case reportOfSilence:
		if start := roundDown(s.since, a.grain); start < s.since && s.since < a.edges.cold {
			s.since, a.SilentSince = start, start
		}
		a.gatherCensus(&s)
	case reportOfWindows:
		a.gatherWindows(&s)
	case reportOfEnergy:
		a.fitEnergy(req)
		a.gatherEnergy(&s)
	}
}

// Switched returns those of some meters, which must be in order, whose labels may change within the answer's range. It has none if
// the answer involves no label, and all if the answer's version of the labels cannot be listed any more.
func (a *Answer) Switched(meters []string) []string {
	s := a.program.survey
	if s == nil || s.labels.Object == "" {
		return nil
	}
	stretches, err := labelling.OwnTime(a.reader.agent, plan.Access{}, meters, s.labels.Number)
	return slices.DeleteFunc(slices.Clone(meters), func(meter string) bool {
		return err == nil && !slices.ContainsFunc(stretches[meter], func(of point.Span) bool { return a.From < of.From && of.From < a.To })
	})
}

// LabelValues yields the values of an answer's By labels, which its rows have in the place of a meter, or in their Labels.
func LabelValues(key []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for i := 0; len(key) > 0; i++ {
			value, rest, _ := bytes.Cut(key, []byte{valueEnd})
			if key = rest; !yield(i, value) {
				return
			}
		}
	}
}
