package cluster

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Report is what each node tells the control leader, about once a second. Control keeps it only in memory.
type Report struct {
	Identity
	Position      Position
	Hash          uint64 // of its timeline
	Horizon       int64  // control's horizon, as the node's view has it
	Mark          Mark
	Clock         int64 // its wall clock
	Reckoned      int64 // cluster time, counted on from the last that it heard; 0 until it has seen control at work
	Usage         Usage
	Ready         bool   // it can do the job of each of its roles
	Pledge        Pledge // a store's standing pledge, without its fences
	PointsApplied int64
	Silent        []string // the addresses of the stores that answered none of its writes, while others did
	Lines         Lines    // set only by a router
	Replicas      []ReplicaReport
	Problems      []Problem // for the cluster's status
	Aside         []AsideReport
	Uptime        time.Duration // of its process
	// NotedScheme is the newest scheme that the cold store knew of when the node started, or 0. Only a store with the control role asks.
	NotedScheme timeline.Version
	// Forgetful is set by a store that leads a group of which the cold store shows a later history.
	Forgetful bool
	// Unchecked is set by a store until all who may have seen its disk get further have said that they have not. RanOld is the last
	// identity under which its disk had run before it was exposed as an old copy, or 0. OldBoots has the Nonce of each boot in which
	// it may have been one.
	Unchecked bool
	RanOld    uint64
	OldBoots  []uint64
}

// AsideReport describes a copy of a replica that the node has set aside.
type AsideReport struct {
	ID      uint64
	Group   timeline.GroupID
	Replica uint64
	Disk    uint64 // the identity that the node's disk had then
	Reason  string
	// Sound is set unless the copy is known to have lost or forgotten entries, and Whole if it also voted.
	Sound, Whole                bool
	LastTerm, LastIndex, Commit uint64
	Leadership                  uint64 `json:"Reign"` // the id of the leadership that made the entry at LastIndex
	// HoleEnd is set if the copy would be whole but for a hole: entries above LastIndex and up to HoleEnd.
	// It has that leadership's entries after the hole up to End, which is at most HoleEnd if the lead moved within the hole.
	HoleEnd, End uint64
	// Floor and Final are as in a ReplicaReport, at the copy's checkpoint.
	Floor, Final int64
	// Surplus is the known loss that the copy shows in its group, with the copy's ID. Its ID is 0 if
	// none is known.
	Surplus KnownLoss
	// Settled is set in place of Surplus if salvage has left nothing missing of the copy's last entries, which the group has replaced.
	Settled Settlement `json:",omitzero"`
	// Closes holds the ids of the known losses that salvage has filled from the
	// copy.
	Closes []uint64
}

// Differs reports whether the copy is known to have entries that its group's log lacks.
func (a *AsideReport) Differs() bool { return a.Surplus.ID != 0 || a.Settled.Index != 0 }

// Mark identifies a disk, its current boot and the position of its log. Peers remember it, so that they can detect an
// old copy of the disk.
type Mark struct {
	Disk   uint64
	Boot   uint64 // how often a node has started on the disk
	Nonce  uint64 // drawn at random for each boot
	Synced uint64 // the position of its write-ahead log
}

// Usage is how much of its machine a node takes.
type Usage struct {
	CPU                      float64 // how busy its cores were, with any work, since the last report
	Background               float64 // the part of CPU that went to work which gives way to live writes
	Stolen                   float64 // the part of CPU that a hypervisor gave to other guests
	Meters                   float64 // how full a store's table of meters is; at 1, new meters only trickle in
	Work                     Work    `json:"-"`
	MemoryBytes, MemoryLimit int64
	DiskFree, DiskTotal      int64
}

// ReplicaReport describes one replica on the reporting node.
type ReplicaReport struct {
	Group               timeline.GroupID
	Replica             uint64
	CaughtUp            bool   // it votes, knows its leader, and has applied nearly all that is committed
	LastTerm, LastIndex uint64 // the end of its log
	Commit              uint64
	Votes               bool
	Voters, Learners    []uint64 // as far as it knows, unless it is CaughtUp
	Outgoing            []uint64 // likewise the former voters, while an exchange needs most of them too
	Leadership          uint64   `json:"Reign"` // the id of the leadership that made its last entry, unless it is CaughtUp
	Floor               int64    // its open window takes no point below this
	Final               int64    // it holds every point that its group ever stores below this
	Meters              int64
	HotBytes            int64
	NoRoom              bool // its disk has no room for what it needs to catch up, or to be mended
	Loans               Loans
	// Awaits are the voters whose silence stops this replica, since nothing else can prove that it holds all that is committed.
	Awaits []uint64
	// The rest is set by the group's leader alone, once it has committed an entry in its term.
	Leads bool
	Term  uint64
	Conf  []uint64 // voters and learners
	// Witnessed is set once the group's log has the view's witnesses, and a record that names all voters is stored.
	Witnessed bool
	// Benched is set in its place if the record lacks only voters that are caught up, but often fall late.
	Benched bool
	// Witnesses are those in the group's log. Control may have chosen others since the node's view.
	Witnesses []string
	// ConfRevision is the revision of the group's record that Conf was last changed for.
	ConfRevision uint64
	Tally        uint64 // the points that the group has ever stored
	Load         *Load
	Bucket       BucketState
	// Lacks is a loss that control has yet to declare, such as one that a router's last acknowledgment shows. Its ID is 0 if
	// there is none.
	Lacks     KnownLoss
	Reclaimed []Reclaimed
	// Disproves is the id of a known loss whose entries the leader holds after all, since the group was
	// rebuilt from their history; or 0.
	Disproves uint64
}

// Load is the traffic that was offered to a group's leader in some period, refused points included.
type Load struct {
	Period time.Duration
	// Applying is how much of it the group's one task spent on applying points. That bounds a group, however many cores its store has.
	Applying time.Duration
	Points   map[timeline.PartitionID]int64
	// Samples are the ids of up to MaxSamples of those points, each point as likely as any other.
	Samples []string
}

const (
	// MaxSamples bounds Load.Samples.
	MaxSamples = 256
	// sampleBudget is how many ids the groups send between them in one round of reports, unless that leaves each
	// with fewer than minSamples.
	sampleBudget = 32 << 10
	minSamples   = 48
)

// Thin cuts the samples down to one group's share of sampleBudget, given the number of groups.
func (l *Load) Thin(groups int) {
	kept := min(len(l.Samples), max(sampleBudget/max(groups, 1), minSamples))
	for i := range kept {
		l.Samples[i] = l.Samples[i*len(l.Samples)/kept]
	}
	l.Samples = l.Samples[:kept]
}
