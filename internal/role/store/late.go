package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/replication/acks"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// The open window takes no point below the floor. The leader queues those, compares a batch of them at a time with a snapshot,
// and commits the new ones as one posting. That work is outside Apply and gives way to live writes. A batch is also compared with the
// postings that are still on their way through the log, so a late point waits for one commit, as a live one does.

const (
	// A batch of under promptPoints is compared as promptly as a query is served.
	promptPoints = 2048
	// postingTimeout outlasts any router's wait.
	postingTimeout = 4 * time.Second
	// A posting is void only if something else changes closed time first, such as another leader or a block from the bucket.
	postingAttempts = 3
	// mostPostedBytes bounds the values of one posting, so that live points find room beside it among the leader's proposals.
	mostPostedBytes = acks.MaxPendingBytes / 4
	// The vacancies of all a store's groups may take vacancyShare of its memory. They are dropped once they have been unused, or full, for vacanciesLast.
	vacancyShare, vacanciesLast = 0.05, 5 * time.Minute
)

var (
	errLateBusy  = rpc.Errorf(rpc.Overloaded, "the group has more late points than it can take now")
	errVoid      = rpc.Errorf(rpc.Unavailable, "the group's closed time keeps changing")
	errLeadMoved = rpc.Errorf(rpc.Unavailable, "the group's lead has moved during the call")
)

// A lateCall is a call with some points below the floor.
type lateCall struct {
	call
	// outcomes has TooOld for those, and the final outcome of each other point.
	outcomes []byte
	// salvaged is set for salvaged points. Those are taken whatever their age, even while ordinary late points have to wait for the salvage.
	salvaged bool
	resumed  bool // as in annex.Origin
	// version is that of an import or a replace, whose points are also taken whatever their age.
	version point.Version
	// history has a change for each point: one with the note of a replace that keeps history, or a salvaged one that takes its place.
	history []*trail.Change
	// liveCredit is for its answer, unless it is 0. The router sends late points apart, and those calls get the poster's credit.
	liveCredit int
	queuedAt   time.Duration
	attempts   int // the flights of it that have failed
	// The points before first have their outcomes. The batch that has the call goes from there up to next.
	first, next int
	held        bool // it has been granted its memory
	// parcels are those to remember once they are accepted.
	parcels []parcel
}

// size returns about how many bytes the call's ids and values have.
func (c *lateCall) size() int { return c.unpacked }

// isOrdinary reports whether the call is a write, and no salvage or edit.
func (c *lateCall) isOrdinary() bool { return !c.salvaged && c.version == point.Version{} }

// skipRepeats settles the parcels from some time on that have been accepted before. A sender that tires of waiting sends its request
// again, and finding those points in every fresh annex costs more than storing them did. So a short wait would become a lasting one.
func (c *lateCall) skipRepeats(known *replays, points *sheet.Call, from int64) {
	var repeats []parcel
	repeats, c.parcels = known.sort(points, from)
	for _, p := range repeats {
		for i := p.from; i < p.to; i++ {
			if c.outcomes[i] == byte(point.TooOld) {
				c.outcomes[i] = byte(point.Repeat)
			}
		}
	}
}

func pointsIn(calls []*lateCall) (points int) {
	for _, c := range calls {
		points += c.points
	}
	return points
}

// offerLate admits a call, which is then answered exactly once. newest is the latest timestamp of its late points. The call joins the
// queue only once the floor has passed that, so it holds up no other. offerLate neither blocks nor calls the replica.
func (m *machine) offerLate(c *lateCall, newest int64) {
	c.held = m.poster.admit(c, m.store.rt) && m.store.lateCalls.Take(admit.Nobody, int64(c.size()), 0)
	switch {
	case !c.held:
		m.answerLate([]*lateCall{c}, errLateBusy)
	case newest < m.engine.Floor():
		m.queueLate(c)
	default:
		m.store.rt.Go(func() {
			if err := m.closeDue(); err != nil {
				m.answerLate([]*lateCall{c}, err)
			} else {
				m.queueLate(c)
			}
		})
	}
}

func (m *machine) queueLate(c *lateCall) {
	if m.poster.queue(c) {
		m.store.rt.Go(m.postQueued)
	}
}

// storeLate stores salvaged points, and returns their outcomes. One of an ordinary write that the open window would take is Unavailable.
// Only a leader can.
func (m *machine) storeLate(points *batch.Points, version point.Version, resumed bool) ([]point.Outcome, error) {
	return m.storeAnyAge(points, &lateCall{version: version, salvaged: true, resumed: resumed})
}

// storeEdited stores points of an import or a replace that belong to the group, and returns their outcomes. One whose time is cold, or
// shut for that, is TooOld. Only a leader can.
func (m *machine) storeEdited(points *batch.Points, edit *cluster.Edit) ([]point.Outcome, error) {
	return m.storeAnyAge(points, &lateCall{version: edit.Version(), history: m.notesFor(points, edit)})
}

// storeAnyAge fills a call with some points, offers it as late, and waits for its answer.
func (m *machine) storeAnyAge(points *batch.Points, c *lateCall) (outcomes []point.Outcome, err error) {
	if err := points.Validate(); err != nil {
		return nil, err
	}
	// Summaries keep no versions, so the group must have all earlier deletes before these points can go cold.
	if _, err := m.store.agent.WithEdit(c.version.Edit(), commitTimeout); err != nil {
		return nil, err
	}
	if err := cmp.Or(m.takeErasures(), m.claim(points, c.version)); err != nil {
		return nil, err
	}
	answered, records := m.store.rt.NewSignal(), points.AppendRecords(nil)
	c.outcomes = bytes.Repeat([]byte{byte(point.TooOld)}, points.Len())
	c.call = call{bundles: sheet.AppendCall(nil, records), unpacked: len(records), points: points.Len(), reply: func(_ []byte, failure error) {
		err = failure
		answered.Notify()
	}}
	m.offerLate(c, math.MaxInt64)
	answered.Wait(sched.Forever)
	for _, outcome := range c.outcomes {
		outcomes = append(outcomes, point.Outcome(outcome))
	}
	return outcomes, err
}

// postQueued compares and proposes one batch after another, until no call is queued.
func (m *machine) postQueued() {
	p, rt := &m.poster, m.store.rt
	for p.awaitTurn(rt, m.engine.Backlogged) {
		calls, stale := p.take(rt.Elapsed())
		if m.answerLate(stale, errLateBusy); len(calls) == 0 {
			continue
		}
		f := &flight{calls: calls, late: lateBatches.Get().(*lateBatch)}
		if err := m.post(f); err != nil {
			lateBatches.Put(f.late)
			m.damage(err)
			m.answerLate(calls, err)
		} else if p.launch(f) {
			rt.Go(m.answerFlights)
		}
	}
}

// post compares a flight's points, and proposes its posting if it needs one.
func (m *machine) post(f *flight) error {
	if m.engine.Backlogged() {
		return errLateBusy
	}
	// An edit may have changed any stored value, so the snapshot must have all that was acknowledged, by whichever leader.
	applied, confirm, err := m.replica.ReadAhead(readTimeout)
	if err != nil {
		return err
	}
	if applied != consensus.Machine(m) {
		return errClosed
	}
	// The postings ahead are listed before the snapshot is taken, so one that is applied in between is not missed.
	posting, err := m.compareLate(f.calls, f.late, m.poster.aheadOf(f))
	if err != nil {
		m.poster.dropVacancies(math.MaxInt64)
	}
	if errors.Is(err, hot.ErrClosed) {
		return errClosed
	}
	if posting == nil {
		f.confirm = confirm
		return err
	}
	if f.annex, err = m.engine.AnnexOf(*posting); err != nil {
		return err
	}
	f.applied, f.deadline = m.store.rt.NewSignal(), sched.After(m.store.rt, postingTimeout)
	f.proposedAt = m.store.rt.Elapsed()
	return m.replica.Propose(posting.Encode(), func(result []byte, err error) {
		switch f.err = err; string(result) {
		case unfitResult:
			f.err = errUnfit
		case voidPosting:
			f.err = errVoid
		}
		f.appliedAt = m.store.rt.Elapsed()
		f.applied.Notify()
	})
}

// answerFlights answers one flight after another, until there is none. The calls of a void one are queued again, and so are those
// that it had only a part of.
func (m *machine) answerFlights() {
	for more := true; more; {
		var f *flight
		var err error
		if f, more, err = m.poster.land(); err == nil {
			f.late.settle(f.calls)
		}
		lateBatches.Put(f.late)
		m.answerLate(slices.DeleteFunc(f.calls, func(c *lateCall) bool {
			if err != nil {
				c.attempts++
			}
			again := err == nil && c.next < len(c.outcomes) || errors.Is(err, errVoid) && c.attempts < postingAttempts
			if again {
				m.queueLate(c)
			}
			return again
		}), err)
	}
}

// answerLate gives each call its outcomes and its credit. After an error, one whose points were all late gets that error, so that its
// router can turn to a new leader. Any other may have stored some. So it ends as if unanswered if the lead has moved, and otherwise gets an
// outcome for a retry in place of each TooOld.
func (m *machine) answerLate(calls []*lateCall, err error) {
	grants := m.poster.end(calls, err == nil, m.store.rt.Elapsed())
	retry := point.Unavailable
	if rpc.CodeOf(err) == rpc.Overloaded {
		retry = point.Overloaded
	}
	for i, c := range calls {
		if c.held {
			c.held = false
			m.store.lateCalls.Give(admit.Nobody, int64(c.size()))
		}
		if err == nil {
			m.replays.remember(c.parcels, c.outcomes)
		}
		switch late := []byte{byte(point.TooOld)}; {
		case err == nil && allAccepted(c.outcomes):
			c.answer(grants[i], nil, nil)
		case err == nil:
			c.answer(grants[i], c.outcomes, nil)
		case bytes.Count(c.outcomes, late) == c.points:
			c.answer(grants[i], nil, err)
		case rpc.CodeOf(err) == rpc.NotLeader || rpc.CodeOf(err) == rpc.Unavailable && !m.Leading():
			c.answer(grants[i], nil, errLeadMoved)
		default:
			c.answer(grants[i], bytes.ReplaceAll(c.outcomes, late, []byte{byte(retry)}), nil)
		}
	}
}

// compareLate fills a batch from the calls, and judges it by a new snapshot and the postings ahead of it.
func (m *machine) compareLate(calls []*lateCall, late *lateBatch, ahead []*annex.File) (*entry.Posting, error) {
	snap, view := m.engine.Snapshot(), m.store.agent.View()
	if snap.Catalog() == nil {
		return nil, errClosed
	}
	defer snap.Release()
	// A sender that is up to date may be waiting for a few late points, so those go as a query does.
	class := admit.CatchUp
	if pointsIn(calls) < promptPoints {
		class = admit.Query
	}
	job := m.store.host.Scheduler.Begin(class, lateQueueTime)
	defer job.End()
	lacks := snap.Lacks(math.MinInt64, math.MaxInt64)
	held := lacks || m.recovery.HoldsLate(snap)
	late.reset(len(view.Settings.Fields))
	for _, c := range calls {
		from, waits := view.TooOldBelow(), held
		if c.salvaged {
			from, waits = math.MinInt64, lacks
		} else if c.version.Edit() != 0 {
			from = math.MinInt64
		}
		if err := late.scratch.Read(c.bundles); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "the batch is malformed: %v", err)
		}
		// A point of a known loss may have been accepted, and yet be missing.
		if files := snap.Catalog(); c.isOrdinary() && c.first == 0 && !waits && len(m.group().Losses) == 0 {
			c.skipRepeats(&m.replays, &late.scratch, max(from, files.PostableFrom(), files.EditedUntil))
		}
		late.add(c, from, waits, m.store.agent.Overdue())
	}
	late.outcomes = slices.Grow(late.outcomes, late.points.Len())[:late.points.Len()]
	posting, err := snap.CompareLate(annex.Batch{
		Points: &late.points, Origins: late.origins, History: late.history, Outcomes: late.outcomes, Now: view.Clock.Time, Known: m.vacancies(), Job: job, Ahead: ahead,
		LastAttempt: slices.ContainsFunc(calls, func(c *lateCall) bool { return c.attempts == postingAttempts-1 }),
	})
	late.excuseShut(snap.Catalog().Below)
	return posting, m.borrower.blame(err)
}

// vacancies returns the poster's record of vacant time, and makes one if there is none.
func (m *machine) vacancies() *annex.Vacancies {
	room := vacancyShare * float64(m.store.budget.memory.Load()) / float64(m.store.likelyLeads())
	p := &m.poster
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.vacancies == nil {
		p.vacancies = annex.NewVacancies(int64(room))
	}
	if !p.vacancies.Full() {
		p.vacanciesUntil = m.store.rt.Elapsed() + vacanciesLast
	}
	return p.vacancies
}

// likelyLeads returns how many groups the store leads, or would if it had its share. Only leaders have vacancies.
func (s *Store) likelyLeads() int {
	replicas, leading := s.host.Replicas(), 0
	for _, r := range replicas {
		if m, _ := r.Machine().(*machine); m != nil && m.Leading() {
			leading++
		}
	}
	return max(1, leading, len(replicas)/max(1, s.agent.View().Settings.Replicas))
}
