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
func (w wreck) knownLoss() cluster.KnownLoss {
	loss := cluster.KnownLoss{From: w.heir.Final}
	for _, m := range w.group.Members {
		if m.Replica != w.heir.Replica || !w.heir.Whole {
			loss.GivenUp = append(loss.GivenUp, m.Replica)
		}
	}
	if !w.heir.Whole || w.forgotten > 0 || slices.ContainsFunc(w.aside, func(r relic) bool { return !r.Whole }) {
		loss.Needed = int64(w.half()) - int64(len(w.group.Members)-len(loss.GivenUp))
	}
	// Histories may have parted, so each other whole copy has to be compared with the
	// heir.
	var others int64
	for _, r := range slices.Concat(w.running, w.aside) {
		if r.Whole && r.Replica != w.heir.Replica && len(w.aside) > 0 {
			others++
		}
	}
	loss.Needed = max(loss.Needed, others)
	if w.noneInDoubt() || w.holesAreFilled() || w.oneInDoubt() {
		for _, r := range slices.Concat(w.running, w.aside) {
			if r.ID != w.heir.ID || !r.Sound {
				loss.Awaits = append(loss.Awaits, r.ID)
			}
		}
	}
	return loss
}

// half returns how many whole copies it takes to hold all that was acknowledged. Once a successor
// has voted, a majority may have formed without both it and the member that it replaces, so each
// such pair needs one more copy.
func (w wreck) half() int {
	half, all := (len(w.group.Staying())+1)/2, slices.Concat(w.running, w.aside)
	voted := func(m cluster.Member) bool {
		return slices.ContainsFunc(all, func(r relic) bool { return r.Replica == m.Replica && r.Whole }) ||
			slices.ContainsFunc(w.live, func(r cluster.ReplicaReport) bool { return slices.Contains(r.Voters, m.Replica) })
	}
	for _, leaver := range w.group.Members {
		if leaver.Leaving && slices.ContainsFunc(w.group.Staying(), func(m cluster.Member) bool { return m.Since == leaver.Since && voted(m) }) {
			half++
		}
	}
	return half
}

// holesAreFilled reports whether half the members have copies that are whole, or lack only entries that another has.
func (w wreck) holesAreFilled() bool {
	all, whole := slices.Concat(w.running, w.aside), map[uint64]bool{}
	for _, r := range all {
		if r.Whole || slices.ContainsFunc(all, r.filledBy) {
			whole[r.Replica] = true
		}
	}
	filled := 0
	for _, m := range w.group.Members {
		if whole[m.Replica] {
			filled++
		}
	}
	return filled >= w.half()
}

// filledBy reports whether other has all the entries of r's hole.
func (r relic) filledBy(other relic) bool {
	before := r.HoleEnd <= other.LastIndex
	after := other.HoleEnd != 0 && other.HoleEnd <= r.LastIndex && r.HoleEnd <= other.End
	return r.HoleEnd != 0 && r.Leadership != 0 && r.Leadership == other.Leadership && (before || after)
}

// noneInDoubt reports whether no member is absent and every copy is sound. The copies together then hold everything,
// even if only one has voted, as when a group fails again just after it was rebuilt.
func (w wreck) noneInDoubt() bool {
	return len(w.absent) == 0 && !slices.ContainsFunc(w.aside, func(r relic) bool { return !r.Sound })
}

// oneInDoubt reports whether all replicas are sound but one, which never was the only voter. Every majority then had a
// sound member, though that may have been a learner which had not heard of its promotion.
func (w wreck) oneInDoubt() bool {
	i := slices.IndexFunc(w.live, func(r cluster.ReplicaReport) bool {
		return slices.Contains(r.Voters, r.Replica) && slices.ContainsFunc(w.group.Staying(), func(m cluster.Member) bool { return m.Replica == r.Replica })
	})
	if i < 0 {
		return false
	}
	doubtful := map[uint64]bool{}
	for _, id := range slices.Concat(w.live[i].Voters, w.live[i].Outgoing, w.live[i].Learners) {
		if !slices.ContainsFunc(w.group.Members, func(m cluster.Member) bool { return m.Replica == id }) {
			doubtful[id] = true
		}
	}
	for _, m := range w.absent {
		doubtful[m.Replica] = true
	}
	for _, r := range w.aside {
		if !r.Sound {
			doubtful[r.Replica] = true
		}
	}
	return len(doubtful) <= 1
}
