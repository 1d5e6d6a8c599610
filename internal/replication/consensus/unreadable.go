package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Peers mend a file that cannot be read. This file deals with more: a whole folder, all its files, or a whole segment of the log. If the
// groups do without what is unreadable, the node moves it out of the way and copies it again. Failing that it says that its disk
// fails, or does not start, and control replaces it like a dead one.

const (
	// unreadablePatience is how long the node waits for a read error to go away by itself.
	unreadablePatience = 5 * time.Second
	// The folders are checked once in folderPause, and once in retryPause while one fails.
	folderPause = 5 * time.Second
)

// leaveUnreadableLog tries for a while to open a log that the device refuses, and then starts a new one if the node's groups allow it.
// It does the same for the folder of all replicas, which then copy their files again.
func (h *Host) leaveUnreadableLog(err error) error {
	for patience := sched.After(h.Runtime, unreadablePatience); patience.Left() > 0; {
		sched.Sleep(h.Runtime, time.Second)
		if err = h.readOrKeepLog(); !disk.Unreadable(err) {
			return err
		}
	}
	view, dir := h.NewestView(), durable.LogDir
	if _, err := durable.Groups(h.FS); disk.Unreadable(err) {
		dir = durable.GroupsDir
	}
	if refusal := h.Quarantine.MoveUnreadable(dir, view, h.Name, view.GroupsOf(h.Name)); refusal != nil {
		return fmt.Errorf("%w; the node cannot start without its folder %s, since %w", err, dir, refusal)
	}
	return h.recoverLog()
}

// folderWatch checks that the replicas' folders can be read. Only its own task uses it, apart from problems.
type folderWatch struct {
	host    *Host
	since   map[timeline.GroupID]time.Duration // when each folder that fails first did
	litter  bool                               // there are folders for quarantine.Keeper.RemoveUnreadable
	problem atomic.Pointer[cluster.Problem]
}

func (w *folderWatch) run() {
	h := w.host
	w.since, w.litter = map[timeline.GroupID]time.Duration{}, len(h.Quarantine.Unreadable()) > 0
	for pause := folderPause; ; {
		sched.Sleep(h.Runtime, pause)
		groups := slices.Collect(maps.Keys(w.since)) // A failure outlasts its replica, or the store would be given the next one.
		for _, r := range h.Replicas() {
			groups = append(groups, r.Group)
		}
		slices.Sort(groups)
		var problem *cluster.Problem
		for _, group := range slices.Compact(groups) {
			problem = cmp.Or(w.check(group), problem)
		}
		w.problem.Store(problem)
		if pause = retryPause; len(w.since) == 0 {
			pause, w.litter = folderPause, w.litter && (!w.whole() || !h.Quarantine.RemoveUnreadable(h.Name))
		}
	}
}

// check mends a group's folder if it has to and can. It returns the problem that remains, or nil.
func (w *folderWatch) check(group timeline.GroupID) *cluster.Problem {
	h, dir, now := w.host, durable.GroupDir(group), w.host.Runtime.Elapsed()
	r := h.Replica(group)
	_, err := h.FS.List(dir)
	listed := !disk.Unreadable(err)
	if _, failed := w.since[group]; listed && (r == nil || !r.Files.readsNothing()) && (!failed || w.readsBack()) {
		delete(w.since, group)
		return nil
	}
	if w.since[group] = cmp.Or(w.since[group], now); now-w.since[group] < unreadablePatience {
		return nil
	}
	if !listed && r != nil && w.replace(r, err) {
		delete(w.since, group)
		return nil
	}
	return new(cluster.Problemf(cluster.DiskFailing, "Node %s cannot read its folder %s, and counts as away until it can. Mend or replace its disk.", h.Name, dir))
}

// replace gives a replica an empty folder, which it then fills from its peers. It reports whether it could.
func (w *folderWatch) replace(r *Replica, cause error) bool {
	h := w.host
	r.Files.Damage(&disk.CorruptError{Path: path.Join(r.dir, durable.StateLabel), Reason: "its folder cannot be read", Cause: cause})
	sched.Sleep(h.Runtime, retryPause) // in which its machine closes
	group := h.group(r.Group)
	return group != nil && r.Machine() == nil && h.Quarantine.MoveUnreadable(r.dir, h.view.Load(), h.Name, []cluster.Group{*group}) == nil
}

// readsBack reports whether the disk gives back a new file.
func (w *folderWatch) readsBack() bool {
	fs := w.host.FS
	name, err := durable.WriteSealed(fs, ".", "probe", []byte{0})
	return err == nil && errors.Join(disk.ReadSealed(fs, name, io.Discard), fs.Remove(name)) == nil
}

// whole reports whether the node has a current replica of each of its groups.
func (w *folderWatch) whole() bool {
	h := w.host
	return !slices.ContainsFunc(h.view.Load().GroupsOf(h.Name), func(g cluster.Group) bool {
		r := h.Replica(g.ID)
		return r == nil || r.Machine() == nil || !r.Report().CaughtUp
	})
}

func (w *folderWatch) problems() []cluster.Problem {
	if problem := w.problem.Load(); problem != nil {
		return []cluster.Problem{*problem}
	}
	return nil
}
