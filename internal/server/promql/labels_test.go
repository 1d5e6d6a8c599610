package promql

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	prom "github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	suite "github.com/veltra-grid/wattshed/test/breadth"
)

var labelNames = []string{"feeder", "region"}

// network is a cluster whose meters switch feeders, and move between groups.
type network struct {
	// eitherZero is set if Prometheus leaves open which of 0 and -0 the last expression gives: it is a quantile, or picks among the results
	// of an operator, or among several series of one meter. The ways of evaluation must still agree with each other.
	eitherZero bool

	*querytest.Cluster
	engine *Engine
	points []querytest.Point
	labels []querytest.LabelRow
	rng    *rand.Rand
	// access limits the engine's reader.
	access plan.Access
	// batchSamples is that of the engine, if it is set.
	batchSamples int64
}

func newNetwork(seed uint64) *network {
	n := &network{rng: rand.New(rand.NewPCG(seed, 7))}
	// Whole minutes are cold buckets, at whose starts labels change. Some points lie exactly there.
	n.points = slices.DeleteFunc(reports(0), func(p querytest.Point) bool { return (p.Time/int64(7*time.Minute)+int64(len(p.Meter)))%4 == 1 })
	for i, p := range n.points {
		if len(p.Meter) == 3 && p.Values[2] != point.Missing {
			p.Values[2] = []point.Value{point.NegativeZero, point.Zero, point.FromFloat(1.0 / 3)}[i%7%3]
		}
	}
	for _, meter := range meters[1:] {
		for from := int64(0); from < hour; from += (1 + n.rng.Int64N(25)) * int64(time.Minute) {
			feeder := []string{"F1", "F1", "F2", "F10", ""}[n.rng.IntN(5)]
			n.labels = append(n.labels, querytest.LabelRow{Meter: meter, From: from, Values: []string{feeder, []string{"north", "south"}[n.rng.IntN(2)]}})
		}
	}
	settings := querytest.Settings(time.Minute)
	settings.MeterTag = "hostname"
	n.Cluster = querytest.New(settings, querytest.Timeline(n.rng, 3, meters, 754e9, 1999e9, 2500e9), n.points)
	n.ImportLabels(labelNames, n.labels)
	reader := query.NewReader(sched.Real{}, n.Cluster)
	if seed%2 == 1 {
		reader.LimitPages(200)
	}
	n.engine = NewEngine(reader)
	return n
}

// labelledStore gives Prometheus every point, in series that have the labels which an expression spells out.
type labelledStore struct {
	storage.Querier
	*network
	expr string
}

func (s labelledStore) metricOf(field string, p querytest.Point) labels.Labels {
	b := labels.NewBuilder(labels.FromStrings("__name__", field, "meter", p.Meter))
	for i, value := range querytest.LabelsAt(s.labels, p.Meter, p.Time) {
		if strings.Contains(s.expr, labelNames[i]) {
			b.Set(labelNames[i], value)
		}
	}
	if strings.Contains(s.expr, "hostname") {
		b.Set("hostname", p.Meter)
	}
	return b.Labels()
}

func (s labelledStore) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	var all []prom.Series
	for _, meter := range meters {
		for field, name := range s.Current.Settings.Fields {
			first, last := len(all), -1
			for _, p := range s.points {
				if p.Meter != meter || p.Values[field] == point.Missing || p.Time/millisecond < hints.Start-hour/millisecond/4 {
					continue
				}
				metric := s.metricOf(name, p)
				i := first + slices.IndexFunc(all[first:], func(s prom.Series) bool { return labels.Equal(s.Metric, metric) })
				if i < first {
					i, all = len(all), append(all, prom.Series{Metric: metric})
				}
				if last >= 0 && last != i {
					all[last].Floats = append(all[last].Floats, prom.FPoint{T: p.Time / millisecond, F: stale})
				}
				last, all[i].Floats = i, append(all[i].Floats, prom.FPoint{T: p.Time / millisecond, F: p.Values[field].Float()})
			}
		}
	}
	return &seriesSet{rest: slices.DeleteFunc(all, func(s prom.Series) bool { return !labels.Selector(matchers).Matches(s.Metric) })}
}

func (n *network) reference(t *testing.T, r Request) map[string]float64 {
	plain := &Engine{engine: prom.NewEngine(prom.EngineOpts{MaxSamples: maxSamples, Timeout: Timeout, EnableAtModifier: true, EnableNegativeOffset: true})}
	q, err := plain.prepare(t.Context(), r, labelledStore{storage.NoopQuerier(), n, r.Expr}, lookback)
	if err != nil {
		t.Fatal(r.Expr, err)
	}
	result := q.Exec(t.Context())
	if result.Err != nil {
		t.Fatal(r.Expr, result.Err)
	}
	return samplesOf(result.Value)
}

func (n *network) oneOf(texts ...string) string { return texts[n.rng.IntN(len(texts))] }

// someSeries returns an expression with a series for each meter. Its functions are those of a list.
func (n *network) someSeries(functions ...string) string {
	selector := n.oneOf("voltage", "load", "temperature") + "{" + n.oneOf(``, ``, `feeder="F1"`, `feeder!="F1"`, `feeder=~"F1.*"`, `feeder=~"F2|F10",region="north"`,
		`feeder!~"F.*"`, `feeder="",region!=""`, `feeder=~"F.",feeder=~".1"`, `meter=~".*/1|é",region="south"`, `hostname=~"north/.*|s.*"`, `hostname="007"`, `meter!~".*[aA]"`) + "}"
	offset := n.oneOf("", "", " offset 2m", " offset -1m")
	if function := n.oneOf(functions...); function != "" {
		return fmt.Sprintf("%s_over_time(%s[%s]%s)", function, selector, n.oneOf("1m", "4m", "12m"), offset)
	}
	return selector + offset
}

func (n *network) someExpression(functions ...string) string {
	// No value is as near to these thresholds as a rounding error.
	operated := func(expr string) string {
		return fmt.Sprintf(n.oneOf("%s", "%s", "%s", "(%s) > 2.00007", "225.00007 >= (%s)", "(%s) * 2 - 1", "(%s) < bool 3 * 7.00007", "2 - (%s) / 4"), expr)
	}
	plain := n.someSeries(functions...)
	series := operated(plain)
	by := n.oneOf("", " by (feeder)", " by (region, feeder)", " without (meter, hostname)", " without (meter, region)", " by (hostname)", " by (meter)")
	aggregate := n.oneOf("", "sum", "avg", "min", "max", "count", "group", "stddev", "stdvar", "quantile", "topk", "nested", "joined")
	splitsMeters := strings.Contains(plain, "_over_time") && (strings.Contains(plain+by, "feeder") || strings.Contains(plain+by, "region"))
	n.eitherZero = aggregate == "quantile" || (series != plain || splitsMeters) && slices.Contains([]string{"min", "max", "topk"}, aggregate)
	switch aggregate {
	case "":
		return series
	case "quantile":
		return operated(fmt.Sprintf("quantile%s (0.3, %s)", by, series))
	case "topk": // Prometheus does not say which of the series that tie it takes.
		return fmt.Sprintf("sum%s (%s%[1]s (2, %[3]s))", by, n.oneOf("topk", "bottomk"), series)
	case "nested":
		return fmt.Sprintf("count(sum%s (%s)) + 1", by, series)
	case "joined":
		return fmt.Sprintf("sum%s ((%s) + (%s))", by, series, n.someSeries(functions...))
	default:
		return operated(fmt.Sprintf("%s%s (%s)", aggregate, by, series))
	}
}

func alike(a, b float64) bool {
	if a == 0 && b == 0 {
		return math.Signbit(a) == math.Signbit(b)
	}
	return math.IsNaN(a) && math.IsNaN(b) || math.Abs(a-b) <= 1e-9*max(1, math.Abs(b))
}

// eachWay yields what the stores, the loader and batches of meters make of a request.
func (n *network) eachWay(t *testing.T, r Request) iter.Seq2[string, map[string]float64] {
	return func(yield func(string, map[string]float64) bool) {
		for _, way := range []string{"stores", "loader", "batches"} {
			var got map[string]float64
			use := func(result parser.Value, _ Notes) { got = samplesOf(result) }
			n.engine.pushesDown, n.engine.batchSamples = way == "stores", cmp.Or(n.batchSamples, 100)
			var err error
			ctx := query.WithAccess(t.Context(), n.access)
			if way != "batches" {
				err = n.engine.Evaluate(ctx, r, use)
			} else if err = n.engine.inBatches(ctx, r, use); isTooLarge(err) {
				continue // It has no parts.
			}
			if err != nil {
				t.Fatalf("%s from %v by %v, by the %s: %v", r.Expr, r.Start.Unix(), r.Step, way, err)
			}
			if !yield(way, got) {
				return
			}
		}
	}
}

func requireAlike(t *testing.T, r Request, way string, got, want map[string]float64, alike func(a, b float64) bool) {
	if maps.EqualFunc(got, want, alike) {
		return
	}
	maps.DeleteFunc(got, func(key string, v float64) bool {
		w, both := want[key]
		if both = both && alike(v, w); both {
			delete(want, key)
		}
		return both
	})
	t.Fatalf("%s from %v by %v, by the %s:\n got %.400v\nwant %.400v", r.Expr, r.Start.Unix(), r.Step, way, fmt.Sprint(got), fmt.Sprint(want))
}

// check compares each way of evaluation with Prometheus's own answer, and with the first way.
func (n *network) check(t *testing.T, r Request) {
	var first map[string]float64
	want := n.reference(t, r)
	for way, got := range n.eachWay(t, r) {
		requireAlike(t, r, way, got, want, func(a, b float64) bool { return alike(a, b) || n.eitherZero && a == b })
		if first == nil {
			first = got
		}
		requireAlike(t, r, way+" against the stores", got, first, alike)
	}
}

func TestSeriesHaveTheLabelsThatAQueryNamesHoweverItIsEvaluated(t *testing.T) {
	for seed := range uint64(suite.Of(6, 60)) {
		n := newNetwork(seed)
		for range 60 {
			r := []Request{every(0, 0, 60*n.rng.Int64N(60)), every(0, 0, n.rng.Int64N(3600)), every(time.Minute, 600, 3700), every(47*time.Second, 130, 3600)}[n.rng.IntN(4)]
			r.Expr = n.someExpression("", "", "", "last", "present", "count", "min", "max", "sum", "avg", "stddev", "stdvar")
			n.check(t, r)
		}
	}
}

func TestFiguresOfWholeColdBucketsHaveTheLabelsOfTheirTime(t *testing.T) {
	for seed := range uint64(suite.Of(4, 40)) {
		n := newNetwork(seed)
		n.SetTiers(querytest.Tiers{ColdBelow: hour / 2})
		for range 30 {
			// The router may take the time for hot, and then learns otherwise from the stores.
			n.Current.Clock.Time = n.rng.Int64N(2)*hour/2 + int64(n.Current.Settings.HotRetention)
			r := []Request{every(0, 0, 60*n.rng.Int64N(60)), every(3*time.Minute, 600, 3700)}[n.rng.IntN(2)]
			r.Expr = n.someExpression("present", "count", "min", "max", "sum", "avg")
			n.check(t, r)
		}
	}
}

func TestALimitedReaderGetsWhatPrometheusMakesOfItsOwnPoints(t *testing.T) {
	for seed := range uint64(suite.Of(6, 60)) {
		n, functions := newNetwork(seed), []string{"present", "count", "min", "max", "sum", "avg"}
		n.access = []plan.Access{
			{Labels: []plan.Test{plan.Is("feeder", "F1", "F2")}}, {Prefix: "north/"}, {Prefix: "n", Labels: []plan.Test{plan.Is("region", "north")}},
		}[seed%3]
		n.points = slices.DeleteFunc(slices.Clone(n.points), func(p querytest.Point) bool {
			return !strings.HasPrefix(p.Meter, n.access.Prefix) || !n.access.Owns(labelNames, append(querytest.LabelsAt(n.labels, p.Meter, p.Time), "", ""))
		})
		if seed/3%2 == 0 {
			functions = append(functions, "", "", "", "last", "stddev")
		} else {
			n.SetTiers(querytest.Tiers{ColdBelow: hour / 2})
			n.Current.Clock.Time = hour/2 + int64(n.Current.Settings.HotRetention)
		}
		for range 30 {
			r := []Request{every(0, 0, 60*n.rng.Int64N(60)), every(3*time.Minute, 600, 3700)}[n.rng.IntN(2)]
			r.Expr = n.someExpression(functions...)
			n.check(t, r)
		}
	}
}

// switched returns an engine on two meters that report 1 and 2 each 10 s. The first is switched from F1 to F2 at 10 minutes.
func switched() (*Engine, *querytest.Cluster) {
	var points []querytest.Point
	for i, meter := range []string{"a", "b"} {
		for at := int64(5e9); at < hour/2; at += 10e9 {
			points = append(points, querytest.Point{Meter: meter, Time: at, Values: querytest.Values(230, float64(i+1), 20)})
		}
	}
	line, _ := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}})
	c := querytest.New(querytest.Settings(time.Minute), line, points)
	c.Current.Settings.MeterTag = "hostname"
	c.ImportLabels([]string{"feeder"}, []querytest.LabelRow{
		{Meter: "a", Values: []string{"F1"}}, {Meter: "a", From: 600e9, Values: []string{"F2"}}, {Meter: "b", Values: []string{"F1"}},
	})
	return NewEngine(query.NewReader(sched.Real{}, c)), c
}

func TestAMeterThatHasJustBeenSwitchedCountsOnceInEitherTier(t *testing.T) {
	for _, coldBelow := range []int64{0, hour / 2} {
		engine, c := switched()
		c.SetTiers(querytest.Tiers{ColdBelow: coldBelow})
		for at, want := range map[int64]string{600: `[3]`, 660: `[1 2]`} {
			for _, expr := range []string{`sum by (feeder) (load)`, `sum by (feeder) (load{feeder="F1"}) or sum by (feeder) (load{feeder="F2"})`} {
				r := every(0, 0, at)
				r.Expr = expr
				err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) {
					if got := fmt.Sprint(slices.Sorted(maps.Values(samplesOf(result)))); got != want {
						t.Errorf("%s at %d, cold below %d, is %s", expr, at, coldBelow, result)
					}
				})
				if err != nil {
					t.Error(err)
				}
			}
		}
	}
}

func TestANameThatIsNoLabelGetsAWarning(t *testing.T) {
	const unknown, plain = "answered [no series has the label \"job\", so it counts as empty; the labels are meter, feeder]", "answered []"
	engine, _ := switched()
	for expr, want := range map[string]string{
		`load{job="meters"}`: unknown, `sum by (job) (load)`: unknown, `load{Feeder="F1"}`: `is spelled "feeder"`,
		`voltage{feeder="F1"} < 207`: plain, `label_join(load, "x", "", "feeder")`: plain, `sum without (hostname) (load)`: plain,
		`sum by (site) (label_replace(load, "site", "$1", "meter", "(.*)/.*"))`: plain, `sum by (v) (count_values("v", load))`: plain,
		`sum by (meter, __name__) (load{__ignore_usage__=""})`: plain, `count({__part__="0"}) or count(load)`: plain,
	} {
		if got := outcome(t, engine, every(0, 0, 900), expr); !strings.Contains(got, want) {
			t.Errorf("%s was %s", expr, got)
		}
	}
}

func TestListingsOfAMeterThatIsSwitched(t *testing.T) {
	engine, c := switched()
	c.Current.Clock.Time = hour
	listing := func(to int64, selectors ...string) Listing {
		return Listing{Selectors: selectors, To: to * 1e9, Limit: 9}
	}
	for got, want := range map[string]string{
		fmt.Sprint(engine.Labels(t.Context(), listing(900))):                                      `[__name__ feeder hostname meter] <nil>`,
		fmt.Sprint(engine.Values(t.Context(), listing(900), "feeder")):                            `[F1 F2] <nil>`,
		fmt.Sprint(engine.Values(t.Context(), listing(300), "feeder")):                            `[F1] <nil>`,
		fmt.Sprint(engine.Values(t.Context(), listing(900, `load{hostname=~".*a"}`), "feeder")):   `[F2] <nil>`,
		fmt.Sprint(engine.Values(t.Context(), listing(900), "job")):                               `[] <nil>`,
		fmt.Sprint(engine.Meters(t.Context(), listing(900, `load{feeder="F1"}`))):                 `[a b] <nil>`,
		fmt.Sprint(engine.Series(t.Context(), listing(900, `load{feeder!="F1",hostname=~".+"}`))): `[{__name__="load", feeder="F2", hostname="a", meter="a"}] <nil>`,
	} {
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestStoresOfTheOlderFormatAreAskedOnlyWhatTheyKnow(t *testing.T) {
	engine, c := switched()
	c.Current.Format = cluster.BaseFormat
	for expr, want := range map[string]string{
		`sum(load{meter=~".*a"}) > 0`: "answered []", `load{hostname="a"}`: "answered []", `sum by (feeder) (load)`: "needs cluster format 5",
	} {
		if got := outcome(t, engine, every(0, 0, 900), expr); !strings.Contains(got, want) {
			t.Errorf("%s was %s", expr, got)
		}
	}
}

// counted adds up the bytes of the pages that its groups send.
type counted struct {
	*querytest.Cluster
	bytes *atomic.Int64
}

func (c counted) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	reply, err := c.Cluster.CallGroup(group, kind, timeout, body...)
	c.bytes.Add(int64(len(reply)))
	return reply, err
}

func TestAFleetThatDoesNotFitTheEngineIsGroupedByItsLabels(t *testing.T) {
	const size = maxSamples/seriesSamples + 1
	var points []querytest.Point
	var rows []querytest.LabelRow
	for i := range size {
		meter := fmt.Sprintf("m%06d", i)
		points = append(points, querytest.Point{Meter: meter, Time: hour, Values: querytest.Values(230, float64(i), 20)})
		rows = append(rows, querytest.LabelRow{Meter: meter, Values: []string{fmt.Sprint("F", i%2), strings.Repeat("T", i%5000%40) + fmt.Sprint(i%5000)}})
	}
	// A thousand have no temperature in their last row.
	for _, p := range points[1000:2000] {
		points = append(points, querytest.Point{Meter: p.Meter, Time: hour - 1e9, Values: slices.Clone(p.Values)})
		p.Values[2] = point.Missing
	}
	c := counted{querytest.New(querytest.Settings(time.Minute), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, meters), points), new(atomic.Int64)}
	c.ImportLabels([]string{"feeder", "transformer"}, rows)
	engine := NewEngine(query.NewReader(sched.Real{}, c))
	for expr, want := range map[string]struct {
		values string
		bytes  int64
	}{
		`sum by (feeder) (load) / 1e5`:                 {"[100000 100001]", 1e3},
		`count by (feeder) (temperature)`:              {"[100000 100001]", 1e3},
		`max(load{meter=~".*12345.*"})`:                {"[123459]", 1e3},
		`count(count by (transformer) (load) == 40)`:   {"[4999]", math.MaxInt64},
		`sum(min by (transformer) (load))`:             {"[1.24975e+07]", math.MaxInt64},
		`quantile(0.25, load)`:                         {"[50000]", 9 * size},
		`bottomk by (feeder) (1, load)`:                {"[0 1]", 40 * size},
		`quantile by (feeder) (1, load + temperature)`: {"[200019 200020]", math.MaxInt64},
	} {
		r := every(0, 0, 3600)
		r.Expr = expr
		c.bytes.Store(0)
		err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) {
			if got := fmt.Sprint(slices.Sorted(maps.Values(samplesOf(result)))); got != want.values || c.bytes.Load() > want.bytes {
				t.Errorf("%s is %.200s, for which the stores sent %d bytes", expr, got, c.bytes.Load())
			}
		})
		if err != nil {
			t.Error(expr, err)
		}
	}
}

func TestTheStoresAndTheLoaderAgreeOnPointsThatShareAMillisecondAcrossAMove(t *testing.T) {
	const move = 600e9
	line, _ := new(timeline.Timeline).Append(timeline.Scheme{Version: 1, Begins: []timeline.Partition{{ID: 1, Group: 1}}})
	line, err := line.Append(timeline.Scheme{Version: 2, Effective: move, Ends: []timeline.PartitionID{1}, Begins: []timeline.Partition{{ID: 2, Group: 2}}})
	if err != nil {
		t.Fatal(err)
	}
	var points []querytest.Point
	for meter, times := range map[string][]int64{"across": {move - 9e9, move - 5e5, move, move + 9e9}, "within": {move - 9e9 + 1, move - 9e9 + 2, move - 5e5, move + 9e9}} {
		for i, at := range times {
			points = append(points, querytest.Point{Meter: meter, Time: at, Values: querytest.Values(230, 0.1*float64(i*i), 20)})
		}
	}
	querytest.Sort(points)
	engine := NewEngine(query.NewReader(sched.Real{}, querytest.New(querytest.Settings(time.Minute), line, points)))
	for function := range pushedFunctions {
		for _, meter := range []string{"across", "within"} {
			var answers []map[string]float64
			r := every(7*time.Second, 590, 700)
			r.Expr = fmt.Sprintf(`%s(load{meter=%q}[1m])`, function, meter)
			for _, engine.pushesDown = range []bool{true, false} {
				if err := engine.Evaluate(t.Context(), r, func(result parser.Value, _ Notes) { answers = append(answers, samplesOf(result)) }); err != nil {
					t.Fatal(err)
				}
			}
			if len(answers[0]) == 0 || !maps.EqualFunc(answers[0], answers[1], alike) {
				t.Errorf("%s:\nstores %v\nloader %v", r.Expr, answers[0], answers[1])
			}
		}
	}
}
