package catalog

import (
	"errors"
	"slices"
)

// The bucket also keeps copies of the blocks, so that a group can be made again from it alone. They follow the blocks
// at their own pace, and nothing waits for them.

// Copy is a block or an annex in a bucket.
type Copy struct {
	Block
	Object string `json:"object"` // named like a segment
	// Source is the URL of the bucket that has a stranded annex of a restored group. Any other copy is in the group's own.
	Source string `json:"source,omitempty"`
}

func sortCopies(copies []Copy) {
	slices.SortStableFunc(copies, func(a, b Copy) int { return compareBlocks(a.Block, b.Block) })
}

func blocksOf(copies []Copy) (blocks []Block) {
	for _, copied := range copies {
		blocks = append(blocks, copied.Block)
	}
	return blocks
}

// NextToMirror returns the block that the bucket needs most, or nil. New time comes before merges.
func (c *Catalog) NextToMirror() *Block {
	if next := c.firstUncopied(c.Mirrored); next != nil {
		return next
	}
	if i := slices.IndexFunc(c.Blocks, c.uncopied); i >= 0 {
		return &c.Blocks[i]
	}
	return nil
}

func (c *Catalog) uncopied(b Block) bool {
	return !slices.ContainsFunc(c.Copies, func(copied Copy) bool { return copied.Name == b.Name })
}

// firstUncopied returns the first block that ends after a time and has no copy, or nil. It ignores added layers. They would otherwise
// hold Mirrored below a merged block, which a restore would then take for an early block.
func (c *Catalog) firstUncopied(after int64) *Block {
	if i := slices.IndexFunc(c.Blocks, func(b Block) bool { return b.To > after && !IsAdded(b.Name) && c.uncopied(b) }); i >= 0 {
		return &c.Blocks[i]
	}
	return nil
}

func (c *Catalog) live(name string) int {
	return slices.IndexFunc(c.Blocks, func(b Block) bool { return b.Name == name })
}

// mirror puts a copy in the place of those whose points it has.
func (c *Catalog) mirror(e *Edit) error {
	if e.Copy == nil {
		return errors.New("a mirroring makes one copy")
	}
	i, next := c.live(e.Copy.Name), c.firstUncopied(c.Mirrored)
	if !c.fulfil(Mirroring, e) || i < 0 || next != nil && next.From < c.Blocks[i].From {
		return ErrOvertaken
	}
	b := c.Blocks[i]
	c.Copies = slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool {
		return old.Name == b.Name || old.overlaps(b.From, b.To) && c.live(old.Name) < 0
	})
	c.Copies = append(c.Copies, Copy{Block: b, Object: e.Copy.Object})
	sortCopies(c.Copies)
	return nil
}

// settleMirror raises Mirrored to the first stack that lacks a copy, and drops the copies whose time has gone cold.
func (c *Catalog) settleMirror() {
	c.Mirrored = max(c.Mirrored, c.Below)
	whole := c.Sealed
	if next := c.firstUncopied(c.Mirrored); next != nil {
		from, _ := StackOf(*next, c.Blocks)
		whole = min(whole, from)
	}
	c.Mirrored = max(c.Mirrored, whole)
	c.Copies = slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool { return old.To <= c.Below })
}

// unmirror forgets the copies from the stack of the first named one on, so that they are made again.
func (c *Catalog) unmirror(objects []string) {
	if i := slices.IndexFunc(c.Copies, func(old Copy) bool { return slices.Contains(objects, old.Object) }); i >= 0 {
		from := c.StackFrom(c.Copies[i])
		c.Copies = slices.DeleteFunc(slices.Clone(c.Copies), func(old Copy) bool { return old.From >= from })
		c.Mirrored = min(c.Mirrored, from)
	}
}

// StackFrom returns where a copy's stack begins. The copies below that time are whole without it.
func (c *Catalog) StackFrom(copied Copy) int64 {
	from, _ := StackOf(copied.Block, blocksOf(c.Copies))
	return from
}

// MirroredOnTime returns a time below which the bucket has all the points that came on time.
func (c *Catalog) MirroredOnTime() int64 {
	until := max(c.Mirrored, c.Below)
	for _, copied := range c.Copies {
		if !copied.Late {
			until = max(until, copied.To)
		}
	}
	if c.firstUncopied(c.Mirrored) == nil {
		return max(until, c.Covered())
	}
	return until
}

// Unmirrored returns the blocks with points below Mirrored that no copy has, since those were added to sealed time.
func (c *Catalog) Unmirrored() (blocks []Block) {
	for _, b := range c.Blocks {
		from, to := max(b.From, c.Below), min(b.To, c.Mirrored)
		if from >= to || !c.uncopied(b) {
			continue
		}
		var copied int64
		for _, old := range c.Copies {
			if c.live(old.Name) < 0 && old.overlaps(b.From, b.To) {
				copied += old.Points
			}
		}
		// The counts cannot be compared for a block that reaches beyond that time, or whose points may have gained fields.
		counts := from == b.From && to == b.To && !b.Uncounted && !b.Reclaimed
		added := c.AddedUnder > c.Below && from < c.AddedUnder && to > c.AddedFrom
		if IsAdded(b.Name) || counts && copied < b.Points || !counts && added {
			blocks = append(blocks, b)
		}
	}
	return blocks
}

// bringHome puts a segment of the group's own in the place of the borrowed one that it was copied from.
func (c *Catalog) bringHome(e *Edit) error {
	home := func(s *Segment) { s.Name, s.Source, s.Damaged = e.Segment.Name, "", false }
	if !c.fulfil(Uploading, e) || e.Segment == nil || len(e.Inputs) != 1 || !changeFiles(c, e.Inputs, home) {
		return ErrOvertaken
	}
	return nil
}

// CopyOf returns the bucket's copy of a block or an annex, which may be stranded.
func (c *Catalog) CopyOf(name string) (_ Copy, ok bool) {
	copies := slices.Concat(c.OwnCopies(), c.Stranded)
	i := slices.IndexFunc(copies, func(c Copy) bool { return c.Name == name })
	if i < 0 {
		return Copy{}, false
	}
	return copies[i], true
}
