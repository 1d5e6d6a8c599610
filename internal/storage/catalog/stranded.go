package catalog

import (
	"math"
	"slices"
)

// A group that is made again may lack blocks that its lost history had mirrored. Those copies are stranded. The group
// reclaims each stack of them once it has sealed that time, unless it has points of its own there.

// strand takes over the copies of a lost history.
func (c *Catalog) strand(lost *Catalog) {
	c.Stranded = slices.Concat(lost.Copies, lost.Stranded)
	slices.SortStableFunc(c.Stranded, func(a, b Copy) int { return compareBlocks(a.Block, b.Block) })
}

// settleStranded gives up the copies whose time is cold, or has blocks.
func (c *Catalog) settleStranded() {
	if len(c.Stranded) > 0 {
		c.Stranded = slices.DeleteFunc(slices.Clone(c.Stranded), func(s Copy) bool { return s.To <= c.Below || len(c.BlocksIn(s.From, s.To)) > 0 })
	}
}

// Reclaimable returns the stacks of stranded blocks whose time is sealed, oldest first.
func (c *Catalog) Reclaimable() (stacks [][]Block) {
	end := int64(math.MinInt64)
	for _, s := range c.Stranded {
		if s.From >= end {
			stacks = append(stacks, nil)
		}
		stacks[len(stacks)-1], end = append(stacks[len(stacks)-1], s.Block), max(end, s.To)
	}
	return slices.DeleteFunc(stacks, func(stack []Block) bool {
		return slices.ContainsFunc(stack, func(b Block) bool { return b.To > c.Sealed })
	})
}

// reclaim makes a stack of stranded copies blocks again. They are the copies of those from then on.
func (c *Catalog) reclaim(e *Edit) error {
	if !c.fulfil(Merging, e) || !slices.ContainsFunc(c.Reclaimable(), func(stack []Block) bool { return slices.Equal(stack, e.Blocks) }) {
		return ErrOvertaken
	}
	c.Blocks, c.Copies = slices.Clone(c.Blocks), slices.Clone(c.Copies)
	for _, s := range c.Stranded {
		if slices.Contains(e.Blocks, s.Block) {
			s.Uncounted = s.Uncounted || s.From < c.Below
			c.Blocks, c.Copies = append(c.Blocks, s.Block), append(c.Copies, s)
		}
	}
	slices.SortStableFunc(c.Blocks, compareBlocks)
	slices.SortStableFunc(c.Copies, func(a, b Copy) int { return compareBlocks(a.Block, b.Block) })
	return nil
}
