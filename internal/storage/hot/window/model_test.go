package window

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// model is the plain map that a window must agree with.
type model map[key]reading

func (m model) apply(offered reading, floor int64) point.Outcome {
	if offered.time < floor {
		return point.TooOld
	}
	stored, known := m[offered.key]
	if !known {
		m[offered.key] = offered
		return point.Stored
	}
	joined := stored
	for field, value := range offered.values {
		if stored.values[field] == point.Missing {
			joined.values[field] = value
		} else if value != point.Missing && value != stored.values[field] {
			return point.Conflict
		}
	}
	if joined == stored {
		return point.Repeat
	}
	m[offered.key] = joined
	return point.Stored
}

func (m model) scan(sel point.Selector) (rows []reading) {
	for k, r := range m {
		chosen := slices.Contains(sel.Meters, k.meter) || len(sel.Meters) == 0 && sel.Keys.Contains([]byte(k.meter))
		if chosen && k.time >= sel.From && k.time < sel.To {
			rows = append(rows, r)
		}
	}
	slices.SortFunc(rows, func(a, b reading) int {
		if a.meter != b.meter {
			return strings.Compare(a.meter, b.meter)
		}
		return int(a.time - b.time)
	})
	return rows
}

// population is a fleet that keeps its order, mostly. It has flaky meters and a very busy one, its members turn over,
// and the range of its values moves.
type population struct {
	*rand.Rand
	first, size int
	busyPoints  int
	grain       int64
	level       int64
	oddShare    int // one value in so many suits no layout
	amends      bool
	late, sent  []reading
}

func (p *population) value(field int) point.Value {
	if p.IntN(p.oddShare) > 0 {
		return point.FromDecimal(p.level+p.Int64N(300), field)
	}
	return []point.Value{point.Missing, point.FromFloat(p.NormFloat64()), point.FromDecimal(1-point.MantissaLimit, p.IntN(10))}[p.IntN(3)]
}

func (p *population) reading(meter string, stamp int64) reading {
	r := reading{key: key{meter, stamp - stamp%p.grain}, partition: uint32(stamp / 20e9 % 3)}
	for field := range r.values {
		r.values[field] = p.value(field)
	}
	if r.values[2] == point.Missing && (r.values[0] == point.Missing || r.values[1] == point.Missing) {
		r.values[2] = point.Zero // a point needs a value
	}
	if p.amends && p.IntN(20) == 0 {
		rest := r
		r.values[1], rest.values[0] = point.Missing, point.Missing
		p.late = append(p.late, rest)
	}
	return r
}

func (p *population) round(now int64) (rows []reading) {
	for n := p.first; n < p.first+p.size; n++ {
		r := p.reading(fmt.Sprintf("%03d/%d", n*37%101, n), now+int64(n%p.size)*1e6)
		if n%13 == 0 && p.IntN(2) == 0 {
			p.late = append(p.late, r)
		} else if p.IntN(50) > 0 {
			rows = append(rows, r)
		}
	}
	for _, i := range p.Perm(p.busyPoints) {
		rows = append(rows, p.reading("050/busy", now+int64(i)*1e9/int64(p.busyPoints)))
	}
	p.late = slices.DeleteFunc(p.late, func(r reading) bool {
		due := p.IntN(8) == 0
		if due {
			rows = append(rows, r)
		}
		return due
	})
	p.sent = append(p.sent, rows...)
	for range p.IntN(40) {
		again := p.sent[len(p.sent)-1-p.IntN(min(len(p.sent), 1<<p.IntN(16)))]
		if p.IntN(4) == 0 {
			again.values[2] = point.FromDecimal(7, 5)
		}
		rows = append(rows, again)
	}
	if p.IntN(15) == 0 {
		p.first, p.level = p.first+p.IntN(p.size), p.Int64N(1<<p.IntN(40))-200
	}
	return rows
}

func (p *population) selector(now int64) point.Selector {
	sel := point.Selector{From: now - p.Int64N(40e9), To: math.MaxInt64, Newest: p.IntN(4) == 0}
	if p.IntN(2) == 0 {
		sel.To = sel.From + p.Int64N(20e9)
	}
	switch p.IntN(3) {
	case 0:
		sel.Meters = slices.Compact(slices.Sorted(slices.Values([]string{"050/busy", "absent", p.sent[p.IntN(len(p.sent))].meter})))
	case 1:
		sel.Keys = point.PrefixRange(fmt.Sprintf("0%d", 4+p.IntN(2)))
	}
	return sel
}

func newest(rows []reading) (last []reading) {
	for i, r := range rows {
		if i+1 == len(rows) || rows[i+1].meter != r.meter {
			last = append(last, r)
		}
	}
	return last
}

func newSums(step int64) *block.Sums {
	return block.NewSums(testFields, 0, func(t int64) (start, end int64) { return t - t%step, t - t%step + step }, func(int) error { return nil })
}

// figures returns the counts and extremes of each step, and its sums rounded.
func figures(sums *block.Sums) (all []string) {
	for _, step := range sums.Steps() {
		all = append(all, fmt.Sprint(step.Start, step.Count))
		for _, total := range step.Fields {
			count, least, most, sum := total.Result()
			all = append(all, fmt.Sprintf("%d %d %d %.6g", count, least, most, sum.Float()))
		}
	}
	return all
}

func sumOf(rows []reading, step int64) []string {
	sums := newSums(step)
	for _, r := range rows {
		check(sums.AddSeries(&point.Series{Times: []int64{r.time}, Values: [][]point.Value{r.values[:1], r.values[1:2], r.values[2:]}}))
	}
	return figures(sums)
}

func (r *rig) verify(m model, sel point.Selector, step int64) {
	want, got := m.scan(sel), r.read(sel)
	if sel.Newest {
		want, got = newest(want), newest(got)
	}
	if !slices.Equal(got, want) {
		r.Fatalf("%+v gives %d rows, which differ from the %d wanted", sel, len(got), len(want))
	}
	if sel.Newest || len(sel.Meters) > 0 {
		return
	}
	snapshot, sums := r.window.Snapshot(), newSums(step)
	defer snapshot.Release()
	for share := range 3 {
		check(snapshot.Sum(sel, nil, share, 3, sums))
	}
	if got, want := figures(sums), sumOf(want, step); !reflect.DeepEqual(got, want) {
		r.Fatalf("%+v adds up to %v, want %v", sel, got, want)
	}
}

func runModel(t *testing.T, seed uint64) {
	const lateWindow = 20 * time.Second
	p := &population{Rand: rand.New(rand.NewPCG(seed, 0)), grain: []int64{1e6, 1, 1e3}[seed%3], amends: seed%2 == 0}
	p.size, p.busyPoints, p.oddShare = 1+p.IntN(500), []int{0, 60, 900}[p.IntN(3)], 1<<(2+p.IntN(12))
	r, m := newRig(t, lateWindow), model{}
	r.cfg.Limits.SmallTable, r.cfg.Limits.SmallFlush, r.cfg.Limits.StepRows = p.IntN(200), p.IntN(2000), 1+p.IntN(50)
	if seed%2 == 1 {
		r.cfg.FS = r.fs.OS // only reads of such files are begun ahead
	}
	r.cacheUpTo([]int64{1 << 30, 0, 1 << 30, 20 << 10, 1 << 30}[seed%5])
	r.cfg.Shared.LimitMemory(int64(seed % 4 / 3)) // A quarter are short of memory.
	r.reopen()
	var frozen *Flush
	for second := range int64(70) {
		now := 1e18 + second*1e9
		rows := p.round(now)
		for i, outcome := range r.apply(rows) {
			if want := m.apply(rows[i], r.window.Floor()); outcome != want {
				t.Fatalf("%+v is %v, want %v", rows[i], outcome, want)
			}
		}
		r.window.RaiseFloor(now - int64(lateWindow))
		r.window.Shed(now-int64(lateWindow+5*time.Second), 0, nil)
		maps.DeleteFunc(m, func(k key, _ reading) bool { return k.time < now-int64(lateWindow+5*time.Second) })
		setCached(r.fs.OS, r.state, second%3 > 0)
		r.verify(m, p.selector(now), 1e8<<p.IntN(10))
		r.maintain()
		switch {
		case frozen != nil:
			r.state, frozen = writeAlone(frozen), nil
		case p.IntN(4) == 0:
			frozen = r.window.Freeze()
		case p.IntN(8) == 0:
			r.state = flushAlone(r.window)
			r.reopen()
		}
	}
}

func TestAWindowAgreesWithAMap(t *testing.T) {
	for seed := range breadth.Of[uint64](2, 6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runModel(t, seed) })
	}
}

func FuzzAWindowAgreesWithAMap(f *testing.F) { f.Fuzz(runModel) }

func TestASumCountsOnceAPointThatGainsAFieldMeanwhile(t *testing.T) {
	r, one := newRig(t, time.Minute), point.FromDecimal(1, 0)
	first := reading{key{"m", 5e9}, 0, [...]point.Value{one, point.Missing, point.Missing}}
	r.apply([]reading{first})
	flushAlone(r.window)
	snapshot, sums := r.window.Snapshot(), newSums(1e9)
	defer snapshot.Release()
	r.apply([]reading{{first.key, 0, [...]point.Value{point.Missing, one, point.Missing}}})
	check(snapshot.Sum(everything, nil, 0, 1, sums))
	if got, want := figures(sums), sumOf([]reading{first}, 1e9); !slices.Equal(got, want) {
		t.Errorf("the sum is %v, want %v", got, want)
	}
}

func TestADamagedRunCostsOnlyThePointsThatItMightHold(t *testing.T) {
	r := newRig(t, 15*time.Minute)
	r.require(point.Stored, reports(0, 0, 1))
	file := filepath.Join(string(r.fs.OS), flushAlone(r.window).Runs[0][0])
	content, err := os.ReadFile(file)
	check(err)
	content[1] ^= 1
	check(os.WriteFile(file, content, 0o600))
	outcomes := make([]point.Outcome, 2)
	added, err := r.window.Apply(sheetsOf(batchOf(slices.Concat(reports(0, 0, 1), reports(1, 0, 1))), nil), outcomes)
	if !errors.Is(err, ErrUnread) || added != 1 || !slices.Equal(outcomes, []point.Outcome{point.Unavailable, point.Stored}) {
		t.Errorf("%d points were added, with the outcomes %v (%v)", added, outcomes, err)
	}
	r.require(point.Repeat, reports(1, 0, 1))
}
