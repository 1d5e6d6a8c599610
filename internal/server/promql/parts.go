package promql

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/role/query"
)

// loadPart evaluates a part, and returns series from which its selector gets all that the rest of the query uses.
func (q *querier) loadPart(ctx context.Context, p part, u *use, g grid) (kept []prom.Series, err error) {
	r := q.request
	r.Expr, g.step, g.reach = p.text, max(1, g.step), 1
	keep := func(s prom.Series) error {
		kept = append(kept, prom.Series{Metric: s.Metric, Floats: withGaps(s.Floats, g)})
		q.budget.addSeries(u, s.Metric)
		q.budget.samples += int64(len(kept[len(kept)-1].Floats))
		return q.budget.checkMemory()
	}
	each := func(visit func(prom.Series) error) error {
		if p.pushed != nil {
			return p.pushed.each(ctx, q.reader, r, &q.notes, visit)
		}
		return q.engine.evaluateInBatches(ctx, r, u.spoiler, &q.notes, visit)
	}
	switch {
	case u.folding != nil:
		whole := newFold(u, g, &q.budget)
		err = each(func(s prom.Series) error {
			whole.add(s.Metric.Get(MeterLabel), s)
			return q.budget.checkMemory()
		})
		kept = whole.result()
	case p.top != nil:
		best := ranking{top: *p.top, grid: g, steps: u.steps, groups: map[string][][]ranked{}, hold: query.NewHold(ctx)}
		defer best.hold.Release()
		err = each(best.add)
		for _, s := range best.result() {
			err = cmp.Or(err, keep(s))
		}
	default:
		err = each(keep)
	}
	return kept, err
}

// withGaps returns samples of a grid's steps with a mark of staleness in each gap, so that no step looks back at another's.
func withGaps(samples []prom.FPoint, g grid) (marked []prom.FPoint) {
	for i, s := range samples {
		marked = append(marked, s)
		if next := s.T + g.step; next <= g.last && (i+1 == len(samples) || samples[i+1].T > next) {
			marked = append(marked, prom.FPoint{T: next, F: stale})
		}
	}
	return marked
}

// top is a topk or a bottomk.
type top struct {
	count  int
	lowest bool
	grouping
}

// topOf returns nil unless the aggregation keeps a fixed number of each group's series, and a group has several meters.
func topOf(node *parser.AggregateExpr) *top {
	if node.Op != parser.TOPK && node.Op != parser.BOTTOMK || keepsMeters(node) {
		return nil
	}
	if count, known := constantOf(node.Param); known && 1 <= count && count <= maxSamples {
		return &top{int(count), node.Op == parser.BOTTOMK, groupingOf(node)}
	}
	return nil
}

// signedCount is as the Best of a plan.Windows.
func (t *top) signedCount() int {
	if t.lowest {
		return -t.count
	}
	return t.count
}

// ranking keeps a part's top values, for each group and step.
type ranking struct {
	top
	grid   grid
	steps  int64
	groups map[string][][]ranked
	key    []byte
	series int // so far
	// hold has the bytes of the values that are kept.
	hold  *query.Hold
	bytes int
}

type ranked struct {
	value  float64
	series int
	metric labels.Labels
}

// compare puts the better value first, and NaN last.
func (t *top) compare(a, b ranked) int {
	order := cmp.Compare(b.value, a.value)
	if t.lowest {
		order = cmp.Compare(-b.value, -a.value)
	}
	if order == 0 {
		return compareTied(a, b)
	}
	return order
}

// cut leaves the best of some values, in order.
func (t *top) cut(values []ranked) []ranked {
	slices.SortFunc(values, t.compare)
	return values[:min(len(values), t.count)]
}

// offer adds a value to those that may be the best, unless enough of them beat it.
func (t *top) offer(best []ranked, next ranked) []ranked {
	if len(best) >= t.count && t.compare(next, best[t.count-1]) >= 0 {
		return best
	}
	if best = append(best, next); len(best)%t.count == 0 {
		return t.cut(best)
	}
	return best
}

func (r *ranking) add(s prom.Series) error {
	r.key = r.keyOf(r.key, s.Metric)
	steps := r.groups[string(r.key)]
	if steps == nil {
		if 2*int64(r.count)*r.steps*int64(len(r.groups)+1) > maxSamples/2 {
			return errTooManySamples
		}
		steps = make([][]ranked, r.steps)
		r.groups[string(r.key)] = steps
		r.bytes += len(r.key) + len(steps)*int(unsafe.Sizeof(steps))
	}
	kept := 0
	for _, sample := range s.Floats {
		best := &steps[(sample.T-r.grid.first)/r.grid.step]
		had := cap(*best)
		*best = r.offer(*best, ranked{sample.F, r.series, s.Metric})
		kept += cap(*best) - had
	}
	r.series, r.bytes = r.series+1, r.bytes+kept*(int(unsafe.Sizeof(ranked{}))+int(s.Metric.ByteSize()))
	return r.hold.GrowTo(r.bytes, errTooMuchMemory)
}

// result returns the series that are among the best at some step, with those samples, in the order in which they came.
func (r *ranking) result() (all []prom.Series) {
	byNumber := map[int]prom.Series{}
	for _, steps := range r.groups {
		for i, values := range steps {
			for _, v := range r.cut(values) {
				byNumber[v.series] = prom.Series{Metric: v.metric, Floats: append(byNumber[v.series].Floats, prom.FPoint{T: r.grid.first + int64(i)*r.grid.step, F: v.value})}
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		all = append(all, byNumber[number])
	}
	return all
}
