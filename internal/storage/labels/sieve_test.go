package labels

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

func TestARareValueIsFoundInFewReadsThoughTheCacheIsSmall(t *testing.T) {
	const meters, feeders = 400_000, 100_000
	var out bytes.Buffer
	w := NewWriter(&out, Layout{Names: []string{"feeder"}})
	for n := range meters {
		row := Row{Values: [maxColumns][]byte{fmt.Append(nil, "F", n%feeders)}}
		if err := w.Add(fmt.Appendf(nil, "%014d", n), []Row{row}); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	f, cache := opened(t, out.Bytes()), NewCache(4<<20)
	for feeder := range 50 {
		reads, got := 0, []string{}
		scan := f.ScanAll().scan
		scan.Cache, scan.Hint = cache, Match{{fmt.Sprint("F", feeder)}}
		scan.Run = func(n int, read func(int) error) error { reads += n; return InTurn(n, read) }
		s := f.Scan(scan)
		for s.Next() {
			got = append(got, string(s.Meter))
		}
		var want []string
		for n := feeder; n < meters; n += feeders {
			want = append(want, fmt.Sprintf("%014d", n))
		}
		if !slices.Equal(got, want) || s.Passed() < meters || feeder > 0 && reads > len(f.blocks)/8 {
			t.Fatalf("feeder %d has %q of %d meters, after %d reads of %d blocks: %v", feeder, got, s.Passed(), reads, len(f.blocks), s.Err)
		}
	}
}
