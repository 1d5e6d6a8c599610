package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"unsafe"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/labelling"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// A total that is silent through a whole range may have risen across it. Only its later readings show that it exists.

// mostListed bounds the meters among which silent ones are sought, since listing a fleet over years would cost far more than the report.
const mostListed = 1 << 17

// mostSilent bounds those that are found. Each has an account, and a place in the requests.
const mostSilent = 2 * mostWaiting

// quietMeters has, if that is known, all the chosen meters that have no reading near the range, in order. Only those can be silent or absent.
type quietMeters struct {
	known bool
	ids   []string
}

// nameSilentMeters has a report of energy treat as named the chosen meters that may have risen across its range. If they cannot
// all be found out, the answer is an estimate.
func (r *Reader) nameSilentMeters(ctx context.Context, q plan.Plan, s *survey) (quiet quietMeters) {
	if max(0, q.From) >= q.To || q.To >= s.horizon-max(int64(s.terms.Hold), s.margins[laterSide]) || q.NoMeters {
		return quiet
	}
	q.Wanted, q.Memory, q.Timeout = 0, 0, min(pageTimeout, cmp.Or(q.Timeout, DefaultTimeout))
	listing := &survey{choice: choice{moment: upToEnd}, since: max(0, q.From), errand: errand{labelsBefore: q.To, horizon: s.horizon, confirmed: s.confirmed}}
	// The report finds a meter by any reading in its reach.
	from, to := around(point.Span{From: q.From, To: q.To}, int64(s.terms.Hold), int64(s.terms.Hold))
	bucket := int64(s.terms.Bucket)
	near, whole := point.Span{From: roundUp(from, bucket), To: roundDown(to, bucket)}, true
	if needsLabels(q.Filter) && !q.Access.ByLabels() && r.View().Format >= cluster.FormatQuiet {
		quiet, whole = r.listQuiet(ctx, q, listing, near)
	}
	var heard []string
	if quiet.known {
		q.Meters = quiet.ids
	} else if whole {
		heard, whole = r.reporting(ctx, q, listing, near, nil, mostListed)
	}
	if s.namesSilent = true; whole && (!quiet.known || len(quiet.ids) > 0) {
		for _, meter := range heard {
			q.Memory += len(meter) + int(unsafe.Sizeof(meter))
		}
		q.From, q.To = q.To, s.since
		s.named, whole = r.reporting(ctx, q, listing, point.Span{From: q.From, To: q.To}, heard, mostSilent)
	}
	s.unlisted = !whole
	return quiet
}

// needsLabels reports whether a filter is sure to refuse a meter that has none.
func needsLabels(f plan.Filter) bool {
	return slices.ContainsFunc(f.Tests, func(t plan.Test) bool {
		return t.Label != plan.ID && t.Form == plan.OneOf && !t.Not && len(t.Texts) > 0 && !slices.Contains(t.Texts, "")
	})
}

// listQuiet returns the opposite of reporting, for a query whose meters all have labels, and whether the stores have answered. It leaves
// the meters unknown if they are too many for one request, or if no group has had the range.
func (r *Reader) listQuiet(ctx context.Context, q plan.Plan, s *survey, near point.Span) (_ quietMeters, answered bool) {
	deadline, listing := sched.After(r.rt, q.Timeout), *s
	listing.unheard = true
	var unheard, lacking []string
	var listed, crowded bool
	whole := r.eachRow(ctx, q, program{op: opNewest, survey: &listing}, func(last *Rows) bool {
		if listed = true; last.Unheard() {
			unheard = append(unheard, string(last.Meter))
		} else if lacksField(last) {
			lacking = append(lacking, string(last.Meter))
		}
		crowded = len(unheard)+len(lacking) > mostWaiting
		return !crowded
	})
	if !whole || !listed {
		return quietMeters{}, whole || crowded
	}
	terms := plan.Plan{Scan: plan.Scan{Skip: q.Skip}, Terms: plan.Terms{Timeout: deadline.Left()}}
	_, lacking, whole = r.sending(ctx, terms, s, lacking, near, len(lacking)+1)
	return quietMeters{whole, slices.Sorted(slices.Values(append(unheard, lacking...)))}, whole
}

// labelSilent gives the silent meters that wait the stays of their labels, since no store has sent those.
func (b *energyBooks) labelSilent() error {
	var silent []*account
	for i := range b.waiting {
		if c := &b.waiting[i]; c.silent && !c.rest.IsEmpty() && b.survey.labels.Object != "" {
			silent = append(silent, c)
		}
	}
	for len(silent) > 0 {
		var sel point.Selector
		for _, c := range silent {
			sel.Meters = append(sel.Meters, string(c.meter))
		}
		listing, err := labelling.ListAt(b.answer.reader.agent, instantOf(b.answer.ctx).version(), sel, len(silent))
		if err != nil {
			return errLabelsUnread(err)
		}
		if listing.Object != b.survey.labels.Object {
			return errLabelsChanged
		}
		for rows := listing.Rows; len(silent) > 0 && (len(rows) > 0 || !listing.More); silent = silent[1:] {
			var history []labels.Row
			for ; len(rows) > 0 && rows[0].Meter == string(silent[0].meter); rows = rows[1:] {
				row := labels.Row{From: rows[0].From}
				for label, value := range rows[0].Values[:len(listing.Names)] {
					row.Values[label] = []byte(value)
				}
				history = append(history, row)
			}
			own := roll{survey: b.survey}
			own.call(silent[0].meter, history)
			silent[0].stays = own.stays
		}
		if err := b.answer.interrupted(); err != nil {
			return err
		}
	}
	return nil
}

// reporting returns, in order, the meters that have a reading in a query's range, but for some. If a meter's last row lacks
// the field, any reading within a span will do. It reports whether those are all, which they are not if there are most.
func (r *Reader) reporting(ctx context.Context, q plan.Plan, s *survey, within point.Span, except []string, most int) (meters []string, whole bool) {
	deadline := sched.After(r.rt, q.Timeout)
	var lacking []string
	whole = r.eachRow(ctx, q, program{op: opNewest, survey: s}, func(last *Rows) bool {
		switch _, excepted := slices.BinarySearch(except, string(last.Meter)); {
		case excepted:
		case lacksField(last):
			lacking = append(lacking, string(last.Meter))
		default:
			meters = append(meters, string(last.Meter))
		}
		return len(meters) < most && len(meters)+len(lacking) < mostListed
	})
	if whole {
		terms := plan.Plan{Scan: plan.Scan{Skip: q.Skip}, Terms: plan.Terms{Memory: q.Memory, Timeout: deadline.Left()}}
		var found []string
		found, _, whole = r.sending(ctx, terms, s, lacking, within, most-len(meters))
		meters = append(meters, found...)
	}
	slices.Sort(meters)
	return meters, whole
}

// lacksField reports whether the only field of a meter's last row has no value.
func lacksField(last *Rows) bool {
	return last.Raw() && last.Values[0][0] == point.Missing || !last.Raw() && last.Fields[0].Counts[0] == 0
}

// sending divides some meters, which are in order, into those that have a value of a plan's field within a span, and the rest. It
// reports whether it has found all the former, which it has not if they are most.
func (r *Reader) sending(ctx context.Context, q plan.Plan, s *survey, meters []string, within point.Span, most int) (found, rest []string, whole bool) {
	deadline, bucket := sched.After(r.rt, q.Timeout), int64(r.View().Settings.ColdBucket)
	// Most have sent the field not long before the end, so time is read backwards, in ever longer stretches.
	q.From, rest, whole = within.To, meters, true
	for length := 2 * hour; whole && len(rest) > 0 && q.From > max(0, within.From); length = min(length, math.MaxInt64/outskirtsGrowth) * outskirtsGrowth {
		q.From, q.To = max(within.From, roundDown(max(0, min(q.From, s.horizon)-length), bucket)), q.From
		known := len(found)
		for q.Meters = range slices.Chunk(rest, mostWaiting) {
			q.Timeout = max(1, deadline.Left())
			whole = whole && r.eachRow(ctx, q, program{op: opSumByMeter, survey: s}, func(sum *Rows) bool {
				if sum.Fields[0].Counts[0] > 0 {
					found = append(found, string(sum.Meter))
				}
				return len(found) < most
			})
		}
		rest = slices.DeleteFunc(rest, func(meter string) bool {
			_, has := slices.BinarySearch(found[known:], meter)
			return has
		})
	}
	return found, rest, whole
}

// eachRow yields the only row of each meter in an answer, and reports whether it came to their end.
func (r *Reader) eachRow(ctx context.Context, q plan.Plan, p program, yield func(*Rows) bool) bool {
	a, err := r.open(ctx, q, p)
	if err != nil {
		return false
	}
	defer a.Close()
	if a.Reserve(q.Memory) != nil {
		return false
	}
	for {
		row, err := a.Next()
		if row == nil {
			return err == nil
		}
		if !yield(row) {
			return false
		}
	}
}
