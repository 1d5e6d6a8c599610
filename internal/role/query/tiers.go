package query

import (
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

var errShifted = errors.New("the tiers have moved past a bound of the range")

// tiers reads one selector from both tiers of a group. A meter's cold rows come before its hot ones.
type tiers struct {
	hot, cold lookahead
	closers   []func()
	skip      point.FieldSet
	// whole is set once stampParts has met a bucket that is not stored in parts.
	whole bool
}

// coldGrain returns the width of the cold rows that the operation reads, or 1 if it reads every point.
func coldGrain(op operation, s *cluster.Settings) int64 {
	if s.ColdURL == "" || s.KeepRaw && !op.stepped() || op == opChanges {
		return 1
	}
	return int64(s.ColdBucket)
}

// coldPart returns what the cold tier has of a selector's time, and whether that may have rows. It fails with errShifted if the
// group has dropped part of the range, or has summarized a bucket that a bound cuts.
func coldPart(src Source, req *request, sel point.Selector) (cold point.Selector, some bool, _ error) {
	cold, grain := sel, coldGrain(req.op, src.Settings())
	cold.To = min(sel.To, src.ColdBelow())
	if sel.From < src.RetainedFrom() || cold.From < cold.To && (cold.From%grain != 0 || cold.To%grain != 0) {
		return cold, false, errShifted
	}
	return cold, cold.From < cold.To && src.HasCold(cold), nil
}

// takeParts reports whether each part of a cold bucket counts in the step of the first time that its points can have.
func (s *steps) takeParts() bool { return s.parts || s.lag == 0 }

// openCold fails as coldPart does. It gives await the first read of the cold tier to run.
func (t *tiers) openCold(src Source, req *request, sel point.Selector, await func(cold func())) error {
	t.hot, t.cold, t.skip = lookahead{source: noRows}, lookahead{source: noRows}, sel.Skip
	cold, some, err := coldPart(src, req, sel)
	switch grain := coldGrain(req.op, src.Settings()); {
	case !some:
		return err
	case grain == 1:
		t.cold.source = t.points(src.ColdRaw(cold))
		await(func() { t.cold.more() })
	default:
		// Steps of whole buckets add up the parts anyway.
		if req.op.stepped() && req.steps.takeParts() {
			cold.Parts, cold.Lone, cold.Steps = true, true, req.steps.span
		}
		if stored := src.ColdSummaries(cold); sel.Parts {
			t.cold.source = t.stampParts(t.summaries(block.WholeRests(stored)))
		} else {
			t.cold.source = t.summaries(stored)
		}
		await(func() { t.cold.more() })
		if req.op == opLastOfSteps && t.cold.more() {
			return rpc.Errorf(rpc.Invalid, "the range has gone cold; ask again")
		}
		if req.op.stepped() && !req.steps.fits(grain, cold.From, cold.To) && t.cold.more() {
			return errCutBuckets(grain)
		}
	}
	return nil
}

func errCutBuckets(grain int64) error {
	return rpc.Errorf(rpc.Invalid, "the range holds cold data, so each step must begin and end at a multiple of the cold bucket, %v", time.Duration(grain))
}

func noRows() (*Rows, error) { return nil, nil }

func (t *tiers) points(source point.Cursor[point.Series]) cursor {
	t.closers = append(t.closers, source.Close)
	return adapt(source, t.skip, (*Rows).setSeries)
}

func (t *tiers) summaries(source point.Cursor[point.Summaries]) cursor {
	t.closers = append(t.closers, source.Close)
	return adapt(source, t.skip, (*Rows).setSummaries)
}

// stampParts stamps each stored summary with the first time that its points can have. A whole bucket passes for a rest.
func (t *tiers) stampParts(source cursor) cursor {
	var out Rows
	var times []int64
	return func() (*Rows, error) {
		rows, err := source()
		if rows == nil || rows.Times[0] == point.Milestone {
			return rows, err
		}
		times = times[:0]
		for _, stored := range rows.Times {
			start, part := block.PartAt(stored)
			if part != block.Edge {
				start++
			}
			times, t.whole = append(times, start), t.whole || part == block.Whole
		}
		out = *rows
		out.Times = times
		return &out, err
	}
}

func adapt[T any](source point.Cursor[T], skip point.FieldSet, set func(*Rows, *T, point.FieldSet)) cursor {
	rows, ended := new(Rows), false
	return func() (*Rows, error) {
		if ended {
			return nil, nil
		}
		piece, err := source.Next()
		ended = piece == nil || err != nil
		if ended {
			return nil, err
		}
		set(rows, piece, skip)
		return rows, nil
	}
}

func (t *tiers) close() {
	for _, closeCursor := range t.closers {
		closeCursor()
	}
	t.closers = nil
}
