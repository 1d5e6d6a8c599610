package hot

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

const testFields = 3

type pointKey struct {
	meter string
	time  int64
}

type row struct {
	pointKey
	partition uint32
	values    [testFields]point.Value
}

// model is the plain map that an engine must agree with.
type model struct {
	rows           map[pointKey]row
	since          map[pointKey][1 + testFields]int // the number of the point that brought the row, and each field
	offered        int
	floor, dropped int64
}

func newModel() *model {
	return &model{rows: map[pointKey]row{}, since: map[pointKey][1 + testFields]int{}}
}

func (m *model) apply(offered row) point.Outcome {
	if m.offered++; offered.time < m.floor {
		return point.TooOld
	}
	stored, known := m.rows[offered.pointKey]
	if !known {
		m.rows[offered.pointKey], m.since[offered.pointKey] = offered, [1 + testFields]int{m.offered}
		return point.Stored
	}
	before, since := stored, m.since[offered.pointKey]
	for field, value := range offered.values {
		if stored.values[field] == point.Missing && value != point.Missing {
			stored.values[field], since[1+field] = value, m.offered
		} else if value != point.Missing && value != stored.values[field] {
			return point.Conflict
		}
	}
	if m.rows[offered.pointKey], m.since[offered.pointKey] = stored, since; stored == before {
		return point.Repeat
	}
	return point.Stored
}

func (m *model) scan(sel point.Selector) (rows []row) {
	for key := range maps.Keys(m.rows) {
		chosen := slices.Contains(sel.Meters, key.meter) || len(sel.Meters) == 0 && sel.Keys.Contains([]byte(key.meter))
		if chosen && key.time >= sel.From && key.time < sel.To {
			rows = append(rows, m.rows[key])
		}
	}
	slices.SortFunc(rows, func(a, b row) int {
		if a.meter != b.meter {
			return strings.Compare(a.meter, b.meter)
		}
		return int(a.time - b.time)
	})
	return rows
}

// asOf removes from rows the points and fields that the model gained after the given number of points.
func (m *model) asOf(rows []row, offered int) []row {
	for i, r := range rows {
		for field, value := range r.values {
			if m.since[r.pointKey][1+field] > offered && value == m.rows[r.pointKey].values[field] {
				rows[i].values[field] = point.Missing
			}
		}
	}
	return held.Keep(rows, func(r row) bool { return m.since[r.pointKey][0] <= offered })
}

// newest returns the last row of each meter.
func newest(rows []row) (last []row) {
	for i, r := range rows {
		if i+1 == len(rows) || rows[i+1].meter != r.meter {
			last = append(last, r)
		}
	}
	return last
}

var everything = point.Selector{To: math.MaxInt64}

func readAll(cursor point.Cursor[point.Series]) (rows []row, err error) {
	err = block.Each(cursor, func(s *point.Series) error {
		if len(s.Times) == 0 {
			return fmt.Errorf("an empty piece of %q", s.Meter)
		}
		for i, stamp := range s.Times {
			r := row{pointKey: pointKey{string(s.Meter), stamp}, partition: s.Partition}
			for field := range r.values {
				r.values[field] = s.Values[field][i]
			}
			rows = append(rows, r)
		}
		return nil
	})
	return rows, err
}

func difference(got, want []row) error {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Errorf("row %d is %v, want %v", i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		return fmt.Errorf("%d rows, want %d", len(got), len(want))
	}
	return nil
}

func batchOf(rows []row) *batch.Points {
	pts := &batch.Points{Fields: testFields}
	for _, r := range rows {
		pts.Add(r.partition, []byte(r.meter), r.time, r.values[:])
	}
	return pts
}

// traffic draws awkward points: late, early, too old, repeated, changed and partial, from a fleet that turns over.
type traffic struct {
	*rand.Rand
	window      time.Duration
	fleet, turn int // the meters numbered from turn on are active
	grain       int64
	sent        []row
}

func (t *traffic) meter() string {
	n := t.turn + t.IntN(t.fleet)
	if t.IntN(4) == 0 {
		n = t.turn + t.fleet - 1 // a very busy one
	}
	return fmt.Sprintf("%c%s%d", 'a'+n%3, strings.Repeat("long/", n%5*n%24), n)
}

func (t *traffic) value() point.Value {
	switch t.IntN(24) {
	case 0, 1, 2:
		return point.Missing
	case 3:
		return point.FromFloat(t.NormFloat64() * 1e30)
	case 4:
		return point.FromDecimal(t.Int64N(2*point.MantissaLimit-1)-point.MantissaLimit+1, t.IntN(point.MaxScale+1))
	}
	return point.FromDecimal(t.Int64N(3000)-100, 1)
}

func (t *traffic) row(now int64) row {
	r := row{pointKey: pointKey{t.meter(), now - t.Int64N(int64(t.window/40))}}
	for field := range r.values {
		r.values[field] = t.value()
	}
	switch kind := t.IntN(20); {
	case kind < 2:
		r.time = now - t.Int64N(int64(t.window)*5/4)
	case kind == 2 && t.IntN(20) == 0:
		r.time = now + t.Int64N(int64(t.window/4))
	case kind < 8 && len(t.sent) > 0:
		old := t.sent[len(t.sent)-1-t.IntN(min(len(t.sent), 1<<t.IntN(14)))]
		r.pointKey = old.pointKey
		for field, value := range old.values {
			if value != point.Missing && t.IntN(10) > 0 || kind < 5 {
				r.values[field] = value
			}
		}
	}
	if slices.Min(r.values[:]) == point.Missing {
		r.values[0] = point.Zero // no log holds a point without a value
	}
	r.time -= r.time % t.grain
	r.partition = uint32(r.time/int64(t.window/5))%7*1000 + uint32(r.meter[0])
	t.sent = append(t.sent, r)
	return r
}

func (t *traffic) selector(now int64) point.Selector {
	sel := everything
	if t.IntN(3) > 0 {
		sel.From = now - t.Int64N(3*int64(t.window))
		sel.To = sel.From + t.Int64N(2*int64(t.window))
	}
	sel.Newest = t.IntN(4) == 0
	switch t.IntN(4) {
	case 0:
		sel.Meters = []string{t.meter(), t.meter(), "b-absent", t.meter()}
		slices.Sort(sel.Meters)
		sel.Meters = slices.Compact(sel.Meters)
	case 1:
		id := t.meter()
		sel.Keys = point.PrefixRange(id[:1+t.IntN(len(id))])
	case 2:
		sel.Keys = point.KeyRange{Start: t.meter(), End: t.meter()}
	}
	return sel
}
