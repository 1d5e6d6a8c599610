package promql

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/kahansum"
)

// The engine holds every series of an aggregation at once, which a fleet's would not fit. So where only the aggregate of a plain
// selector over all its series is used, each is folded in as it is read, and the engine gets one series of the results.

// foldable holds the aggregations that are folded. The engine's own leaves a single series as it is, once a count has become a sum.
var foldable = map[parser.ItemType]bool{parser.SUM: true, parser.AVG: true, parser.MIN: true, parser.MAX: true, parser.COUNT: true}

// meanScale keeps a sum for a mean finite.
const meanScale = 0x1p-64

// fold aggregates series at each evaluation of a grid.
type fold struct {
	op    parser.ItemType
	grid  grid
	steps []foldedStep
}

type foldedStep struct {
	count               int64
	value, lost, scaled float64 // an extreme or a sum, its rounding error, and the sum by meanScale
}

func newFold(op parser.ItemType, g grid) *fold {
	g.step = max(1, g.step)
	return &fold{op, g, make([]foldedStep, max(0, (g.last-g.first)/g.step+1))}
}

// before returns how many evaluations come before a time.
func (f *fold) before(t int64) int {
	return int(min(max(0, t-f.grid.first+f.grid.step-1)/f.grid.step, int64(len(f.steps))))
}

// add folds in a series, each of whose samples is current until the next or for the grid's reach. It returns the work that took.
func (f *fold) add(samples []prom.FPoint) (work int64) {
	for i, sample := range samples {
		until := sample.T + f.grid.reach
		if i+1 < len(samples) {
			until = min(until, samples[i+1].T)
		}
		current := f.steps[f.before(sample.T):f.before(until)]
		for s := range current {
			current[s].add(f.op, sample.F)
		}
		work += int64(len(current))
	}
	return work
}

func (s *foldedStep) add(op parser.ItemType, v float64) {
	switch {
	case op != parser.MIN && op != parser.MAX:
		s.value, s.lost = kahansum.Inc(v, s.value, s.lost)
		s.scaled += v * meanScale
	case s.count == 0, math.IsNaN(s.value), op == parser.MIN && v < s.value, op == parser.MAX && v > s.value:
		s.value = v
	}
	s.count++
}

// result has a sample at each evaluation, which is a mark of staleness where no series had one.
func (f *fold) result() prom.Series {
	series := prom.Series{Metric: labels.EmptyLabels(), Floats: make([]prom.FPoint, len(f.steps))}
	for i, s := range f.steps {
		figure := s.value + s.lost
		switch {
		case s.count == 0:
			figure = math.Float64frombits(value.StaleNaN)
		case f.op == parser.MIN || f.op == parser.MAX:
			figure = s.value // Adding 0 would turn -0 into 0.
		case f.op == parser.COUNT:
			figure = float64(s.count)
		case f.op == parser.AVG && math.IsInf(figure, 0):
			figure = s.scaled / float64(s.count) / meanScale
		case f.op == parser.AVG:
			figure /= float64(s.count)
		}
		series.Floats[i] = prom.FPoint{T: f.grid.first + int64(i)*f.grid.step, F: figure}
	}
	return series
}
