package block

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestNewestFindsEachMetersLastRowAcrossFilesThatOverlap(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 6))
	rows := randomRows(rng, 30, 3000)
	byTime := slices.SortedFunc(slices.Values(rows), func(a, b row) int { return cmp.Compare(a.time, b.time) })
	var files []*Reader[point.Series]
	const parts = 7
	for part, from := 1, byTime[0].time; part <= parts; part++ {
		to := byTime[part*len(rows)/parts-1].time + 1
		file, _ := mustOpen(t, encodeRows(t, selected(rows, point.Selector{From: from, To: to}), rng))
		files, from = append(files, file), to
	}
	// A layer of late rows overlaps them all, and so lacks some of their meters' newest.
	late := randomRows(rng, 30, 40)
	for i := range late {
		late[i].meter, late[i].time = rows[rng.IntN(len(rows))].meter, byTime[rng.IntN(len(rows))].time
	}
	byKey := func(a, b row) int { return cmp.Or(cmp.Compare(a.meter, b.meter), cmp.Compare(a.time, b.time)) }
	slices.SortFunc(late, byKey)
	late = slices.DeleteFunc(slices.CompactFunc(late, func(a, b row) bool { return byKey(a, b) == 0 }), func(r row) bool {
		_, stored := slices.BinarySearchFunc(rows, r, byKey)
		return stored
	})
	layer, _ := mustOpen(t, encodeRows(t, late, rng))
	files, rows = append(files, layer), slices.SortedFunc(slices.Values(slices.Concat(rows, late)), byKey)
	for range 200 {
		sel := randomSelector(rng, rows)
		sel.Newest = true
		cursors := make([]point.Cursor[point.Series], len(files))
		for i, file := range files {
			cursors[i] = file.Scan(sel)
			if rng.IntN(3) == 0 {
				// This is not a file's own cursor, so it cannot be passed undecoded.
				cursors[i] = struct{ point.Cursor[point.Series] }{cursors[i]}
			}
		}
		if got, err := collect(Newest(sel.Meters, cursors...)); err != nil || !slices.Equal(lastOfEach(got), lastOfEach(selected(rows, sel))) {
			t.Fatalf("%+v lost a newest row: %v", sel, err)
		}
	}
}

func TestAnEmptyIDMatchesNoCursorThatHasEnded(t *testing.T) {
	rows := []row{{meter: "a", time: 1}}
	file, _ := mustOpen(t, encodeRows(t, rows, rand.New(rand.NewPCG(1, 1))))
	sel := point.Selector{Meters: []string{""}, To: 2}
	if got, err := collect(Newest(sel.Meters, file.Scan(sel), &pieces{})); len(got) > 0 || err != nil {
		t.Fatalf("got %v, %v", got, err)
	}
}
