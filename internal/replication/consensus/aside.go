package consensus

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// This file hands replicas over to package quarantine, and takes copies back from it.

// restoreBytes is how much of a copy's log may wait in memory to be written.
const restoreBytes = 16 << 20

// Aside describes the copies that the node has set aside.
func (h *Host) Aside() []cluster.AsideReport { return h.Quarantine.Reports() }

// standAside has the replica set aside soon. It may be called with the lock held.
func (r *Replica) standAside(why quarantine.Doubt) {
	if r.leaving.Swap(true) {
		return
	}
	h := r.host
	h.Runtime.Go(func() {
		h.roster.Acquire(1, sched.Forever)
		defer h.roster.Release(1)
		if h.Replica(r.Group) == r {
			// Until the view stops naming the replica, it must not start again with no memory.
			h.barred[r.Group] = r.ID
			h.setAside([]*Replica{r}, why, durable.Note(barredKey, h.barred))
		}
	})
}

// setAside stops replicas and keeps a copy of each. It then drops them, in one write with any further notes.
func (h *Host) setAside(replicas []*Replica, why quarantine.Doubt, notes ...wal.Note) {
	for _, r := range replicas {
		r.stop()
	}
	h.writeAndWait()
	for _, r := range replicas {
		record := r.record(why)
		for attempt := 0; ; attempt++ {
			err := h.Quarantine.Keep(record)
			if err == nil {
				break
			}
			if attempt%50 == 0 {
				r.logger.Error("cannot set the replica aside yet", "error", err)
			}
			sched.Sleep(h.Runtime, retryPause)
		}
	}
	h.drop(replicas, notes...)
}

func (r *Replica) record(why quarantine.Doubt) quarantine.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.log.last()
	term, _ := r.log.term(last)
	return quarantine.Record{
		Doubt: why, Disk: r.host.marks.disk(), Replica: r.note, Hard: r.hard, Lineage: r.lineage, Reach: last, ReachTerm: term, End: last,
		Whole: why.Sound && r.isVoter(r.ID), Unanswered: r.unanswered(),
	}
}

func (h *Host) serveAccount(_ string, req quarantine.AccountRequest) (a quarantine.Account, err error) {
	r := h.Replica(req.Group)
	if r == nil || r.ID != req.Replica || r.Leads() == 0 {
		return a, &rpc.Error{Code: rpc.NotLeader}
	}
	machine, err := r.Read(quarantine.AccountTimeout)
	if err != nil {
		return a, err
	}
	floor, group := floorsOf(machine).Floor, cmp.Or(h.group(req.Group), &cluster.Group{})
	r.mu.Lock()
	saved := r.note.Checkpoint
	a = quarantine.Account{Lineage: r.lineage, Commit: r.hard.Commit, Floor: floor, Voters: 1, Revision: group.Revision}
	for _, p := range r.followers() {
		if !p.IsLearner && keepsUp(p, r.hard.Commit) {
			a.Voters++
		}
	}
	r.mu.Unlock()
	if req.End == 0 || !a.Lineage.Forgot(req.Saved) {
		return a, nil
	}
	whole, err := saved.WholeLineage(h.FS, r.dir, a.Lineage)
	if r.Files.Damage(err); durable.IsDamage(err) && r.Alone() {
		return a, nil // No peer can mend the file.
	}
	a.Lineage = whole.Around(req.End)
	return a, err
}

// restore makes a copy the only voter of a rebuilt group. The copy itself stays as it is.
func (h *Host) restore(c *quarantine.Copy, group *cluster.Group, m *cluster.Member) error {
	if err := c.LinkFiles(durable.GroupDir(group.ID)); err != nil {
		return err
	}
	note := c.Replica.Inherited(group, m)
	note.Stream = h.Runtime.Rand()
	// The new entries must not be released before a replica holds them.
	h.restoring.Store(h.wal.Segment())
	defer h.restoring.Store(0)
	log, term, unsaved := &raftLog{base: note.Checkpoint.Index}, note.Checkpoint.Term, 0
	lost, err := c.Rewrite(func(e wal.Entry) {
		e.Stream, term = note.Stream, e.Term
		log.put(e.Index, storedSlot(e, h.wal.Write([]wal.Entry{e}, nil, nil)[0]))
		if unsaved += len(e.Data) + slotBytes; unsaved >= restoreBytes {
			h.writeAndWait()
			unsaved = 0
		}
	})
	if err != nil {
		return err
	}
	hard := durable.HardState{Term: max(c.Hard.Term, term), Commit: min(c.Hard.Commit, log.last())}
	r, err := h.newReplica(note, hard, log)
	if err != nil {
		return err
	}
	h.writeAndWait(note.Note(), hard.Note(r.hardKey), durable.Note(rosterKey, h.revision))
	r.logger.Warn("restored a copy that was set aside", "folder", c.Dir(), "entries_lost", lost)
	h.launch(r)
	return nil
}
