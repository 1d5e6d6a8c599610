package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
)

// The open window takes no point below the floor. The leader queues those, compares a batch of them at a time with a snapshot,
// and commits the new ones as one posting. That work is outside Apply and gives way to live writes.

const (
	// A batch takes no more calls once it has postingPoints, or postingBytes of them.
	postingPoints, postingBytes = 64 << 10, 1 << 20
	// Each posting is a file until it is merged, so lone points are posted at most loneEvery on average, in bursts of loneBurst. A posting of
	// fewPoints takes half as long a turn, and so on, since a sender that waits for each answer may have only so many for each group.
	loneEvery, loneBurst, fewPoints = 100 * time.Millisecond, time.Second, 32
	// A batch of under promptPoints is compared as promptly as a query is served.
	promptPoints = 2048
	// maxLateBytes bounds the calls that wait in one group.
	maxLateBytes = 16 << 20
	// postingTimeout outlasts any router's wait. A call that has queued for lateQueueTime is refused, since its answer would come too late.
	postingTimeout, lateQueueTime = 4 * time.Second, 2500 * time.Millisecond
	// A posting is void only if a new leader, or a block that comes back from the bucket, overtakes it.
	postingAttempts = 3
	// The vacancies of all a store's groups may take vacancyShare of its memory. They are dropped after vacanciesLast, to make room for other meters.
	vacancyShare, vacanciesLast = 0.05, 5 * time.Minute
)

var errLateBusy = rpc.Errorf(rpc.Overloaded, "the group has more late points than it can take now")

// A lateCall is a call with some points below the floor.
type lateCall struct {
	call
	// outcomes has TooOld for those, and the final outcome of each other point.
	outcomes []byte
	// salvaged points are taken whatever their age, and while ordinary ones wait for them.
	salvaged bool
	// liveCredit is for its answer, unless it is 0. The router sends late points apart, and those calls get the poster's credit.
	liveCredit int
	queuedAt   time.Duration
}

// size returns about how many bytes the call's ids and values have.
func (c *lateCall) size() int { return c.unpacked }

func pointsIn(calls []*lateCall) (points int) {
	for _, c := range calls {
		points += c.points
	}
	return points
}

// poster is a leader's queue of lateCalls. It has a task only while it has calls.
type poster struct {
	mu      sync.Mutex
	calls   []*lateCall
	bytes   int // in those
	running bool
	tookFew bool // the last batch had only calls of a few points
	credit  credit
	pacer   sched.Pacer

	vacancies      *annex.Vacancies // nil while there are none
	vacanciesUntil time.Duration
}

// queueLate sees that a call is answered. It neither blocks nor calls the replica.
func (m *machine) queueLate(c *lateCall) {
	p := &m.poster
	p.mu.Lock()
	c.queuedAt = m.store.rt.Elapsed()
	p.credit.open(c.from, c.points)
	full := p.bytes >= maxLateBytes
	start := !full && !p.running
	if !full {
		p.calls, p.bytes, p.running = append(p.calls, c), p.bytes+c.size(), true
	}
	if start {
		p.credit.resume(c.queuedAt)
	}
	p.mu.Unlock()
	if full {
		m.answerLate([]*lateCall{c}, errLateBusy)
	} else if start {
		m.store.rt.Go(m.postQueued)
	}
}

// storeLate stores salvaged points that lie below the floor, and returns their outcomes. One at or above it is Unavailable.
// Only a leader can.
func (m *machine) storeLate(points *batch.Points) (outcomes []point.Outcome, err error) {
	if err := points.Validate(); err != nil {
		return nil, err
	}
	answered, records := m.store.rt.NewSignal(), points.AppendRecords(nil)
	c := &lateCall{outcomes: bytes.Repeat([]byte{byte(point.TooOld)}, points.Len()), salvaged: true}
	c.call = call{bundles: sheet.AppendCall(nil, records), unpacked: len(records), points: points.Len(), reply: func(_ []byte, failure error) {
		err = failure
		answered.Notify()
	}}
	m.queueLate(c)
	answered.Wait(sched.Forever)
	for _, outcome := range c.outcomes {
		outcomes = append(outcomes, point.Outcome(outcome))
	}
	return outcomes, err
}

func (m *machine) postQueued() {
	p, rt := &m.poster, m.store.rt
	for p.awaitTurn(rt) {
		calls, stale := p.take(rt.Elapsed())
		m.answerLate(stale, errLateBusy)
		if len(calls) > 0 {
			err := m.post(calls)
			m.damage(err)
			m.answerLate(calls, err)
		}
	}
}

// awaitTurn waits until a posting of the calls is due. It returns false, and ends the task, if there are none.
func (p *poster) awaitTurn(rt sched.Runtime) bool {
	for {
		p.mu.Lock()
		points, some := pointsIn(p.calls), len(p.calls) > 0
		p.running = some
		p.mu.Unlock()
		if !some {
			return false
		}
		if _, booked := p.pacer.Book(rt.Elapsed(), loneEvery*fewPoints/time.Duration(fewPoints+points), loneBurst); booked {
			return true
		}
		sched.Sleep(rt, loneEvery/10)
	}
}

// take returns the next batch, and the calls that have waited too long. Every second batch is of the calls of a few points alone, if
// there are any, so a sender that is nearly up to date waits for one batch of a backlog and not for all of the queue.
func (p *poster) take(now time.Duration) (calls, stale []*lateCall) {
	p.mu.Lock()
	defer p.mu.Unlock()
	few := func(c *lateCall) bool { return c.points <= fewPoints }
	p.tookFew = !p.tookFew && slices.ContainsFunc(p.calls, few)
	points, size := 0, 0
	p.calls = slices.DeleteFunc(p.calls, func(c *lateCall) bool {
		switch {
		case now-c.queuedAt > lateQueueTime && !c.salvaged:
			stale = append(stale, c)
		case points >= postingPoints || size >= postingBytes || p.tookFew && !few(c):
			return false
		default:
			calls, points, size = append(calls, c), points+c.points, size+c.size()
		}
		p.bytes -= c.size()
		return true
	})
	return calls, stale
}

// answerLate gives each call its outcomes and its credit. After an error, one whose points were all late gets that error, so that its
// router can turn to a new leader. Any other gets an outcome for a retry in place of each TooOld.
func (m *machine) answerLate(calls []*lateCall, err error) {
	p, grants := &m.poster, make([]int, len(calls))
	p.mu.Lock()
	for i, c := range calls {
		if err == nil {
			p.credit.observe([]call{c.call}, m.store.rt.Elapsed())
		}
		grants[i] = cmp.Or(c.liveCredit, p.credit.grant(c.from))
	}
	for _, c := range calls {
		p.credit.open(c.from, -c.points)
	}
	p.mu.Unlock()
	retry := point.Unavailable
	if rpc.CodeOf(err) == rpc.Overloaded {
		retry = point.Overloaded
	}
	for i, c := range calls {
		switch late := []byte{byte(point.TooOld)}; {
		case err == nil && allAccepted(c.outcomes):
			c.answer(grants[i], nil, nil)
		case err == nil:
			c.answer(grants[i], c.outcomes, nil)
		case bytes.Count(c.outcomes, late) == c.points:
			c.answer(grants[i], nil, err)
		default:
			c.answer(grants[i], bytes.ReplaceAll(c.outcomes, late, []byte{byte(retry)}), nil)
		}
	}
}

// post gives the calls' late points their outcomes, unless it fails. They may then be stored or not.
func (m *machine) post(calls []*lateCall) error {
	if m.engine.Backlogged() {
		return errLateBusy
	}
	if err := m.closeDue(); err != nil {
		return err
	}
	late := lateBatches.Get().(*lateBatch)
	defer lateBatches.Put(late)
	for range postingAttempts {
		posting, err := m.compareLate(calls, late)
		var result []byte
		if posting != nil {
			result, err = m.replica.Commit(posting.Encode(), postingTimeout)
		}
		if err != nil || len(result) > 0 {
			m.poster.dropVacancies(math.MaxInt64)
		}
		switch {
		case errors.Is(err, hot.ErrClosed):
			return errClosed
		case err != nil:
			return err
		case string(result) == unfitResult:
			return errUnfit
		case string(result) != voidPosting:
			late.settle()
			return nil
		}
	}
	return rpc.Errorf(rpc.Unavailable, "the group's closed time keeps changing")
}

// compareLate fills a batch from the calls, and judges it by a new snapshot.
func (m *machine) compareLate(calls []*lateCall, late *lateBatch) (*entry.Posting, error) {
	snap, view := m.engine.Snapshot(), m.store.agent.View()
	if snap.Catalog() == nil {
		return nil, errClosed
	}
	defer snap.Release()
	// A sender that is up to date may be waiting for a few late points, so those go as a query does.
	class := sched.CatchUp
	if pointsIn(calls) < promptPoints {
		class = sched.Query
	}
	job := m.store.host.Scheduler.Begin(class, lateQueueTime)
	defer job.End()
	lacks := snap.Lacks(math.MinInt64, math.MaxInt64)
	held := lacks || m.recovery.HoldsLate(snap)
	late.reset()
	for _, c := range calls {
		from, waits := view.TooOldBelow(), held
		if c.salvaged {
			from, waits = math.MinInt64, lacks
		}
		if err := late.add(c, from, waits); err != nil {
			return nil, err
		}
	}
	late.outcomes = slices.Grow(late.outcomes, late.points.Len())[:late.points.Len()]
	posting, err := snap.CompareLate(annex.Batch{Points: &late.points, Outcomes: late.outcomes, Now: view.Clock.Time, Known: m.vacancies(), Job: job})
	return posting, m.borrower.blame(err)
}

// vacancies returns the poster's, which it makes if need be.
func (m *machine) vacancies() *annex.Vacancies {
	room := vacancyShare * float64(m.store.budget.memory.Load()) / float64(max(1, len(m.store.host.Replicas())))
	p := &m.poster
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.vacancies == nil {
		p.vacancies, p.vacanciesUntil = annex.NewVacancies(int64(room)), m.store.rt.Elapsed()+vacanciesLast
	}
	return p.vacancies
}

// dropVacancies does so if they are due to go by an elapsed time.
func (p *poster) dropVacancies(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.vacanciesUntil {
		p.vacancies = nil
	}
}

// A lateBatch is the points of some calls that are compared together.
type lateBatch struct {
	points   batch.Points
	scratch  sheet.Call
	outcomes []point.Outcome
	// Each of the points has its place in its call's outcomes. So do those that have to wait, and are not compared.
	places, waiting []*byte
}

var lateBatches = sync.Pool{New: func() any { return new(lateBatch) }}

func (b *lateBatch) reset() {
	b.points.Reset(0)
	b.outcomes, b.places, b.waiting = b.outcomes[:0], b.places[:0], b.waiting[:0]
}

// add takes a call's late points from some time on. The earlier ones stay TooOld.
func (b *lateBatch) add(c *lateCall, from int64, waits bool) error {
	all := &b.scratch
	if err := all.Read(c.bundles); err != nil {
		return rpc.Errorf(rpc.Invalid, "the batch is malformed: %v", err)
	}
	b.points.Widen(all.Width())
	values := make([]point.Value, b.points.Fields)
	for i := range all.Len() {
		switch {
		case c.outcomes[i] != byte(point.TooOld) || all.Times[i] < from:
		case waits:
			b.waiting = append(b.waiting, &c.outcomes[i])
		default:
			all.Values(values, i)
			b.points.Add(all.Partitions[i], all.Meter(i), all.Times[i], values)
			b.places = append(b.places, &c.outcomes[i])
		}
	}
	return nil
}

// settle gives the calls their outcomes.
func (b *lateBatch) settle() {
	for i, place := range b.places {
		*place = byte(b.outcomes[i])
	}
	for _, place := range b.waiting {
		*place = byte(point.Unavailable)
	}
}
