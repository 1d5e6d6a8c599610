package sheet

import (
	"bytes"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
)

func TestWholeSheetsGiveThePointsThatWentIn(t *testing.T) {
	for seed := range uint64(200) {
		first, second := drawPoints(seed), drawPoints(seed+1)
		call := read(t, callOf(first, second))
		got := &batch.Points{Fields: call.Width()}
		for i := range call.Sheets {
			call.AppendSheet(got, &call.Sheets[i])
		}
		if !bytes.Equal(got.AppendRecords(nil), slices.Concat(first.AppendRecords(nil), second.AppendRecords(nil))) {
			t.Fatalf("seed %d: the points differ", seed)
		}
	}
}
