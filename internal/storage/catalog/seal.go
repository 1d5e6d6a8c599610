package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A span of time is sealed twice. Minutes after it ends, an early block takes the points that came on time. Once the floor
// has passed it, a layer takes the late ones. Blocks that overlap in time form a stack, and never have the same point.

// Grace returns how long after its stamp a point is certainly on time.
func Grace(lateWindow time.Duration) time.Duration { return lateWindow / 30 }

// Covered returns the time below which the on-time points are in blocks.
func (c *Catalog) Covered() int64 { return max(c.Sealed, c.Early) }

// Closed returns the blocks of the time under Sealed.
func (c *Catalog) Closed() []Block {
	return slices.DeleteFunc(slices.Clone(c.Blocks), func(b Block) bool { return b.To > c.Sealed })
}

// BlocksIn returns the blocks with some of the time in [from, to).
func (c *Catalog) BlocksIn(from, to int64) []Block {
	return slices.DeleteFunc(slices.Clone(c.Blocks), func(b Block) bool { return !b.overlaps(from, to) })
}

func (b Block) overlaps(from, to int64) bool { return b.From < to && b.To > from }

// StackOf returns the time of b's stack, which is b and all the blocks that overlap it directly or through others. The blocks must be in
// order of From.
func StackOf(b Block, blocks []Block) (from, to int64) {
	from, to = b.From, b.To
	for _, other := range slices.Backward(blocks) {
		if other.overlaps(from, to) {
			from = min(from, other.From)
		}
	}
	for _, other := range blocks {
		if other.overlaps(from, to) {
			to = max(to, other.To)
		}
	}
	return from, to
}

func compareBlocks(a, b Block) int { return cmp.Compare(a.From, b.From) }

// seal makes a Seal or a Layer.
func (c *Catalog) seal(e *Edit, floor int64) error {
	early := c.BlocksIn(e.From, e.To)
	if !c.fulfil(Sealing, e) || e.From != c.Sealed || e.To <= e.From || !slices.Equal(Names(early), e.Inputs) {
		return ErrOvertaken
	}
	if e.To > floor {
		return errors.New("time that is still open cannot be sealed")
	}
	c.Sealed = e.To
	if e.Kind == Layer {
		if slices.ContainsFunc(early, func(b Block) bool { return b.Mixed }) {
			return errors.New("a layer would repeat the late points of a mixed block")
		}
		return c.place(e, nil)
	}
	least, _ := pointsOf(early)
	if _, has := pointsOf(e.Blocks); has < least {
		return unaccounted("a sealed block", has, least)
	}
	return c.place(e, early)
}

func (c *Catalog) sealEarly(e *Edit) error {
	replaced := c.BlocksIn(e.From, e.To)
	if !c.fulfil(Sealing, e) || e.From < c.Sealed || e.From > c.Covered() || e.To <= e.From || !slices.Equal(Names(replaced), e.Inputs) {
		return ErrOvertaken
	}
	// Time that was sealed early with no block has no on-time points, whatever a slower leader found in it.
	if len(replaced) == 0 && e.From != c.Covered() {
		return ErrOvertaken
	}
	c.Early = max(c.Early, e.To)
	return c.place(e, replaced)
}

// place puts an edit's blocks in the place of some others.
func (c *Catalog) place(e *Edit, replaced []Block) error {
	c.Blocks = slices.DeleteFunc(slices.Clone(c.Blocks), func(b Block) bool { return slices.Contains(replaced, b) })
	for _, b := range e.Blocks {
		if max(b.From, c.Below) < e.From {
			return fmt.Errorf("block %s begins in time that is sealed already", b.Name)
		}
		if b.To > e.To {
			return fmt.Errorf("block %s ends in time that is not being sealed", b.Name)
		}
		b.Uncounted, b.Late = b.From < c.Below, e.Kind == Layer || e.Kind == Add
		c.Blocks = append(c.Blocks, b)
	}
	slices.SortStableFunc(c.Blocks, compareBlocks)
	return nil
}

// checkBlocks requires each block to be on one side of Sealed.
func (c *Catalog) checkBlocks() error {
	for i, b := range c.Blocks {
		from := max(b.From, c.Below)
		if b.To <= from || b.To > c.Covered() || from < c.Sealed && b.To > c.Sealed || b.Points < 1 || i > 0 && b.From < c.Blocks[i-1].From {
			return fmt.Errorf("block %s is empty or out of place", b.Name)
		}
	}
	return nil
}
