package promql

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/windows"
)

// The engine holds every series of an aggregation at once, which a fleet's would not fit. So where only the aggregate of a plain
// selector is used, each series is folded in as it is read, and the engine gets one series for each group.

var foldedAs = map[parser.ItemType]plan.AggregateKind{
	parser.SUM: plan.Total, parser.AVG: plan.Average, parser.MIN: plan.Least, parser.MAX: plan.Greatest, parser.COUNT: plan.Size,
	parser.GROUP: plan.Exists, parser.STDVAR: plan.Variance, parser.STDDEV: plan.Deviation, parser.QUANTILE: plan.Quantile,
}

var stale = math.Float64frombits(value.StaleNaN)

// folding is an aggregation that joins several meters.
type folding struct {
	plan.Aggregate
	grouping
}

// foldingOf returns nil unless the aggregation can be folded.
func foldingOf(node *parser.AggregateExpr) *folding {
	kind, known := foldedAs[node.Op]
	if !known || keepsMeters(node) {
		return nil
	}
	f := &folding{plan.Aggregate{Kind: kind}, groupingOf(node)}
	if kind == plan.Quantile {
		// Prometheus warns of any other rank.
		if f.Rank, known = constantOf(node.Param); !known || !(0 <= f.Rank && f.Rank <= 1) {
			return nil
		}
	}
	return f
}

func keepsMeters(node *parser.AggregateExpr) bool {
	return node.Without != slices.Contains(node.Grouping, MeterLabel)
}

// grouping says which labels an aggregation keeps.
type grouping struct {
	names   []string // in order
	without bool
}

func groupingOf(node *parser.AggregateExpr) grouping {
	names := slices.Clone(node.Grouping)
	if node.Without {
		names = append(names, model.MetricNameLabel)
	}
	slices.Sort(names)
	return grouping{slices.Compact(names), node.Without}
}

func (g grouping) keeps(name string) bool { return slices.Contains(g.names, name) != g.without }

func (g grouping) keepsNone() bool { return len(g.names) == 0 }

// keyOf returns bytes that all the series of one group share, in the memory of buffer.
func (g grouping) keyOf(buffer []byte, metric labels.Labels) []byte {
	if g.without {
		return metric.BytesWithoutLabels(buffer, g.names...)
	}
	return metric.BytesWithLabels(buffer, g.names...)
}

// fold aggregates series at each evaluation of a grid.
type fold struct {
	*folding
	grid  grid
	steps int
	// groups are in the order in which they came, and places has their indexes by key.
	groups []foldedGroup
	places map[string]int
	// key and meter are those of the series in hand.
	key, meter []byte
	// budget is charged for the groups, and for the samples that a quantile keeps.
	budget *budget
	use    *use
}

type foldedGroup struct {
	metric labels.Labels
	steps  []windows.Tally
}

// tallySamples is what a windows.Tally takes, counted in samples.
const tallySamples = 2

func newFold(u *use, g grid, b *budget) *fold {
	g.step = max(1, g.step)
	return &fold{folding: u.folding, grid: g, steps: int(max(0, (g.last-g.first)/g.step+1)), places: map[string]int{}, budget: b, use: u}
}

// before returns how many evaluations come before a time.
func (f *fold) before(t int64) int {
	return int(min(max(0, t-f.grid.first+f.grid.step-1)/f.grid.step, int64(f.steps)))
}

func (f *fold) groupOf(metric labels.Labels) *foldedGroup {
	f.key = f.keyOf(f.key, metric)
	place, known := f.places[string(f.key)]
	if !known {
		place, f.places[string(f.key)] = len(f.groups), len(f.groups)
		f.groups = append(f.groups, foldedGroup{metric.MatchLabels(!f.without, f.names...), make([]windows.Tally, f.steps)})
		f.budget.addSeries(f.use, f.groups[place].metric)
		f.budget.samples += tallySamples * int64(f.steps)
	}
	return &f.groups[place]
}

// add folds in a meter's series, each of whose samples is current until the next or for the grid's reach. It returns the work that took.
func (f *fold) add(meter string, series prom.Series) (work int64) {
	samples := series.Floats
	if len(samples) == 0 {
		return 0
	}
	steps := f.groupOf(series.Metric).steps
	f.meter = append(f.meter[:0], meter...)
	for i, sample := range samples {
		until := sample.T + f.grid.reach
		if i+1 < len(samples) {
			until = min(until, samples[i+1].T)
		}
		if value.IsStaleNaN(sample.F) {
			continue
		}
		current := steps[f.before(sample.T):f.before(until)]
		for s := range current {
			current[s].Add(f.Kind, sample.F, f.meter)
		}
		work += int64(len(current))
	}
	if f.Kind == plan.Quantile {
		f.budget.ranked += work
	}
	return work
}

// result has, for each group, a sample at each evaluation. That is a mark of staleness where none of its series had one.
func (f *fold) result() (all []prom.Series) {
	for _, group := range f.groups {
		series := prom.Series{Metric: group.metric, Floats: make([]prom.FPoint, f.steps)}
		for i := range group.steps {
			series.Floats[i] = prom.FPoint{T: f.grid.first + int64(i)*f.grid.step, F: stale}
			if !group.steps[i].IsEmpty() {
				series.Floats[i].F = group.steps[i].Result(f.Rank)
			}
		}
		all = append(all, series)
	}
	return all
}
