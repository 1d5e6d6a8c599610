package quarantine

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// This file asks a group's leader what its log holds, and compares that with a copy's.

// AccountTimeout is how long a leader may take to confirm that it leads.
const AccountTimeout = time.Second

// AccountRequest asks a group's leader for its Account.
type AccountRequest struct {
	Group   timeline.GroupID
	Replica uint64 // the member that is asked, so that no replica from before a rebuilding answers
	// Saved and End are the indexes of the copy's checkpoint and last entry. The answer lists their leaderships, however old.
	Saved, End uint64 `json:",omitempty"`
}

// Account describes the log of a leader that a majority has just confirmed.
type Account struct {
	Lineage durable.Lineage
	Commit  uint64
	Floor   int64 // the time below which the log takes no point
	Voters  int   // those that keep up
	// Revision is that of the group's record, as far as the leader has heard.
	Revision uint64
}

// holds reports whether the group has committed an entry.
func (a Account) holds(s cluster.Stamp) bool { return s.Index <= a.Commit && a.Lineage.Allows(s) }

// askAccount tries the members of a group until one answers as its leader.
func (k *Keeper) askAccount(view *cluster.View, group *cluster.Group, r *Record) (a Account, err error) {
	req := AccountRequest{Group: group.ID, Saved: r.Replica.Checkpoint.Index, End: r.End}
	err = errors.New("no member of the group is up")
	for _, m := range group.Members {
		if node := view.Node(m.Node); err != nil && !node.Down && view.Intact(m) {
			req.Replica = m.Replica
			a, err = rpc.CallJSON[Account](k.Endpoint, node.Addr, rpc.KindLineage, AccountTimeout, req)
		}
	}
	if err == nil && a.Revision > group.Revision {
		err = errors.New("this node may not have heard of a known loss yet")
	}
	return a, err
}

// last returns the copy's last entry.
func (r *Record) last() cluster.Stamp { return r.Lineage.Stamp(r.End) }

// committed returns the last entry that the copy knows to be committed.
func (r *Record) committed() cluster.Stamp { return r.Lineage.Stamp(min(r.Hard.Commit, r.Reach)) }

// parting returns the index up to which the copy and its group agree.
func (r *Record) parting(a Account) uint64 { return r.Lineage.Common(a.Lineage, min(a.Commit, r.End)) }

// partingFloors returns floors that hold for all the entries of the copy that its group lacks.
func (r *Record) partingFloors(a Account) durable.Floors {
	parting := r.parting(a)
	floors := r.Lineage.FloorsAfter(parting).Max(a.Lineage.FloorsAfter(parting))
	if cp := r.Replica.Checkpoint; cp.Index <= parting {
		floors = floors.Max(cp.Floors)
	}
	return floors
}

// quiet reports whether nothing shows that the group has lost an entry of the copy. The group then holds all that the copy
// knows to be committed, and may have replaced the rest in the ordinary way.
func (r *Record) quiet(group *cluster.Group, a Account) bool {
	replaced := r.hidesReplacement(a)
	concerns := func(loss cluster.KnownLoss) bool {
		if loss.ID == r.ID {
			return !replaced // an earlier release declared that
		}
		return loss.Shown.Index != 0 && r.Lineage.Allows(loss.Shown) && !a.holds(loss.Shown)
	}
	// A rebuilding does not make a loss of entries that an election had already shown to be uncommitted.
	ordinary := group.RebuiltAt == r.Replica.RebuiltAt || a.Lineage.Disowns(r.Lineage, r.parting(a)) || r.neverAnswered(group, a)
	return ordinary && !slices.ContainsFunc(group.Losses, concerns) && (replaced || a.holds(r.committed()))
}

// neverAnswered reports whether the group lacks only entries that their own leader did not answer. A later leader might have, but its
// majority then had the member that the group went on from, unless the rebuilding itself was a loss.
func (r *Record) neverAnswered(group *cluster.Group, a Account) bool {
	return (r.Sound || r.Tail != nil) && r.Unanswered != 0 && r.parting(a)+1 >= r.Unanswered && group.LossChangedAt < group.RebuiltAfter(r.Replica.RebuiltAt)
}

// hidesReplacement reports whether the copy only seems to know that entries are committed which its group lacks. Its replica had
// heard of the leader that replaced them, and damage has taken the records of that. Its commit index is of their replacements.
func (r *Record) hidesReplacement(a Account) bool {
	parting := r.Lineage.Common(a.Lineage, r.Reach)
	replaced, replacing := r.Lineage.UpTo(parting+1).Newest(), a.Lineage.UpTo(parting+1).Newest()
	heard := replaced.Term < replacing.Term && replacing.Term <= r.Hard.Term && r.ReachTerm < replacing.Term
	strange := slices.ContainsFunc(r.Lineage, func(l durable.Leadership) bool {
		return l.First > r.Reach && l.First <= r.Hard.Commit && !l.Hidden() && !a.Lineage.Lists(l.ID)
	})
	return !r.Sound && parting >= r.Replica.Checkpoint.Index && parting < r.committed().Index && heard && !strange && r.Hard.Commit <= a.Commit
}

// outlived reports whether the copy is an old or damaged state of a replica, from before all the leaderships that the group's log
// still lists. Nothing can be compared then, but the replica itself went on from that state, and compared its log with each leader's.
func (r *Record) outlived(group *cluster.Group, a Account) bool {
	return !r.Sound && group.RebuiltAt == r.Replica.RebuiltAt && a.Lineage.Forgot(r.End)
}

// suspect reports whether the group has replaced entries of the copy that may have been committed, and control has yet to
// record that they were salvaged.
func (r *Record) suspect(group *cluster.Group, a Account) bool {
	return !group.HasSettled(r.last()) && !a.Lineage.Allows(r.last()) && !a.Lineage.Disowns(r.Lineage, r.parting(a))
}
