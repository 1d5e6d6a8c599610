package bulkimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

type reading struct {
	meter string
	time  int64
	field int
	value point.Value
}

func compareReadings(a, b reading) int {
	return cmp.Or(strings.Compare(a.meter, b.meter), cmp.Compare(a.time, b.time), a.field-b.field)
}

// fleetRows returns rows in order of time, each with the readings of one to three fields.
func fleetRows(meters, times int) (rows [][]reading) {
	rng := rand.New(rand.NewPCG(1, 2))
	for i := range meters * times {
		var row []reading
		meter := fmt.Sprintf("m%06d", i%meters) + "/long"[:i%meters%5]
		for _, field := range []int{0, 2, point.MaxFields - 1}[rng.IntN(3):] {
			number := []float64{rng.NormFloat64(), float64(rng.IntN(2000)-1000) / 10, 1 - point.MantissaLimit, 1e-9, math.Copysign(0, -1)}[rng.IntN(5)]
			row = append(row, reading{meter, 1.7e18 + int64(i/meters)*1e15, field, point.FromFloat(number)})
		}
		rows = append(rows, row)
	}
	return rows
}

// crampedSpool has taken some rows, whose tags are their indexes. Its sorters hold only a few thousand.
func crampedSpool(t *testing.T, rows [][]reading, clash func(tag int)) *Spool {
	spool, err := NewSpool(new(cluster.DefaultSettings()), clash)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = spool.Close() })
	spool.room = 1 << 20
	for tag, row := range rows {
		var fields point.FieldSet
		var values []point.Value
		for _, r := range row {
			fields, values = fields.With(r.field), append(values, r.value)
		}
		spool.Add([]byte(row[0].meter), row[0].time, fields, values, tag)
	}
	if spool.bins == nil {
		t.Fatal("no row went through bins")
	}
	return spool
}

func sortedReadings(t *testing.T, spool *Spool) (all []reading) {
	cut, _ := spool.cut(math.MaxInt64)
	for _, s := range cut {
		points := strip.Merge(s.parts, point.Selector{Keys: s.keys, To: math.MaxInt64}, func([]byte, int64) { t.Error("two rows clash") })
		err := block.Each(points, func(c *block.Columns) error {
			for i, field := range slices.Collect(c.Fields.All()) {
				for row, time := range c.Times {
					if v := c.Columns[i].At(row); v != point.Missing {
						all = append(all, reading{string(c.Meter), time, field, v})
					}
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	slices.SortFunc(all, compareReadings)
	return all
}

func TestALargeFleetsRowsComeThroughTheBinsUnchanged(t *testing.T) {
	rows := fleetRows(2*binMeters, 2)
	want := slices.SortedFunc(slices.Values(slices.Concat(rows...)), compareReadings)
	for _, order := range []string{"rising", "falling", "shuffled"} {
		switch order {
		case "falling":
			slices.Reverse(rows)
		case "shuffled":
			rand.New(rand.NewPCG(3, 4)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		}
		spool := crampedSpool(t, rows, func(tag int) { t.Errorf("row %d clashes", tag) })
		if order == "rising" && len(spool.bins.all) == len(crampedSpool(t, rows[:binMeters], nil).bins.all) {
			t.Error("the ids beyond the sample got no bin of their own")
		}
		if err := spool.Finish(t.Context()); err != nil {
			t.Fatal(err)
		}
		if got := sortedReadings(t, spool); !slices.Equal(got, want) {
			t.Errorf("%s: the %d readings are not the %d that were added", order, len(got), len(want))
		}
	}
}

func TestAClashInABinKeepsItsTag(t *testing.T) {
	rows := fleetRows(10_000, 2)
	clashing := slices.Clone(rows[len(rows)-500])
	clashing[0].value = point.FromFloat(12345)
	var clashes []int
	spool := crampedSpool(t, append(rows, clashing), func(tag int) { clashes = append(clashes, tag) })
	if err := spool.Finish(t.Context()); err != nil || !slices.Equal(clashes, []int{len(rows)}) {
		t.Errorf("the rows %v clash, and the error is %v", clashes, err)
	}
}

func TestSortingTheBinsEndsAtDamageOrASignal(t *testing.T) {
	rows := fleetRows(20_000, 1)
	damaged := crampedSpool(t, rows, nil)
	if _, err := damaged.bins.file.WriteAt([]byte("damage"), 100); err != nil {
		t.Fatal(err)
	}
	if err := damaged.Finish(t.Context()); err == nil || !strings.Contains(err.Error(), "checksum") {
		t.Errorf("a damaged bin gave %v", err)
	}
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := crampedSpool(t, rows, nil).Finish(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("a stopped sort gave %v", err)
	}
}
