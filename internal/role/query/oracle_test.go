package query_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
)

// row is a row of an answer in a form that can be compared. A raw point has an end of 0.
type row struct {
	meter            string
	time, end, count int64
	fields           [3]figures
}

type figures struct {
	count         int64
	min, max, sum float64
}

func rawRow(meter string, time int64, value func(field int) point.Value) row {
	r := row{meter: meter, time: time, count: 1}
	for f := range r.fields {
		if v := value(f); v != point.Missing {
			r.fields[f] = figures{1, v.Float(), v.Float(), v.Float()}
		}
	}
	return r
}

func pointRow(p querytest.Point) row {
	return rawRow(p.Meter, p.Time, func(f int) point.Value { return p.Values[f] })
}

// add counts a point in a summary. The test's values have three decimals, so rounding keeps the sum exact.
func (r *row) add(p querytest.Point) {
	r.count++
	for f, one := range pointRow(p).fields {
		if all := &r.fields[f]; all.count == 0 {
			*all = one
		} else if one.count > 0 {
			*all = figures{all.count + 1, min(all.min, one.min), max(all.max, one.max), math.Round((all.sum+one.sum)*1000) / 1000}
		}
	}
}

// drain reads an answer. As the printer of a long one does, it takes some of the runs undecoded, in stretches of varying length.
func drain(a *query.Answer) (rows []row, err error) {
	defer a.Close()
	for batch := new(query.Batch); batch.Err() == nil; {
		r, err := a.Next()
		if r == nil {
			return rows, err
		}
		rows = appendRun(rows, a, r)
		batch.TakeCoded(a, []int{0, 1, 0, 30, 1 << 20}[len(rows)%5])
		for r := range batch.Drain() {
			rows = appendRun(rows, a, r)
		}
	}
	return rows, errors.New("a batch has a run that cannot be decoded")
}

func appendRun(rows []row, a *query.Answer, r *query.Rows) []row {
	for i, time := range r.Times {
		if r.Raw() {
			rows = append(rows, rawRow(string(r.Meter), time, func(f int) point.Value { return r.Values[f][i] }))
			continue
		}
		summary := row{meter: string(r.Meter) + string(r.Labels), time: time, end: a.End(time), count: r.Counts[i]}
		for f, field := range r.Fields {
			if field.Counts[i] > 0 {
				summary.fields[f] = figures{field.Counts[i], field.Min[i].Float(), field.Max[i].Float(), field.Sum[i].Float()}
			}
		}
		rows = append(rows, summary)
	}
	return rows
}

// whole returns a function that reads an answer to its end, and fails the test on any error.
func whole(t *testing.T) func(*query.Answer, error) ([]row, query.Extent) {
	return func(a *query.Answer, err error) (rows []row, _ query.Extent) {
		t.Helper()
		if err == nil {
			rows, err = drain(a)
		}
		if err != nil {
			t.Fatal(err)
		}
		return rows, a.Extent
	}
}

// chosen returns the points that an answer with this extent must hold.
func chosen(points []querytest.Point, sel point.Selector, x query.Extent) (wanted []querytest.Point) {
	for _, p := range points {
		if p.Time >= max(x.From, x.RetainedFrom) && p.Time < x.To &&
			(slices.Contains(sel.Meters, p.Meter) || len(sel.Meters) == 0 && sel.Keys.Contains([]byte(p.Meter))) {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

// accountFor checks that the rows hold each of the sorted points once, in order, and nothing else.
func accountFor(rows []row, points []querytest.Point) error {
	for _, got := range rows {
		want := row{meter: got.meter, time: got.time, end: got.end}
		for len(points) > 0 && points[0].Meter == got.meter && got.time <= points[0].Time && points[0].Time < got.end {
			want.add(points[0])
			points = points[1:]
		}
		if got.end == 0 && len(points) > 0 {
			want, points = pointRow(points[0]), points[1:]
		}
		if got != want {
			return fmt.Errorf("got row %+v, want %+v", got, want)
		}
	}
	if len(points) > 0 {
		return fmt.Errorf("%d points are missing, from %+v", len(points), points[0])
	}
	return nil
}

// aggregateOf adds up sorted points by the spans that stepOf gives.
func aggregateOf(points []querytest.Point, byMeter bool, stepOf func(int64) (start, end int64)) (rows []row) {
	if !byMeter {
		points = slices.Clone(points)
		for i := range points {
			points[i].Meter = ""
		}
		querytest.Sort(points)
	}
	for _, p := range points {
		start, end := stepOf(p.Time)
		if n := len(rows); n == 0 || rows[n-1].meter != p.Meter || rows[n-1].time != start {
			rows = append(rows, row{meter: p.Meter, time: start, end: end})
		}
		rows[len(rows)-1].add(p)
	}
	return rows
}

func sameRows(t *testing.T, what string, got, want []row) {
	t.Helper()
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s: row %d is %+v, want %+v", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%s: %d rows, want %d", what, len(got), len(want))
	}
}
