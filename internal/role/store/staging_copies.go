package store

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// A bucket may go cold between two requests of a piece. To judge it whole, a leader needs its copy of the first one's points, since the
// annexes lack repeats and do not last. A leader that may lack that copy cannot tell a conflict from the piece's own points. So it does
// not refuse such a bucket the first time. It has the piece sent again, and then has all of the bucket's points.

// A leader remembers so many refusals of an edit. Further ones stand at once.
const maxQuestioned = 1 << 20

var errMayLackCopies = errors.New("the leader may lack some hot points of the piece")

// copyRecord is what one leadership knows of the gaps in its copies of an edit's hot points.
type copyRecord struct {
	machine    *machine
	term, edit uint64
	// dropped has the pieces for whose copies there was no room or no time left.
	dropped map[uint64]bool
	// questioned has the buckets for which a piece was asked for again.
	questioned map[meterBucket]bool
}

type meterBucket struct {
	meter string
	start int64
}

// recordOf needs the lock. It forgets the records of other terms, and of edits that have ended.
func (g *staging) recordOf(m *machine, term, edit uint64) *copyRecord {
	edits := &g.store.agent.View().Edits
	g.records = slices.DeleteFunc(g.records, func(r *copyRecord) bool {
		known := edits.Find(r.edit)
		return r.machine == m && r.term < term || known == nil || known.State != cluster.EditRunning
	})
	i := slices.IndexFunc(g.records, func(r *copyRecord) bool { return r.machine == m && r.term == term && r.edit == edit })
	if i < 0 {
		i, g.records = len(g.records), append(g.records, &copyRecord{m, term, edit, map[uint64]bool{}, map[meterBucket]bool{}})
	}
	return g.records[i]
}

func (g *staging) noteDroppedCopies(m *machine, term uint64, id importer.PieceID) {
	g.locked(func() { g.recordOf(m, term, id.Edit).dropped[id.Piece] = true })
}

// mayLackCopies reports whether an earlier leader may have taken some hot points of a piece, or this one has not kept them.
func (g *staging) mayLackCopies(p *stagedPiece, edit *cluster.Edit) (may bool) {
	age := time.Duration(g.store.agent.View().Clock.Now() - edit.Time)
	g.locked(func() { may = g.recordOf(p.machine, p.term, edit.Number).dropped[p.id.Piece] })
	return may || p.machine.replica.TookOverWithin(age)
}

// question returns errMayLackCopies if a commit or a review has refused a bucket for the first time.
func (g *staging) question(p *stagedPiece, tally strip.Tally, vetoes cold.Vetoes) (err error) {
	var buckets []meterBucket
	width := int64(p.machine.Settings().ColdBucket)
	for _, r := range tally.Refused {
		if r.Reason == point.Conflict && r.Meter != "" && r.Cause != strip.Clash {
			buckets = append(buckets, meterBucket{r.Meter, point.AlignDown(r.From, width)})
		}
	}
	for start, ranges := range vetoes {
		for _, keys := range ranges {
			buckets = append(buckets, meterBucket{keys.Start, start})
		}
	}
	g.locked(func() {
		questioned := g.recordOf(p.machine, p.term, p.id.Edit).questioned
		if len(questioned) >= maxQuestioned {
			return
		}
		before := len(questioned)
		for _, b := range buckets {
			questioned[b] = true
		}
		if len(questioned) > before {
			err = errMayLackCopies
		}
	})
	return err
}
