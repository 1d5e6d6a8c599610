package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// parcelOf returns the records of so many meters, a nanosecond apart.
func parcelOf(meters int, prefix string, time, value int64) (records []byte) {
	for i := range meters {
		records = batch.AppendRecord(records, 1, fmt.Appendf(nil, "%s%019d", prefix, i), time+int64(i), []point.Value{point.FromReduced(value, 0)})
	}
	batch.Record(records).OpenParcel()
	return records
}

func callOf(parcels ...[]byte) *sheet.Call {
	records := new(sheet.Call)
	if err := records.Read(sheet.AppendCall(nil, slices.Concat(parcels...))); err != nil {
		panic(err)
	}
	return records
}

func emptyMachine(t testing.TB) *machine {
	engine, err := hot.Open(hot.Config{
		Runtime: sched.Real{}, FS: disk.OS(t.TempDir()), Dir: ".", Fields: 1, LateWindow: time.Minute, HotRetention: time.Hour, Shared: hot.NewShared(),
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(engine.Close)
	return &machine{engine: engine}
}

type term uint64

func (t *term) Leads() uint64 { return uint64(*t) }

// throughLog returns how many of a write's points are logged, and its outcomes if the log gives them all the same one.
func throughLog(w *write, refused []int, outcome point.Outcome) (logged int, outcomes []byte) {
	c := w.withEntry(call{reply: func(encoded []byte, _ error) {
		answer, _ := batch.ReadAnswer(encoded)
		outcomes = answer.Outcomes
	}}, refused, new(term(1)))
	switch outcome {
	case point.Stored:
		c.answer(0, nil, nil)
	case point.Unavailable:
		c.answer(0, nil, errClosed)
	default:
		c.answer(0, bytes.Repeat([]byte{byte(outcome)}, c.points), nil)
	}
	return c.points, outcomes
}

func TestOnlyAParcelThatWasAcceptedStaysOutOfTheLog(t *testing.T) {
	const size = minReplayPoints
	m, first, changed := emptyMachine(t), parcelOf(size, "a", 100, 1), parcelOf(size, "a", 100, 2)
	all := func(outcome point.Outcome) []byte { return bytes.Repeat([]byte{byte(outcome)}, size) }
	for _, step := range []struct {
		name    string
		floor   int64
		parcels [][]byte
		given   point.Outcome
		logged  int
		want    []byte
	}{
		{"new", 0, [][]byte{first}, point.Unavailable, size, nil},
		{"after an error", 0, [][]byte{first}, point.Conflict, size, all(point.Conflict)},
		{"after a refusal", 0, [][]byte{first}, point.Stored, size, nil},
		{"again", 100, [][]byte{first}, point.Stored, 0, nil},
		{"another value among repeats", 100, [][]byte{first, changed, first}, point.Conflict, size, slices.Concat(all(point.Repeat), all(point.Conflict), all(point.Repeat))},
		{"with a point below the floor", 101, [][]byte{first}, point.TooOld, size, all(point.TooOld)},
	} {
		m.engine.RaiseFloor(step.floor)
		logged, got := throughLog(&write{machine: m, points: callOf(step.parcels...)}, nil, step.given)
		if logged != step.logged || !bytes.Equal(got, step.want) {
			t.Errorf("%s: %d points were logged, and the outcomes are %v", step.name, logged, got)
		}
	}
}

func TestRepeatsHoldOnlyWithinOneEstablishedTerm(t *testing.T) {
	for _, step := range []struct {
		sorted, committed term
		logged            int
		want              error
	}{{2, 2, 0, nil}, {0, 2, minReplayPoints, nil}, {2, 4, 0, errLeadMoved}, {2, 0, 0, errLeadMoved}} {
		w, lead := &write{machine: emptyMachine(t), points: callOf(parcelOf(minReplayPoints, "a", 100, 1))}, step.sorted
		throughLog(w, nil, point.Stored)
		var got error
		c := w.withEntry(call{reply: func(_ []byte, err error) { got = err }}, nil, &lead)
		lead = step.committed
		if c.answer(0, nil, nil); c.points != step.logged || !errors.Is(got, step.want) {
			t.Errorf("%+v: %d points were logged, and the answer is %v", step, c.points, got)
		}
	}
}

func TestOldParcelsAreForgotten(t *testing.T) {
	var r replays
	const parcels = (bucketDigests + 1) * maxBuckets
	for i := range uint64(parcels) {
		r.remember([]parcel{{digest: digest{i, 1}, home: i}}, nil)
	}
	knows := func(d digest) bool { return slices.Contains(r.bucket(d[0]), d) }
	if kept := uint64(parcels - bucketDigests*maxBuckets); knows(digest{kept - 1, 1}) || !knows(digest{kept, 1}) {
		t.Errorf("%d buckets do not hold just the last parcels", len(r.buckets))
	}
}

func TestEveryProcessForgetsTheSameParcels(t *testing.T) {
	var parcels [][]byte
	for i := range int64(4000) {
		parcels = append(parcels, parcelOf(minReplayPoints, "a", i, 1))
	}
	points := callOf(parcels...)
	forgotten := func() (places []int) {
		digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}
		var r replays
		_, fresh := r.sort(points, 0)
		r.remember(fresh, nil)
		_, fresh = r.sort(points, 0)
		for _, p := range fresh {
			places = append(places, p.from)
		}
		return places
	}
	if first, second := forgotten(), forgotten(); len(first) == 0 || !slices.Equal(first, second) {
		t.Errorf("one process forgot the parcels at %v, and another those at %v", first, second)
	}
}

func TestALateParcelThatWasAcceptedIsNotComparedAgain(t *testing.T) {
	const size = minReplayPoints
	var known replays
	first, changed := parcelOf(size, "a", 100, 1), parcelOf(size, "a", 100, 2)
	compared := func(from int64, outcome point.Outcome, parcels ...[]byte) int {
		var b lateBatch
		c := &lateCall{outcomes: bytes.Repeat([]byte{byte(point.TooOld)}, size*len(parcels))}
		b.reset(1)
		b.scratch = *callOf(parcels...)
		c.skipRepeats(&known, &b.scratch, from)
		b.add(c, 0, false, false)
		b.outcomes = slices.Repeat([]point.Outcome{outcome}, b.points.Len())
		b.settle([]*lateCall{c})
		known.remember(c.parcels, c.outcomes)
		return b.points.Len()
	}
	got := []int{
		compared(0, point.Unavailable, first),
		compared(0, point.Stored, first),
		compared(100, point.Conflict, first, changed),
		compared(101, point.Conflict, first), // An edit has reached its time.
	}
	if want := []int{size, size, size, size}; !slices.Equal(got, want) || compared(0, point.Conflict, first) > 0 {
		t.Errorf("%v points were compared, and not %v, or a known parcel was", got, want)
	}
}
