package consensus

import (
	"fmt"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// The keys of the notes that only the host reads. Package durable has the others.
const (
	rosterKey   = "roster"
	barredKey   = "barred"
	unaskedKey  = "unasked"   // the observers that have not answered in this boot
	markKey     = "mark/"     // and a disk
	replacedKey = "replaced/" // and a disk
	callerKey   = "node/"     // and a name given to SaveNote
)

// SaveNote stores a small value durably. Like a vote, it is covered by the node's mark.
func (h *Host) SaveNote(name string, value any) { h.writeAndWait(durable.Note(callerKey+name, value)) }

// LoadNote reads what SaveNote stored into value, which stays as it is if there is nothing.
func (h *Host) LoadNote(name string, value any) error {
	n := durable.Notes{Values: h.wal.Notes()}
	n.Read(callerKey+name, value)
	return n.Err
}

// recoverLog opens the write-ahead log, and rebuilds from it the replicas and the marks.
func (h *Host) recoverLog() (err error) {
	if _, err := durable.Groups(h.FS); err != nil {
		return err // The log is checked against the lists in those folders.
	}
	streams := map[uint64]*raftLog{}
	cfg := wal.Config{Runtime: h.Runtime, FS: h.FS, Dir: durable.LogDir, Fatal: h.Fatal, Linked: h.Quarantine.SharesSegments}
	cfg.SyncDelay, cfg.Completed = h.Endpoint.Beat().SyncDelay, h.flush
	h.wal, err = wal.Open(cfg, func(e wal.Entry, pos wal.Position) {
		if streams[e.Stream] == nil {
			streams[e.Stream] = &raftLog{}
		}
		streams[e.Stream].put(e.Index, storedSlot(e, pos))
	})
	if err != nil {
		return err
	}
	n := &durable.Notes{Values: h.wal.Notes()}
	n.Read(rosterKey, &h.revision)
	n.Read(barredKey, &h.barred)
	var self durable.Identity
	n.Read(durable.SelfKey, &self)
	// Groups name their members' nodes, so under another name the replicas would count as left behind.
	if self.Name != "" && self.Name != h.Name && len(n.Keys(durable.ReplicaKey)) > 0 {
		h.wal.Close()
		return fmt.Errorf("this folder holds the replicas of node %s; start it with that --name, or give %s an empty --dir", self.Name, h.Name)
	}
	h.marks.load(n, self, h.wal.Synced())
	h.stored = nil
	for _, key := range n.Keys(durable.ReplicaKey) {
		stored, hard := n.ReadReplica(key)
		r, err := h.newReplica(stored, hard, streams[stored.Stream])
		if n.Err != nil {
			break
		}
		if _, newer := stored.NewerList(h.FS); newer {
			err = &disk.CorruptError{Path: durable.LogDir, Reason: fmt.Sprintf("the last checkpoint of group %d is missing", stored.Group)}
		}
		if err != nil {
			h.wal.Close()
			return err
		}
		r.applier.finished = true // until it is launched
		h.stored = append(h.stored, r)
	}
	return n.Err
}
