package strip

import (
	"runtime"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

func TestARowTakesRoomOnlyForItsOwnFields(t *testing.T) {
	const rows, bytesPerRow = 400_000, 400
	for _, times := range []int{1, rows / 3, rows} {
		var before, after runtime.MemStats
		var sorter Sorter
		var clashes []int
		want := make([]point.FieldSet, times)
		runtime.ReadMemStats(&before)
		for row := range rows {
			time, field := (rows-row)%times, row%point.MaxFields
			want[time] = want[time].With(field)
			sorter.Add([]byte("a"), int64(time), 1<<field, []point.Value{point.FromDecimal(int64(time+field), 0)}, row)
		}
		sorter.Add([]byte("a"), int64(rows%times), 1, []point.Value{point.FromDecimal(-1, 0)}, rows)
		time := 0
		sorter.Drain(func(p *block.Columns) {
			for row := range p.Times {
				for field := range point.MaxFields {
					value := point.Missing
					if want[time].Has(field) {
						value = point.FromDecimal(int64(time+field), 0)
					}
					if p.Times[row] != int64(time) || p.Columns[field].At(row) != value {
						t.Fatalf("of %d points, field %d of number %d is wrong", times, field, time)
					}
				}
				time++
			}
		}, func(tag int) { clashes = append(clashes, tag) })
		runtime.ReadMemStats(&after)
		if taken := (after.TotalAlloc - before.TotalAlloc) / rows; time != times || !slices.Equal(clashes, []int{rows}) || taken > bytesPerRow {
			t.Errorf("%d of %d points came back, the rows %v clashed, and each took %d bytes", time, times, clashes, taken)
		}
	}
}
