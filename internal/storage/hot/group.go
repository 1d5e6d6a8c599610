package hot

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// Group is what an engine's window asks of its replica group. No answer changes an outcome, or what a scan finds.
//
// The files of a flush depend only on the log's entries. So the leader makes them, and the other replicas copy them if they are ready in
// time.
type Group interface {
	window.Group
	// Flushed returns the state of a peer's checkpoint, if both it and its predecessor were frozen at the same places in the log as this
	// replica's. It returns nil if no peer has one in time.
	Flushed(patience time.Duration) []byte
}

// alone is the group of an engine that has no peers.
type alone struct{}

func (alone) Flushed(time.Duration) []byte { return nil }
func (alone) Fetch(string) bool            { return false }
