package block

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// waveringSeries has a few points in each second, of which many are one of the zeros.
func waveringSeries(seconds int64, fields int) point.Series {
	rng, series := rand.New(rand.NewPCG(6, 6)), point.Series{Meter: []byte("m"), Values: make([][]point.Value, fields)}
	choices := []point.Value{point.Zero, point.NegativeZero, point.Zero, point.NegativeZero, point.Missing, point.FromFloat(1), point.FromFloat(-1)}
	for i := range 10 * seconds {
		if rng.IntN(8) > 0 {
			series.Times = append(series.Times, i*int64(time.Second)/10)
			for f := range series.Values {
				series.Values[f] = append(series.Values[f], choices[rng.IntN(len(choices))])
			}
		}
	}
	return series
}

func TestStoredBucketsKeepBothTheirOrderedExtremesAndTheirFirstZeros(t *testing.T) {
	const bucket, buckets, fields = int64(time.Second), 3000, 5
	series := waveringSeries(buckets, fields)
	points := func() point.Cursor[point.Series] { return &sliceCursor[point.Series]{[]point.Series{series}} }
	var file bytes.Buffer
	w := NewWriter[point.Summaries](&file, fields)
	if err := w.AddAll(SummarizeParts(points(), bucket)); err != nil {
		t.Fatal(err)
	}
	if info, err := w.Close(); err != nil || info.Rows < 3*buckets {
		t.Fatalf("%d rows were stored: %v", info.Rows, err)
	}
	stored, want := opened[point.Summaries](t, file.Bytes(), partedVersion), bucketRows(t, Summarize(points(), bucket))
	if got := bucketRows(t, WholeBuckets(stored.Scan(everything))); !reflect.DeepEqual(got, want) {
		t.Fatalf("%d buckets differ from the %d of the points", len(got), len(want))
	}
	for _, row := range want {
		got := bucketRows(t, WholeBuckets(stored.Scan(point.Selector{To: row[1].(int64) + bucket, Newest: true})))
		if !reflect.DeepEqual(got[len(got)-1], row) {
			t.Fatalf("the newest bucket is %v, and should be %v", got[len(got)-1], row)
		}
	}
	next := 0
	err := Each(WholeRests(stored.Scan(everything)), func(s *point.Summaries) error {
		for i, count := range s.Counts {
			for f := range fields {
				least, greatest := point.Missing, point.Missing
				for _, v := range series.Values[f][next : next+int(count)] {
					if least == point.Missing || v.Float() < least.Float() {
						least = v
					}
					if greatest == point.Missing || v.Float() > greatest.Float() {
						greatest = v
					}
				}
				if got := &s.Fields[f]; partOf(s.Times[i]) > Rest || got.Min[i] != least || got.Max[i] != greatest {
					t.Fatalf("field %d at %d has %v to %v, and should have %v to %v", f, s.Times[i], got.Min[i].Float(), got.Max[i].Float(), least.Float(), greatest.Float())
				}
			}
			next += int(count)
		}
		return nil
	})
	if err != nil || next != len(series.Times) {
		t.Errorf("%d of %d points are counted: %v", next, len(series.Times), err)
	}
}
