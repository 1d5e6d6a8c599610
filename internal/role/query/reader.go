// Package query is the read path. A group holds only the points that its partitions own, so the groups that a range
// touches hold each of its points exactly once. Stores scan and aggregate in bounded pages (Server), and a router
// merges the pages into an answer (Reader).
//
// Here a run is some consecutive rows of one meter, not a file. A stream is the pages of one request to one group.
package query

import (
	"cmp"
	"context"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// DefaultTimeout bounds a query that names no timeout.
const DefaultTimeout = 10 * time.Minute

// Agent is what a Reader needs from its node's link to the cluster.
type Agent interface {
	View() *cluster.View
	Covering(sel point.Selector, timeout time.Duration) (*cluster.View, error)
	Fresh(timeout time.Duration) (*cluster.View, error)
	// WithRecentSettings returns a view whose settings have not been outdated for long.
	WithRecentSettings() (*cluster.View, error)
	History(line *timeline.Timeline, from, to int64) (timeline.Volume, error)
	CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error)
	// Congested returns the total time so far during which pages have been reaching this node slowly.
	Congested() time.Duration
	// Reckon returns cluster time, counted on from the last that this node heard.
	Reckon() int64
}

// Reader runs plans on a router. An error with the code rpc.Invalid blames the query; any other may
// pass if the query is asked again.
type Reader struct {
	// Memory is what all of its queries share.
	Memory *admit.Budget
	// IsOutdated, if set, reports whether a view is known to lack a change of the fields or their kinds.
	IsOutdated func(*cluster.View) bool

	rt        sched.Runtime
	agent     Agent
	shares    *shares
	scheduler *admit.Scheduler
	gaps      gaps
	standings standings
	// These start at the values of their constants, and tests lower them.
	pageBytes, pageWork, forkRows int
}

// NewReader returns a Reader that reaches the stores through the agent.
func NewReader(rt sched.Runtime, agent Agent) *Reader {
	r := &Reader{rt: rt, agent: agent, gaps: gaps{byClass: map[callClass]*gap{}}, pageBytes: maxPageBytes, pageWork: largeWork, forkRows: forkRows}
	r.Within(admit.NewMemory(rt, 0, true, true), nil)
	return r
}

// Within has the Reader take its memory and its processor time from those of a process. It must be called before the first query.
func (r *Reader) Within(memory *admit.Memory, scheduler *admit.Scheduler) {
	r.shares, r.scheduler = newShares(r.rt, memory.Queries), scheduler
	r.Memory, r.standings.of = r.shares.usual, map[askee]standing{}
}

// Cores returns how many cores can work on answers.
func (r *Reader) Cores() int { return r.scheduler.Cores() }

// View returns the router's newest view.
func (r *Reader) View() *cluster.View { return r.agent.View() }

// HotFrom returns the start of the bucket in which the hot retention begins.
func (r *Reader) HotFrom() int64 {
	view := r.agent.View()
	return roundDown(view.Clock.Time-int64(view.Settings.HotRetention), int64(view.Settings.ColdBucket))
}

// MayBeCold reports whether a read from that time on may need the cold store.
func (r *Reader) MayBeCold(from int64) bool { return from < edgesOf(r.agent.View()).cold }

func unnamed(source cursor) cursor {
	var out Rows
	return func() (*Rows, error) {
		rows, err := source()
		if rows == nil {
			return nil, err
		}
		out = *rows
		out.Meter = nil
		return &out, err
	}
}

func (r *Reader) last(ctx context.Context, p plan.Plan, last plan.Last) (*Answer, error) {
	how := program{op: opNewest, group: p.Group}
	if last.Unheard && p.TestsLabels() {
		how.survey = &survey{unheard: true}
	}
	a, err := r.open(ctx, p, how)
	if err != nil {
		return nil, err
	}
	// The answer stays plain, since only a row that was folded from several runs is changed.
	rows := a.rows
	a.rows = func() (*Rows, error) {
		row, err := rows()
		if err == nil && row != nil && row.mixed {
			// A group in which the bucket is still hot sent only its last point, so the sum is short.
			err = r.reread(a, row)
		}
		return row, err
	}
	return a, nil
}

// reread replaces the row with the last of its bucket's readings.
func (r *Reader) reread(a *Answer, row *Rows) error {
	sel := point.Selector{Meters: []string{string(row.Meter)}, From: row.Times[0], To: a.End(row.Times[0]), Skip: a.sel.Skip}
	bucket, err := r.Run(a.inner(), plan.Plan{Scan: sel, Terms: plan.Terms{Timeout: max(1, a.deadline.Left())}})
	if err != nil {
		return err
	}
	defer bucket.Close()
	last, err := newest(bucket.rows)()
	if last == nil {
		return cmp.Or(err, errMoving)
	}
	last.Labels = row.Labels
	row.copyRow(last, 0)
	return err
}
