package hot

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// Group is what an engine's window asks about its replica group. No answer changes an outcome or what a scan finds.
//
// The files of a flush depend only on its entries. So the leader makes them, and the others copy them if they come in time.
type Group interface {
	window.Group
	// Flushed returns the state of a peer's checkpoint that was frozen at the same place in the log as the one
	// being written, and whose predecessor was too. It returns nil if there is none in time.
	Flushed(patience time.Duration) []byte
}

// alone is the group of an engine that has no peers.
type alone struct{}

func (alone) Flushed(time.Duration) []byte { return nil }
func (alone) Fetch(string) bool            { return false }
