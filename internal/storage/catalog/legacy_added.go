package catalog

import (
	"errors"
	"slices"
	"strings"
)

// Earlier releases committed salvaged points of sealed time as small layers, whose bytes are in the edit. Those edits are still
// replayed, and such points now go into annexes.

// AddedSuffix ends the label of such a layer.
const AddedSuffix = "-added"

// IsAdded reports whether the named block is such a layer.
func IsAdded(name string) bool { return strings.Contains(name, AddedSuffix+".") }

func (c *Catalog) addBlocks(e *Edit, floor int64) error {
	if e.From < c.Below || e.To > c.Sealed || !slices.Equal(Names(c.BlocksIn(e.From, e.To)), e.Inputs) {
		return ErrOvertaken
	}
	if len(e.Bodies) != len(e.Blocks) || slices.ContainsFunc(e.Blocks, func(b Block) bool { return !IsAdded(b.Name) }) {
		return errors.New("an added block comes with its bytes")
	}
	c.noteAdded(e.From, floor)
	return c.place(e, nil)
}

func (c *Catalog) noteAdded(from, floor int64) {
	if c.AddedUnder <= c.Below {
		c.AddedFrom = from
	}
	c.AddedFrom, c.AddedUnder = min(c.AddedFrom, from), floor
}

// ChangedFrom returns a time below which no block has gained a point since the group's floor was the given one.
func (c *Catalog) ChangedFrom(floor int64) int64 {
	if c.AddedUnder > 0 && floor <= c.AddedUnder {
		return min(floor, c.AddedFrom)
	}
	return floor
}

// Bodies returns the blocks that an encoded edit would add, with their bytes. Any other edit has none.
func Bodies(encoded []byte) ([]Block, [][]byte) {
	edit := editIn(encoded)
	if edit.Kind != Add || len(edit.Bodies) != len(edit.Blocks) {
		return nil, nil
	}
	return edit.Blocks, edit.Bodies
}
