package quarantine

import (
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// This file reviews the copies again and again, and acts on the verdicts.

const (
	reviewPause = 500 * time.Millisecond
	// A file that salvage could not read is tried once in so many reviews, and before its copy goes.
	rereadReviews = 60
)

// Superfluous reports whether a stopped replica that its group no longer names can go with no copy kept.
func (k *Keeper) Superfluous(record Record, view *cluster.View) bool {
	group := k.group(record.Replica.Group)
	if group == nil || len(group.Losses) > 0 || group.RebuiltAt != record.Replica.RebuiltAt {
		return false
	}
	a, err := k.askAccount(view, group, &record)
	return err == nil && record.quiet(group, a) && (group.ID == cluster.ControlGroup || a.Lineage.Allows(record.last()))
}

// AccountedFor reports whether each of the node's copies of a group has been compared with the log of a leadership, and all that
// the log lacks has been salvaged or declared.
func (k *Keeper) AccountedFor(group *cluster.Group, leadership uint64) bool {
	return !slices.ContainsFunc(k.copies(), func(c *Copy) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		undeclared := c.verdict.State == Quiet || c.verdict.State == Lacking && !group.Knows(c.ID)
		return c.Replica.Group == group.ID && (c.judgedBy != leadership || undeclared)
	})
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

// review compares the copy with its group's leader, starts a salvage if one is due, and reports whether the copy may go.
func (c *Copy) review(view *cluster.View, group *cluster.Group) bool {
	k := c.keeper
	a, err := k.askAccount(view, group, &c.Record)
	if err != nil {
		return false
	}
	record := c.Record
	record.Lineage = record.Lineage.Reveal(a.Lineage)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.verdict, c.salvaging = Review(Case{
		Record: &record, Group: group, Account: a, Replicas: view.Settings.Replicas,
		Doubts:   view.Format >= cluster.FormatDoubts,
		DiskFull: k.Full(), CanSalvage: k.Salvage != nil, Salvaging: c.salvaging,
		GivenUp: slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.GivenUp != 0 && n.GivenUp == c.Disk }),
	})
	c.judgedBy = a.Lineage.Newest().ID
	if how := c.salvaging; c.verdict.Salvage {
		k.Runtime.Go(func() { c.salvage(a, how) })
	}
	return c.verdict.MayGo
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
