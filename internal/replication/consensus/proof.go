package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/insync"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// prover carries out the third rule of package insync: it keeps a replica that has started out of its group until it has a
// proof, and then holds it to that proof. The replica's lock guards its fields.
type prover struct {
	r      *Replica
	proven bool
	proof  insync.Proof
	silent []uint64 // the voters that did not answer the last attempt
	// unheard are the addresses that did not answer a lone voter's last attempt.
	unheard []string
}

// Proven reports whether the replica is known to hold all that its group may rely on it for, even if its disk is an old copy.
func (r *Replica) Proven() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.prover.whole()
}

func (p *prover) end() insync.Position {
	term, _ := p.r.log.term(p.r.log.last())
	return insync.Position{Term: term, Index: p.r.log.last()}
}

// whole reports whether the replica has a proof, and its own log has reached the proof's.
func (p *prover) whole() bool { return p.proven && !p.end().Before(p.proof.Log) }

// bars reports whether the replica must drop a message.
func (p *prover) bars(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		candidate := insync.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}
		// The library refuses a pre-vote for an old term, which tells its sender of the new one.
		return !p.proven || candidate.Before(p.proof.Log) || m.GetType() == pb.MsgVote && m.GetTerm() <= p.proof.Term
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgTimeoutNow:
		return !p.whole()
	}
	return !p.proven
}

// run looks for a proof. While the replica has no leader and is short of its proof's log, it looks for one that asks less, since
// the only member with that log may have died.
func (p *prover) run() {
	r := p.r
	for failures := 0; ; sched.Sleep(r.host.Runtime, tickInterval) {
		var own insync.Answer
		var done, proven, led bool
		r.locked(func() { own, done, proven, led = p.answer(), r.stopped || p.whole(), p.proven, r.leader != 0 })
		if done {
			return
		}
		if led {
			continue
		}
		timeout := insync.Timeout(failures / attemptsPerTimeout)
		hasty := failures < hastyAttempts && len(own.Members.Witnesses()) > 0
		if hasty {
			timeout = tickInterval
		}
		proof, silent, found := r.caller().Prove(own, timeout, proven)
		// The cold store gives only shaky proofs. One costs an election, so a peer that is merely busy gets its full time first.
		if hasty && p.isShaky(proof) && slices.ContainsFunc(own.Members.Witnesses(), cluster.IsColdWitness) {
			found = false
		}
		if failures++; found {
			failures = 0
		}
		r.drive(func() {
			if p.silent = silent; found {
				p.accept(proof)
			}
		})
		r.host.flush()
	}
}

// attemptsPerTimeout is how many attempts fail before they are given more time. Most fail only because a peer is still starting.
const attemptsPerTimeout = 4

// An attempt turns to the witnesses only once a silent peer has timed out, so the first hastyAttempts wait for just a tick.
const hastyAttempts = 2

// isShaky reports whether a proof is, in a group that keeps doubts.
func (p *prover) isShaky(proof insync.Proof) bool {
	return proof.Shaky && p.r.Group != cluster.ControlGroup && p.r.host.view.Load().Format >= cluster.FormatDoubts
}

func (p *prover) accept(proof insync.Proof) {
	shaky := p.isShaky(proof)
	if !p.proven {
		if proof.Shaky = shaky; shaky {
			proof.Term++ // A leader that was paused may have been replaced meanwhile, so the replica backs only a new one.
		}
		p.proven, p.proof = true, proof
		if term := max(proof.Term, p.r.hard.Term); term > 1 { // a new group waits longer for its first leader
			p.r.succession.start(term, p.r.ticks)
		}
		p.r.takeTerm(proof.Term)
	} else if proof.Log.Before(p.proof.Log) {
		p.proof.Log, p.proof.Shaky = proof.Log, p.proof.Shaky || shaky
	}
}

// shaky reports whether a leadership that rests on the replica's vote must be blind, whoever else has run on. That lasts until
// it has followed a leader.
func (p *prover) shaky() bool { return p.proof.Shaky && !p.r.lineage.Lists(p.r.following) }

// awaits returns the voters whose silence keeps the replica from electing a leader.
func (p *prover) awaits() []uint64 {
	if p.whole() || p.r.leader != 0 {
		return nil
	}
	return slices.Clone(p.silent)
}

func (p *prover) answer() insync.Answer {
	r := p.r
	a := insync.Answer{Term: r.hard.Term, Log: p.end(), Commit: r.committed, Leads: r.leading, Members: r.memberships()}
	if group := r.host.group(r.Group); group != nil {
		a.Revision = group.Revision
	}
	a.Places = r.places(a.Members.Witnesses())
	return a
}

func (h *Host) serveProof(_ string, q insync.Question) (a insync.Answer, err error) {
	if r := h.Replica(q.Group); r != nil && r.ID == q.Replica {
		r.locked(func() { a = r.prover.answer() })
		return a, nil
	}
	if a.Lost = h.hasLost(q); !a.Lost {
		return a, rpc.Errorf(rpc.NotFound, "%s does not run that member of group %d", h.Name, q.Group)
	}
	return a, nil
}

// hasLost reports whether a member of a group ran on this node, and never will again because its disk or its replica has gone bad,
// or its disk has been given to a newer member.
// A member that its group has removed is not lost: the asker's memberships are then out of date.
// It does not wait until a bad disk's replicas have been set aside, which takes many syncs.
func (h *Host) hasLost(q insync.Question) bool {
	if r := h.Replica(q.Group); q.Node != h.Name || r != nil && r.ID == q.Replica {
		return false
	}
	disk := q.Disk
	if group := h.group(q.Group); group != nil && group.Revision >= q.Revision {
		i := slices.IndexFunc(group.Members, func(m cluster.Member) bool { return m.Replica == q.Replica })
		if i < 0 {
			return false
		}
		if disk = group.Members[i].Disk; disk == h.Disk() && group.On(disk).Replica != q.Replica {
			return true
		}
	}
	if h.marks.gone(disk) {
		return true
	}
	if !h.roster.Acquire(1, insync.Timeout(0)) {
		return false
	}
	defer h.roster.Release(1)
	return h.barred[q.Group] == q.Replica
}
