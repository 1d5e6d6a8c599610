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
	History(line *timeline.Timeline, from, to int64) (timeline.Volume, error)
	CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error)
	// Congested returns the total time so far during which pages have been reaching this node slowly.
	Congested() time.Duration
	// Reckon returns cluster time, counted on from the last that this node heard.
	Reckon() int64
}

// Reader answers queries on a router. An error with the code rpc.Invalid blames the query; any other may
// pass if the query is asked again.
type Reader struct {
	rt           sched.Runtime
	agent        Agent
	small, large *pool
	loans        loans
	scheduler    *admit.Scheduler
	gaps         gaps
	silences     *silences
	// coldSmall and coldLarge count what the queries that need the cold store hold of small and large.
	coldSmall, coldLarge *pool
	// These start at the values of their constants, and tests lower them.
	pageBytes, pageWork, forkRows int
}

// NewReader returns a Reader that reaches the stores through the agent.
func NewReader(rt sched.Runtime, agent Agent) *Reader {
	return &Reader{
		rt: rt, agent: agent, small: newPool(rt, smallMemory), large: newPool(rt, largeMemory), silences: newSilences(),
		coldSmall: newPool(rt, coldSmallMemory), coldLarge: newPool(rt, coldLargeMemory),
		gaps: gaps{byClass: map[callClass]*gap{}}, pageBytes: maxPageBytes, pageWork: largeWork, forkRows: forkRows,
	}
}

// Schedule makes large answers give way to live writes: their rows are read and used in the scheduler's slices. It must be
// called before the first query.
func (r *Reader) Schedule(s *admit.Scheduler) { r.scheduler = s }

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

// Query chooses the points of an answer.
type Query struct {
	// The answer has no columns for the fields in Skip, which must leave at least one. With Parts, a cold bucket's
	// row may begin a nanosecond late, and a point at its start then has a row of its own.
	point.Selector
	Choice
	// NoMeters gives an empty answer for the range. An empty list of Meters cannot say that, since it selects by Keys.
	NoMeters bool
	// Timeout bounds the whole answer. Zero stands for DefaultTimeout.
	Timeout time.Duration
	// RefuseBulk makes a query that is likely to run for long fail with ErrBulk, before it reads anything.
	RefuseBulk bool
	// Memory is about how much the caller will Reserve, so that a large query is admitted only if that is free too.
	Memory int
	// Wanted, if set, is about how many rows the caller will read, so that stores send little more.
	Wanted int
}

// Grouping says which points an aggregate adds up into one row. With no Step or Period it is the whole range.
type Grouping struct {
	Step    time.Duration
	Origin  int64 // a time, not negative, at which a Step begins
	Period  Period
	Zone    *time.Location // of the Period
	ByMeter bool
	// By, in the place of ByMeter, names labels. Each combination of their values has rows of its own.
	By []string
	// Lag, if set, lets a Step cut cold buckets. Each counts whole in the step that holds its start plus
	// Lag, which must be less than a bucket.
	Lag time.Duration
	// WatchZeros makes the stores look out for -0, for Answer.MayHoldNegativeZero.
	WatchZeros bool
}

// Readings returns each chosen point, as a raw row or counted in one cold summary.
func (r *Reader) Readings(ctx context.Context, q Query) (*Answer, error) {
	return r.open(ctx, q, plan{op: opReadings})
}

// Aggregate returns a summary for each step that has a point.
func (r *Reader) Aggregate(ctx context.Context, q Query, g Grouping) (*Answer, error) {
	if !g.ByMeter && (len(g.By)+len(q.Labels) > 0 || q.Contains != "") {
		return r.open(ctx, q, plan{op: opSumByMeter, grouping: g, survey: &survey{report: reportOfSums}})
	}
	if !g.ByMeter && len(q.Meters) != 1 {
		return r.open(ctx, q, plan{op: opSumOverall, grouping: g})
	}
	// One meter's steps come in order, so they can stream.
	a, err := r.open(ctx, q, plan{op: opSumByMeter, grouping: g})
	if err == nil && !g.ByMeter {
		a.setRows(unnamed(a.rows))
	}
	return a, err
}

// Sampled is Readings for hot data, but may leave out any point that has no field's last value in a step. It
// fails as rpc.Invalid if it meets cold data.
func (r *Reader) Sampled(ctx context.Context, q Query, g Grouping) (*Answer, error) {
	return r.open(ctx, q, plan{op: opLastOfSteps, grouping: g})
}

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

// Latest returns the last row that Readings would give for each meter.
func (r *Reader) Latest(ctx context.Context, q Query) (*Answer, error) {
	return r.latest(ctx, q, plan{op: opNewest})
}

func (r *Reader) latest(ctx context.Context, q Query, p plan) (*Answer, error) {
	a, err := r.open(ctx, q, p)
	if err != nil {
		return nil, err
	}
	// The answer stays plain, since only a row that was folded from several runs is changed.
	last := a.rows
	a.rows = func() (*Rows, error) {
		row, err := last()
		if err == nil && row != nil && row.mixed {
			// A group in which the bucket is still hot sent only its last point, so the sum is short.
			err = r.reread(a, row)
		}
		return row, err
	}
	return a, nil
}

// Meters returns one row for each meter that has a chosen point. Only its Meter has a meaning.
func (r *Reader) Meters(ctx context.Context, q Query) (*Answer, error) {
	q.Skip = point.AllFields &^ 1
	return r.open(ctx, q, plan{op: opNewest})
}

// reread replaces the row with the last of its bucket's readings.
func (r *Reader) reread(a *Answer, row *Rows) error {
	sel := point.Selector{Meters: []string{string(row.Meter)}, From: row.Times[0], To: a.End(row.Times[0]), Skip: a.sel.Skip}
	bucket, err := r.Readings(a.ctx, Query{Selector: sel, Timeout: max(1, a.deadline.Left())})
	if err != nil {
		return err
	}
	defer bucket.Close()
	last, err := newest(bucket.rows)()
	if last == nil {
		return cmp.Or(err, errMoving)
	}
	row.copyRow(last, 0)
	return err
}
