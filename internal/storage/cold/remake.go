package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A bucket that is put back may lack a merged window, and still hold what that was made from. The window is then merged again.
// The old segments cannot be made live instead, since what is dead in one catalog must be dead in all later ones.

// remake is a damaged window, and the segments of an older manifest that have all its points.
type remake struct{ window, sources []segment }

// stands reports whether the window is still live and damaged.
func (r remake) stands(c *catalog.Catalog) bool {
	if r.window == nil {
		return false
	}
	live := c.SegmentsWithin(r.window[0])
	return slices.Equal(catalog.Names(live), catalog.Names(r.window)) && catalog.UsageOf(live).Damaged > 0
}

// next returns where the next segment of the new window begins.
func (r remake) next(c *catalog.Catalog) segment {
	next := segment{From: r.window[0].From, To: r.window[0].To}
	if n := len(c.Merging); n > 0 && c.Merging[n-1].From == next.From && c.Merging[n-1].To == next.To {
		next.Start = c.Merging[n-1].End
	}
	return next
}

// findRemake looks now and then for a damaged window that the bucket can give again.
func (k *Keeper) findRemake() (bool, error) {
	now := k.tier.rt.Elapsed()
	if k.catalog.Usage().Damaged == 0 || k.remake.stands(k.catalog) || now < k.remakeDue {
		return false, nil
	}
	held, err := k.tier.inventoryOf(k.folder)
	if err != nil {
		return false, err
	}
	k.remakeDue = now + k.ages.sweep
	for _, window := range windowsOf(k.catalog.Segments) {
		if catalog.UsageOf(window).Damaged == 0 {
			continue
		}
		if sources := k.formerSources(window, &held); sources != nil {
			k.remake, k.remakeDue = remake{window, sources}, 0
			break
		}
	}
	return false, nil
}

// formerSources returns what the last manifest from before a window had in its time, if that is all there and has all its points.
func (k *Keeper) formerSources(window []segment, held *inventory) []segment {
	for _, o := range slices.Backward(held.manifests) {
		if o.Revision >= window[0].Revision() || !k.catalog.Committed(o.Stamp) && !k.catalog.Forgot(o.Stamp) {
			continue
		}
		old, err := k.tier.readManifest(o)
		if err != nil || !k.catalog.Committed(o.Stamp) && old.Receipt.Site != k.catalog.Receipt.Site {
			continue
		}
		sources := old.SegmentsWithin(window[0])
		if catalog.UsageOf(sources).Points != catalog.UsageOf(window).Points ||
			slices.ContainsFunc(sources, func(s segment) bool { return s.Source != "" || held.lacks(s) != nil }) {
			return nil
		}
		return sources
	}
	return nil
}
