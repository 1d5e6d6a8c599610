package cold

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// Purges make no pause while the segments that await them have at most promptPurgeRows summaries. That is a few minutes of work.
const promptPurgeRows = 1 << 30

// purger takes erased rows out of a group's segments.
type purger struct {
	keeper *Keeper
	// due is when a large tier may have its next segment rewritten.
	due time.Duration
}

// purgeSome rewrites the segment that has had erased rows for longest. A large tier goes at the pace that would cover all of it in half
// of ages.scrub, so that each rewrite takes out the rows of many deletes, and backups have less to copy again.
func (p *purger) purgeSome() (bool, error) {
	k := p.keeper
	c, now := k.catalog, k.tier.Runtime.Elapsed()
	// The inputs of an unfinished merge wait for its end, or a steady run of deletes would keep restarting it.
	due := slices.DeleteFunc(slices.Clone(c.Segments), func(s segment) bool { return !c.Unpurged(s) || isMerging(c, s) || inDamagedWindow(c, s) })
	prompt := catalog.UsageOf(due).Rows <= promptPurgeRows
	if len(due) == 0 || !prompt && now < p.due {
		return false, nil
	}
	s := slices.MinFunc(due, func(a, b segment) int { return cmp.Compare(a.Erased, b.Erased) })
	return k.withUploadTurn(func() (bool, error) {
		err := k.purgeSegment(s)
		if !k.catalog.InBucket(s.Name) && !prompt {
			p.due = now + time.Duration(float64(k.ages.scrub/2)*float64(s.Rows)/float64(c.Usage().Rows))
		}
		return true, err
	})
}

// inDamagedWindow reports whether a segment or a neighbour is damaged. A rewrite would rule out making their window again from older segments.
func inDamagedWindow(c *catalog.Catalog, s segment) bool {
	first, _ := slices.BinarySearchFunc(c.Segments, s.From, func(s segment, from int64) int { return cmp.Compare(s.From, from) })
	for _, other := range c.Segments[first:] {
		if other.From != s.From || other.Damaged {
			return other.From == s.From
		}
	}
	return false
}

// isMerging reports whether a segment is an input of an unfinished join that can go on.
func isMerging(c *catalog.Catalog, s segment) bool {
	return len(c.Merging) > 0 && c.Merging[0].From <= s.From && s.To <= c.Merging[0].To && catalog.UsageOf(c.SegmentsWithin(c.Merging[0])).Damaged == 0
}

// purgeSegment takes the erased rows out of a segment. If it has none, only its Erased rises.
func (k *Keeper) purgeSegment(s segment) error {
	r, sel := k.newRevision(s, new(Piece)), selectorOf(s)
	for e := range r.catalog.Erasures.Where(s.Keys(), s.Predates) {
		sel.Meters = append(sel.Meters, e.Meter)
	}
	sel.Meters = slices.Compact(sel.Meters)
	found, err := r.compare(sel)
	switch {
	case err != nil:
	case found.Changed:
		_, err = r.commit()
	default:
		err = k.edit(catalog.Edit{Kind: catalog.Vouch, Inputs: []string{s.Name}, Number: r.catalog.Erased})
	}
	return err
}
