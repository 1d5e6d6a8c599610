package quarantine

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// This file decides what becomes of a copy. It reads no clock, takes no lock and calls no one; release.go acts on it.
//
// These always hold:
//   - A copy goes only if it is Held or an operator has accepted its loss, and never while it is being salvaged.
//   - A copy that is not Held is salvaged at least once before it goes, on any node that can do that.
//   - Only a Lacking copy reports a loss, and it never goes.
//   - A loss that an entry shows is closed only by a copy that is Held, or that the loss itself names.
//   - While its group has a known loss, no copy goes but a tail that has no bearing on it.

// State says whether a copy's group holds the copy's data.
type State int

const (
	// Lacking means that the group may lack acknowledged points of the copy. Control declares that as a known loss.
	Lacking State = iota
	// Quiet means that the group lacks only last entries, and nothing shows that they were committed. By the in-sync rule they were
	// not, unless several disks have gone back at once. They are salvaged or disputed, with no loss declared.
	Quiet
	// Unsettled means that a Quiet copy has been salvaged whole, but a router's last acknowledgment may
	// still name one of its entries. Control has to record the salvage, or that acknowledgment would
	// look like a new loss.
	Unsettled
	// Accepted means that an operator has accepted the loss, and salvage has not finished.
	Accepted
	// WrittenOff means that an operator has accepted the loss of what salvage left over.
	WrittenOff
	// Held means that the group has all that it needs of the copy, in its log or by salvage.
	Held
)

// Case is all that the verdict on a copy depends on.
type Case struct {
	*Record
	Group      *cluster.Group
	Account    Account // from the group's leader, who has heard of no newer Group
	Replicas   int     // how many replicas a data group should have
	DiskFull   bool
	CanSalvage bool // the node is a store
	GivenUp    bool // an operator has had groups rebuilt without this node
	Doubts     bool // the cluster has cluster.FormatDoubts
	Salvaging  Salvaging
}

// Verdict is what to report of a copy, and to do with it.
type Verdict struct {
	State   State
	Loss    cluster.KnownLoss  // for control to declare, if the copy is Lacking
	Settled cluster.Settlement // for control to record, if it is Unsettled
	Closes  []uint64           // the known losses that it ends, or brings nearer to that
	Salvage bool               // a salvage must be started now
	MayGo   bool
}

// Review returns the verdict on a copy, and the state of its salvage once the verdict has been carried out.
func Review(c Case) (Verdict, Salvaging) {
	s, quiet := &c.Salvaging, c.quiet(c.Group, c.Account)
	// A salvage no longer counts if the group has been rebuilt since, or if it took only a tail and a loss has come to light.
	if s.state != beingSalvaged && (s.into != c.Group.RebuiltAt || s.quiet && !quiet) {
		*s = Salvaging{into: c.Group.RebuiltAt}
	}
	// A quiet salvage cannot tell a line that was refused from one that has met another value since. A replay of the copy's own state can.
	if s.state == salvaged && s.quiet && s.leftover.Until != 0 && c.mayBeAcknowledged() {
		*s = Salvaging{into: s.into, secondLook: true}
	}
	inLog := c.inLog(quiet)
	// A thorough salvage has disputed what it could, so what it leaves over is a loss.
	if s.state == salvaged && !s.quiet && s.leftover.Until != 0 {
		quiet = false
	}
	v := Verdict{State: Held}
	if !inLog {
		v.State = c.state(quiet)
	}
	if v.Salvage = v.State != Held && c.salvageDue(); v.Salvage {
		s.state, s.quiet = beingSalvaged, quiet && !s.secondLook
	}
	switch v.State {
	case Lacking:
		if v.Loss = c.loss(); s.state == salvaged && c.declares(v.Loss) {
			// Its own loss stands for all that salvage could not add, so a rebuilding need not wait for this copy.
			v.Closes = c.closes(false)
		}
	case Quiet:
	case Unsettled:
		v.Settled = cluster.Settlement{Stamp: c.last(), After: c.parting(c.Account)}
	case Accepted, WrittenOff, Held:
		if v.State != Accepted {
			v.Closes = c.closes(v.State == Held)
		}
		idleTail := c.Tail != nil && quiet && len(v.Closes) == 0
		v.MayGo = s.state != beingSalvaged && (idleTail || c.needless())
	}
	return v, *s
}

// mayBeAcknowledged reports whether nothing rules out that a Quiet copy's last entries were acknowledged. One with a hole is left
// alone, since a replay past that might store a line that was refused.
func (c *Case) mayBeAcknowledged() bool {
	return c.Doubts && c.Reach == c.End && c.suspect(c.Group, c.Account) && !c.neverAnswered(c.Group, c.Account)
}

// inLog reports whether the group needs no salvage to have all that it needs of the copy.
func (c *Case) inLog(quiet bool) bool {
	if c.Replica.RebuiltAt < c.Group.EmptyAt || c.outlived(c.Group, c.Account) {
		return true
	}
	// Every node has the view, so control can miss nothing of a copy but the archive of schemes. A
	// checkpoint with only one file has no archive.
	return c.Account.holds(c.last()) || c.Group.ID == cluster.ControlGroup && (quiet || len(c.Replica.Checkpoint.Files) <= 1)
}

// state returns the state of a copy that has entries which its group's log lacks.
func (c *Case) state(quiet bool) State {
	s := &c.Salvaging
	if s.state != salvaged {
		switch {
		case c.accepted():
			return Accepted
		case quiet || c.unconfirmed() && !s.failed:
			return Quiet
		}
		return Lacking
	}
	// Even a loss that is salvaged at once has to be declared, or a router that cites one of its entries would show a new one.
	declared := c.accepted() || slices.ContainsFunc(c.Group.Losses, func(loss cluster.KnownLoss) bool { return loss.ID == c.ID })
	whole := s.leftover.Until == 0 && s.reach >= c.End
	switch {
	case whole && declared:
		return Held
	case whole && quiet && s.secondLook:
		return Held // Disputed entries are not settled, so a router that cites one still proves its loss.
	case whole && quiet && c.suspect(c.Group, c.Account):
		return Unsettled
	case whole && c.unconfirmed() && !c.Group.HasSettled(c.last()):
		return Unsettled
	case quiet || whole && c.unconfirmed():
		return Held
	case c.accepted():
		return WrittenOff
	}
	return Lacking
}

// unconfirmed reports whether the copy's group was rebuilt from another and with no known loss, and nothing shows that its last
// entries were committed. It is salvaged in full, and a loss is declared only if the first attempt leaves something over.
func (c *Case) unconfirmed() bool {
	// Each of two replicas has every committed entry, so control rebuilds their group from one with no operator and no known loss.
	without := c.Replicas == 2 || c.GivenUp && (c.Sound || c.Tail != nil)
	// Control has weighed the copies of the nodes that it did not give up.
	without = without || !c.GivenUp && c.Group.LossChangedAt < c.Group.RebuiltAt
	rebuilt := without && c.Group.ID != cluster.ControlGroup && c.Group.RebuiltAt != c.Replica.RebuiltAt
	return rebuilt && c.CanSalvage && len(c.Group.Losses) == 0 && c.Account.holds(c.committed())
}

func (c *Case) accepted() bool { return slices.Contains(c.Group.Closed, c.ID) }

// salvageDue reports whether a salvage should start, given that the copy is not Held.
func (c *Case) salvageDue() bool {
	if !c.CanSalvage || c.Group.ID == cluster.ControlGroup {
		return false
	}
	// A failed salvage is retried until the loss is accepted. It is retried even then while the group
	// has another known loss, which may need this copy, or if its points merely had to wait.
	final := c.accepted() && len(c.Group.Losses) == 0 && !c.Salvaging.putOff
	return c.Salvaging.state == notSalvaged || c.Salvaging.state == salvageFailed && !final
}

// loss returns the time in which the group may lack points of the copy. It has no end until salvage has shown one.
func (c *Case) loss() cluster.KnownLoss {
	s, loss := &c.Salvaging, cluster.KnownLoss{ID: c.ID, From: c.partingFloors(c.Account).Final, Shown: c.last()}
	if c.Doubts {
		loss.Proven, loss.MayHoldRefused = !c.Account.holds(c.committed()), c.Reach < c.End
	}
	switch {
	case s.state != salvaged || s.leftover.Until == 0:
	case s.reach >= c.End:
		loss.From, loss.Until = s.leftover.From, s.leftover.Until
	default: // the entries of a hole may have had points of any time that was not final
		loss.From = min(loss.From, s.leftover.From)
	}
	return loss
}

// declares reports whether the group's record has the copy's loss, with its bounds if it has an end.
func (c *Case) declares(own cluster.KnownLoss) bool {
	return slices.ContainsFunc(c.Group.Losses, func(loss cluster.KnownLoss) bool {
		return loss.ID == own.ID && (own.Until == 0 || loss.From == own.From && loss.Until == own.Until)
	})
}

// closes returns the known losses that the copy closes, or counts toward. A loss that an entry
// shows needs the copy to be held, since two copies with leftovers would otherwise close each
// other's losses.
func (c *Case) closes(held bool) (ids []uint64) {
	self := &cluster.AsideReport{ID: c.ID, Replica: c.Replica.ID, Sound: c.Sound}
	for _, loss := range c.Group.Losses {
		shown := loss.Shown.Index != 0 && loss.Shown.Index <= c.End && c.Lineage.Allows(loss.Shown)
		named := c.Whole && slices.Contains(loss.GivenUp, c.Replica.ID) || loss.Awaited(self) >= 0
		if named || held && (loss.ID == c.ID || shown) {
			ids = append(ids, loss.ID)
		}
	}
	return ids
}

// needless reports whether the group no longer needs the copy. The group needs it while it has a
// known loss or still names the replica. It also needs it until it is back at full strength, unless
// the copy takes the disk space that the repair needs.
func (c *Case) needless() bool {
	group, voters := c.Group, c.Account.Voters
	named := slices.ContainsFunc(group.Staying(), func(m cluster.Member) bool { return m.Replica == c.Replica.ID })
	strong := voters >= len(group.Members) && (group.ID == cluster.ControlGroup || voters >= c.Replicas)
	return len(group.Losses) == 0 && !named && (strong || c.DiskFull && voters > 1)
}
