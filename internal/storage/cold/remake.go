package cold

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// An older copy of the bucket may lack a merged window, and still hold the segments that it was made from. The window is then merged
// again. Those segments cannot simply be made live again, since an object that is dead in one catalog must be dead in all later ones.

// remake is a damaged window, and the segments of an older manifest that have all its points.
type remake struct {
	window, sources []segment
}

// search is the state of the search for a remake.
type search struct {
	due     time.Duration
	damaged int64    // how many segments were damaged at the last
	failed  []string // windows whose sources have turned out to be damaged too
}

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

// findRemake looks in older manifests for segments that can stand in for the damaged windows, and chooses one window to make again. It
// looks whenever more segments are damaged, and otherwise once in ages.sweep.
func (m *merger) findRemake() (bool, error) {
	k := m.keeper
	now, damaged := k.tier.Runtime.Elapsed(), k.catalog.Usage().Damaged
	m.search.damaged = min(m.search.damaged, damaged)
	if damaged == 0 || m.remake.stands(k.catalog) || now < m.search.due && damaged == m.search.damaged {
		return false, nil
	}
	held, err := k.tier.InventoryOf(k.folder)
	if err != nil {
		return false, err
	}
	var standIns []standIn
	m.remake = remake{}
	for _, window := range windowsOf(k.catalog.Segments) {
		if catalog.UsageOf(window).Damaged == 0 {
			continue
		}
		former := m.formerSources(window, &held)
		if former.window != nil {
			standIns = append(standIns, former)
		}
		if m.remake.window == nil && !slices.Contains(m.search.failed, window[0].Name) && former.whole() {
			m.remake = remake{window: window, sources: former.sources}
		}
	}
	m.standIns.Store(&standIns)
	if m.search.due = 0; m.remake.window == nil {
		m.search = search{due: now + k.ages.sweep, damaged: damaged}
	}
	return m.remake.window != nil, nil
}

// dropBadRemake gives the remake up for a while, if the failure of a merge shows that its sources are damaged too.
func (m *merger) dropBadRemake(failure error) error {
	if errors.Is(failure, objstore.ErrDamaged) && m.remake.stands(m.keeper.catalog) {
		m.remake, m.search.failed = remake{}, append(m.search.failed, m.remake.window[0].Name)
	}
	return failure
}

// formerSources returns the segments that covered a window's time in the last manifest before the window was made. It returns none if the
// points of that time have changed since.
func (m *merger) formerSources(window []segment, held *objstore.Inventory) standIn {
	k := m.keeper
	earlier := slices.DeleteFunc(slices.Clone(held.Manifests), func(o objstore.Object) bool {
		return o.Revision >= window[0].Revision() || !k.catalog.Committed(o.Stamp) && !k.catalog.Forgot(o.Stamp)
	})
	for _, o := range slices.Backward(earlier) {
		old, err := k.tier.ReadManifest(o)
		if err != nil || !k.catalog.Committed(o.Stamp) && old.Receipt.Site != k.catalog.Receipt.Site {
			continue
		}
		if old.Revision < k.catalog.LastRewrite(window[0].From, window[0].To).Revision {
			break // Its segments may have the same number of points, but other values.
		}
		found := standIn{window: window, below: old.Below, sources: old.SegmentsWithin(window[0])}
		for i, s := range found.sources {
			found.sources[i].Damaged = s.Source != "" || held.Lacks(s) != nil
		}
		// The catalog may have forgotten who wrote the manifest. It is then trusted only if the bucket has no other history, or if its count of
		// points matches.
		own := k.catalog.Committed(o.Stamp) || !slices.ContainsFunc(earlier, func(other objstore.Object) bool { return !old.Committed(other.Stamp) })
		if !own && !found.whole() || slices.ContainsFunc(old.Segments, func(s segment) bool { return straddles(s, window[0]) }) {
			break
		}
		return found
	}
	return standIn{}
}

// straddles reports whether a segment has time both in a window and outside it.
func straddles(s, window segment) bool {
	return s.From < window.To && window.From < s.To && (s.From < window.From || s.To > window.To)
}
