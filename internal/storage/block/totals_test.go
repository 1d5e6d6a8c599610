package block

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/column"
)

// The block has the partitions of a full-size group for 8 hours. Half of the fields first appear when partitions are visited again.
func TestAFullBlockKeepsTheTotalsOfAllFields(t *testing.T) {
	const partitions, buckets, fields = 140, 96, point.MaxFields
	builder := newTotalsBuilder()
	for _, width := range []int{fields / 2, fields} {
		for id := range partitions {
			rows := column.Points{Fields: point.FirstFields(width)}
			for bucket := range int64(buckets) {
				rows.Times = append(rows.Times, bucket*TotalsGrain, bucket*TotalsGrain+1)
			}
			for field := range width {
				rows.Columns = append(rows.Columns, column.Scaled{Integers: slices.Repeat([]int64{int64(100*id + field)}, len(rows.Times)), Scale: 1})
			}
			builder.addPoints(uint32(id), fmt.Appendf(nil, "m%03d", id), &rows, nil)
			if builder.tooLarge() || builder.openCells()*width > maxOpenTotals*5/4 {
				t.Fatalf("at partition %d of %d fields, %d cells are open and %d bytes are in pages", id, width, builder.openCells(), builder.pagedBytes)
			}
		}
	}
	var pages [][]byte
	builder.write(false, func(page []byte) span {
		pages = append(pages, bytes.Clone(page))
		return span{}
	})
	cells := 0
	for id, page := range pages[:partitions] {
		readCells(page, fields, true, func(cell *Step, _ point.FieldSet) {
			cells++
			for field := range fields {
				value, times := int64(100*id+field), int64(2-field/(fields/2))
				count, least, greatest, sum := cell.Fields[field].Result()
				if cell.Count != 2 || count != times || least != point.FromDecimal(value, 1) || greatest != least || sum != point.FromDecimal(times*value, 1) {
					t.Fatalf("partition %d, field %d: %d values from %v to %v add up to %v", id, field, count, least.Float(), greatest.Float(), sum.Float())
				}
			}
		})
	}
	if cells != 2*partitions*buckets || builder.cells() != cells {
		t.Errorf("%d cells were written, and %d counted", cells, builder.cells())
	}
}

// Replicas must make the same annex whether or not their release expects its rows.
func TestExpectingRowsChangesNoByte(t *testing.T) {
	const cells = 2
	for _, rows := range []int64{100, cells * rowsPerCell, cells*rowsPerCell + 1} {
		var plain, expected bytes.Buffer
		for _, out := range []*bytes.Buffer{&plain, &expected} {
			w := NewWriter[point.Series](out, 1)
			if out == &expected {
				w.ExpectAtMost(rows)
			}
			for row := range rows {
				// Close returns the first error.
				_ = w.Add(&point.Series{Meter: fmt.Appendf(nil, "m%05d", row), Times: []int64{row%cells*TotalsGrain + 9}, Values: [][]point.Value{{point.Zero}}})
			}
			if gathers := w.totals != nil; gathers != (out == &plain || rows > cells*rowsPerCell) {
				t.Errorf("after %d rows, gathering totals is %t", rows, gathers)
			}
			if _, err := w.Close(); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(plain.Bytes(), expected.Bytes()) {
			t.Errorf("files of %d rows differ", rows)
		}
	}
}
