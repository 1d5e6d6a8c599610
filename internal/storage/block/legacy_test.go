package block_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/block/blocktest"
)

const bucket, buckets = int64(time.Second), 1500

// readings are what the files in testdata summarize. The buckets are so many that chunks fill, and some lack an edge or a rest.
func readings() (series []point.Series) {
	rng := rand.New(rand.NewPCG(5, 5))
	for _, meter := range []string{"m", "n"} {
		s := point.Series{Meter: []byte(meter), Values: make([][]point.Value, 1)}
		for i := range int64(4 * buckets) {
			if rng.IntN(8) > 0 {
				s.Times = append(s.Times, i*bucket/4)
				s.Values[0] = append(s.Values[0], []point.Value{point.Missing, point.FromDecimal(rng.Int64N(999), 1)}[min(1, rng.IntN(9))])
			}
		}
		series = append(series, s)
	}
	return series
}

func open[T block.Piece](t *testing.T, file []byte, err error) *block.Reader[T] {
	r, openErr := block.Open[T](bytes.NewReader(file), int64(len(file)), "test", block.NewCache(1<<20))
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	return r
}

func bucketRows(t *testing.T, cursor point.Cursor[point.Summaries]) (rows [][]any) {
	err := block.Each(cursor, func(s *point.Summaries) error {
		for i, at := range s.Times {
			for _, f := range s.Fields {
				rows = append(rows, []any{string(s.Meter), at, s.Counts[i], f.Counts[i], f.Min[i], f.Max[i], f.Sum[i]})
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

// The first release stored buckets whole, and the third as edges and rests. They are read here with a field that was added later.
func TestSummariesThatReleasesWroteGiveTheBucketsOfTheirPoints(t *testing.T) {
	var out bytes.Buffer
	w := block.NewWriter[point.Series](&out, 1)
	for _, series := range readings() {
		_ = w.Add(&series) // Close returns any error again.
	}
	_, err := w.Close()
	points := open[point.Series](t, out.Bytes(), err)
	selectors := []point.Selector{{To: buckets * bucket, Fields: 2}}
	for from := int64(0); from < buckets*bucket; from += bucket {
		selectors = append(selectors, point.Selector{From: from, To: from + bucket, Fields: 2, Newest: true})
	}
	for _, release := range []string{"af08deb", "d5497f8"} {
		file, err := os.ReadFile("testdata/summaries-" + release)
		summaries := open[point.Summaries](t, file, err)
		for _, sel := range selectors {
			got := bucketRows(t, block.WholeBuckets(summaries.Scan(sel)))
			sel.Newest = false
			if want := bucketRows(t, blocktest.Summarize(points.Scan(sel), bucket)); len(want) == 0 || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s gives %.5v from %d, and the points %.5v", release, got, sel.From, want)
			}
		}
	}
}
