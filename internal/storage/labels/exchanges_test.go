package labels

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// exchanged returns the version after a table, which it sorts a few rows at a time.
func exchanged(t testing.TB, old []byte, rows []Exchange) ([]byte, Tally, error) {
	work := Import{Exchanges: true, Bucket: testBucket, Run: InTurn, Pause: func() error { return nil }, BlockRows: 3}
	if old != nil {
		work.Old = opened(t, old)
	}
	batch := NewExchangeBatch()
	for part := range slices.Chunk(rows, 17) {
		for _, row := range part {
			batch.AddExchange(row)
		}
		data, err := batch.Take()
		if err != nil {
			t.Fatal(err)
		}
		work.Batches = append(work.Batches, opened(t, data))
	}
	var out bytes.Buffer
	outcome, err := work.Write(&out)
	return out.Bytes(), outcome.Tally, err
}

func exchangesIn(t *testing.T, data []byte) (found []Exchange) {
	all := opened(t, data).ScanAll()
	for all.Next() {
		for _, row := range all.Rows {
			final, initial, err := row.ExchangeReadings()
			if err != nil {
				t.Fatal(err)
			}
			found = append(found, Exchange{Meter: string(all.Meter), Field: string(row.ExchangeField()), At: row.From, Final: final, Initial: initial})
		}
	}
	if all.Err != nil {
		t.Fatal(all.Err)
	}
	return found
}

func TestImportsOfExchangesAddReplaceAndWithdraw(t *testing.T) {
	for seed := range uint64(40) {
		rng, want := rand.New(rand.NewPCG(seed, 0)), map[Exchange]Exchange{}
		var version []byte
		for range 8 {
			var rows []Exchange
			given, meters, tally := map[Exchange]bool{}, map[string]bool{}, Tally{}
			for range 1 + rng.IntN(1<<rng.IntN(9)) {
				key := Exchange{Meter: fmt.Sprint(rng.IntN(60)), Field: []string{"kwh", "NULL"}[rng.IntN(2)], At: 7 * rng.Int64N(3)}
				if given[key] {
					continue
				}
				row := key
				given[key], meters[key.Meter] = true, true
				if _, known := want[key]; rng.IntN(3) > 0 {
					row.Final, row.Initial = float64(rng.IntN(1e6))/1000, rng.NormFloat64()*1e30
					want[key], tally.Declared = row, tally.Declared+1
				} else if row.Withdrawn = true; known {
					delete(want, key)
					tally.Withdrawn++
				} else {
					tally.Unmatched++
				}
				rows = append(rows, slices.Repeat([]Exchange{row}, 1+rng.IntN(2))...)
			}
			tally.Meters = int64(len(meters))
			next, got, err := exchanged(t, version, rows)
			if err != nil || got != tally {
				t.Fatalf("seed %d: the import counts %+v, and should count %+v: %v", seed, got, tally, err)
			}
			sorted := slices.SortedFunc(maps.Values(want), func(a, b Exchange) int {
				return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.At, b.At), cmp.Compare(a.Field, b.Field))
			})
			if found := exchangesIn(t, next); !slices.Equal(found, sorted) {
				t.Fatalf("seed %d: the file has\n%v\nand should have\n%v", seed, found, sorted)
			}
			if version, _, err = exchanged(t, next, rows); err != nil || !slices.Equal(exchangesIn(t, version), sorted) {
				t.Fatalf("seed %d: a repeat changes the exchanges: %v", seed, err)
			}
		}
	}
}

func TestTwoRowsOfOneExchangeMustAgree(t *testing.T) {
	declared := Exchange{Meter: "a", Field: "kwh", At: 5, Final: 1}
	for _, other := range []Exchange{{Meter: "a", Field: "kwh", At: 5, Final: 2}, {Meter: "a", Field: "kwh", At: 5, Withdrawn: true}} {
		if _, _, err := exchanged(t, nil, []Exchange{declared, other}); !errors.As(err, new(Refusal)) || !strings.Contains(err.Error(), "two different rows") {
			t.Errorf("%+v gives %v", other, err)
		}
	}
}

type countingReader struct {
	*bytes.Reader
	reads int
}

func (r *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	r.reads++
	return r.Reader.ReadAt(p, offset)
}

func TestSmallBlocksShareTheirReads(t *testing.T) {
	var rows []Exchange
	for i := range 3000 {
		rows = append(rows, Exchange{Meter: fmt.Sprintf("%04d", i), Field: "kwh"})
	}
	data, _, _ := exchanged(t, nil, rows)
	source := &countingReader{Reader: bytes.NewReader(data)}
	f, err := Open(source, int64(len(data)), "test")
	if err != nil {
		t.Fatal(err)
	}
	finder := f.Scan(Scan{Keys: []point.KeyRange{{End: "1000"}, {Start: "2000"}}, Labels: f.Places(), Run: InTurn})
	for _, row := range slices.Concat(rows[:1000], rows[2000:]) {
		if found := finder.Find([]byte(row.Meter)); len(found) != 1 || string(found[0].ExchangeField()) != "kwh" {
			t.Fatalf("%s has %v: %v", row.Meter, found, finder.Err)
		}
	}
	if err := f.Check(InTurn); err != nil || len(f.blocks) < 300 || source.reads > 6 {
		t.Errorf("%d blocks took %d reads: %v", len(f.blocks), source.reads, err)
	}
}
