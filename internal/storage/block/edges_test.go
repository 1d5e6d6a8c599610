package block

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func bucketRows(t *testing.T, cursor point.Cursor[point.Summaries]) (rows [][]any) {
	err := Each(cursor, func(s *point.Summaries) error {
		for i, at := range s.Times {
			f := &s.Fields[0]
			rows = append(rows, []any{string(s.Meter), at, s.Counts[i], f.Counts[i], f.Min[i], f.Max[i], f.Sum[i]})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

// The buckets are so short that chunks fill, and some lack an edge or a rest, so that a pair would lie across a chunk's end.
func TestThePartsOfBucketsAddUpInEveryReadAndBesideWholeOnes(t *testing.T) {
	const bucket, buckets = int64(time.Second), 6000
	rng := rand.New(rand.NewPCG(5, 5))
	series := point.Series{Meter: []byte("m"), Values: make([][]point.Value, 1)}
	for i := range int64(4 * buckets) {
		if rng.IntN(8) > 0 {
			series.Times = append(series.Times, i*bucket/4)
			series.Values[0] = append(series.Values[0], []point.Value{point.Missing, point.FromDecimal(rng.Int64N(999), 1)}[min(1, rng.IntN(9))])
		}
	}
	between := func(from, to int64) point.Cursor[point.Series] {
		return stored(t, &sliceCursor[point.Series]{[]point.Series{series}}, wideVersion).Scan(point.Selector{From: from * bucket, To: to * bucket})
	}
	files := []*Reader[point.Summaries]{
		stored(t, Summarize(between(0, 100), bucket), plainVersion), stored(t, SummarizeParts(between(100, buckets), bucket), partedVersion),
	}
	var out bytes.Buffer
	if _, _, err := Compact(&out, files, point.KeyRange{}, 1<<30); err != nil {
		t.Fatal(err)
	}
	joined, want := opened[point.Summaries](t, out.Bytes(), partedVersion), bucketRows(t, Summarize(between(0, buckets), bucket))
	if got := bucketRows(t, WholeBuckets(joined.Scan(everything))); !reflect.DeepEqual(got, want) {
		t.Fatalf("%d buckets differ from the %d of the points", len(got), len(want))
	}
	for _, row := range want {
		got := bucketRows(t, WholeBuckets(joined.Scan(point.Selector{From: row[1].(int64), To: row[1].(int64) + bucket, Newest: true})))
		if !reflect.DeepEqual(got, [][]any{row}) {
			t.Fatalf("the newest bucket is %v, and should be %v", got, row)
		}
	}
}

func stored[T Piece](t *testing.T, rows point.Cursor[T], version uint16) *Reader[T] {
	var out bytes.Buffer
	w := NewWriter[T](&out, 1)
	if err := w.AddAll(rows); err != nil {
		t.Fatal(err)
	}
	if _, err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return opened[T](t, out.Bytes(), version)
}

func opened[T Piece](t *testing.T, file []byte, version uint16) *Reader[T] {
	r, err := Open[T](bytes.NewReader(file), int64(len(file)), "test", NewCache(1<<20))
	if found := binary.LittleEndian.Uint16(file[len(file)-len(magic)-2:]); err != nil || found != version {
		t.Fatalf("the file has version %d, and should have %d (%v)", found, version, err)
	}
	return r
}
