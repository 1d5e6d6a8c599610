package query

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A limited reader's Access comes with the context, and Reader.Run confines every plan by it. So whatever builds plans cannot pass it by.
// This file has what a plain filter would still let through: the rows of a meter that is judged by one moment, and the spans of doubts.

type accessKey struct{}

// WithAccess returns a context in which every plan is confined.
func WithAccess(ctx context.Context, access plan.Access) context.Context {
	return context.WithValue(ctx, accessKey{}, access)
}

// AccessOf returns what the reader of a context may see.
func AccessOf(ctx context.Context) plan.Access {
	access, _ := ctx.Value(accessKey{}).(plan.Access)
	return access
}

var errLimitedFeed = rpc.Errorf(rpc.Denied, "a token that is limited by a label cannot read the change feed, which would not tell when a meter comes or goes")

// confine returns the plan that a context's reader may run.
func confine(ctx context.Context, p plan.Plan) (plan.Plan, error) {
	access := AccessOf(ctx)
	if _, isFeed := p.Reduce.(plan.Changes); isFeed && access.ByLabels() {
		return p, errLimitedFeed
	}
	return p.Confined(access), nil
}

// confineTo gives the survey the tests of a meter's own time.
func (s *survey) confineTo(access plan.Access) error {
	for _, test := range access.Labels {
		place := labels.Index(s.labels.Names, test.Label)
		if place < 0 {
			return labelling.ErrNoLabel(test.Label)
		}
		s.own = append(s.own, textTest{place: place, texts: slices.Sorted(slices.Values(test.Texts))})
	}
	return nil
}

// owns reports whether a meter may be seen while it has a row of labels.
func (s *survey) owns(row *labels.Row) bool {
	for i := range s.own {
		if t := &s.own[i]; !t.passes(row.Values[t.place]) {
			return false
		}
	}
	return true
}

// clipsStays reports whether the survey judges a meter by one moment, but counts only its own time.
func (s *survey) clipsStays() bool {
	return s != nil && len(s.own) > 0 && (s.moment == atEnd || s.moment == atOwnEnd)
}

// callOwn is call for a survey that clipsStays, and a meter whose labels change. Each stay has the key of the moment that judges it.
func (r *roll) callOwn(history []labels.Row) bool {
	s := r.survey
	judged := rowAt(history, s.at)
	for i := len(history) - 1; i >= 0 && s.moment == atOwnEnd && !s.owns(judged); i-- {
		if history[i].From <= s.at {
			judged = &history[i]
		}
	}
	r.labelled = !judged.Blank
	for own := range s.ownTime(history, s.span) {
		r.addStay(judged, own.From, own.To)
	}
	return r.settle()
}

// ownTime yields the parts of a span in which a meter may be seen, in order.
func (s *survey) ownTime(history []labels.Row, within point.Span) iter.Seq[point.Span] {
	return func(yield func(point.Span) bool) {
		for i := range history {
			own := point.Span{From: max(within.From, history[i].From), To: within.To}
			if i+1 < len(history) {
				own.To = min(own.To, history[i+1].From)
			}
			if own.From < own.To && s.owns(&history[i]) && !yield(own) {
				return
			}
		}
	}
}

// seeksOwnNewest reports whether a meter's newest row may be another's, so that an earlier one must be sought.
func (r *request) seeksOwnNewest() bool {
	s := r.survey
	return r.op == opNewest && s != nil && (s.clipsStays() || len(s.own) > 0 && s.moment == throughout && s.report == noReport)
}

// ownNewest takes the place of chosen for a request that seeksOwnNewest. The source has one row for each meter.
func (p *pager) ownNewest(source cursor) cursor {
	roll, failure := p.openRoll()
	return func() (*Rows, error) {
		for failure == nil {
			row, err := source()
			if row == nil || err != nil {
				return nil, err
			}
			if chosen := roll.call(row.Meter, roll.Find(row.Meter)); roll.Err != nil {
				return nil, blameLabels(roll.Err)
			} else if !chosen {
				continue
			}
			if row, failure = p.newestWithin(roll, row); row != nil {
				return p.keyed(row, cmp.Or(roll.stayAfter(row.Times[0]), &roll.stays[0]).key), nil
			}
		}
		return nil, failure
	}
}

// newestWithin returns the newest row that the meter in hand has within its stays, or nil. It is given the newest of all, which for
// nearly every meter is that one.
func (p *pager) newestWithin(roll *roll, newest *Rows) (*Rows, error) {
	at := newest.Times[0]
	if stay := roll.stayAfter(at); stay != nil && stay.From <= at {
		return newest, nil
	}
	sel := p.req.sel
	sel.Meters, sel.Keys = []string{string(newest.Meter)}, point.KeyRange{}
	for _, stay := range slices.Backward(roll.stays) {
		if sel.From, sel.To = max(p.req.sel.From, stay.From), stay.To; sel.From >= sel.To || sel.To > at {
			continue
		}
		if row, err := p.lastRowOf(sel); row != nil || err != nil {
			return row, err
		}
	}
	return nil, nil
}

// lastRowOf reads that of one meter, beside the page's own scan.
func (p *pager) lastRowOf(sel point.Selector) (*Rows, error) {
	const rereadWork = 256
	p.work += rereadWork
	var own tiers
	defer own.close()
	own.skip = sel.Skip
	hot := sel
	if hot.From, hot.Wait = max(sel.From, p.src.ColdBelow()), p.await; hot.From < hot.To {
		if row, err := newest(own.points(p.src.Hot(hot)))(); row != nil || err != nil {
			return row, err
		}
	}
	if err := own.openCold(p.src, p.req, sel, p.awaitCold); err != nil {
		return nil, err
	}
	var last *Rows
	for ; own.cold.more(); own.cold.at = len(own.cold.rows.Times) {
		last, p.flags = cmp.Or(last, new(Rows)), p.flags|flagCold
		last.copyRow(own.cold.rows, len(own.cold.rows.Times)-1)
	}
	return last, own.cold.err
}

// mayShow reports whether the answer's reader may see a meter's readings at two times. The stays are known to be its own time.
func (a *Answer) mayShow(meter []byte, stays *roll, first, second int64) (bool, error) {
	isKnown := func(t int64) bool {
		stay := stays.stayAfter(t)
		return stay != nil && stay.From <= t
	}
	if !a.plan.Access.ByLabels() || isKnown(first) && isKnown(second) {
		return true, nil
	}
	own, err := labelling.OwnTime(a.reader.agent, a.plan.Access, []string{string(meter)}, a.program.survey.labels.Number)
	if err != nil {
		return false, errLabelsUnread(err)
	}
	return own.Has(string(meter), first) && own.Has(string(meter), second), nil
}

// blurred returns a span of a doubt or a loss as the answer's reader may see it. Its bounds may be the ids and the times of others'
// readings. A limit by labels does not show whose they are, so the span is then all that was asked for.
func (a *Answer) blurred(keys point.KeyRange, from, to int64) (point.KeyRange, int64, int64) {
	access := a.plan.Access
	if !access.ByLabels() {
		own := plan.Plan{Scan: plan.Scan{Keys: keys}}.Within(point.PrefixRange(access.Prefix).AsText())
		return own.Keys, from, to
	}
	if listed := a.plan.Meters; len(listed) > 0 {
		return point.KeyRange{Start: listed[0], End: point.MeterRange(listed[len(listed)-1]).End}, a.From, a.To
	}
	return a.plan.Keys.AsText(), a.From, a.To
}

func (a *Answer) shownDoubts() []cluster.Doubt {
	if !a.plan.Access.IsLimited() || len(a.doubts) == 0 {
		return a.doubts
	}
	shown := slices.Clone(a.doubts)
	for i, d := range shown {
		shown[i].Keys, shown[i].From, shown[i].To = a.blurred(d.Keys, d.From, d.To)
	}
	return cluster.JoinDoubts(shown, maxDoubts)
}

func (a *Answer) shownLosses(lost []cluster.LostSpan) []cluster.LostSpan {
	if !a.plan.Access.IsLimited() {
		return lost
	}
	var shown []cluster.LostSpan
	for _, span := range lost {
		if span.Keys, span.From, span.Until = a.blurred(span.Keys, span.From, span.Until); !slices.Contains(shown, span) {
			shown = append(shown, span)
		}
	}
	return shown
}
