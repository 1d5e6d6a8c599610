package durable

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// The keys of the notes in the write-ahead log. Each value starts with noteVersion.
const (
	SelfKey     = "self"     // holds an Identity
	ReplicaKey  = "replica/" // and a group; holds a Replica
	hardKey     = "hard/"    // and a group; holds a HardState
	noteVersion = 1
)

// HardKey returns the key of a replica's HardState.
func HardKey(group timeline.GroupID) string { return fmt.Sprint(hardKey, group) }

// Encode returns a plain struct as the value of a note, or the content of a file that ReadLabelled reads.
func Encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // plain structs always encode
	}
	return append([]byte{noteVersion}, text...)
}

// Note returns the note that stores a plain struct under a key.
func Note(key string, value any) wal.Note { return wal.Note{Key: key, Value: Encode(value)} }

// Note returns the note that stores the record.
func (r Replica) Note() wal.Note { return Note(fmt.Sprint(ReplicaKey, r.Group), r) }

// Note returns the note that stores the state under a HardKey. It is binary, since it goes with every append.
func (s HardState) Note(key string) wal.Note {
	value := append(make([]byte, 0, 25), noteVersion)
	for _, n := range [...]uint64{s.Term, s.Vote, s.Commit} {
		value = binary.LittleEndian.AppendUint64(value, n)
	}
	return wal.Note{Key: key, Value: value}
}

// Notes decodes a log's notes, and keeps the first error.
type Notes struct {
	Values map[string][]byte
	Err    error
}

// Keys returns the keys that have a prefix, in order.
func (n *Notes) Keys(prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.Values)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}

// Read decodes a note into value, which stays as it is if there is no such note or an earlier Read has failed.
func (n *Notes) Read(key string, value any) {
	if n.Err == nil {
		n.Err = decode(key, n.Values[key], value)
	}
}

// ReadReplica returns the record under a key that starts with ReplicaKey, and the replica's hard state.
func (n *Notes) ReadReplica(key string) (r Replica, hard HardState) {
	n.Read(key, &r)
	n.Read(HardKey(r.Group), &hard)
	return r, hard
}

func decode(key string, data []byte, value any) error {
	if len(data) == 0 {
		return nil
	}
	if data[0] != noteVersion {
		return fmt.Errorf("note %q has version %d, which this program does not know", key, data[0])
	}
	if hard, ok := value.(*HardState); ok {
		_, err := binary.Decode(data[1:], binary.LittleEndian, hard)
		return err
	}
	return json.Unmarshal(data[1:], value)
}
