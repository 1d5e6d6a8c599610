package query

import (
	"context"
	"fmt"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// The change feed is a read by posted time. A point that came on time counts as posted at its timestamp, and a late one when its
// group stored it. No group posts anything below its floor, so such a range is final, and consecutive ranges give each point once.

// feed is how a range of posted time is read.
type feed plan.Changes

// ColdError refuses a range of the feed that begins in cold time, for which nothing records when points were posted.
type ColdError struct{ HotFrom int64 }

func (e *ColdError) Error() string {
	return fmt.Sprintf("the change feed reaches back only to %s, since earlier time has gone cold; read what you lack with /v1/readings, and follow from a later time",
		spell(e.HotFrom))
}

func spell(nanos int64) string { return time.Unix(0, nanos).UTC().Format(time.RFC3339Nano) }

func (r *Reader) changes(ctx context.Context, q plan.Plan, of plan.Changes) (*Answer, error) {
	if view := r.agent.View(); view.Formed() && of.Cluster != "" && of.Cluster != view.Cluster {
		return nil, rpc.Errorf(rpc.Conflict, "this is cluster %s, and a position in the feed of %.64q means nothing here; after a restore, "+
			"leave out cluster and follow again from before the backup", view.Cluster, of.Cluster)
	}
	a, err := r.open(ctx, q, program{op: opChanges})
	if err == nil {
		a.setRows(a.withSharedBuckets(withPosted(a.rows)))
	}
	return a, err
}

// edges returns what the router can tell before it has asked the groups. Only they know what has gone cold.
func (f feed) edges(view *cluster.View) edges {
	if f.UpToFinal {
		return edges{final: view.DueFloor()}
	}
	// The groups may have a newer view.
	return edges{final: view.Horizon()}
}

// extent returns the range of posted time that all groups can answer for good.
func (f feed) extent(from, to int64, known edges) (Extent, error) {
	switch {
	case max(from, 0) < known.cold:
		return Extent{}, &ColdError{known.cold}
	case f.UpToFinal:
		to = max(from, min(to, roundDown(max(known.final, 0), int64(max(f.Unit, time.Millisecond)))))
	case to > known.final:
		return Extent{}, rpc.Errorf(rpc.Unavailable, "time up to %s is not final yet, since that takes a late window; ask again later, or leave out to", spell(to))
	}
	return Extent{From: from, To: to}, nil
}

// stamps returns the timestamps that a point can have if it was posted in the extent. A late point lies in the group that its
// timestamp names, and salvage posts points of any age, so they include all earlier time.
func (f feed) stamps(x Extent) point.Span {
	if f.UpToFinal && x.From == x.To {
		return point.Span{}
	}
	return point.Span{To: x.To}
}

// feedColumns follow the fields in the stores' rows: the posted time and the version's halves.
const feedColumns = 3

// withPosted returns a cursor that turns the feedColumns of the source's rows into Posted and Edits.
func withPosted(source cursor) cursor {
	var out Rows
	return func() (*Rows, error) {
		rows, err := source()
		if rows == nil {
			return nil, err
		}
		last := len(rows.Values) - feedColumns
		if last < 1 {
			return nil, errMalformed
		}
		out.Meter, out.Times, out.Values, out.Posted = rows.Meter, rows.Times, rows.Values[:last], append(out.Posted[:0], rows.Times...)
		out.Edits = append(out.Edits[:0], make([]int64, len(rows.Times))...)
		for i, posted := range rows.Values[last] {
			if posted != point.Missing {
				out.Posted[i] = int64(posted.Float()) * catalog.PostedUnit
				out.Edits[i] = int64(point.VersionOf(int64(rows.Values[last+1][i].Float()), 0).Edit())
			}
		}
		return &out, err
	}
}

// Cluster returns the id of the cluster that gave the answer.
func (a *Answer) Cluster() string { return a.began.Cluster }

// IsFeed reports whether the answer is one of plan.Changes, whose rows have Posted.
func (a *Answer) IsFeed() bool { return a.program.op == opChanges }

// finalBelow returns the group's floor for a request for changes, once that is as high as it can be. It must come before any other
// use of the source.
func (r *request) finalBelow(src Source) (floor int64, err error) {
	if r.op == opChanges {
		floor, err = src.FinalBelow(r.posted.To)
	}
	return floor, err
}

func (r *request) isFinalAndHot(src Source, finalBelow int64) bool {
	return src.ColdBelow() <= max(r.posted.From, 0) && r.posted.To <= finalBelow
}

// openChanges fails with errShifted unless all of the request's posted time is final and hot.
func (t *tiers) openChanges(src Source, req *request, sel point.Selector, finalBelow int64) error {
	if !req.isFinalAndHot(src, finalBelow) {
		return errShifted
	}
	t.hot, t.cold, t.skip = lookahead{}, lookahead{source: noRows}, 0
	t.hot.source = t.points(src.Changes(sel, req.posted, req.lateOnly))
	return nil
}
