package hot

import "time"

// Group is what an engine asks about its replica group. No answer changes an outcome or what a scan finds.
//
// A block depends only on the points of its span, and the runs of a checkpoint only on its entries. So the leader
// makes them, and the others copy them if they come in time.
type Group interface {
	Leading() bool
	// Behind reports whether many committed entries wait to be applied.
	Behind() bool
	// Moved reports whether a meter's new points go to another group, as meters.Need asks. It must not call the engine.
	Moved(id []byte, partition uint32) bool
	// Borrow copies a peer's sealed file with the label into Dir, and returns its name, or "" if it cannot.
	Borrow(label string) string
	// Flushed returns the state of a peer's checkpoint that was frozen at the same place in the log as the one
	// being written, and whose predecessor was too. It returns nil if there is none in time.
	Flushed(patience time.Duration) []byte
	// Fetch copies that peer's sealed file into Dir, and reports whether it could.
	Fetch(name string) bool
}

// alone is the group of an engine that has no peers.
type alone struct{}

func (alone) Leading() bool                { return true }
func (alone) Behind() bool                 { return false }
func (alone) Moved([]byte, uint32) bool    { return false }
func (alone) Borrow(string) string         { return "" }
func (alone) Flushed(time.Duration) []byte { return nil }
func (alone) Fetch(string) bool            { return false }
