package block

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const anHour = int64(time.Hour)

// history returns the rows of some meters, and a file for each hour. reports says how many rows a meter has in an hour.
func history(t testing.TB, meters, hours int, reports func(meter, hour int) int) (rows []row, files [][]byte) {
	rng, byHour := rand.New(rand.NewPCG(4, 4)), make([][]row, hours)
	for meter := range meters {
		id := fmt.Sprintf("m%06d", meter) + "-x"[:meter%3]
		for hour := range hours {
			for i := range reports(meter, hour) {
				r := row{id, int64(hour)*anHour + int64(i)*1e10 + int64(meter%50), uint32(1 + hour/3), [2]point.Value{point.FromDecimal(rng.Int64N(9999), 2), point.Missing}}
				if i%2 == 0 || meter%2 == 0 {
					r.values[1] = point.FromDecimal(rng.Int64N(99999), 1)
				}
				rows, byHour[hour] = append(rows, r), append(byHour[hour], r)
			}
		}
	}
	for _, rows := range byHour {
		files = append(files, encodeRows(t, rows, rng))
	}
	return rows, files
}

func newestIn(files []*Reader[point.Series], sel point.Selector) point.Cursor[point.Series] {
	sel.Newest = true
	var cursors []point.Cursor[point.Series]
	for _, file := range files {
		cursors = append(cursors, file.Scan(sel))
	}
	return Newest(sel.Meters, cursors...)
}

func TestGuidesFindTheNewestRowsOfMetersThatComeAndGo(t *testing.T) {
	const meters, hours = 6000, 9
	rng := rand.New(rand.NewPCG(7, 7))
	rows, bodies := history(t, meters, hours, func(meter, hour int) int {
		moved, back := meter/500 == 1 && hour > 2, meter/500 == 2 && hour%4 > 1
		silent, added, flaky := meter%97 == 0 && hour > meter%hours, meter%89 == 0 && hour < meter%hours, rng.IntN(30) == 0
		// The later half of the meters never changes, so its runs are the same in all the rosters but that of an outage.
		if meter < meters/2 && (moved || back || silent || added || flaky) || hour == 5 && meter%4 > 0 {
			return 0
		}
		return []int{60, 12, 60, 1}[hour%4]
	})
	var files []*Reader[point.Series]
	kinds := map[[2]bool]bool{}
	for _, body := range bodies {
		file := readerOf[point.Series](t, body)
		files, kinds[[2]bool{file.roster.size > 0, file.lasts.size > 0}] = append(files, file), true
	}
	if len(kinds) < 3 {
		t.Fatalf("the files have only these guides: %v", kinds)
	}
	for i := range 60 {
		sel := randomSelector(rng, rows)
		if i%3 == 0 {
			sel.Meters, sel.Keys = nil, point.KeyRange{}
		}
		if i%2 == 0 {
			sel.To = math.MaxInt64
		}
		want := lastOfEach(selected(rows, sel))
		slices.Reverse(want)
		if got, err := collect(newestIn(files, sel)); err != nil || !slices.Equal(got, want) {
			t.Fatalf("%+v gave %d rows and %v, and should give %d", sel, len(got), err, len(want))
		}
	}
}

func TestTheFleetsNewestRowsCostLittleOfEachOlderFile(t *testing.T) {
	const meters, hours = 4000, 6
	_, bodies := history(t, meters, hours, func(meter, hour int) int {
		if meter/400 == 3 && hour > 1 || meter == 77 && hour > 0 {
			return 0
		}
		return 100
	})
	var files []*Reader[point.Series]
	var sources []*countedReads
	for _, body := range bodies {
		file, source := mustOpen(t, body)
		files, sources, source.bytes = append(files, file), append(sources, source), 0
	}
	if got, err := collect(newestIn(files, everything)); err != nil || len(got) != meters {
		t.Fatalf("there are %d rows: %v", len(got), err)
	}
	for hour, source := range sources {
		if source.bytes > len(bodies[hour])/20 {
			t.Errorf("%d of the %d bytes of hour %d were read", source.bytes, len(bodies[hour]), hour)
		}
	}
}

func TestGuidesAreTheSameAfterACompactionAreCheckedAndAreNotSalvaged(t *testing.T) {
	rows, bodies := history(t, 1500, 2, func(meter, hour int) int { return []int{170, 170, 20, 0}[(meter+hour)%4] })
	whole := encodeRows(t, rows, rand.New(rand.NewPCG(1, 1)))
	if !bytes.Equal(compacted(t, []*Reader[Columns]{readerOf[Columns](t, bodies[0]), readerOf[Columns](t, bodies[1])}), whole) {
		t.Fatal("a compaction differs from what a writer makes")
	}
	if !slices.Equal(remainsOf(t, whole), rows) {
		t.Error("salvage gives other rows")
	}
	r := readerOf[point.Series](t, whole)
	if err := r.CheckTotals(); err != nil {
		t.Fatal(err)
	}
	for _, guide := range []guideRoot{r.roster, r.lasts} {
		page, err := new(indexSearch).locate(r.guide(guide), key{meter: []byte("m001400")}, 0)
		if err != nil {
			t.Fatal(err)
		}
		damaged := slices.Clone(whole)
		damaged[page.offset+5] ^= 1
		if err := readerOf[point.Series](t, damaged).CheckTotals(); !errors.As(err, new(*disk.CorruptError)) {
			t.Errorf("damage to a guide was reported as %v", err)
		}
	}
}
