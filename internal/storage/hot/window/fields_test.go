package window

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// valuesOf returns a point that has some fields. Each value follows from the time.
func valuesOf(fields point.FieldSet, stamp int64) []point.Value {
	values := slices.Repeat([]point.Value{point.Missing}, point.MaxFields)
	for field := range values {
		if fields.Has(field) {
			values[field] = point.FromDecimal(stamp/1e6%100+int64(field), field%3)
		}
	}
	return values
}

func TestPointsKeepAndGainAnyOfTheFields(t *testing.T) {
	r, random, want := newRig(t, time.Hour), rand.New(rand.NewPCG(1, 2)), map[key]point.FieldSet{}
	for round := range 40 {
		pts, outcomes := &batch.Points{Fields: point.MaxFields}, make([]point.Outcome, 500)
		for i := range outcomes {
			k := key{fmt.Sprint(random.IntN(1 << random.IntN(10))), testStart + random.Int64N(2000)*1e6}
			fields := []point.FieldSet{7, point.AllFields, point.FieldSet(random.Uint64()).With(1) & point.AllFields}[random.IntN(3)]
			if pts.Add(1, []byte(k.meter), k.time, valuesOf(fields, k.time)); fields&^want[k] == 0 {
				outcomes[i] = point.Repeat
			}
			want[k] |= fields
		}
		got := make([]point.Outcome, pts.Len())
		if _, err := r.window.Apply(sheetsOf(pts, r.window), got); err != nil || !slices.Equal(got, outcomes) {
			t.Fatalf("round %d has the outcomes %d (%v), want %d", round, got, err, outcomes)
		}
		if round%16 == 15 {
			flushAlone(r.window)
		}
	}
	snapshot := r.window.Snapshot()
	defer snapshot.Release()
	check(block.Each(snapshot.Scan(everything), func(s *point.Series) error {
		for i, stamp := range s.Times {
			k := key{string(s.Meter), stamp}
			for field, value := range valuesOf(want[k], stamp) {
				if s.Values[field][i] != value {
					t.Fatalf("field %d of %v differs", field, k)
				}
			}
			delete(want, k)
		}
		return nil
	}))
	if len(want) > 0 {
		t.Errorf("%d points are missing", len(want))
	}
}

func TestAFewWideMetersDoNotWidenTheOthers(t *testing.T) {
	const meters = 20_000
	r := newRig(t, time.Hour)
	for interval := range int64(minRoom) {
		pts := &batch.Points{Fields: point.MaxFields}
		for meter := range int64(meters) {
			stamp, fields := testStart+interval*15e9+meter*1e6, point.FieldSet(7)
			if meter%200 == 199 {
				fields = point.AllFields
			}
			pts.Add(1, fmt.Append(nil, meter), stamp, valuesOf(fields, stamp))
		}
		_, err := r.window.Apply(sheetsOf(pts, r.window), make([]point.Outcome, meters))
		check(err)
	}
	if size := r.cfg.Shared.Unflushed(); size > meters*37 {
		t.Errorf("three points of each meter take %d bytes", size/meters)
	}
}

func TestPointsThatComeAFieldAtATimeTakeNoMoreDisk(t *testing.T) {
	size := func(meters, intervals int64, parts ...point.FieldSet) int64 {
		r := newRig(t, time.Hour)
		var learning int64 // the bytes of the first flush
		for interval := range 2 * intervals {
			if interval == intervals {
				flushAlone(r.window)
				learning = r.window.Stats().DiskBytes
			}
			pts := &batch.Points{Fields: point.MaxFields}
			for meter := range meters {
				for _, fields := range parts {
					stamp := testStart + interval*1e8 + meter*1e6
					pts.Add(1, fmt.Append(nil, meter), stamp, valuesOf(fields, stamp))
				}
			}
			_, err := r.window.Apply(sheetsOf(pts, r.window), make([]point.Outcome, pts.Len()))
			check(err)
		}
		flushAlone(r.window)
		return r.window.Stats().DiskBytes - learning
	}
	for meters, intervals := range map[int64]int64{3000: 3, 100: 400} {
		if whole, apart := size(meters, intervals, 7), size(meters, intervals, 1, 2, 4); apart > whole*11/10 {
			t.Errorf("%d meters take %d bytes, and %d with whole points", meters, apart, whole)
		}
	}
}
