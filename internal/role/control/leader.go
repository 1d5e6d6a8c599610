package control

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/role/control/editlog"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	chorePause = 500 * time.Millisecond
	// hurryPause replaces the pauses while the cluster is forming, or the leader cannot yet tell the time.
	hurryPause = 20 * time.Millisecond
	// pausePerNode slows the hurry as nodes join, since each of them fetches every revision.
	pausePerNode = 2 * time.Millisecond
)

// leader is the state of one leadership of control. All that it knows beyond the view is kept only in memory, and a new
// leader rebuilds it from the nodes' next reports.
type leader struct {
	*Service
	replica *consensus.Replica
	machine *machine
	term    uint64

	// turn is held from reading the view until the update drafted against it is applied.
	turn       *sched.Semaphore
	leaderless vacancies // guarded by turn
	// oldSince is when this leader first saw each Unchecked.Old. It is guarded by turn.
	oldSince map[uint64]time.Duration

	statusTurns, steerTurns sched.Pacer
	loads                   loadLog
	// purging says why each delete was still purging in the last round.
	purging      atomic.Pointer[cluster.PurgeReport]
	editActivity editlog.Activity
	scribe       scribe
	backupRounds *backupRounds
	// assured changes with the assurance, and at the end of the term. askers want a confirmed view.
	assured sched.Watch
	askers  crowd

	mu      sync.Mutex
	reports map[string]heard
	// listeningSince is when the leader began to hear reports without a break, and lastHeard when the last came.
	listeningSince, lastHeard time.Duration
	planner                   *planner.Planner
	rollbackWatch             rollbackWatch
	clock                     timekeeper
	forming                   bool // an init request has seen enough stores
}

// newLeader returns nil unless the replica leads and the log holds the view that founded the cluster.
func (s *Service) newLeader(r *consensus.Replica) *leader {
	term := r.Leads()
	m, _ := r.Machine().(*machine)
	if term == 0 || m == nil {
		return nil
	}
	now := s.rt.Elapsed()
	l := &leader{
		Service: s, replica: r, machine: m, term: term, listeningSince: now, lastHeard: now,
		turn: sched.NewSemaphore(s.rt, 1), reports: map[string]heard{}, planner: planner.New(), backupRounds: newBackupRounds(now),
		scribe: scribe{turn: sched.NewSemaphore(s.rt, 1)}, oldSince: map[uint64]time.Duration{},
	}
	l.planner.Control = s.agent.Control
	if l.view().Cluster == "" {
		_ = l.commit(s.agent.View().Since(cluster.Position{}))
		return nil
	}
	l.clock = newTimekeeper(l.view().Clock, now)
	l.rollbackWatch = rollbackWatch{newer: map[string]*cluster.Report{}, forked: map[string]cluster.Position{}}
	if s.agent.Following() || !l.view().Formed() {
		l.rollbackWatch.assurance = assured
	}
	if leaderless := time.Duration(s.rt.Now() - l.view().Clock.Now()).Abs(); leaderless < downAfter {
		s.askedHalted.Store(int64(now))
	}
	return l
}

func (l *leader) view() *cluster.View { return l.machine.view.Load() }

func (l *leader) leads() bool {
	return l.replica.Leads() == l.term && l.replica.Machine() == consensus.Machine(l.machine)
}

// run renews the horizon until the term ends.
func (l *leader) run() {
	defer l.assured.Changed()
	l.rt.Go(l.choreLoop)
	l.rt.Go(l.seekLoop)
	l.rt.Go(l.watchHalted)
	l.rt.Go(l.yieldLoop)
	l.rt.Go(l.bequestLoop)
	l.rt.Go(l.recordLoop)
	l.rt.Go(l.farewellLoop)
	l.rt.Go(editor{l}.purgeLoop)
	for l.leads() {
		view := l.view()
		next := sched.After(l.rt, view.Settings.Pulse())
		if err := l.pulse(); err != nil || l.view().Clock == view.Clock {
			next = sched.After(l.rt, hurryPause)
		}
		// On slow disks a renewal takes the whole pulse, and the chores need the turn too.
		sched.Sleep(l.rt, max(next.Left(), hurryPause))
	}
}

func (l *leader) choreLoop() {
	for l.leads() {
		if err := l.chores(); err != nil && l.leads() && l.mayIssue() == nil {
			l.log.Warn("control could not make a change", "error", err)
		}
		if view := l.view(); view.Formed() {
			sched.Sleep(l.rt, chorePause)
		} else {
			sched.Sleep(l.rt, min(chorePause, hurryPause+pausePerNode*time.Duration(len(view.Nodes))))
		}
	}
}

// draft is the next update to a view.
type draft struct {
	*cluster.Update
	view *cluster.View
}

// revise gives the draft the next revision, which any change other than the clock's needs. Further calls do nothing.
func (d *draft) revise() {
	if d.Settings == nil {
		d.Revision, d.Settings, d.Tokens, d.Revoked = d.view.Revision+1, new(d.view.Settings), d.view.Tokens, d.view.Revoked
		d.Backups, d.Record = d.view.Backups, d.view.Record
	}
}

func (d *draft) setNode(n cluster.Node) {
	d.revise()
	n.Revision = d.Revision
	if old := d.view.Node(n.Name); old != nil && old.Down && !n.Down {
		n.UpAt = d.Revision
	}
	d.Nodes = append(d.Nodes, n)
}

func (d *draft) setGroup(g cluster.Group) {
	d.revise()
	g.Revision = d.Revision
	d.Groups = append(d.Groups, g)
}

func (d *draft) addScheme(scheme timeline.Scheme) error {
	scheme.Version = d.view.Timeline.Version() + 1
	next, err := d.view.Timeline.Append(scheme)
	if err != nil {
		return rpc.Errorf(rpc.Invalid, "%v", err)
	}
	d.revise()
	d.Schemes, d.Clock.Version, d.Clock.Hash = append(d.Schemes, scheme), next.Version(), next.Hash()
	return nil
}

// edit commits what fill drafts. Every commit also advances the clock, so a queue of changes cannot hold the
// horizon back.
func (l *leader) edit(fill func(*draft) error) error {
	return l.editUnchecked(func(d *draft) error {
		if err := l.mayIssue(); err != nil {
			return err
		}
		return fill(d)
	})
}

var errBusy = rpc.Errorf(rpc.Unavailable, "the control leader is busy")

// editUnchecked is edit for a leader that may not be assured yet.
func (l *leader) editUnchecked(fill func(*draft) error) error {
	if !l.turn.Acquire(1, commitTimeout) {
		return errBusy
	}
	defer l.turn.Release(1)
	return l.editInTurn(fill)
}

func (l *leader) editInTurn(fill func(*draft) error) error {
	view := l.view()
	d := &draft{view.Since(view.Position()), view}
	if err := fill(d); err != nil {
		return err
	}
	d.strikeSpoiltBackups()
	l.recordGrowth(d)
	if d.Clock.Version > 0 {
		l.advanceClock(d)
	}
	if d.Revision == view.Revision && d.Clock == view.Clock {
		return nil
	}
	return l.commit(d.Update)
}

// amend is like edit, but commits nothing, not even the clock, if fill drafts no change.
func (l *leader) amend(fill func(*draft) error) error {
	err := l.edit(func(d *draft) error {
		if err := fill(d); err != nil || d.Revision > d.view.Revision {
			return err
		}
		return errNoChange
	})
	if errors.Is(err, errNoChange) {
		return nil
	}
	return err
}

var errNoChange = errors.New("nothing to commit")

func (l *leader) commit(u *cluster.Update) error {
	entry, err := encode(u)
	if err != nil {
		return err
	}
	refusal, err := l.replica.Commit(entry, commitTimeout)
	if len(refusal) > 0 {
		return rpc.Errorf(rpc.Unavailable, "%s", refusal)
	}
	return err
}
