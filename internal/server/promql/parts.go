package promql

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	prom "github.com/prometheus/prometheus/promql"
)

// loadPart evaluates a part, and returns series from which its selector gets all that the rest of the query uses.
func (q *querier) loadPart(ctx context.Context, p part, u *use, g grid) (kept []prom.Series, err error) {
	r := q.request
	r.Expr, g.step, g.reach = p.text, max(1, g.step), 1
	keep := func(s prom.Series) error {
		kept = append(kept, prom.Series{Metric: s.Metric, Floats: withGaps(s.Floats, g)})
		q.budget.addSeries(u)
		q.budget.samples += int64(len(kept[len(kept)-1].Floats))
		return q.budget.checkMemory()
	}
	switch {
	case u.foldedBy != 0:
		whole := newFold(u.foldedBy, g)
		err = q.engine.evaluateInBatches(ctx, r, u.spoiler, &q.notes, func(s prom.Series) error {
			whole.add(s.Floats)
			return nil
		})
		kept = []prom.Series{whole.result()}
	case 2*int64(p.top)*u.steps > maxSamples/2:
		err = errTooManySamples
	case p.top > 0:
		best := ranking{part: p, grid: g, steps: make([][]ranked, u.steps)}
		err = q.engine.evaluateInBatches(ctx, r, u.spoiler, &q.notes, best.add)
		for _, s := range best.result() {
			err = cmp.Or(err, keep(s))
		}
	default:
		err = q.engine.evaluateInBatches(ctx, r, u.spoiler, &q.notes, keep)
	}
	return kept, err
}

// withGaps returns samples of a grid's steps with a mark of staleness in each gap, so that no step looks back at another's.
func withGaps(samples []prom.FPoint, g grid) (marked []prom.FPoint) {
	for i, s := range samples {
		marked = append(marked, s)
		if next := s.T + g.step; next <= g.last && (i+1 == len(samples) || samples[i+1].T > next) {
			marked = append(marked, prom.FPoint{T: next, F: math.Float64frombits(value.StaleNaN)})
		}
	}
	return marked
}

// ranking keeps a part's top values at each step.
type ranking struct {
	part
	grid   grid
	steps  [][]ranked
	series int // so far
}

type ranked struct {
	value  float64
	series int
	metric labels.Labels
}

// compare puts the better value first, and NaN last.
func (r *ranking) compare(a, b ranked) int {
	if r.lowest {
		return cmp.Compare(-b.value, -a.value)
	}
	return cmp.Compare(b.value, a.value)
}

// cut leaves the best of some values, in order. Of those that tie, the first stay.
func (r *ranking) cut(values []ranked) []ranked {
	slices.SortStableFunc(values, r.compare)
	return values[:min(len(values), r.top)]
}

func (r *ranking) add(s prom.Series) error {
	for _, sample := range s.Floats {
		best, next := &r.steps[(sample.T-r.grid.first)/r.grid.step], ranked{sample.F, r.series, s.Metric}
		if len(*best) < r.top || r.compare(next, (*best)[r.top-1]) < 0 {
			if *best = append(*best, next); len(*best)%r.top == 0 {
				*best = r.cut(*best)
			}
		}
	}
	r.series++
	return nil
}

// result returns the series that are among the best at some step, with those samples, in the order in which they came.
func (r *ranking) result() (all []prom.Series) {
	byNumber := map[int]prom.Series{}
	for i, values := range r.steps {
		for _, v := range r.cut(values) {
			byNumber[v.series] = prom.Series{Metric: v.metric, Floats: append(byNumber[v.series].Floats, prom.FPoint{T: r.grid.first + int64(i)*r.grid.step, F: v.value})}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		all = append(all, byNumber[number])
	}
	return all
}
