package durable

import (
	"math"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

func TestAnAncestryDatesTheEntriesOfOtherHistories(t *testing.T) {
	const first, seamless, seam, newest, unknown = 2, 4, 10, 12, 18
	log := Lineage{
		{ID: first, First: 2}, {ID: seamless, First: 20, Floors: Floors{Final: 100}},
		{ID: seam, First: 50, Floors: Floors{Floor: 900, Final: 200}}, {ID: newest, First: 70, Floors: Floors{Final: 300}},
	}
	for name, c := range map[string]struct {
		log   Lineage
		entry cluster.Stamp
		want  int64
	}{
		"an entry of the log":              {log, cluster.Stamp{Leadership: seamless, Index: 49}, math.MaxInt64},
		"one that the log has replaced":    {log, cluster.Stamp{Leadership: seamless, Index: 50}, 200},
		"one from after the manifest":      {log, cluster.Stamp{Leadership: newest, Index: 999}, math.MaxInt64},
		"one of an unknown leadership":     {log, cluster.Stamp{Leadership: unknown, Index: 999}, 200},
		"the same, if nothing can be lost": {log[:2], cluster.Stamp{Leadership: unknown, Index: 999}, math.MaxInt64},
	} {
		if got := c.log.Ancestry().WholeBelow(c.entry); got != c.want {
			t.Errorf("%s: the history is whole below %d, want %d", name, got, c.want)
		}
	}
	if got := (*cluster.Ancestry)(nil).WholeBelow(cluster.Stamp{Leadership: newest, Index: 1}); got != 0 {
		t.Errorf("a manifest with no ancestry proves the time below %d", got)
	}
}
