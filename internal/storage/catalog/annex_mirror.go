package catalog

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The bucket keeps copies of the annexes too. They are disjoint and in order of posting, and no posting is left out between
// them, so a copy that adds fields to a late point is never there without that point. An annex may be merged while it is being
// copied. Its copy then stands until that of the merged annex replaces it.

// AnnexCopy is an annex in a bucket.
type AnnexCopy struct {
	Annex
	Object string `json:"object"` // named like a segment
}

// File returns the copy as a plain file, which is stored, checked and fetched as a block's is.
func (a AnnexCopy) File() Copy { return Copy{Block: a.Block, Object: a.Object} }

func filesOf(copies []AnnexCopy) (files []Copy) {
	for _, a := range copies {
		files = append(files, a.File())
	}
	return files
}

// OwnCopies returns the copies of blocks and annexes that are not stranded.
func (c *Catalog) OwnCopies() []Copy { return slices.Concat(c.Copies, filesOf(c.AnnexCopies)) }

// AnnexesMirrored returns a time such that the bucket has all that was posted before it.
func (c *Catalog) AnnexesMirrored() int64 {
	if n := len(c.AnnexCopies); n > 0 {
		return max(c.Below, c.AnnexCopies[n-1].PostedTo)
	}
	return c.Below
}

// UnmirroredAnnexes returns the annexes with postings that the bucket lacks, in order. No later annex is in the bucket.
func (c *Catalog) UnmirroredAnnexes() []Annex {
	mirrored := c.AnnexesMirrored()
	if i := slices.IndexFunc(c.Annexes, func(a Annex) bool { return a.PostedTo > mirrored }); i >= 0 {
		return c.Annexes[i:]
	}
	return nil
}

// MergedSinceMirrored returns the annexes whose postings the bucket has, but only in the copies of their inputs.
func (c *Catalog) MergedSinceMirrored() []Annex {
	return slices.DeleteFunc(slices.Clone(c.Annexes[:len(c.Annexes)-len(c.UnmirroredAnnexes())]), c.hasCopyOf)
}

func (c *Catalog) hasCopyOf(a Annex) bool {
	return slices.ContainsFunc(c.AnnexCopies, func(copied AnnexCopy) bool { return copied.Covers(a) && copied.Purged.With(a.Purged) == copied.Purged })
}

// mirrorAnnexes adds an edit's copies, each in place of the older copies that it covers. The edit is void if the copies of earlier
// postings have been forgotten meanwhile.
func (c *Catalog) mirrorAnnexes(e *Edit) error {
	if !c.fulfil(e.Task, e) || e.From > c.AnnexesMirrored() {
		return ErrOvertaken
	}
	for _, made := range e.AnnexCopies {
		if !c.hasCopyOf(made.Annex) {
			c.AnnexCopies = append(slices.DeleteFunc(slices.Clone(c.AnnexCopies), func(old AnnexCopy) bool { return made.Covers(old.Annex) }), made)
			slices.SortFunc(c.AnnexCopies, func(a, b AnnexCopy) int { return cmp.Compare(a.PostedFrom, b.PostedFrom) })
		}
	}
	return nil
}

// settleAnnexCopies lets go of the copies whose posted time is cold.
func (c *Catalog) settleAnnexCopies() {
	for len(c.AnnexCopies) > 0 && c.AnnexCopies[0].PostedTo <= c.Below {
		c.AnnexCopies = c.AnnexCopies[1:]
	}
}

// unmirrorAnnexes forgets the copies from the first named one on, so that they are made again.
func (c *Catalog) unmirrorAnnexes(objects []string) {
	if i := slices.IndexFunc(c.AnnexCopies, func(old AnnexCopy) bool { return slices.Contains(objects, old.Object) }); i >= 0 {
		c.AnnexCopies = c.AnnexCopies[:i]
	}
}

// inheritAnnexCopies makes the stranded copies of live annexes the group's own, up to the first annex that has none.
func (c *Catalog) inheritAnnexCopies() {
	for _, a := range c.UnmirroredAnnexes() {
		i := slices.IndexFunc(c.Stranded, func(s Copy) bool { return s.Name == a.Name && s.Source == "" })
		if i < 0 {
			return
		}
		c.AnnexCopies = append(c.AnnexCopies, AnnexCopy{a, c.Stranded[i].Object})
	}
}

// SalvagedFrom returns the earliest timestamp of a point that may have come back after a loss, and that the manifest's copies lack, or
// math.MaxInt64. Such a point is posted long after its acknowledgment, so PostingsUntil says nothing of it.
func (m *Manifest) SalvagedFrom() int64 {
	from, lostBelow := int64(math.MaxInt64), max(m.Receipt.LastAck.LossChangedAt, m.RebuiltAt)
	for _, a := range m.UnmirroredAnnexes() {
		if oldest := max(a.From, m.Below); oldest < min(a.To, lostBelow) {
			from = min(from, oldest)
		}
	}
	return from
}

// PostingsUntil returns a time such that the manifest's copies have all the late points that were posted before it.
func (m *Manifest) PostingsUntil() int64 {
	rest := m.UnmirroredAnnexes()
	if len(rest) == 0 {
		return m.Written
	}
	mirrored := m.AnnexesMirrored()
	if n := len(m.AnnexCopies); n > 0 {
		mirrored = cmp.Or(m.AnnexCopies[n-1].LastDate, mirrored)
	}
	return min(m.Written, max(rest[0].Origin(), mirrored))
}

// restoredAnnexes decides how a restored group takes each copy of an annex. The group adopts the annex as its own file only if the file's
// counts will be true there: none of its points may be in a restored block, and all the points that it amends must be restored. The other
// copies are stranded, so the group compares and posts their points again.
func (m *Manifest) restoredAnnexes(origin *cluster.Origin) (adopted []AnnexCopy, stranded []Copy) {
	without := func(c Copy) bool { return slices.Contains(origin.Without, c.Object) }
	strand := func(c Copy) {
		if c.Source = origin.URL; c.To > m.Below && !without(c) {
			stranded = append(stranded, c)
		}
	}
	var doubled []Block
	for _, s := range m.Stranded {
		if IsAnnex(s.Name) {
			strand(s)
		} else {
			doubled = append(doubled, s.Block)
		}
	}
	lacked := slices.Concat(m.Unmirrored(), blocksOf(slices.DeleteFunc(slices.Clone(m.BlockCopies()), func(c Copy) bool { return !without(c) })))
	if m.Backup == nil {
		lacked = append(lacked, Block{From: m.Mirrored, To: math.MaxInt64})
	}
	for _, a := range m.AnnexCopies {
		hot := point.Selector{From: max(a.From, m.Below), To: a.To}
		touches := func(b Block) bool { return hot.From < hot.To && hot.Overlaps(b.From, b.To) }
		if without(a.File()) || slices.ContainsFunc(doubled, touches) || a.Amends > 0 && slices.ContainsFunc(lacked, touches) {
			strand(a.File())
			lacked = append(lacked, a.Block)
		} else {
			adopted = append(adopted, a)
		}
	}
	sortCopies(stranded)
	return adopted, stranded
}
