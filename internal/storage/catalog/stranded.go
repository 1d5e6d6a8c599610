package catalog

import (
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A rebuilt group may lack blocks that its lost history had mirrored. Those copies are stranded. Once the group has sealed a copy's time,
// it reclaims the copy as a block if it has no file there. Otherwise it absorbs the copy: it adds the points that it lacks, as salvage
// does. The copy of an annex is always absorbed, since its counts are true only together with the lost history's files.

// strand takes over the copies of a lost history.
func (c *Catalog) strand(lost *Catalog) {
	c.Stranded = slices.Concat(lost.OwnCopies(), lost.Stranded)
	sortCopies(c.Stranded)
	if c.Format < cluster.Format4 {
		return
	}
	// Late points that have gone cold come back in the segments, where the change feed does not look.
	for _, a := range lost.Annexes {
		if a.From < lost.Below && !slices.ContainsFunc(c.Annexes, func(own Annex) bool { return own.Covers(a) }) {
			c.Notices = append(slices.Clip(c.Notices), Notice{From: a.From, To: min(a.To, lost.Below), Posted: a.PostedTo - 1})
		}
	}
}

// inheritCopies makes the stranded copies of live blocks the group's own, since a block may be damaged and have no other. It stops
// at the first block that has none: a restore counts on copies being made in order.
func (c *Catalog) inheritCopies() {
	for next := c.NextToMirror(); next != nil; next = c.NextToMirror() {
		i := slices.IndexFunc(c.Stranded, func(s Copy) bool { return s.Name == next.Name })
		if i < 0 {
			break
		}
		c.Copies = append(c.Copies, Copy{Block: *next, Object: c.Stranded[i].Object})
	}
	sortCopies(c.Copies)
}

// settleStranded lets go of the copies whose time is cold, and those of live files. Format 1 gives up any that overlaps a block.
func (c *Catalog) settleStranded() {
	if len(c.Stranded) > 0 {
		c.Stranded = slices.DeleteFunc(slices.Clone(c.Stranded), func(s Copy) bool {
			return s.To <= c.Below || c.live(s.Name) >= 0 || slices.Contains(Names(c.Annexes), s.Name) || c.underFormat1() && c.Entangles(s)
		})
	}
}

func (c *Catalog) unstrand(objects []string) {
	c.Stranded = slices.DeleteFunc(slices.Clone(c.Stranded), func(s Copy) bool { return slices.Contains(objects, s.Object) })
}

// Entangles reports whether the group has a block or an annex in the time of a stranded copy, and so may have some of its points.
func (c *Catalog) Entangles(s Copy) bool {
	return slices.ContainsFunc(c.Blocks, func(b Block) bool { return b.overlaps(s.From, s.To) }) || len(c.AnnexesIn(s.From, s.To)) > 0
}

// StrandedIn reports whether a stranded copy has some of the time in [from, to).
func (c *Catalog) StrandedIn(from, to int64) bool {
	return slices.ContainsFunc(c.Stranded, func(s Copy) bool { return s.overlaps(from, to) })
}

// StrandedFrom returns where the time of the stranded copies begins; math.MaxInt64 if there are none.
func (c *Catalog) StrandedFrom() int64 {
	if len(c.Stranded) == 0 {
		return math.MaxInt64
	}
	return c.Stranded[0].From
}

// StrandedBlocks returns the stranded copies that are not of annexes.
func (c *Catalog) StrandedBlocks() []Copy {
	return slices.DeleteFunc(slices.Clone(c.Stranded), func(s Copy) bool { return IsAnnex(s.Name) })
}

// BorrowsStranded reports whether some stranded copy is in the bucket that the group was restored from.
func (c *Catalog) BorrowsStranded() bool {
	return slices.ContainsFunc(c.Stranded, func(s Copy) bool { return s.Source != "" })
}

// Absorbable reports whether it is time to absorb a stranded copy. An annex waits for the stranded blocks of its time, since its
// points would keep those from coming back whole.
func (c *Catalog) Absorbable(s Copy, damaged bool) bool {
	if IsAnnex(s.Name) {
		return !slices.ContainsFunc(c.StrandedBlocks(), func(b Copy) bool { return b.overlaps(s.From, s.To) })
	}
	return s.To <= c.Sealed && (damaged || c.Entangles(s))
}

// Reclaimable returns the sets of stranded blocks that one edit can make live, oldest first. Stranded copies that overlap may
// have the same points, so only the largest comes back as a block. Under format 1 they never do, and a whole stack comes back.
func (c *Catalog) Reclaimable() (sets [][]Block) {
	end, stranded := int64(math.MinInt64), c.StrandedBlocks()
	for _, s := range stranded {
		if !c.underFormat1() {
			if !c.Entangles(s) && !slices.ContainsFunc(stranded, func(other Copy) bool { return other.overlaps(s.From, s.To) && other.Bytes > s.Bytes }) {
				sets = append(sets, []Block{s.Block})
			}
			continue
		}
		if s.From >= end {
			sets = append(sets, nil)
		}
		sets[len(sets)-1], end = append(sets[len(sets)-1], s.Block), max(end, s.To)
	}
	return slices.DeleteFunc(sets, func(set []Block) bool {
		return slices.ContainsFunc(set, func(b Block) bool { return b.To > c.Sealed })
	})
}

// reclaim makes stranded copies live blocks again. Their objects then serve as the copies of those blocks.
func (c *Catalog) reclaim(e *Edit) error {
	if !c.fulfil(Merging, e) || !slices.ContainsFunc(c.Reclaimable(), func(set []Block) bool { return slices.Equal(set, e.Blocks) }) {
		return ErrOvertaken
	}
	c.Blocks, c.Copies = slices.Clone(c.Blocks), slices.Clone(c.Copies)
	for _, s := range c.Stranded {
		if slices.Contains(e.Blocks, s.Block) && c.live(s.Name) < 0 {
			s.Uncounted, s.Reclaimed, s.Amended = s.Uncounted || s.From < c.Below, !c.underFormat1(), false
			c.Blocks, c.Copies = append(c.Blocks, s.Block), append(c.Copies, s)
		}
	}
	slices.SortStableFunc(c.Blocks, compareBlocks)
	sortCopies(c.Copies)
	return nil
}
