package query

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// Label is one value of a label. An empty Value stands for none.
type Label struct{ Name, Value string }

// Choice narrows the meters of a query.
type Choice struct {
	// Labels with one name are alternatives, and different names must all match.
	Labels []Label
	// Contains is a text that the ids must have.
	Contains string
}

// Never is the time of the row that stands for a meter with no point. It has no values.
const Never = -1

// Unheard reports whether the rows stand for a meter with no point. See Never.
func (r *Rows) Unheard() bool { return r.Times[0] == Never && r.Raw() }

// newSurvey completes the survey of a plan by the current labels. It returns nil if the query needs none.
func (r *Reader) newSurvey(q Query, p plan, deadline sched.Deadline) (*survey, error) {
	s, named := p.survey, len(q.Labels)+len(p.grouping.By) > 0
	if s == nil && !named && q.Contains == "" {
		return nil, nil
	}
	s = new(*cmp.Or(s, &survey{}))
	s.contains, s.atEnd, s.at = q.Contains, s.atEnd || p.op == opNewest, min(cmp.Or(s.labelsBefore, q.To)-1, r.now())
	settings := &r.agent.View().Settings
	usesFacts := (s.report == reportOfEnergy || s.overdue) && settings.ColdURL != ""
	if !named && !usesFacts {
		return s, nil
	}
	current, err := r.currentLabels(named, min(pageTimeout, deadline.Left()))
	if err != nil {
		return nil, err
	}
	if usesFacts {
		s.facts = factSourcesOf(current.Current, s.terms.Kind, settings.Fields[bits.TrailingZeros64(uint64(^q.Skip))])
	}
	if !named {
		return s, nil
	}
	s.labels = current.Version
	place := func(name string) int {
		i := labels.Index(s.labels.Names, name)
		if i < 0 && err == nil {
			err = rpc.Errorf(rpc.Invalid, "there is no label %.70q for label= or by=; `wattshed labels import` has added %s", name, cmp.Or(strings.Join(s.labels.Names, ", "), "none"))
		}
		return max(i, 0)
	}
	for _, label := range q.Labels {
		values := &s.match[place(label.Name)]
		*values = append(*values, label.Value)
	}
	for i, values := range s.match {
		s.match[i] = slices.Compact(slices.Sorted(slices.Values(values)))
	}
	for _, name := range p.grouping.By {
		if i := place(name); err == nil && slices.Contains(s.by, i) {
			err = rpc.Errorf(rpc.Invalid, "by=%s is given more than once", name)
		}
		s.by = append(s.by, place(name))
	}
	return s, err
}

func (r *Reader) currentLabels(names bool, timeout time.Duration) (labelling.Listing, error) {
	current, err := labelling.Describe(r.agent, names, timeout)
	if err != nil {
		return current, errLabelsUnread(err)
	}
	return current, nil
}

func errLabelsUnread(cause error) error {
	return rpc.Errorf(rpc.Unavailable, "the labels and exchanges cannot be read from replica group %d: %v", labels.Group, cause)
}

// LabelNames returns the names of the cluster's labels.
func (r *Reader) LabelNames() ([]string, error) {
	version, err := r.currentLabels(true, pageTimeout)
	return version.Names, err
}

// now returns the live time. The view's stands still while control is down, and a router that has started since knows only from
// the stores' pledges how long that has lasted.
func (r *Reader) now() int64 {
	view := r.agent.View()
	clock := view.Clock
	clock.Time = max(clock.Time, r.agent.Reckon())
	if pledged := view.Horizon(); pledged > clock.Horizon {
		return max(clock.Now(), pledged-int64(view.Settings.Reach()))
	}
	return clock.Now()
}

// fitSurvey gives a request the survey of this attempt at the answer, and the time that it must read for that.
func (a *Answer) fitSurvey(req *request) {
	if a.plan.survey == nil {
		return
	}
	s := *a.plan.survey
	req.survey, s.span, a.By = &s, point.Span{From: max(0, req.sel.From), To: req.sel.To}, a.plan.grouping.By
	switch s.report {
	case reportOfSums:
		a.gatherSums(&s)
	case reportOfSilence:
		if start := roundDown(s.since, a.grain); start < s.since && s.since < a.edges.cold {
			s.since, a.SilentSince = start, start
		}
		a.gatherCensus(&s)
	case reportOfEnergy:
		a.fitEnergy(req)
		a.gatherEnergy(&s)
	}
}

// LabelValues yields the values of an answer's By labels, which its rows have in the place of a meter.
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
