package consensus

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/acks"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 16 << 20
	maxInflight      = 1024
)

// quietLogger drops the library's chatter and keeps its panics.
var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

// Replica is one member of one group. It has no task for Raft: whoever brings a message, a proposal, a tick or a finished
// sync takes the lock and steps the library. The Replica itself holds the state that Raft defines, and how far the machine has come.
// Each of its parts holds the state of one job.
type Replica struct {
	Group timeline.GroupID
	ID    uint64
	Files *Files

	host    *Host
	logger  *slog.Logger
	dir     string
	hardKey string
	wake    sched.Signal // wakes the applier
	changed sched.Watch  // the machine applied entries, opened or closed, or a read or checkpoint finished
	leaving atomic.Bool  // it is being set aside
	waits   waits

	glance atomic.Pointer[glance]
	counts counts
	// busy is set by ShareRounds, until the next tick.
	busy atomic.Bool

	mu      replicaLock
	stopped bool
	ticks   uint64
	health  nodeHealth
	delay   time.Duration // see waits.measure

	node        *raft.RawNode
	log         *raftLog
	lineage     durable.Lineage // of the log
	following   uint64          // the id of the last leadership that the replica held or vetted
	held        uint64          // the id of the last one that it held since it started
	keepingTail bool            // it follows no new leader until its tail has been set aside
	hard        durable.HardState
	note        durable.Replica
	confs       confHistory
	leader      uint64
	leading     bool
	isolated    bool          // it leads, and has not heard a majority lately
	paralysed   bool          // see peers.paralysed
	ledSince    time.Duration // the elapsed time at which it last began to lead
	termStart   uint64        // while leading, the index of this term's first entry

	committed    uint64 // committed, and durable here
	leaderCommit uint64 // the highest commit index in a leader's append
	commits      commitHistory

	machine Machine // nil while it is closed
	applied uint64
	tally   uint64 // the sum of the counts of all entries up to applied
	readers int    // reads that wait for entries to be applied
	// stuckBefore is the entry that was next to be applied when a read last gave up.
	stuckBefore uint64

	// These parts only decide. They take no lock, and never call the replica.
	peers      peers
	acks       acks.Queue
	rounds     rounds
	election   election
	succession succession
	rester     rester
	capacity   capacity

	// These parts do the replica's work on the disk and with its peers.
	storage      storage
	applier      applier
	checkpointer checkpointer
	copier       copier
	recorder     recorder
	prover       prover
	placer       placer
	changes      memberChanges
	lastAcks     lastAcks
}

func (h *Host) newReplica(note durable.Replica, hard durable.HardState, log *raftLog) (*Replica, error) {
	cp := note.Checkpoint
	if log == nil || log.last() <= cp.Index {
		log = &raftLog{base: cp.Index}
	}
	if log.base > cp.Index || hard.Commit > log.last() {
		return nil, &disk.CorruptError{Path: durable.LogDir, Reason: fmt.Sprintf("entries of group %d are missing", note.Group)}
	}
	log.compact(cp.Index)
	log.baseTerm = cp.Term
	hard.Commit, hard.Term = max(hard.Commit, cp.Index), max(hard.Term, cp.Term)
	r := &Replica{
		Group: note.Group, ID: note.ID, host: h, logger: h.Log.With("group", note.Group),
		dir: durable.GroupDir(note.Group), hardKey: durable.HardKey(note.Group), wake: h.Runtime.NewSignal(),
		log: log, hard: hard, note: note, confs: []confAt{{cp.Index, cp.Conf}}, committed: cp.Index,
		peers: newPeers(note.ID, note.Group == cluster.ControlGroup, h),
	}
	r.Files, r.storage.r, r.applier.r, r.checkpointer.r, r.copier.r = newFiles(r), r, r, r, r
	r.recorder.r, r.prover.r, r.placer.r, r.changes.r, r.lastAcks.r = r, r, r, r, r
	r.rounds.random, r.rounds.request = h.Runtime.Rand, func(id []byte) { r.node.ReadIndex(id) }
	r.applied, r.applier.credited, r.lineage = cp.Index, cp.Tally, cp.Lineage
	for i, s := range log.slots {
		r.lineage = r.lineage.Put(s.entry(log.base + 1 + uint64(i)))
	}
	// What it has yet to replay is old, however few entries that is. The first of them alone can take seconds.
	for tick := range uint64(len(r.commits)) {
		r.commits.record(tick, hard.Commit)
	}
	r.mu.r = r
	r.locked(func() {}) // which publishes the first glance
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.ID, ElectionTick: electionTicks, HeartbeatTick: 1, Storage: &r.storage, Applied: cp.Index,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflight, MaxInflightBytes: maxInflightBytes,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true, Logger: quietLogger,
	})
	return r, err
}

// drive runs act with the lock held, and then carries out what the library asks for. The caller flushes the
// host's outbox.
func (r *Replica) drive(act func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopped {
		return
	}
	act()
	r.processReady(false)
	// Halfway through the replacement of a voter the group bears fewer faults, so the next step does not wait for a tick.
	if voters := len(r.conf().Voting()); voters != r.changes.voters && !r.stopped {
		r.changes.voters = voters
		r.changes.propose(r.host.group(r.Group))
		r.processReady(false)
	}
}

// tick advances the replica's clock, and makes the decisions that depend on time.
func (r *Replica) tick(health nodeHealth) (lead leadHealth) {
	r.drive(func() {
		r.placer.sought() // A question belongs to the tick in which it came.
		r.placer.askers.review(r)
		r.ticks, r.health = r.ticks+1, health
		r.peers.now = r.ticks
		r.isolated, r.paralysed = r.leading && r.peers.isolated(r.conf()), r.peers.paralysed(r.conf())
		if r.busy.Swap(false) {
			r.rounds.sharingUntil = r.ticks + sharingTicks
		}
		r.commits.record(r.ticks, r.groupCommit())
		if r.isolated {
			r.excuseLateFollowers()
		}
		waitsLonger := r.succession.patient && !r.leading && r.leader != 0 && r.ticks%2 == 0
		if r.prover.proven && !waitsLonger && r.election.clockRuns(r.ticks, r.leader == 0, health.condition) {
			r.node.Tick()
		}
		r.processReady(false)
		r.rounds.retry(r.ticks)
		r.acks.Tick(r.committed)
		r.recorder.tick()
		// A checkpoint can fall due with nothing to apply.
		if r.committed > r.applied && !r.resting() || r.ticks%ticksPerChore == 0 {
			r.wake.Notify()
		}
		group := r.host.group(r.Group)
		r.applier.countDwelling()
		if r.delay = r.waits.measure(r); r.leading && r.ticks >= r.waits.heldUntil {
			lead.delay = r.delay
		}
		r.reviewDuty(group)
		if r.leading {
			r.capacity.lead(r.host.view.Load(), group, r.conf(), &r.peers)
		} else {
			r.capacity.follow(r.leader, &r.peers)
		}
		r.placer.review(group)
		lead.replays = (r.leading || r.leader == 0 && prefers(group, r.ID)) && r.rester.duty == replaying && r.machine != nil && r.committed > r.applied
		if r.Group != cluster.ControlGroup {
			r.placer.countPoints()
			lead.behind, lead.output = r.catchesUp(), r.placer.output
			lead.load, lead.working = r.placer.rate.load(r.leading), flag(r.leading && r.hasWork())
		}
		if r.placer.onProbation(r.ticks) {
			lead.wary, lead.failed = r.placer.cause == shortOfTime, r.placer.cause != shortOfTime
			lead.starved = r.placer.wasStarved
			lead.shed = r.ticks+1 < r.placer.passedAt+shedTicks
		}
		lead.readying = r.placer.awaited && r.Group != cluster.ControlGroup && !r.peers.silent(r.leader)
		lead.shifted = r.ticks < r.placer.settledAt
	})
	return lead
}

// step takes a message that a peer sent some time ago.
func (r *Replica) step(m *pb.Message, a remark, from string, age time.Duration) {
	r.drive(func() {
		if r.prover.bars(m) || r.election.deaf(m.GetType(), r.host.logStuck()) || m.GetType() == pb.MsgTransferLeader && r.recorder.stranded() {
			return
		}
		if !plausible(m, r.ID, r.leading, r.hard.Term, r.log.last()) || !r.vet(m, a) {
			return
		}
		if m.GetType() == pb.MsgHeartbeat && m.GetTerm() >= r.hard.Term && m.GetCommit() > r.log.last() {
			r.host.marks.noteExposure(r.host.Disk(), "")
			r.host.forgetSoon("the leader holds an acknowledgment of entries that are not in the log")
			r.stopLocked()
			return
		}
		if r.isVoter(m.GetFrom()) || slices.Contains(r.conf().Learners, m.GetFrom()) {
			r.host.link.note(r.peers.hear(m.GetFrom(), a, age), a.queued, a.spare.short())
			r.isolated = r.isolated && r.peers.isolated(r.conf())
		}
		if m.GetFrom() == r.leader && r.resting() && !r.lags(r.committed) {
			r.applier.credit(a.tally)
		}
		stand := r.weigh(m, a, min(age, r.host.pulse.ranFor(r.host.Runtime.Elapsed())))
		if r.keepsElectionClear(m) {
			return
		}
		r.election.hear(m, r.hard.Term)
		if m.GetType() == pb.MsgApp {
			r.leaderCommit = max(r.leaderCommit, m.GetCommit())
		}
		if m.GetType() == pb.MsgSnap && r.copier.takeOffer(m, from) || r.Group != cluster.ControlGroup && r.host.full() && !r.host.takes(m) {
			return
		}
		r.recorder.hear(m, a.round)
		r.recorder.step(m, a.round)
		if stand {
			_ = r.node.Campaign()
		}
		acked := m.GetType() == pb.MsgAppResp && !m.GetReject()
		if acked {
			r.peers.noteAck(m.GetFrom())
		}
		round := r.rounds.done
		r.processReady(acked)
		if m.GetType() == pb.MsgHeartbeatResp && r.rounds.done > round {
			r.rounds.endedBy(m.GetFrom(), r.ticks)
		}
		if acked && r.leading && r.replaying() {
			// Writes wait for the handover, so it does not wait for a tick.
			r.placer.carryOut(r.placer.situation(r.host.group(r.Group)).handOver())
		}
	})
}

// processReady sends, writes and commits what the library has ready. After an acknowledgment, an empty append
// only announces the commit index. A data group's followers can wait for the next append or heartbeat to
// bring it, which saves half of all messages.
func (r *Replica) processReady(afterAck bool) {
	for !r.stopped && r.node.HasReady() {
		r.storage.collecting = true
		ready := r.node.Ready()
		r.storage.collecting = false
		if ready.SoftState != nil {
			r.changeRole(ready)
		}
		r.finishReads(ready.ReadStates)
		var canvass []*pb.Message
		for _, m := range ready.Messages {
			switch {
			case m.GetType() == pb.MsgVote:
				canvass = append(canvass, m)
			case m.GetType() == pb.MsgStorageAppend:
				r.persist(m)
			case m.GetType() == pb.MsgStorageApply:
				r.commit(m)
			case afterAck && m.GetType() == pb.MsgApp && len(m.Entries) == 0 && r.Group != cluster.ControlGroup:
			case r.peers.needless(m), r.rounds.spares(m, r.ticks, r.conf()), r.capacity.withholds(m, &r.peers), r.changes.withholds(m), r.storage.withholds(m):
			default:
				r.trimProbe(m)
				r.send(m)
			}
		}
		if len(canvass) > 0 {
			r.canvass(canvass)
		}
	}
}

// persist queues a write, and delivers its responses once it is durable.
func (r *Replica) persist(m *pb.Message) {
	before, responses := r.hard, r.answerPreVotes(m.Responses)
	if m.Term != nil {
		r.hard = durable.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	var notes []wal.Note
	if m.Snapshot != nil {
		notes = append(notes, r.copier.resetLog())
	}
	// A new commit index alone is not worth a sync. It goes with the next entries, which is soon enough to
	// keep the log from holding two changes of membership that both look uncommitted.
	if len(notes)+len(m.Entries) > 0 || r.hard.Term != before.Term || r.hard.Vote != before.Vote {
		notes = append(notes, r.hard.Note(r.hardKey))
	} else if len(responses) == 0 {
		return
	}
	entries := make([]wal.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = wal.Entry{Stream: r.note.Stream, Index: e.GetIndex(), Term: e.GetTerm(), Type: uint8(e.GetType()), Data: e.Data}
		r.host.spend(int64(len(e.Data)) + slotBytes)
	}
	for i, pos := range r.host.writeWithMarks(entries, notes, r.whenDurable(responses)) {
		e := entries[i]
		s := slot{term: e.Term, kind: e.Type, size: uint32(len(e.Data)), pos: pos, data: e.Data}
		r.log.put(e.Index, s)
		r.lineage = r.lineage.Put(e)
		if r.leading && r.termStart == 0 && e.Term == r.hard.Term {
			r.termStart = e.Index
			r.recorder.lead(e.Term, e.Index)
		}
	}
}

// deliver is called by the log, which flushes once for all the groups that a sync has served.
func (r *Replica) deliver(responses []*pb.Message) {
	r.drive(func() {
		onlyAcks := true
		for _, m := range responses {
			onlyAcks = onlyAcks && (m.GetTo() != r.ID || m.GetType() == pb.MsgAppResp || m.GetType() == pb.MsgStorageAppendResp)
			r.respond(m)
		}
		r.processReady(onlyAcks)
	})
}

func (r *Replica) respond(m *pb.Message) {
	// A lone voter needs no vote but its own, so a proof must bar that one too.
	vote := m.GetType() == pb.MsgPreVoteResp || m.GetType() == pb.MsgVoteResp
	if m.GetTo() != r.ID {
		r.send(m)
	} else if !vote || r.prover.whole() {
		r.recorder.step(m, 0)
	}
}

// commit makes changes of membership take effect at once, and leaves the other entries to the applying task.
func (r *Replica) commit(m *pb.Message) {
	for _, e := range m.Entries {
		assume(checkCommitted(e, r.committed, r.log))
		if change, _ := confChangeOf(e); change != nil { // it was checked when it arrived
			r.changes.apply(e.GetIndex(), change)
			// In a quiet group no entry may follow. Members that all restarted would count the old voters again.
			r.host.write(nil, []wal.Note{r.hard.Note(r.hardKey)}, func() {})
		}
		r.committed = e.GetIndex()
	}
	for _, response := range m.Responses {
		_ = r.node.Step(response)
	}
	r.log.evict(r.committed, cacheBytes)
	if r.eager() {
		r.wake.Notify()
	}
	if r.machine == nil || r.resting() || r.copier.copying {
		r.changed.Changed()
	}
}

// eager reports whether committed entries should be applied before the next tick. No client waits for a data
// group's follower, so it saves itself most of its waking, unless it is about to ask for the lead.
func (r *Replica) eager() bool {
	return !r.resting() && (r.leading || r.placer.aboutToAsk || r.Group == cluster.ControlGroup || r.readers > 0 || r.committed >= r.applied+applyBatch)
}

func (r *Replica) stopLocked() {
	r.stopped, r.leading, r.recorder.gate = true, false, nil
	r.acks.Fail(0)
	r.wake.Notify()
	r.changed.Changed()
}

// stop returns once the replica no longer touches its files.
func (r *Replica) stop() {
	r.locked(r.stopLocked)
	r.await(sched.Forever, func() bool { return r.applier.finished })
}

func (r *Replica) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

// await waits until done holds; it is called with the lock held.
func (r *Replica) await(timeout time.Duration, done func() bool) bool {
	return r.changed.Await(r.host.Runtime, timeout, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return done()
	})
}

func (r *Replica) conf() durable.Membership { return r.confs[len(r.confs)-1].conf }
