package hot

import (
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// compare returns what adds the rows that a snapshot of the leader lacks, and gives all their outcomes.
func (g *trio) compare(rows []row) (add func() []point.Outcome) {
	snapshot, outcomes := g.leader.Snapshot(), slices.Repeat([]point.Outcome{point.TooOld}, len(rows))
	closed, err := snapshot.Compare(batchOf(rows), outcomes, (*sched.Job)(nil))
	check(err)
	return func() []point.Outcome {
		defer snapshot.Release()
		check(closed.Add(false))
		for i, r := range rows {
			if outcomes[i] == point.Stored {
				g.model.rows[r.pointKey] = r
			}
		}
		return outcomes
	}
}

func TestPointsOfSealedTimeAreAddedOnce(t *testing.T) {
	g := newTrio(t)
	g.write(12)
	g.requireAgreed()
	behind := g.members[2]
	behind.cutOff = true
	g.write(8)
	g.work()
	g.write(1)

	// The group has two meters. These rows are in a merged block, between two blocks, in time that one replica has yet to
	// seal, and in time that none has.
	rows := slices.Concat(round(3, 3), round(10, 3)[2:], round(19, 3)[2:], round(20, 3)[1:])
	rows[1].values[0], rows[3].time = point.FromDecimal(-1, 0), rows[3].time+5e8
	first, rival := g.compare(rows), g.compare(rows)
	const stored, repeat, conflict, later = point.Stored, point.Repeat, point.Conflict, point.Unavailable
	require := func(got []point.Outcome, want ...point.Outcome) {
		t.Helper()
		if !slices.Equal(got, want) {
			t.Fatalf("the outcomes are %v, want %v", got, want)
		}
		g.requireExact(everything)
	}
	require(first(), repeat, conflict, stored, stored, stored, repeat, later)
	require(rival(), repeat, conflict, later, later, later, repeat, later)
	g.each((*member).restart)
	g.requireExact(everything)
	g.each((*member).save)
	g.each((*member).restart)
	g.work()
	require(g.compare(rows)(), repeat, conflict, repeat, repeat, repeat, repeat, stored)

	behind.cutOff = false
	g.each((*member).save)
	g.each((*member).restart) // which ends the wait for more layers
	g.requireAgreed()
	c := g.leader.Catalog()
	for _, b := range c.Blocks {
		if len(c.BlocksIn(catalog.StackOf(b, c.Blocks))) > 1 {
			t.Errorf("%s has not been merged with its layer", b.Name)
		}
	}
}

// A field that salvage has found is in no log. The points of its block are, and salvage offers the field again.
func TestABlockWithAnAddedFieldIsMadeAgainAfterARestartOfAll(t *testing.T) {
	for name, later := range map[string]int{
		"its seal is in no checkpoint":             0,
		"it is merged with seals that are in none": 12,
	} {
		t.Run(name, func(t *testing.T) {
			g := newTrio(t)
			whole := round(0, 3)[2:]
			partial := slices.Clone(whole)
			partial[0].values[1] = point.Missing
			g.model.apply(partial[0])
			g.commit(func(m *member) []byte {
				check(m.apply(partial, point.Stored))
				return nil
			})
			amend := func() {
				g.work()
				g.compare(whole)()
				g.work()
			}
			g.write(3)
			if amend(); !g.leader.Catalog().Blocks[0].Reclaimed {
				t.Fatalf("the blocks are %+v", g.leader.Catalog().Blocks)
			}
			if later > 0 {
				g.model.rows[whole[0].pointKey] = whole[0]
				g.write(later)
				g.work()
			}
			g.each((*member).restart)
			g.leader = g.members[1]
			g.requireAgreed()
			amend()
			g.model.rows[whole[0].pointKey] = whole[0]
			g.requireAgreed()
		})
	}
}
