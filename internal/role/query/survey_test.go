package query_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// network is a world whose meters have labels that change.
type network struct {
	*world
	ids    []string
	labels []querytest.LabelRow
	points []querytest.Point
	now    int64
	// longValues is set if some powers are no short decimals. The oracle of sums takes only those.
	longValues bool
	// access limits the reader in the checks of reports.
	access plan.Access
}

var labelNames = []string{"feeder", "region"}

// meterPoints returns readings of a power, a power that is stamped at its end, and a register that wraps, jumps and gives false zeros.
// Some meters report seldom, and some have long gaps.
func meterPoints(rng *rand.Rand, ids []string, longValues bool) (points []querytest.Point) {
	for _, id := range ids {
		register, pace := int64(990_000), []int64{700, 2000, 2000, 9000}[rng.IntN(4)]*1e6
		jitter, stop := []int64{0, 1e6, 1}[rng.IntN(3)], begin+rng.Int64N(4*(end-begin))
		for t := begin + rng.Int64N(5)*second; t < min(end, stop); t += pace + jitter*rng.Int64N(400) + rng.Int64N(25)/24*rng.Int64N(7)*bucket {
			register += rng.Int64N(300) - 10 + rng.Int64N(60)/59*rng.Int64N(900_000)
			values := []point.Value{
				point.FromDecimal(rng.Int64N(9000)-2000, 3), point.FromDecimal(rng.Int64N(900)-200, 1), point.FromDecimal(register%1e6*min(1, rng.Int64N(15)), 3),
			}
			if longValues && rng.IntN(20) == 0 {
				values[0] = point.FromFloat(rng.NormFloat64())
			}
			if rng.IntN(8) == 0 {
				values[rng.IntN(3)] = point.Missing
			}
			points = append(points, querytest.Point{Meter: id, Time: t, Values: values})
		}
	}
	querytest.Sort(points)
	return points
}

func newNetwork(seed uint64) *network {
	rng, n := rand.New(rand.NewPCG(seed, 2)), &network{ids: slices.Clone(ids), longValues: seed%4 == 0}
	for i := range 20 {
		n.ids = append(n.ids, fmt.Sprint("a/", i*7))
	}
	n.points = meterPoints(rng, n.ids, n.longValues)
	n.ids = append(n.ids, "0", "a/never", "a/never/2", "c", "\U0010ffff\U0010ffff")
	slices.Sort(n.ids)
	n.world = newWorld(seed, n.points)
	n.Stores.LimitChosen(1 << rng.IntN(6))
	n.reader.LimitWork(1 << (4 + rng.IntN(14)))
	s := &n.Current.Settings
	s.FieldKinds = cluster.FieldKinds{
		s.Fields[0]: {Quantity: point.Power}, s.Fields[1]: {Quantity: point.PowerEnd},
		s.Fields[2]: {Quantity: point.Register, Rate: 500, Slack: 0.0505, Modulus: float64(1000 * rng.IntN(2))},
	}
	for _, id := range n.ids {
		from := (begin + rng.Int64N(buckets)*bucket) * (rng.Int64N(4) / 3)
		for range rng.IntN(5) {
			n.labels = append(n.labels, querytest.LabelRow{Meter: id, From: from, Values: []string{someFeeder(rng), []string{"", "north", "south"}[rng.IntN(3)]}})
			from = max(from, begin) + (1+rng.Int64N(buckets/2))*bucket
		}
	}
	n.ImportLabels(labelNames, n.labels)
	return n
}

func someFeeder(rng *rand.Rand) string {
	return []string{"", "F1", "F1", "F1", "F10", "F2", "F3", "Süd"}[rng.IntN(8)]
}

// choose returns a random query, and the labels to group it by.
func (n *network) choose() (q plan.Plan, by []string) {
	q.Scan = randomSelector(n.rng)
	var feeders []string
	for range n.rng.IntN(3) {
		feeders = append(feeders, someFeeder(n.rng))
	}
	if len(feeders) > 0 {
		q = q.Where(plan.Is("feeder", feeders...))
	}
	if n.rng.IntN(4) == 0 {
		q = q.Where(plan.Is("region", "north"))
	}
	if n.rng.IntN(8) == 0 {
		q = q.Where(plan.Contains("/2"))
	}
	if n.rng.IntN(4) == 0 {
		others := []plan.Test{plan.Matches("feeder", "F1.*"), plan.Matches(plan.ID, ".*[1-4]"), plan.Is("feeder", "F1", "F2"), plan.Contains("1")}
		other := others[n.rng.IntN(len(others))]
		other.Not = n.rng.IntN(2) == 0
		q = q.Where(other)
	}
	return q, [][]string{nil, {"feeder"}, {"region"}, {"region", "feeder"}}[n.rng.IntN(4)]
}

// keyOf returns the key under which a meter counts at a time, and whether the query chooses it then.
func (n *network) keyOf(q plan.Plan, by []string, meter string, t int64) (key string, chosen bool) {
	values := append(slices.Clone(querytest.LabelsAt(n.labels, meter, t)), "", "")
	chosen = q.Touches(point.KeyRange{Start: meter, End: meter + "\x00"}) && strings.HasPrefix(meter, n.access.Prefix)
	for _, test := range slices.Concat(q.Tests, n.access.Labels) {
		text := meter
		if test.Label != plan.ID {
			text = values[slices.Index(labelNames, test.Label)]
		}
		passes := slices.Contains(test.Texts, text)
		switch test.Form {
		case plan.Substring:
			passes = strings.Contains(text, test.Texts[0])
		case plan.Pattern:
			passes = regexp.MustCompile("^(" + test.Texts[0] + ")$").MatchString(text)
		}
		chosen = chosen && passes != test.Not
	}
	for _, name := range by {
		key += values[slices.Index(labelNames, name)] + "\x00"
	}
	return key, chosen
}

// drawPresent sets the clock, and returns where hot time begins.
func (n *network) drawPresent() (hotFrom int64) {
	hotFrom = begin + n.rng.Int64N(buckets+1)*bucket
	n.Current.Settings.HotRetention = time.Duration(5 * bucket)
	n.Current.Clock.Time = hotFrom + n.rng.Int64N(bucket) + 5*bucket
	n.now = n.Current.Clock.Now()
	return hotFrom
}

// The answers must equal those worked out from the points and the labels alone, whatever the splits, merges and moves, the size of
// pages, and the moments at which each group goes cold.
func TestReportsDependOnlyOnThePointsAndTheLabels(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(seed)
			hotFrom := n.drawPresent()
			for _, check := range []func(*testing.T, plan.Plan, []string){n.checkEnergy, n.checkEnergy, n.checkSums, n.checkSilence} {
				for range 4 {
					n.driftTiers(n.rng.Uint64(), hotFrom)
					q, by := n.choose()
					check(t, q, by)
				}
			}
		})
	}
}

func TestEnergyOfAFieldThatTheRouterHasYetToLearnIsUnavailable(t *testing.T) {
	if _, err := newNetwork(1).reader.Run(t.Context(), querytest.EnergyQuery{Field: 3}.Planned()); rpc.CodeOf(err) != rpc.Unavailable {
		t.Fatal(err)
	}
}

// The time counts as work, so such a page is full at its first milestone.
func TestAPageThatIsSlowToBeginStillMovesOn(t *testing.T) {
	points := []querytest.Point{{Meter: "a", Time: begin, Values: querytest.Values(1, 1, 1)}}
	for _, meter := range []string{"b", "c", "d"} {
		points = append(points, querytest.Point{Meter: meter, Time: begin + bucket, Values: points[0].Values})
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, ids), points)
	c.SetTiers(querytest.Tiers{ColdBelow: begin + bucket})
	c.Stores = query.NewServer(querytest.Unhurried{}, admit.NewScheduler(sched.Real{}, admit.Machine{Cores: 3}))
	c.FirstMilestone = func() { time.Sleep(20 * time.Millisecond) }
	reader := query.NewReader(querytest.Unhurried{}, c)
	reader.LimitWork(16)
	reader.LimitPages(1)
	rows, _ := whole(t)(reader.Run(t.Context(), plan.Plan{Scan: point.Selector{From: begin, To: end}, Terms: plan.Terms{Timeout: time.Minute}}))
	if err := accountFor(rows, points); err != nil {
		t.Fatal(err)
	}
}

// weighed is a cluster that counts the bytes of its stores' answers.
type weighed struct {
	query.Agent
	bytes atomic.Int64
}

func (w *weighed) CallGroup(id timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	answer, err := w.Agent.CallGroup(id, kind, timeout, body...)
	w.bytes.Add(int64(len(answer)))
	return answer, err
}

func TestEnergyOfFoldedTimeIsTheSameAndCheaperTheMoreControlRemembers(t *testing.T) {
	var sent [4]int64
	for seed := range uint64(12) {
		n, thresholds := newNetwork(seed), make([]int64, timeline.FoldStep+20)
		for i := range thresholds {
			thresholds[i] = begin + int64(i)*2*second
		}
		line := querytest.Timeline(n.rng, 3, ids, thresholds...)
		n.Cluster = querytest.New(n.Current.Settings, line, n.points)
		n.ImportLabels(labelNames, n.labels)
		folded, volume, err := line.Fold()
		if err != nil {
			t.Fatal(err)
		}
		n.Current.Timeline, n.Current.Clock.Time = folded, end+5*bucket
		n.SetTiers(querytest.Tiers{ColdBelow: begin + n.rng.Int64N(buckets+1)*bucket})
		n.rng.Shuffle(len(volume.Ended), reflect.Swapper(volume.Ended))
		for halves := range sent {
			if halves == 3 {
				n.Current.Timeline = line
			}
			agent := &weighed{Agent: n.Cluster}
			n.Folded.Ended, n.reader, n.rng = volume.Ended[:len(volume.Ended)*min(halves, 2)/2], query.NewReader(querytest.Unhurried{}, agent), rand.New(rand.NewPCG(seed, 3))
			for range 5 {
				n.checkEnergy(t, plan.Plan{Scan: point.Selector{From: begin, To: end}}, []string{"feeder"})
			}
			sent[halves] += agent.bytes.Load()
		}
	}
	if sent[2] > sent[3]*101/100 {
		t.Errorf("with none, half and all of the old partitions, and with no fold, the stores sent %d bytes", sent)
	}
}

func (n *network) checkEnergy(t *testing.T, q plan.Plan, by []string) {
	step, holds := n.rng.Int64N(5)*bucket, 1+n.rng.Int64N(3)
	if n.rng.IntN(3) == 0 && q.From >= n.Current.Clock.Time-5*bucket {
		step = 3 * second
	}
	asked := querytest.EnergyQuery{Plan: q, Field: n.rng.IntN(3), Hold: time.Duration(holds*bucket + n.rng.Int64N(2)*n.rng.Int64N(bucket))}
	asked.Group = plan.Group{Step: time.Duration(step), By: by, ByMeter: n.rng.IntN(2) == 0}
	a, err := n.reader.Run(query.WithAccess(t.Context(), n.access), asked.Planned())
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	want := querytest.EnergyOracle{Kind: n.Current.Settings.FieldKinds[a.Fields[0]], From: a.From, To: a.To, Hold: int64(asked.Hold), Grain: second, ColdBelow: end}
	want.Present = n.Current.Clock.Now()
	want.RowOf = func(meter string, at int64) (querytest.EnergyRow, bool) {
		key, chosen := n.keyOf(q, by, meter, at)
		row := querytest.EnergyRow{Key: key, Time: a.From}
		if asked.ByMeter {
			row.Key = querytest.MeterKey(meter, key)
		}
		if step > 0 {
			row.Time = at - at%step
		}
		return row, chosen
	}
	if n.access.ByLabels() {
		want.Owns = func(meter string, at int64) bool { return n.owns(querytest.Point{Meter: meter, Time: at}) }
	}
	want.Add(n.points, asked.Field)
	if err := want.Check(a); err != nil {
		t.Fatalf("%+v: %v", asked, err)
	}
}

func (n *network) checkSums(t *testing.T, q plan.Plan, by []string) {
	g := plan.Group{Step: time.Duration((1 + n.rng.Int64N(9)) * bucket), By: by, ByMeter: n.rng.IntN(2) == 0}
	labelled := func(x query.Extent, byMeter bool, by []string) (points []querytest.Point) {
		for _, p := range chosen(n.points, q.Scan, x) {
			if key, ok := n.keyOf(q, by, p.Meter, p.Time); ok && byMeter {
				points = append(points, querytest.Point{Meter: p.Meter + key, Time: p.Time, Values: p.Values})
			} else if ok {
				points = append(points, querytest.Point{Meter: key, Time: p.Time, Values: p.Values})
			}
		}
		querytest.Sort(points)
		return points
	}
	rows, x := whole(t)(n.reader.Run(query.WithAccess(t.Context(), n.access), q.Grouped(g, plan.Summary{})))
	if n.longValues {
		return
	}
	if g.ByMeter && by != nil { // The oracle has a meter's rows by labels first, and the answer by time.
		slices.SortStableFunc(rows, func(a, b row) int { return strings.Compare(a.meter, b.meter) })
	}
	sameRows(t, fmt.Sprint(q, g), rows, aggregateOf(labelled(x, g.ByMeter, by), true, func(t int64) (int64, int64) { return query.StepAt(g, t) }))
	rows, x = whole(t)(n.reader.Run(query.WithAccess(t.Context(), n.access), q))
	if err := accountFor(rows, labelled(x, true, nil)); err != nil {
		t.Fatalf("%+v: %v", q, err)
	}
}

// silentMeters returns whether each meter that counts is silent, and its last time if it has one.
func (n *network) silentMeters(q plan.Plan, a *query.Answer, since int64) (silent map[string]bool, last map[string]int64) {
	at, silent, last := min(q.To-1, n.now), map[string]bool{}, map[string]int64{}
	for _, p := range chosen(n.points, q.Scan, a.Extent) {
		if n.owns(p) {
			last[p.Meter] = p.Time
		}
	}
	for _, id := range n.ids {
		if _, ok := n.keyOf(q, nil, id, at); ok && n.passesWithin(plan.Plan{}, id, a.Extent) && q.From < q.To && (last[id] > 0 || strings.Join(querytest.LabelsAt(n.labels, id, at), "") != "") {
			silent[id] = last[id] < cmp.Or(a.SilentSince, since)
		}
	}
	return silent, last
}

func (n *network) checkSilence(t *testing.T, q plan.Plan, by []string) {
	since := begin + n.rng.Int64N(end-begin)
	got, want := map[string][2]float64{}, map[string][2]float64{}
	var a *query.Answer
	var err error
	if by == nil {
		q.Keep = plan.Before{Since: since}
		a, err = n.reader.Run(query.WithAccess(t.Context(), n.access), q.Reduced(plan.Last{Unheard: true}))
	} else {
		a, err = n.reader.Run(query.WithAccess(t.Context(), n.access), q.Grouped(plan.Group{By: by}, plan.Census{Since: since}))
	}
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	count := map[bool]float64{true: 1}
	rows, err := a.Next()
	for ; rows != nil; rows, err = a.Next() {
		if key := string(rows.Meter); by == nil {
			got[key] = [2]float64{got[key][0] + 1, count[rows.Unheard()]}
		} else {
			got[key] = [2]float64{rows.Values[0][0].Float(), rows.Values[1][0].Float()}
		}
	}
	silent, last := n.silentMeters(q, a, since)
	for id, is := range silent {
		if key, _ := n.keyOf(q, by, id, min(q.To-1, n.now)); by != nil {
			want[key] = [2]float64{want[key][0] + 1, want[key][1] + count[is]}
		} else if is && (last[id] > 0 || q.TestsLabels() || n.access.ByLabels()) {
			want[id] = [2]float64{1, count[last[id] == 0]}
		}
	}
	if err != nil || !maps.Equal(got, want) {
		t.Fatalf("%+v by %v since %d: %v\n got %v\nwant %v", q, by, since, err, got, want)
	}
}

// Each page sends all its cells, so small pages of scattered feeders would cost the router nearly a cell for each meter and step.
func TestThePagesOfScatteredFeedersGrowToHoldAllTheirCells(t *testing.T) {
	const meters, feeders = 60_000, 5_000
	var points []querytest.Point
	var rows []querytest.LabelRow
	for i := range meters {
		points = append(points, querytest.Point{Meter: fmt.Sprint(i), Time: begin, Values: querytest.Values(1, 1, 1)})
		rows = append(rows, querytest.LabelRow{Meter: fmt.Sprint(i), Values: []string{fmt.Sprint(i % feeders)}})
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 1, []string{"a"}), points)
	c.Current.Settings.FieldKinds = cluster.FieldKinds{"voltage": {Quantity: point.Power}}
	c.ImportLabels([]string{"feeder"}, rows)
	q := querytest.EnergyQuery{Group: plan.Group{Step: time.Duration(bucket), By: []string{"feeder"}}}
	q.From, q.To = begin, end
	a, err := query.NewReader(querytest.Unhurried{}, c).Run(t.Context(), q.Planned())
	if err == nil {
		defer a.Close()
		_, err = a.Next()
	}
	if err != nil || a.Explain().Pages > 20 {
		t.Fatalf("the answer took %d pages: %v", a.Explain().Pages, err)
	}
}

func TestALongRangeReadsOnlyTheMetersWhoseIDsPass(t *testing.T) {
	var points []querytest.Point
	var want []string
	for i := range 3000 {
		meter := fmt.Sprintf("m%04d", i)
		// Most are heard only once, and none at the end of the range.
		for at := int64(i % 50); at < 50; at += 1 + 50*int64(i%3) {
			points = append(points, querytest.Point{Meter: meter, Time: begin + at*60*second, Values: querytest.Values(1, 2, 3)})
			if strings.Contains(meter, "77") {
				want = append(want, fmt.Sprint(meter, begin+at*60*second))
			}
		}
	}
	c := querytest.New(querytest.Settings(time.Duration(bucket)), querytest.Timeline(rand.New(rand.NewPCG(1, 1)), 3, []string{"m0770", "m1777"}, begin+900*second), points)
	for _, work := range []int{40, 1 << 20} {
		reader := query.NewReader(sched.Real{}, c)
		reader.LimitWork(work)
		reader.LimitPages(100 + work)
		a := must(reader.Run(t.Context(), plan.Plan{Scan: plan.Scan{From: begin, To: begin + 3600*second}}.Where(plan.Matches(plan.ID, ".*77.*"))))
		var got []string
		for rows := must(a.Next()); rows != nil; rows = must(a.Next()) {
			for _, at := range rows.Times {
				got = append(got, fmt.Sprint(string(rows.Meter), at))
			}
		}
		if a.Close(); !slices.Equal(got, want) || a.Explain().RowsScanned > int64(len(want)+len(points)/100) {
			t.Errorf("with pages of %d rows, %d of %d came, and %d were scanned", work, len(got), len(want), a.Explain().RowsScanned)
		}
	}
}
