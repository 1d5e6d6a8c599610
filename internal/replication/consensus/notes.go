package consensus

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// The keys of the notes in the write-ahead log. Each value starts with noteVersion.
const (
	selfKey     = "self"
	rosterKey   = "roster"
	barredKey   = "barred"
	replicaKey  = "replica/" // and a group
	hardKey     = "hard/"    // and a group
	markKey     = "mark/"    // and a disk
	callerKey   = "node/"    // and a name given to SaveNote
	noteVersion = 1
)

// checkpoint describes a state machine that has applied the log up to Index. The zero checkpoint is that of
// a replica which waits for its first copy.
type checkpoint struct {
	Index, Term uint64
	Since       uint64 // the index of the checkpoint that this one grew from
	Tally       uint64 // the sum of the counts of all entries up to Index
	Conf        conf
	State       string   // the file that holds the machine's state; empty for a new machine
	Files       []string // all the files that it needs, State first
	Floor       int64    `json:",omitempty"` // the machine's
	Lineage     lineage  `json:",omitempty"`
}

// replicaNote is the durable record of a replica.
type replicaNote struct {
	Group timeline.GroupID
	ID    uint64
	// Stream tags the replica's entries in the shared log. Taking a new one discards them all at once.
	Stream     uint64
	Checkpoint checkpoint
	RebuiltAt  int64 `json:",omitempty"` // as in the group's record when the replica began
}

// inherited returns the note of the only voter of a rebuilt group, which takes over from this one.
func (n replicaNote) inherited(group *cluster.Group, m *cluster.Member) replicaNote {
	n.ID, n.RebuiltAt, n.Checkpoint.Conf = m.Replica, group.RebuiltAt, conf{Voters: []uint64{m.Replica}, Revision: m.Since}
	return n
}

type hardState struct{ Term, Vote, Commit uint64 }

func jsonNote(key string, value any) wal.Note {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // notes are plain structs
	}
	return wal.Note{Key: key, Value: append([]byte{noteVersion}, text...)}
}

func (n replicaNote) note() wal.Note { return jsonNote(fmt.Sprint(replicaKey, n.Group), n) }

// note is binary, since it goes with every append.
func (s hardState) note(key string) wal.Note {
	value := append(make([]byte, 0, 25), noteVersion)
	for _, n := range [...]uint64{s.Term, s.Vote, s.Commit} {
		value = binary.LittleEndian.AppendUint64(value, n)
	}
	return wal.Note{Key: key, Value: value}
}

// notes reads the log's notes, and keeps the first error.
type notes struct {
	values map[string][]byte
	err    error
}

func (n *notes) keys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.values)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// read decodes a note into value, which stays as it is if there is none.
func (n *notes) read(key string, value any) {
	data := n.values[key]
	if len(data) == 0 || n.err != nil {
		return
	}
	if data[0] != noteVersion {
		n.err = fmt.Errorf("note %q has version %d, which this program does not know", key, data[0])
	} else if hard, ok := value.(*hardState); ok {
		_, n.err = binary.Decode(data[1:], binary.LittleEndian, hard)
	} else {
		n.err = json.Unmarshal(data[1:], value)
	}
}

// SaveNote stores a small value durably. Like a vote, it is covered by the node's mark.
func (h *Host) SaveNote(name string, value any) { h.writeAndWait(jsonNote(callerKey+name, value)) }

// LoadNote reads what SaveNote stored into value, which stays as it is if there is nothing.
func (h *Host) LoadNote(name string, value any) error {
	n := notes{values: h.wal.Notes()}
	n.read(callerKey+name, value)
	return n.err
}

// recoverLog opens the write-ahead log, and rebuilds from it the replicas and the marks.
func (h *Host) recoverLog() (err error) {
	streams := map[uint64]*raftLog{}
	cfg := wal.Config{Runtime: h.Runtime, FS: h.FS, Dir: logDir, Fatal: h.Fatal, Linked: h.sharesSegments}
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
	n := &notes{values: h.wal.Notes()}
	n.read(rosterKey, &h.revision)
	n.read(barredKey, &h.barred)
	var self identity
	n.read(selfKey, &self)
	// Groups name their members' nodes, so under another name the replicas would count as left behind.
	if self.Name != "" && self.Name != h.Name && len(n.keys(replicaKey)) > 0 {
		h.wal.Close()
		return fmt.Errorf("this folder holds the replicas of node %s; start it with that --name, or give %s an empty --dir", self.Name, h.Name)
	}
	h.marks.load(n, self, h.wal.Synced())
	h.stored = nil
	for _, key := range n.keys(replicaKey) {
		var stored replicaNote
		var hard hardState
		n.read(key, &stored)
		n.read(fmt.Sprint(hardKey, stored.Group), &hard)
		r, err := h.newReplica(stored, hard, streams[stored.Stream])
		if n.err != nil {
			break
		}
		// A list is written only after its note, so the log has lost more than a torn write.
		if listed, ok := h.readList(stored.Group); ok && listed.ID == stored.ID && listed.Checkpoint.Index > stored.Checkpoint.Index {
			err = &disk.CorruptError{Path: logDir, Reason: fmt.Sprintf("the last checkpoint of group %d is missing", stored.Group)}
		}
		if err != nil {
			h.wal.Close()
			return err
		}
		r.finished = true // until it is launched
		h.stored = append(h.stored, r)
	}
	return n.err
}
