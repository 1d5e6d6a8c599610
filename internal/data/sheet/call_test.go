package sheet

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// callOf returns a call with a parcel for each list of points.
func callOf(parcels ...*batch.Points) []byte {
	var records []byte
	for _, points := range parcels {
		start := len(records)
		records = points.AppendRecords(records)
		batch.Record(records[start:]).OpenParcel()
	}
	return slices.Clip(AppendCall(nil, records))
}

func read(t *testing.T, data []byte) *Call {
	call := new(Call)
	if err := call.Read(data); err != nil {
		t.Fatal(err)
	}
	return call
}

func TestAParcelKeepsItsPointsAmongAnyOthers(t *testing.T) {
	for seed := range uint64(200) {
		parcels := []*batch.Points{drawPoints(seed), drawPoints(seed + 1), drawPoints(seed + 2)}
		call := read(t, callOf(parcels...))
		if len(call.Parcels) != len(parcels) || call.Oldest != slices.Min(call.Times) || call.Newest != slices.Max(call.Times) {
			t.Fatalf("seed %d: %d parcels from %d to %d", seed, len(call.Parcels), call.Oldest, call.Newest)
		}
		for n, p := range call.Parcels {
			var records []byte
			for i := p.From; i < p.To; i++ {
				records = call.AppendRecord(records, i)
			}
			if !bytes.Equal(records, parcels[n].AppendRecords(nil)) {
				t.Fatalf("seed %d: parcel %d has other points", seed, n)
			}
			alone := read(t, callOf(parcels[n]))
			parcels[n].ValuesOf(parcels[n].Len() - 1)[0] = point.FromDecimal(-9, 0)
			changed := read(t, callOf(parcels[n]))
			content := alone.Content(alone.Parcels[0])
			if p.To-p.From >= LargeParcel && !bytes.Equal(call.Content(p), content) || bytes.Equal(content, changed.Content(changed.Parcels[0])) {
				t.Fatalf("seed %d: the content of parcel %d does not follow its points", seed, n)
			}
		}
	}
}

func TestASmallParcelKeepsItsContentAmongLikeValues(t *testing.T) {
	var parcels []*batch.Points
	for n := range int64(60) {
		points := &batch.Points{Fields: 1}
		for i := range int64(9) {
			points.Add(1, fmt.Append(nil, "m", n*i), n, []point.Value{point.FromDecimal(2300+n+i, 1)})
		}
		parcels = append(parcels, points)
	}
	call := read(t, callOf(parcels...))
	for n, p := range call.Parcels {
		if alone := read(t, callOf(parcels[n])); !bytes.Equal(call.Content(p), alone.Content(alone.Parcels[0])) {
			t.Fatalf("parcel %d has another content by itself", n)
		}
	}
}

func TestOmittedPointsStayOutOfTheLog(t *testing.T) {
	for seed := range uint64(200) {
		call, table := read(t, callOf(drawPoints(seed))), &randomTable{Rand: rand.New(rand.NewPCG(seed, 1))}
		var want []byte
		omitted, first := make([]byte, call.Len()), table.IntN(call.Len())
		for i := range omitted {
			if omitted[i] = byte(table.IntN(300) / 299); i < first {
				omitted[i] = 1
			} else if omitted[i] == 0 {
				want = call.AppendRecord(want, i)
			}
		}
		var logged Points
		var got batch.Points
		if err := logged.Decode(call.AppendNumbered(nil, table, omitted)); err != nil {
			t.Fatal(err)
		}
		if logged.Spread(&got, 1); !bytes.Equal(got.AppendRecords(nil), want) || !slices.Equal(logged.Numbers, table.given) {
			t.Fatalf("seed %d: the points or their numbers differ", seed)
		}
	}
}

func TestACallWithAnInvalidPointIsRefused(t *testing.T) {
	// oneOf returns a call of one point, whose id has 16 bytes of text.
	oneOf := func(seconds int64, scale byte, value int64, length int64, text string) []byte {
		data := bulk.AppendColumn([]byte{0, 0, 0, 0, 0, 1, 1, 0, 3}, []int64{seconds})
		data = bulk.AppendColumn(append(data, 1, scale), []int64{value})
		data = bulk.AppendColumn(append(data, 0), []int64{length})
		return append(fmt.Appendf(append(data, 0, 0, 1, 3, 1), "%-16s", text), make([]byte, 8)...)
	}
	good := oneOf(1, 1, 2301, 1, "m")
	for name, c := range map[string]struct {
		data []byte
		want error
	}{
		"a good point":               {good, nil},
		"cut short":                  {good[:len(good)-1], errMalformed},
		"a parcel beyond its sheets": {append([]byte{0, 1}, good[2:]...), errMalformed},
		"a scale of 10":              {oneOf(1, 10, 2301, 1, "m"), errMalformed},
		"a time that overflows":      {oneOf(1<<40, 1, 2301, 1, "m"), errTimes},
		"a long mantissa":            {oneOf(1, 1, point.MantissaLimit, 1, "m"), errValues},
		"no value":                   {oneOf(1, Whole, -1, 1, "m"), errValues},
		"infinity":                   {oneOf(1, Whole, int64(math.Float64bits(math.Inf(1))), 1, "m"), errValues},
		"a float for a decimal":      {oneOf(1, Whole, int64(math.Float64bits(1.5)), 1, "m"), errValues},
		"an id beyond its text":      {oneOf(1, 1, 2301, 17, "m"), errMeters},
		"an id in Latin-1":           {oneOf(1, 1, 2301, 1, "\xe9"), errMeters},
	} {
		for _, data := range [][]byte{c.data, slices.Concat(good, c.data)} {
			if err := new(Call).Read(data); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func FuzzACallHasOnlyValidPoints(f *testing.F) {
	for seed := range uint64(8) {
		f.Add(callOf(drawPoints(seed), drawPoints(seed+8)))
	}
	f.Add(lateCall(WithStragglers))
	f.Fuzz(func(t *testing.T, data []byte) {
		var call Call
		if call.Read(slices.Clip(data)) != nil {
			return
		}
		var logged Points
		var points batch.Points
		if err := logged.Decode(slices.Clip(call.AppendNumbered(nil, &randomTable{Rand: rand.New(rand.NewPCG(1, 1))}, nil))); err != nil {
			t.Fatal(err)
		}
		if logged.Spread(&points, 1); points.Validate() != nil || !bytes.Equal(points.IDs, call.ids.IDs) {
			t.Errorf("a replica reads %v", points)
		}
	})
}
