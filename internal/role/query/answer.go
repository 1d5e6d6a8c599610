package query

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Extent is the range for which an answer is exact.
type Extent struct {
	// From and To are the query's, rounded outward to whole buckets where they are old.
	From, To int64
	// RetainedFrom is set if the range reaches past the cold retention. The answer has every point from then
	// on. It has earlier ones only if the retention was lengthened when not all groups had given that time up.
	RetainedFrom int64
}

// Answer is a stream of rows. It is whole only if Next ends without an error. It must be closed.
type Answer struct {
	Extent
	// Begins is the time before which it has no point.
	Begins int64
	// Widened is set if the Extent is more than was asked for.
	Widened bool
	// SilentSince is the time by which plan.Before or a census judges, if that is not the one it was given.
	SilentSince int64
	// Fields names the columns of the rows.
	Fields []string
	// More is set once the plan's Limit has left rows out.
	More bool
	// By names the labels whose values each row has in the place of a meter, or else in its Labels. See LabelValues.
	By []string
	// Figures is set if the rows hold computed figures, such as energy, in place of Fields.
	Figures *Figures

	plan     plan.Plan
	program  program
	rows     cursor // see setRows
	release  func()
	steps    steps
	reader   *Reader
	ctx      context.Context
	deadline sched.Deadline
	codec    *rowCodec
	calls    calls
	fetcher  fetcher
	gatherer *gatherer // set only for a report
	zeros    *firstZeros
	doubts   []cluster.Doubt
	remarks  []string
	rereads  rereads
	// plain is the merger behind rows, for as long as no stage has been added that drops or changes rows. It lets
	// TakeCoded pass runs on without decoding them.
	plain *merger
	edges edges // as the router knew them before the first pages
	// spare holds the buffers of decoded runs that no stream is using. decoded counts all such buffers that were made.
	spare   []*Rows
	decoded int
	// few is set if the caller wants only the first few rows. The answer then stays small, and reads nothing ahead.
	few, large bool
	leastSize  size // whatever the guess
	// Time is divided among streams at multiples of grain.
	grain      int64
	unfinished int // how many streams had more to fetch after their first pages
	held       memory
	opening    opening
	// job is set while a large answer is read, and work counts the rows since it last yielded.
	job  *admit.Job
	work int
	runs int // that Next has given

	// These say what is read: the partitions of the timeline that the selector touches.
	line       *timeline.Timeline
	sel        point.Selector
	partitions []*timeline.Partition
	cost       cost
	began      *cluster.View
	mayBeCold  bool  // by what the router knew before the first pages
	coldBelow  int64 // some group may hold only summaries below this
}

// progressRuns is how many runs of a report count as a step of progress.
const progressRuns = 64

var rowCodecs = sync.Pool{New: func() any { return new(rowCodec) }}

// Next returns the next run of rows, or nil at the end. It is valid until the next call.
func (a *Answer) Next() (*Rows, error) {
	rows, err := a.rows()
	if a.runs++; a.runs%progressRuns == 0 && a.gatherer != nil {
		a.noteProgress() // A report's rows may follow its last page.
	}
	if rows == nil && err == nil {
		err = a.Losses()
	}
	if err != nil {
		a.fail(err)
		return nil, err
	}
	return rows, nil
}

// fail makes every later call of Next return the error.
func (a *Answer) fail(err error) { a.setRows(func() (*Rows, error) { return nil, err }) }

// setRows puts a stage that may drop or change rows in the place of the answer's cursor.
func (a *Answer) setRows(rows cursor) { a.rows, a.plain = rows, nil }

// Pages returns how many pages have come from the stores so far. Next waits for nothing else.
func (a *Answer) Pages() int64 { return a.cost.pages }

// LostError ends an answer that has given all the rows there are, but whose range touches a known loss.
type LostError struct{ Spans []cluster.LostSpan }

func (e *LostError) Error() string {
	return "points of this range " + cluster.HowMissing(e.Spans) + "; see `wattshed recover --dry-run`"
}

// Losses returns a LostError if the range touched a known loss when the reading began, since a page may have come
// before the points were salvaged. If a loss was declared or accepted during the reading, it returns an error that asks
// for a retry. Next gives the same after the last row, so only a caller that stops before that must ask.
func (a *Answer) Losses() error {
	if a.began == nil {
		return nil
	}
	view := a.reader.View()
	if slices.ContainsFunc(a.partitions, func(p *timeline.Partition) bool { return view.LossChangedAt(p.Group) != a.began.LossChangedAt(p.Group) }) {
		return rpc.Errorf(rpc.Unavailable, "a group was found to lack points while it was being read; ask again")
	}
	if lost := a.began.Lost(a.sel); len(lost) > 0 {
		return &LostError{a.shownLosses(lost)}
	}
	return nil
}

// End returns where the summary that begins at start ends.
func (a *Answer) End(start int64) int64 {
	_, end := a.steps.span(start)
	return end
}

// Close stops the stores' work for the answer, and gives its memory back. No rows may be read after it.
func (a *Answer) Close() {
	a.release()
	a.release = func() {}
}

// begin ties the answer's calls to its context, and sets what Close has to release.
func (a *Answer) begin() {
	a.calls.Reader, a.codec = a.reader, rowCodecs.Get().(*rowCodec)
	a.calls.answered = a.noteProgress
	a.held.open(a.ctx, a.reader)
	a.fetcher.answer, a.fetcher.signal = a, a.reader.rt.NewSignal()
	untie := context.AfterFunc(a.ctx, a.calls.abandon)
	a.release = func() {
		untie()
		a.calls.abandon()
		a.job.End()
		a.freeMemory()
		a.gatherer.close()
		rowCodecs.Put(a.codec)
	}
}

// columns returns the number of columns in the stores' raw rows.
func (a *Answer) columns() int {
	if a.IsFeed() {
		return len(a.Fields) + feedColumns
	}
	return len(a.Fields)
}

// spend counts rows that have been decoded, and now and then lets other work run.
func (a *Answer) spend(rows int) {
	a.work += rows + runWork
	if a.work >= pauseWork {
		a.work = 0
		a.job.Yield()
	}
}

// Aside calls wait, which may block, as on a slow client. Other work gets the answer's processor time meanwhile.
func (a *Answer) Aside(wait func()) { a.job.Aside(wait) }

// Assist runs work for a large answer when the scheduler has room for it. Any task may call it, for a millisecond's work or so.
func (a *Answer) Assist(work func()) { a.assist(func(*admit.Job) { work() }) }

func (a *Answer) assist(work func(*admit.Job)) {
	job := a.reader.scheduler.BeginScan(time.Hour)
	defer job.End()
	work(job)
}

// Large reports whether the answer is read in the background of small ones.
func (a *Answer) Large() bool { return a.large }

// ReadCold reports whether any page so far had a row from the cold tier.
func (a *Answer) ReadCold() bool { return a.cost.flags&flagCold != 0 }

// MayHoldNegativeZero reports, of an aggregate with WatchZeros, whether a maximum of 0 among the rows so far may hide a -0.
func (a *Answer) MayHoldNegativeZero() bool { return a.cost.flags&flagNegativeZero != 0 }

// Unbounded returns an answer that yields a store's own cursor, whatever its times, and closes it.
func Unbounded(points point.Cursor[point.Series], fields []string) *Answer {
	return &Answer{
		Extent: Extent{To: math.MaxInt64}, Fields: fields,
		rows: adapt(points, 0, (*Rows).setSeries), release: points.Close,
	}
}

func (a *Answer) interrupted() error {
	if a.deadline.Left() <= 0 {
		return rpc.Errorf(rpc.Unavailable, "the query ran past its timeout; raise timeout or ask for less")
	}
	return context.Cause(a.ctx)
}
