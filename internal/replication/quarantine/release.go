package quarantine

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A copy goes only once its group is known to hold all that it does, or an operator has accepted the loss of the
// rest. Until then the node holds it against the group's leader again and again. It salvages any surplus, and
// reports it to control, which declares a gap until that is done.

const (
	reviewPause = 500 * time.Millisecond
	// AccountTimeout is how long a leader may take to confirm that it leads.
	AccountTimeout = time.Second
	// A file that salvage could not read is tried once in so many reviews, and before its copy goes.
	rereadReviews = 60
)

// verdict is what the last review of a copy found.
type verdict struct {
	surplus cluster.Gap
	settled cluster.Settlement
	closes  []uint64
}

// AccountRequest asks a group's leader for its Account.
type AccountRequest struct {
	Group   timeline.GroupID
	Replica uint64 // the member that is asked, so that no replica from before a rebuilding answers
}

// Account is a confirmed leader's word on its log.
type Account struct {
	Lineage durable.Lineage
	Commit  uint64
	Floor   int64
	Voters  int // those that keep up
	// Revision is that of the group's record, as far as the leader has heard.
	Revision uint64
}

func (a Account) holds(s cluster.Stamp) bool { return s.Index <= a.Commit && a.Lineage.Allows(s) }

// askAccount tries the members of a group until one answers as its leader.
func (k *Keeper) askAccount(view *cluster.View, group *cluster.Group) (a Account, err error) {
	err = errors.New("no member of the group is up")
	for _, m := range group.Members {
		if node := view.Node(m.Node); err != nil && !node.Down && view.Intact(m) {
			a, err = rpc.CallJSON[Account](k.Endpoint, node.Addr, rpc.KindLineage, AccountTimeout, AccountRequest{group.ID, m.Replica})
		}
	}
	if err == nil && a.Revision > group.Revision {
		err = errors.New("this node may not have heard of a gap yet")
	}
	return a, err
}

// last returns the copy's last entry.
func (c *Record) last() cluster.Stamp { return c.Lineage.Stamp(c.End) }

// unremarkable reports whether nothing shows that the group has lost an entry of the copy. It holds all that the copy
// knows to be committed, and may have replaced the rest in the ordinary way.
func (c *Record) unremarkable(group *cluster.Group, a Account) bool {
	concerns := func(gap cluster.Gap) bool {
		return gap.ID == c.ID || gap.Shown.Index != 0 && c.Lineage.Allows(gap.Shown) && !a.holds(gap.Shown)
	}
	return group.RebuiltAt == c.Replica.RebuiltAt && !slices.ContainsFunc(group.Gaps, concerns) && a.holds(c.Lineage.Stamp(min(c.Hard.Commit, c.Reach)))
}

// suspect reports whether the group has replaced entries of the copy that may have been committed, and control has yet to settle them.
func (c *Copy) suspect(a Account) bool {
	return !c.keeper.group(c.Replica.Group).HasSettled(c.last()) &&
		!a.Lineage.Allows(c.last()) && !a.Lineage.Disowns(c.Lineage, c.parting(a))
}

// Superfluous reports whether a stopped replica that its group no longer names can go with no copy kept.
func (k *Keeper) Superfluous(record Record, view *cluster.View) bool {
	group := k.group(record.Replica.Group)
	if group == nil || len(group.Gaps) > 0 || group.RebuiltAt != record.Replica.RebuiltAt {
		return false
	}
	a, err := k.askAccount(view, group)
	return err == nil && record.unremarkable(group, a) && (group.ID == cluster.ControlGroup || a.Lineage.Allows(record.last()))
}

// Run reviews the copies for as long as the node runs.
func (k *Keeper) Run() {
	for round := 1; ; round++ {
		for len(k.copies()) == 0 {
			k.copyKept.Wait(sched.Forever)
		}
		sched.Sleep(k.Runtime, reviewPause)
		for _, c := range k.copies() {
			view := k.View()
			if int(c.Replica.Group) >= len(view.Groups) {
				continue
			}
			group := &view.Groups[c.Replica.Group]
			mayGo := c.review(view, group)
			if !mayGo && round%rereadReviews != 0 {
				continue
			}
			if kept, again := c.keepRest(group), c.reread(); mayGo && kept && !again {
				k.release(c)
			}
		}
	}
}

// review holds the copy against its group, and reports whether it may go.
func (c *Copy) review(view *cluster.View, group *cluster.Group) bool {
	a, err := c.keeper.askAccount(view, group)
	if err != nil {
		return false
	}
	quiet, control := c.unremarkable(group, a), group.ID == cluster.ControlGroup
	// Every node has the view, so of control's copy only an archive of schemes can be missed.
	held := a.holds(c.last()) || control && (quiet || len(c.Replica.Checkpoint.Files) <= 1)
	c.mu.Lock()
	defer c.mu.Unlock()
	s, accepted := &c.salvaging, slices.Contains(group.Closed, c.ID)
	if (s.into != group.RebuiltAt || s.quiet && !quiet) && s.state != beingSalvaged {
		*s = salvaging{into: group.RebuiltAt}
	}
	// Even a surplus that is salvaged at once has to be declared, or a router's echo of it would pass for a new loss.
	declared := accepted || slices.ContainsFunc(group.Gaps, func(gap cluster.Gap) bool { return gap.ID == c.ID })
	whole := s.state == salvaged && s.leftover.Until == 0 && s.reach >= c.End
	// What is left of a thorough salvage may have been acknowledged, though nothing else shows it.
	quiet = quiet && (s.state != salvaged || s.quiet || s.leftover.Until == 0)
	// Control has to hear of a tail that a router may echo, but that needs no gap.
	unsettled := quiet && whole && c.suspect(a)
	held = held || whole && declared || quiet && s.state == salvaged && !unsettled
	// Another copy may have closed this one's gap, while that of a rebuilding still needs both. And points that only wait are no loss to accept.
	again := s.state == salvageFailed && (!accepted || len(group.Gaps) > 0 || s.putOff)
	if !held && !control && c.keeper.Salvage != nil && (s.state == notSalvaged || again) {
		s.state, s.quiet = beingSalvaged, quiet
		c.keeper.Runtime.Go(func() { c.salvage(a, quiet) })
	}
	c.verdict = verdict{}
	switch {
	case held || accepted && s.state == salvaged:
		c.closes = c.closable(group, held)
	case unsettled:
		c.settled = cluster.Settlement{Stamp: c.last(), After: c.parting(a)}
	case accepted || quiet:
	default:
		c.verdict = c.surplusVerdict(group, a)
	}
	return (held || accepted) && s.state != beingSalvaged && (c.Tail != nil && quiet && len(c.closes) == 0 || c.needless(view, group, a))
}

// surplusVerdict is for a copy that its group does not hold. Once its own gap stands for all that salvage could not add, the
// copy counts as heard from, for the gap of a rebuilding.
func (c *Copy) surplusVerdict(group *cluster.Group, a Account) verdict {
	s, own := c.salvaging, cluster.Gap{ID: c.ID, From: c.partingFloors(a).Final, Shown: c.last()}
	switch {
	case s.state != salvaged || s.leftover.Until == 0:
	case s.reach >= c.End:
		own.From, own.Until = s.leftover.From, s.leftover.Until
	default: // the entries of a hole may have had points of any time that was not final
		own.From = min(own.From, s.leftover.From)
	}
	v := verdict{surplus: own}
	if s.state == salvaged && slices.ContainsFunc(group.Gaps, func(gap cluster.Gap) bool {
		return gap.ID == c.ID && (own.Until == 0 || gap.From == own.From && gap.Until == own.Until)
	}) {
		v.closes = c.closable(group, false)
	}
	return v
}

// parting returns the index up to which the copy and its group agree.
func (c *Copy) parting(a Account) uint64 { return c.Lineage.Common(a.Lineage, min(a.Commit, c.End)) }

// partingFloors returns floors that hold for all the entries of the copy that its group lacks.
func (c *Copy) partingFloors(a Account) durable.Floors {
	parting := c.parting(a)
	floors := c.Lineage.FloorsAfter(parting).Max(a.Lineage.FloorsAfter(parting))
	if cp := c.Replica.Checkpoint; cp.Index <= parting {
		floors = floors.Max(cp.Floors)
	}
	return floors
}

// closable returns the gaps that the copy fills, or brings nearer to that. A gap that an entry shows needs the group
// to hold all of the copy's history, with no hole, since two copies with a leftover would otherwise close each other's.
func (c *Copy) closable(group *cluster.Group, held bool) (ids []uint64) {
	for _, gap := range group.Gaps {
		shown := gap.Shown.Index != 0 && gap.Shown.Index <= c.End && c.Lineage.Allows(gap.Shown)
		if held && (gap.ID == c.ID || shown) || c.Whole && slices.Contains(gap.GivenUp, c.Replica.ID) || c.awaitedBy(gap) {
			ids = append(ids, gap.ID)
		}
	}
	return ids
}

func (c *Copy) awaitedBy(gap cluster.Gap) bool { return gap.Awaited(c.report()) >= 0 }

// needless reports whether a group that holds all of a copy has no more use for it. It has while it has a gap, and
// until it is back at full strength, unless the copy stands in the way of that.
func (c *Copy) needless(view *cluster.View, group *cluster.Group, a Account) bool {
	strong := a.Voters >= len(group.Members) && (group.ID == cluster.ControlGroup || a.Voters >= view.Settings.Replicas)
	return len(group.Gaps) == 0 && !slices.ContainsFunc(group.Staying(), func(m cluster.Member) bool { return m.Replica == c.Replica.ID }) && (strong || c.keeper.Full() && a.Voters > 1)
}

// release removes a copy. Its folder is renamed first, so that a crash leaves no part of one.
func (k *Keeper) release(c *Copy) {
	doomed := path.Join(asideDir, durable.StrayPrefix+path.Base(c.dir))
	k.Roster.Acquire(1, sched.Forever)
	err := k.FS.Rename(c.dir, doomed)
	if err == nil {
		err = k.FS.SyncDir(asideDir)
		k.aside.Store(new(slices.DeleteFunc(slices.Clone(k.copies()), func(other *Copy) bool { return other == c })))
	}
	k.Roster.Release(1)
	if err != nil {
		k.Log.Warn("cannot remove a copy that was set aside", "folder", c.dir, "error", err)
		return
	}
	k.Log.Info("removing a copy that was set aside", "group", c.Replica.Group, "folder", c.dir)
	k.removeGently(doomed)
}

// removeGently leaves what it cannot remove to the next boot.
func (k *Keeper) removeGently(dir string) {
	for _, folder := range []string{path.Join(dir, durable.LogDir), dir} {
		names, _ := k.FS.List(folder)
		for _, name := range names {
			_ = disk.RemoveGently(k.Runtime, k.FS, path.Join(folder, name))
		}
		_ = k.FS.Remove(folder)
	}
}
