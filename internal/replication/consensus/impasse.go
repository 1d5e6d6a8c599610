package consensus

import (
	"io"
	"math"
	"path"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Replicas mend each other's files. A group is at an impasse when each replica has a damaged file that no other can give, so
// that all would wait for ever. They are then set aside as copies that no group can go on from. Control starts the group again
// empty, and salvage gives it all that can still be read.

const (
	impassePause = time.Second
	// impasseChecks in a row must agree, since a file may yet read back.
	impasseChecks = 3
	// Salvaged points take up to salvageGrowth times the room of their files, while they are in the log too and are being merged.
	salvageGrowth = 4
)

// inventory lists the files of a replica's checkpoint by their health, or says that the replica is gone.
type inventory struct {
	Sound, Damaged []string
	Committed      uint64 // the last entry that it knows to be committed, and has logged
	Gone           bool   // it has been set aside, or its disk is lost
	GaveUp         bool   // it is Gone because it was at an impasse
}

func (h *Host) serveInventory(_ string, req quarantine.AccountRequest) (inventory, error) {
	r := h.Replica(req.Group)
	if r == nil || r.ID != req.Replica {
		group, m := h.group(req.Group), h.member(req.Group)
		setAside := h.Quarantine.HasReplica(req.Replica)
		emptied := !setAside && group != nil && h.Disk() != 0 && (m == nil || m.Replica != req.Replica)
		return inventory{Gone: setAside || emptied, GaveUp: h.Quarantine.HasUnusable(req.Replica)}, nil
	}
	if r.Files.readsNothing() {
		return inventory{}, rpc.Errorf(rpc.Unavailable, "the disk of %s fails as a whole, and its files may be sound", h.Name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	damaged := r.Files.folder.Damaged()
	sound := slices.DeleteFunc(slices.Clone(r.note.Checkpoint.Files), func(name string) bool { return slices.Contains(damaged, name) })
	return inventory{Sound: sound, Damaged: damaged, Committed: r.committed}, nil
}

func (f *Files) askInventory(addr string, replica uint64) (inventory, error) {
	return rpc.CallJSON[inventory](f.r.host.Endpoint, addr, rpc.KindInventory, quarantine.AccountTimeout, quarantine.AccountRequest{Group: f.r.Group, Replica: replica})
}

// heldElsewhere reports whether a majority of the voters, or else all the others that are not gone, have undamaged files and
// have committed more than this replica. One bad disk then cannot make its own files the last copy.
func (f *Files) heldElsewhere(members durable.Membership) bool {
	r := f.r
	var committed uint64
	r.locked(func() { committed = r.committed })
	holders, all := map[uint64]bool{}, true
	for _, id := range members.Voting() {
		if id != r.ID {
			held, err := f.askInventory(r.host.addressOf(r.Group, id), id)
			holders[id] = err == nil && len(held.Damaged) == 0 && held.Committed > committed
			all = all && (holders[id] || held.Gone)
		}
	}
	holds := func(id uint64) bool { return holders[id] }
	return members.Majority(holds) || all && slices.ContainsFunc(members.Voting(), holds)
}

// readsNothing reports whether the device refuses the first byte of each of the checkpoint's files.
func (f *Files) readsNothing() bool {
	names := f.live()
	return len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
		file, err := f.r.host.FS.Open(path.Join(f.r.dir, name))
		if err == nil {
			_, err = file.ReadAt(make([]byte, 1), 0)
			_ = file.Close()
		}
		return !disk.Unreadable(err)
	})
}

func (h *Host) impasseLoop() {
	for agreed := map[*Replica]int{}; ; sched.Sleep(h.Runtime, impassePause) {
		next := map[*Replica]int{}
		for _, r := range h.Replicas() {
			if r.Files.atImpasse() {
				next[r] = agreed[r] + 1
			}
			if next[r] == impasseChecks {
				r.Files.giveUp()
			}
		}
		agreed = next
	}
}

func (f *Files) giveUp() {
	f.r.standAside(quarantine.Doubt{Reason: "no replica has a sound copy of one of its files", Sound: true, Unusable: true})
}

// NoCopy tells a lone voter that no peer and no bucket has a copy of a damaged file. inTheWay says that the file keeps
// other points from being sealed, going cold or moving.
//
// If the group is to have more members, they could never copy that file, so the replica is set aside as at an impasse.
// If the group is to have only this member, the replica keeps running with the damaged file unless inTheWay is set.
func (f *Files) NoCopy(name string, inTheWay bool) {
	r := f.r
	view, group := r.host.view.Load(), r.host.group(r.Group)
	// Control starts the group again only while it hears from all its members.
	if group == nil || slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return view.Node(m.Node).Down || !view.Intact(m) }) {
		return
	}
	if inTheWay = inTheWay && f.canStartAgain(view, group, name); !inTheWay && len(group.Staying()) < 2 {
		return
	}
	switch err := disk.ReadSealed(r.host.FS, path.Join(r.dir, name), io.Discard); {
	case err == nil:
		f.clear(name)
	case durable.IsDamage(err) && (!disk.Unreadable(err) || inTheWay && !f.readsNothing()) && r.Alone():
		f.giveUp()
	}
}

// canStartAgain reports whether the store on which control would start the group has room for all that salvage will give it.
func (f *Files) canStartAgain(view *cluster.View, group *cluster.Group, without string) bool {
	r := f.r
	if view.Leaves(group, r.host.Name) {
		return len(group.Members) > 1 // its successor was given the room
	}
	// Other damaged replicas may start again too, and those that have done so are copies. Replicas are counted before copies, so
	// that one which is set aside meanwhile is not missed.
	h, files := r.host, int64(0)
	for _, other := range h.Replicas() {
		if other.Files.folder.HasDamage() {
			files += durable.SizeOf(h.FS, other.dir, other.Files.live())
		}
	}
	files += h.Quarantine.Bytes()
	wait := roomWait{without, salvageGrowth * files}
	if h.fits(int(wait.bytes), wholeReserve, math.MaxInt64) {
		wait = roomWait{}
	}
	r.locked(func() { f.roomWait = wait })
	return wait == roomWait{}
}

// roomWait names a damaged file, and the bytes of free space that its group needs to start again without it.
type roomWait struct {
	file  string
	bytes int64
}

func (f *Files) roomProblems() []cluster.Problem {
	r := f.r
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(f.folder.Damaged(), f.roomWait.file) {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("damage_waits",
		"Group %d has a damaged file with no copy, and reads of its time fail. To start again without it, store %s needs room for %d MiB beyond its reserve. "+
			"Enlarge its disk, or add a store.", r.Group, r.host.Name, f.roomWait.bytes>>20+1)}
}

// atImpasse reports whether a majority of the voters, and all that are up, need a file that no member can give.
func (f *Files) atImpasse() bool {
	r := f.r
	var members durable.Membership
	var closed bool
	r.locked(func() { members, closed = r.conf(), r.machine == nil && f.folder.HasDamage() })
	h, group := r.host, r.host.group(r.Group)
	view := h.view.Load()
	if !closed || r.Group == cluster.ControlGroup || group == nil {
		return false
	}
	var sound []string
	voters := map[uint64]inventory{} // those that answer
	for _, m := range group.Members {
		node := view.Node(m.Node)
		held, err := f.askInventory(node.Addr, m.Replica)
		if err != nil && !node.Down {
			return false
		}
		if sound = append(sound, held.Sound...); err == nil && slices.Contains(members.Voting(), m.Replica) {
			voters[m.Replica] = held
		}
	}
	unmendable := func(name string) bool { return !slices.Contains(sound, name) }
	for _, held := range voters {
		if !held.Gone && !slices.ContainsFunc(held.Damaged, unmendable) {
			return false
		}
	}
	// A member that is gone for another reason does not count toward the majority. An absent voter may be sound, and could then go on
	// with this replica's vote and give it new files. If this one gave up, the group would have to be rebuilt.
	return len(voters) == len(members.Voting()) || members.Majority(func(id uint64) bool {
		held, answered := voters[id]
		return answered && (!held.Gone || held.GaveUp)
	})
}
