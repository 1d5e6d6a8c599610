package control

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// This file decides whether the copies of a group that is rebuilt hold all that it ever acknowledged.

// knownLoss returns the loss that rebuilding the group may cause. Its Needed is 0 if there is none. Any
// half of the members overlaps every majority, so whole copies of half of them hold all that was
// acknowledged. An operator who goes on from sound copies of fewer has given up on the others, so a
// loss is then declared only on evidence.
func (a assessment) knownLoss() cluster.KnownLoss {
	loss := cluster.KnownLoss{From: a.survivor.Final}
	for _, m := range a.group.Members {
		if m.Replica != a.survivor.Replica || !a.survivor.Whole {
			loss.GivenUp = append(loss.GivenUp, m.Replica)
		}
	}
	if !a.survivor.Whole || a.forgotten > 0 || a.missedEdit || slices.ContainsFunc(a.aside, func(r replicaData) bool { return !r.Whole }) {
		loss.Needed = int64(a.half()) - int64(len(a.group.Members)-len(loss.GivenUp))
	}
	// Histories may have parted, so each other whole copy has to be compared with the
	// survivor.
	var others int64
	for _, r := range slices.Concat(a.running, a.aside) {
		if r.Whole && r.Replica != a.survivor.Replica && len(a.aside) > 0 && !a.onlyPeerOfSurvivor(r) {
			others++
		}
	}
	loss.Needed = max(loss.Needed, others)
	if a.noneInDoubt() || a.holesAreFilled() || a.oneInDoubt() {
		for _, r := range slices.Concat(a.running, a.aside) {
			if r.ID != a.survivor.ID || !r.Sound {
				loss.Awaits = append(loss.Awaits, r.ID)
			}
		}
	}
	return loss
}

// onlyPeerOfSurvivor reports whether a copy is of the other of two voters, and nothing in it speaks against the one that has run on.
// That one has logged every entry that the two committed.
func (a assessment) onlyPeerOfSurvivor(r replicaData) bool {
	s := a.survivor
	return a.oneOfTwoRanOn() && r.Commit <= s.LastIndex && !r.partsFrom(s) && !s.partsFrom(r)
}

// oneOfTwoRanOn reports whether the survivor runs, and is one of two voters. Any further member must run too, as its learner.
// No promotion is committed before both voters have logged it.
func (a assessment) oneOfTwoRanOn() bool {
	i := slices.IndexFunc(a.running, func(r replicaData) bool { return r.ID == a.survivor.ID })
	if i < 0 || !a.survivor.Whole || len(a.live[i].Voters) != 2 || len(a.live[i].Outgoing) > 0 {
		return false
	}
	isThird := func(replica uint64) bool { return !slices.Contains(a.live[i].Voters, replica) }
	return !slices.ContainsFunc(a.absent, func(m cluster.Member) bool { return isThird(m.Replica) }) &&
		!slices.ContainsFunc(a.aside, func(r replicaData) bool { return isThird(r.Replica) }) &&
		!slices.ContainsFunc(a.running, func(r replicaData) bool {
			return r.ID != a.survivor.ID && (r.Whole || !slices.Contains(a.live[i].Learners, r.Replica))
		})
}

// half returns how many whole copies it takes to hold all that was acknowledged. Once a successor
// has voted, a majority may have formed without both it and the member that it replaces, so each
// such pair needs one more copy.
func (a assessment) half() int {
	if a.oneOfTwoRanOn() {
		return 1
	}
	half, all := (len(a.group.Staying())+1)/2, slices.Concat(a.running, a.aside)
	voted := func(m cluster.Member) bool {
		return slices.ContainsFunc(all, func(r replicaData) bool { return r.Replica == m.Replica && r.Whole }) ||
			slices.ContainsFunc(a.live, func(r cluster.ReplicaReport) bool { return slices.Contains(r.Voters, m.Replica) })
	}
	for _, leaver := range a.group.Members {
		if leaver.Leaving && slices.ContainsFunc(a.group.Staying(), func(m cluster.Member) bool { return m.Since == leaver.Since && voted(m) }) {
			half++
		}
	}
	return half
}

// holesAreFilled reports whether half the members have copies that are whole, or lack only entries that another may have.
// A copy whose hole is not filled after all declares a loss of its own before it counts as salvaged.
func (a assessment) holesAreFilled() bool {
	all, whole := slices.Concat(a.running, a.aside), map[uint64]bool{}
	for _, r := range all {
		if r.Whole || slices.ContainsFunc(all, r.filledBy) {
			whole[r.Replica] = true
		}
	}
	filled := 0
	for _, m := range a.group.Members {
		if whole[m.Replica] {
			filled++
		}
	}
	return filled >= a.half()
}

// filledBy reports whether other may have all the entries of r's hole. A report describes one leadership, so if the two are of
// different terms, or the lead has moved within a hole, only salvage can tell.
func (r replicaData) filledBy(other replicaData) bool {
	if r.LastTerm != other.LastTerm || r.End <= r.HoleEnd || other.HoleEnd != 0 && other.End <= other.HoleEnd {
		return r.HoleEnd != 0 && r.Replica != other.Replica && (other.HoleEnd != 0 || r.HoleEnd <= other.LastIndex)
	}
	before := r.HoleEnd <= other.LastIndex
	after := other.HoleEnd != 0 && other.HoleEnd <= r.LastIndex && r.HoleEnd <= other.End
	return r.HoleEnd != 0 && r.Leadership != 0 && r.Leadership == other.Leadership && (before || after)
}

// noneInDoubt reports whether no member is absent and every copy is sound. The copies together then hold everything,
// even if only one has voted, as when a group fails again just after it was rebuilt.
func (a assessment) noneInDoubt() bool {
	return len(a.absent) == 0 && !slices.ContainsFunc(a.aside, func(r replicaData) bool { return !r.Sound })
}

// oneInDoubt reports whether all replicas are sound but one, which never was the only voter. Every majority then had a
// sound member, though that may have been a learner which had not heard of its promotion.
func (a assessment) oneInDoubt() bool {
	i := slices.IndexFunc(a.live, func(r cluster.ReplicaReport) bool {
		return slices.Contains(r.Voters, r.Replica) && slices.ContainsFunc(a.group.Staying(), func(m cluster.Member) bool { return m.Replica == r.Replica })
	})
	if i < 0 {
		return false
	}
	doubtful := map[uint64]bool{}
	for _, id := range slices.Concat(a.live[i].Voters, a.live[i].Outgoing, a.live[i].Learners) {
		if !slices.ContainsFunc(a.group.Members, func(m cluster.Member) bool { return m.Replica == id }) {
			doubtful[id] = true
		}
	}
	for _, m := range a.absent {
		doubtful[m.Replica] = true
	}
	for _, r := range a.aside {
		if !r.Sound {
			doubtful[r.Replica] = true
		}
	}
	return len(doubtful) <= 1
}
