package recovery

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
)

// replayer is the entry.Handler that applies a copy's log to the copy's own state, and offers what its surplus entries store.
type replayer struct {
	*salvager
	// surplus is set if the group may lack the present entry, and exact if the replay has had all that came before it.
	surplus, exact bool
	// fromState is set if the replay began at a checkpoint. A restored group's log does not begin with an empty catalog.
	fromState bool
	points    batch.Points
	outcomes  []point.Outcome
}

func (v *salvager) replay(surplus quarantine.Surplus) error {
	r := &replayer{salvager: v, fromState: len(surplus.State) > 0}
	return surplus.Replay(func(data []byte, standing quarantine.Standing) error {
		v.job.Yield()
		r.surplus, r.exact = standing.Surplus, standing.Exact
		if r.surplus {
			v.engine.RaiseFloor(surplus.Parting.Floor) // the entries that had raised it may not be among these
		}
		e, err := entry.Decode(data)
		if err != nil {
			return r.unreadable(err)
		}
		if err = e.Visit(r); standing.Committed {
			v.proven = v.catalog
		}
		return err
	})
}

// unreadable skips an entry that this program cannot decode. Nothing shows which points it held, so if the group may
// lack it, all the time that it could have changed joins the leftover. The copy then stays, and that time is a known loss.
func (r *replayer) unreadable(cause error) error {
	r.log.Error("cannot salvage an entry of a copy; please report this", "group", r.group, "error", cause)
	if r.surplus {
		r.leftover.Cover(r.catalog.Below, r.agent.View().Clock.Horizon)
	}
	return nil
}

// Points offers the points that the entry stores. What it refuses was refused at the time, unless the replay lacks something.
// The group then has to judge the conflicts, but only once it has taken all that came before them.
func (r *replayer) Points(e entry.Points) error {
	points := &r.points
	if err := e.Spread(points); err != nil {
		return r.unreadable(err)
	}
	r.outcomes = slices.Grow(r.outcomes[:0], points.Len())[:points.Len()]
	err := r.engine.Apply(points, r.outcomes)
	for i := 0; r.surplus && err == nil && i < points.Len(); i++ {
		if outcome := r.outcomes[i]; outcome == point.Stored || outcome == point.Conflict && (!r.exact || len(r.damaged) > 0) && !r.deferred {
			err = r.offer(points.Partitions[i], points.Meter(i), points.Times[i], points.ValuesOf(i), point.Version{})
		}
	}
	return err
}

func (r *replayer) Floor(e entry.Floor) error {
	r.engine.RaiseFloor(e.Time)
	return nil
}

// Edit follows the copy's catalog, and offers the points that an earlier release's salvage had given the copy.
func (r *replayer) Edit(e entry.Edit) error {
	next, _, err := r.catalog.Apply(e.Encoded, r.engine.Floor())
	if err != nil {
		return r.unreadable(err)
	}
	if r.catalog = next; !r.surplus {
		return nil
	}
	points, err := r.engine.AddedBy(e.Encoded)
	if err != nil {
		return err
	}
	return r.offerAll(points)
}

// Posting follows the copy's catalog, and offers the late points that the entry stored. A void one is passed over only if the replay
// is sure of that: its points may later have been refused, but otherwise they may have been acknowledged.
func (r *replayer) Posting(e entry.Posting) error {
	posted, err := r.engine.AnnexOf(e)
	if err != nil {
		return r.unreadable(err)
	}
	next, void := r.catalog.Post(posted.Annex, e.After, r.engine.Floor())
	if void == nil {
		r.catalog = next
	}
	if !r.surplus || void != nil && r.exact && r.fromState {
		return nil
	}
	if err := posted.Each(0, r.offerFrom(math.MinInt64)); err != nil {
		return err
	}
	return posted.History(point.Selector{}).Each(r.changes.Add)
}

func (r *replayer) offerAll(points *batch.Points) (err error) {
	for i := 0; err == nil && i < points.Len(); i++ {
		err = r.offer(points.Partitions[i], points.Meter(i), points.Times[i], points.ValuesOf(i), point.Version{})
	}
	return err
}

// Doubts follows the disputes that the group may lack.
func (r *replayer) Doubts(e entry.Doubts) error {
	if r.surplus {
		r.disputes, _ = r.disputes.With(e.Change) // What does not fit did not at the time.
	}
	return nil
}

// Flush does nothing. Its cut decides only which file a point goes to, and salvage makes no files.
func (r *replayer) Flush(entry.Flush) error { return nil }

// Refusals does nothing, since the refused points have been struck from their entries before the replay.
func (r *replayer) Refusals(entry.Refusals) error { return nil }
