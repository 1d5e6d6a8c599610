package durable

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func TestLineagesShowWhereHistoriesPart(t *testing.T) {
	own := Lineage{{ID: 10, Term: 2, First: 2}, {ID: 11, Term: 3, First: 50, Floors: Floors{Floor: 7}}}
	for name, c := range map[string]struct {
		other   Lineage
		common  uint64
		clashes bool
	}{
		"the same":               {own, 100, false},
		"it goes on":             {append(slices.Clone(own), Leadership{ID: 12, Term: 4, First: 80}), 79, false},
		"it missed an election":  {own[:1], 49, false},
		"a term recurs":          {Lineage{own[0], {ID: 13, Term: 3, First: 30}}, 29, true},
		"it was made again":      {Lineage{{ID: 14, Term: 2, First: 2}}, 1, true},
		"it no longer knows":     {Lineage{{ID: forgotten}, {ID: 15, Term: 90, First: 900}}, 1, false},
		"it knows only the last": {Lineage{{ID: forgotten}, own[1], {ID: 12, Term: 4, First: 80}}, 79, false},
	} {
		if common, clashes := own.Common(c.other, 100), own.Clashes(c.other); common != c.common || clashes != c.clashes {
			t.Errorf("%s: they agree up to %d, and clash: %v", name, common, clashes)
		}
	}
}

func TestOnlyALaterSeamlessLeadershipDisownsATail(t *testing.T) {
	first, seamless := Leadership{ID: 10, Term: 2, First: 2}, Leadership{ID: 8 | seamlessBits, Term: 3, First: 50}
	for name, c := range map[string]struct {
		leader, tail Lineage
		disowned     bool
	}{
		"an ordinary failover":           {Lineage{first, seamless}, Lineage{first}, true},
		"a break after that":             {Lineage{first, seamless, {ID: 18, Term: 5, First: 51}}, Lineage{first}, true},
		"a break":                        {Lineage{first, {ID: 18, Term: 3, First: 50}}, Lineage{first}, false},
		"the tail was made after it":     {Lineage{first, seamless, {ID: 18, Term: 5, First: 51}}, Lineage{first, {ID: 26, Term: 4, First: 60}}, false},
		"an earlier leader overwrote it": {Lineage{first, {ID: seamless.ID, Term: 5, First: 70}}, Lineage{first, {ID: 26, Term: 4, First: 50}}, false},
	} {
		if c.leader.Disowns(c.tail, 49) != c.disowned {
			t.Errorf("%s: the tail should be disowned: %v", name, c.disowned)
		}
	}
}

func TestALeadershipThatIsForgottenProvesNothing(t *testing.T) {
	var long Lineage
	for i := range uint64(2 * MaxLineage) {
		long = long.Put(wal.Entry{Index: 2 + i, Term: 2 + i, Type: EntryLeadership, Data: binary.LittleEndian.AppendUint64(nil, 2+i)})
	}
	for _, c := range []struct {
		cluster.Stamp
		allowed, denied bool
	}{
		{cluster.Stamp{Leadership: 3, Index: 3}, false, false},
		{cluster.Stamp{Leadership: forgotten, Index: 3}, false, false},
		{cluster.Stamp{Leadership: 2 * MaxLineage, Index: 2 * MaxLineage}, true, false},
		{cluster.Stamp{Leadership: 5, Index: 2 * MaxLineage}, false, true},
	} {
		if len(long) != MaxLineage || long.Allows(c.Stamp) != c.allowed || long.Denies(c.Stamp) != c.denied {
			t.Errorf("a lineage of %d leaderships should judge so: %+v", len(long), c)
		}
	}
}
