package labels

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const testBucket = 10

type tableRow struct {
	from  int64
	cells []string
}

func opened(t testing.TB, data []byte) *File {
	f, err := Open(bytes.NewReader(data), int64(len(data)), "test")
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// imported returns the version after a table, which it sorts a few rows at a time.
func imported(t testing.TB, old []byte, names []string, rows []tableRow) ([]byte, error) {
	header, err := ParseHeader(append([]string{"meter"}, names...))
	work := Import{Bucket: testBucket, Run: InTurn, Pause: func() error { return nil }, BlockRows: 3}
	if old != nil {
		work.Old = opened(t, old)
	}
	batch := NewBatch(&header)
	for part := range slices.Chunk(rows, 17) {
		for _, row := range part {
			batch.Add(row.cells, row.from)
		}
		data, failure := batch.Take()
		work.Batches, err = append(work.Batches, opened(t, data)), cmp.Or(err, failure)
	}
	var out bytes.Buffer
	_, failure := work.Write(&out)
	return out.Bytes(), cmp.Or(err, failure)
}

func TestImportsInAnyOrderGiveEachMeterItsHistory(t *testing.T) {
	const times = 12
	type place struct{ meter, name string }
	for seed := range uint64(40) {
		rng, want := rand.New(rand.NewPCG(seed, 0)), map[place][times]string{}
		var version []byte
		for range 6 {
			names := [][]string{{"feeder", "region"}, {"Region", "feeder"}, {"tariff"}, {"feeder"}}[rng.IntN(4)]
			var rows []tableRow
			for _, n := range rng.Perm(300)[:1+rng.IntN(1<<rng.IntN(9))] {
				for from := rng.Int64N(2) * rng.Int64N(100); from < 100; from += 1 + rng.Int64N(120) {
					row := tableRow{from, []string{fmt.Sprint(n)}}
					for _, name := range names {
						value, at := []string{"", "x", "y", "é"}[rng.IntN(4)], place{row.cells[0], strings.ToLower(name)}
						values := want[at]
						for i := (from + testBucket - 1) / testBucket; i < times; i++ {
							values[i] = value
						}
						want[at], row.cells = values, append(row.cells, value)
					}
					rows = append(rows, row)
				}
			}
			rng.Shuffle(len(rows), reflect.Swapper(rows))
			var err error
			if version, err = imported(t, version, names, rows); err != nil {
				t.Fatal(err)
			}
			f, got, last := opened(t, version), map[place][times]string{}, ""
			for all, finder := f.ScanAll(), f.ScanAll(); all.Next(); last = string(all.Meter) {
				if string(all.Meter) <= last || rng.IntN(9) == 0 && (finder.Find([]byte(last+" ")) != nil || len(finder.Find(all.Meter)) != len(all.Rows)) {
					t.Fatalf("seed %d: %q is out of order, or is not found", seed, all.Meter)
				}
				for label, name := range f.Names {
					var values [times]string
					for _, row := range all.Rows {
						copy(values[row.From/testBucket:], slices.Repeat([]string{string(row.Values[label])}, times))
					}
					got[place{string(all.Meter), strings.ToLower(name)}] = values
				}
			}
			for _, at := range slices.AppendSeq(slices.Collect(maps.Keys(got)), maps.Keys(want)) {
				if got[at] != want[at] {
					t.Fatalf("seed %d: %v has %q, and should have %q", seed, at, got[at], want[at])
				}
			}
		}
	}
}

func TestATableThatCannotBeTakenIsRefused(t *testing.T) {
	var long []tableRow
	for i := range int64(MaxRows + 1) {
		long = append(long, tableRow{i * testBucket, []string{"a", fmt.Sprint(i)}})
	}
	full, _ := imported(t, nil, strings.Fields("1 2 3 4 5 6 7 8"), []tableRow{{0, strings.Fields("a 1 2 3 4 5 6 7 8")}})
	for advice, c := range map[string]struct {
		old  []byte
		rows []tableRow
	}{
		"two different rows":      {nil, []tableRow{{5, []string{"a", "x"}}, {5, []string{"a", "y"}}}},
		"limit of 10000 rows":     {nil, long},
		"there would be 9 labels": {full, long[:1]},
	} {
		if _, err := imported(t, c.old, []string{"feeder"}, c.rows); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), advice) {
			t.Errorf("got %v, want %q", err, advice)
		}
	}
}

func sample(t testing.TB) []byte {
	var rows []tableRow
	for i := range 12 {
		rows = append(rows, tableRow{int64(i), []string{fmt.Sprint("m", i), fmt.Sprint("F", i%3)}})
	}
	data, err := imported(t, nil, []string{"feeder"}, rows)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func readAll(data []byte) error {
	f, err := Open(bytes.NewReader(data), int64(len(data)), "test")
	if err != nil {
		return err
	}
	all := f.ScanAll()
	for all.Next() {
	}
	return all.Err
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	data := sample(t)
	for i := range data {
		data[i] ^= 0x10
		if _, noticed := errors.AsType[*disk.CorruptError](readAll(data)); !noticed {
			t.Fatalf("damage to byte %d gives %v", i, readAll(data))
		}
		data[i] ^= 0x10
	}
}

// The checksums are made to fit, so that the parsers see the fuzzer's bytes.
func FuzzFile(f *testing.F) {
	f.Add([]byte("\x01a\x01b"), []byte("\x00\x01\x02"), []byte{}, 2, "")
	f.Add([]byte("\x01a\x01b"), []byte("\x00\x01\x02"), []byte{}, 2, IntervalName)
	f.Fuzz(func(_ *testing.T, meters, dates, index []byte, rows int, facts string) {
		var out bytes.Buffer
		w := NewWriter(&out, Layout{Names: []string{"feeder"}, Facts: strings.Fields(facts)})
		for i := range w.chunks {
			w.chunks[i] = slices.Clone(meters)
		}
		w.chunks[dateChunk], w.rows, w.index = dates, rows, index
		if w.Close() == nil {
			_ = readAll(out.Bytes())
		}
	})
}

func TestAMarkIsNoValueOfALabel(t *testing.T) {
	marked, _ := imported(t, nil, []string{"feeder", "region"}, []tableRow{{0, []string{"a", "NULL", "NA"}}})
	if blank, _ := imported(t, nil, []string{"feeder", "region"}, []tableRow{{0, []string{"a", "", "NA"}}}); !bytes.Equal(marked, blank) {
		t.Error("NULL differs from an empty cell")
	}
	if header, _ := ParseHeader([]string{"meter", "feeder"}); header.Check([]string{"a", "#N/A"}) == nil {
		t.Error("#N/A was taken")
	}
}
