package annex

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestTheFirstDateBringsBackWhatWasPostedAhead(t *testing.T) {
	const ahead = 1000e9
	cache := block.NewCache(1 << 20)
	g := Closed{Catalog: new(catalog.Catalog), Floor: 5e9, Fields: 1, Annexes: new(Version)}
	g.Catalog.Claims, g.Catalog.EditedUntil = catalog.Claims{{Start: "a", End: "b", To: 2 * ahead}}, 2*ahead
	post := func(meter string, time, now int64) {
		offered := &batch.Points{Fields: 1}
		offered.Add(1, []byte(meter), time, []point.Value{number(1)})
		posting := must(g.Compare(Batch{Points: offered, Outcomes: make([]point.Outcome, 1), Now: now}))
		f := must(Of(must(entry.Decode(posting.Encode())).(entry.Posting), cache))
		g.Catalog, g.Annexes.Files = must(g.Catalog.Post(f.Annex, posting.After, g.Floor)), append(g.Annexes.Files, f)
	}
	post("a", ahead, 10e9)
	post("b", 1e9, 11e9)
	g.Catalog.Erasures = catalog.Erasures{{Meter: "d", Edit: 1, To: 2e9, Posted: g.Catalog.Posted}}.Table()
	g.Catalog.Format = cluster.Format4
	post("c", 1e9, 20e9)

	if span := (point.Span{From: 20e9, To: 21e9}); len(slices.Collect(g.Catalog.NoticesOf(point.Selector{}, span))) != 1 {
		t.Errorf("the erasure is posted at %d", g.Catalog.Erasures.LastPosted())
	}
	if g.Catalog.Below = 2e9; g.Catalog.Residues([]uint64{1})[1] == "" {
		t.Error("the erasure counts as purged")
	}
	for kept := 1; ; kept-- {
		var got []string
		rows := g.Annexes.Changes(point.Selector{To: 2 * ahead, Fields: 1}, point.Span{From: 20e9, To: 21e9}, catalog.ErasureTable{}, block.Merge[point.Series]())
		must(0, block.Each(rows, func(s *point.Series) error {
			got = append(got, string(s.Meter))
			return nil
		}))
		if fmt.Sprint(got) != "[b c]" {
			t.Errorf("%d annexes give the rows of %v", len(g.Annexes.Files), got)
		}
		if kept < 0 {
			return
		}
		var body bytes.Buffer
		merged, _, err := writeMerged(&body, g.Annexes.Files[kept:], catalog.Purged{}, catalog.ErasureTable{}, func() error { return nil })
		g.Annexes.Files = append(g.Annexes.Files[:kept], must(Open(must(merged, err), bytes.NewReader(body.Bytes()), "merged", cache)))
	}
}
