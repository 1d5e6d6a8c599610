package catalog

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Edited is what a catalog keeps of the cluster's imports, replaces and deletes. docs/formats/edits.md has the rules.
type Edited struct {
	// Erasures are the group's part of all the deletes up to the number Erased. Each stays until its time has expired.
	Erasures ErasureTable `json:"erasures,omitzero"`
	Erased   uint64       `json:"erased,omitempty"`
	// Bucket is the width of the cold buckets, of which an erasure hides only whole ones.
	Bucket int64  `json:"bucket,omitempty"`
	Claims Claims `json:"claims,omitempty"`
	// EditedUntil is a time at or below which every erasure and claim ends. LastEdit is the highest number that any has had.
	EditedUntil int64  `json:"edited_until,omitempty"`
	LastEdit    uint64 `json:"last_edit,omitempty"`
	// Notices are those of changes to cold time. Each stays until its posted time is cold.
	Notices []Notice `json:"notices,omitempty"`
	// Dated is the latest date of a posting or an erasure. It is 0 until a posting has had one.
	Dated int64 `json:"dated,omitempty"`
}

// Erasure hides the rows of a meter that are stamped in [From, To), unless their rank is at least Edit. The rank of a cold row is
// its segment's Erased.
type Erasure struct {
	Meter string `json:"meter"`
	Edit  uint64 `json:"edit"`
	From  int64  `json:"from,omitempty"`
	To    int64  `json:"to"`
	// Posted is when the group took it. Cut is set if a bound then lay inside a cold bucket, which stays as it is.
	Posted int64 `json:"posted"`
	Cut    bool  `json:"cut,omitempty"`
	// Below is where cold time ended then, and at least 1. It is 0 if the catalog lacked cluster.Format4.
	Below int64 `json:"below,omitempty"`
}

// Span returns the time that the erasure hides.
func (e Erasure) Span() point.Span { return point.Span{From: e.From, To: e.To} }

func (e Erasure) overlaps(from, to int64) bool { return !e.Span().Within(from, to).Empty() }

func (e Erasure) cutsBucket(c *Catalog, bucket int64) bool {
	return slices.ContainsFunc([]int64{e.From, e.To}, func(bound int64) bool {
		return c.RetainedFrom < bound && bound < c.Below && bound%max(1, bucket) != 0 &&
			slices.ContainsFunc(c.Segments, func(s Segment) bool { return s.From < bound && bound < s.To && s.MayHold(e) })
	})
}

// Erasures are a few, such as those of one meter.
type Erasures []Erasure

// Overlap reports whether any of them, whatever its meter, has some of a time.
func (all Erasures) Overlap(from, to int64) bool {
	return slices.ContainsFunc(all, func(e Erasure) bool { return e.overlaps(from, to) })
}

// Hide reports whether any of them, whatever its meter, hides a row of some time and rank.
func (all Erasures) Hide(time int64, rank uint64) bool {
	return all.LastAt(time) > rank
}

// LastAt returns the highest number among the erasures that cover a time, whatever their meters, or 0.
func (all Erasures) LastAt(time int64) (edit uint64) {
	for i := range all {
		if all[i].Span().Contains(time) {
			edit = max(edit, all[i].Edit)
		}
	}
	return edit
}

// Hidden returns the joined spans in which a meter's rows of some rank are hidden.
func (c *Edited) Hidden(meter []byte, rank uint64) (spans []point.Span) {
	for _, e := range c.Erasures.Of(meter) {
		if e.Edit > rank {
			spans = append(spans, e.Span())
		}
	}
	return point.JoinSpans(spans)
}

// Shows reports whether no later delete has erased a change.
func (c *Edited) Shows(change *trail.Change) bool {
	return c.Erasures.Len() == 0 || !change.Within(c.Hidden([]byte(change.Meter), change.Edit))
}

// Unpurged reports whether a segment may have rows that are hidden.
func (c *Edited) Unpurged(s Segment) bool {
	return s.Erased < c.Erased && c.Erasures.Has(s.Keys(), s.Predates)
}

// MayHold reports whether the segment may have rows that an erasure hides.
func (s Segment) MayHold(e Erasure) bool {
	return s.Predates(&e) && s.Keys().Contains([]byte(e.Meter))
}

// Predates is MayHold, whatever the erasure's meter.
func (s Segment) Predates(e *Erasure) bool { return e.Edit > s.Erased && e.overlaps(s.From, s.To) }

// Closes reports whether an erasure or a claim has closed a point's time to the open window.
func (c *Edited) Closes(meter []byte, time int64) bool {
	return time < c.EditedUntil && (c.Erasures.Of(meter).Hide(time, 0) || c.Claims.Of(meter).Span().Contains(time))
}

// Deletion is a group's part of one delete.
type Deletion struct {
	Edit   uint64   `json:"edit"`
	Meters []string `json:"meters"`
	From   int64    `json:"from"`
	To     int64    `json:"to"`
}

// DeletionsIn returns the deletions of an encoded edit. Only one of the kind Erase has any.
func DeletionsIn(encoded []byte) []Deletion { return editIn(encoded).Deletions }

// erase adds the erasures that the catalog lacks. It voids the postings that were compared without them.
func erase(c *Catalog, e *Edit, floor int64) {
	var added Erasures
	date := c.dateAt(e.Now, floor)
	for _, d := range e.Deletions {
		for i := 0; d.Edit > c.Erased && i < len(d.Meters); i++ {
			taken := Erasure{Meter: d.Meters[i], Edit: d.Edit, From: d.From, To: d.To, Posted: date}
			if taken.Cut = taken.cutsBucket(c, e.Bucket); c.Format >= cluster.Format4 {
				taken.Below = max(1, c.Below)
			}
			added, c.EditedUntil = append(added, taken), max(c.EditedUntil, d.To)
		}
	}
	c.Erased, c.LastEdit = max(c.Erased, e.Number), max(c.LastEdit, e.Number)
	if len(added) == 0 {
		return
	}
	c.Erasures, c.Bucket = c.Erasures.with(added.Table()), e.Bucket
	c.Postings++
	if c.Dated != 0 {
		c.Dated = date
	}
	if c.Written != 0 {
		c.Edition = c.Revision // so that a manifest follows at once
	}
}

// inheritErasures takes the deletes of a lost history whose segments the catalog has taken. Their ranks count by those deletes, and
// a merge would lower them to the catalog's own Erased.
func (c *Catalog) inheritErasures(lost *Catalog) {
	if c.Format < cluster.Format4 {
		return
	}
	c.Erased, c.LastEdit = max(c.Erased, lost.Erased), max(c.LastEdit, lost.LastEdit)
	lacked := lost.Erasures.Without(c.Erasures)
	if lacked.Len() == 0 {
		return
	}
	all := Erasures(slices.AppendSeq(slices.Collect(c.Erasures.All()), lacked.All())).Table()
	c.Erasures, c.Bucket, c.EditedUntil = all, lost.Bucket, max(c.EditedUntil, lost.EditedUntil)
	c.Postings++
}

// cutBy reports whether an erasure that a handover's snapshot lacked begins or ends within its time. A summary cannot be hidden in part.
func (c *Edited) cutBy(handover *Edit) bool {
	inside := point.Span{From: handover.From + 1, To: handover.To}
	return slices.ContainsFunc(c.Erasures.Terms(), func(e Erasure) bool {
		return handover.Segment != nil && e.Edit > handover.Segment.Erased && (inside.Contains(e.From) || inside.Contains(e.To))
	})
}

// settleEdited lets go of what no read or write needs any more, now that time has gone cold or has expired.
func settleEdited(c *Catalog) {
	gone := c.RetainedFrom
	if len(c.Segments) > 0 {
		gone = min(gone, c.Segments[0].From)
	}
	if len(c.Annexes) > 0 {
		gone = min(gone, c.Annexes[0].Origin())
	}
	if expired := func(e *Erasure) bool { return e.To <= gone && e.Posted < gone }; c.Erasures.anyTerms(expired) {
		c.Erasures = tableOf(c.Erasures.Where(point.KeyRange{}, func(e *Erasure) bool { return !expired(e) }))
	}
	c.Claims = slices.DeleteFunc(slices.Clone(c.Claims), func(claim Claim) bool { return claim.To <= c.Below })
	c.Notices = slices.DeleteFunc(slices.Clone(c.Notices), func(n Notice) bool { return n.Posted < c.Below })
}

// Residues says, for each of some sorted deletes that has any, which of the catalog's files may still have values that it hides.
func (c *Catalog) Residues(deletes []uint64) map[uint64]string {
	residues := map[uint64]string{}
	isOpen := func(e *Erasure) bool {
		_, asked := slices.BinarySearch(deletes, e.Edit)
		return asked && residues[e.Edit] == ""
	}
	for _, terms := range c.Erasures.Terms() {
		if !isOpen(&terms) {
			continue
		}
		if residue := c.hotResidue(terms); residue != "" {
			residues[terms.Edit] = residue
		}
	}
	// Only for a segment do the meters matter. A delete's first one there settles it.
	terms := c.Erasures.Terms()
	suspected := make([]bool, len(terms))
	for _, s := range slices.Concat(c.Segments, c.Merging) {
		for i := range terms {
			suspected[i] = s.Predates(&terms[i]) && isOpen(&terms[i])
		}
		for _, i := range c.Erasures.termsIn(s.Keys(), suspected) {
			residues[terms[i].Edit] = "cold segments that have yet to be rewritten"
		}
	}
	return residues
}

func (c *Catalog) hotResidue(e Erasure) string {
	inBlock := func(b Block) bool { return b.overlaps(e.From, e.To) }
	inCopy := func(copied Copy) bool { return inBlock(copied.Block) }
	inAnnex := func(a Annex) bool { return c.mayHold(a, e) }
	switch {
	case e.To > c.Below:
		return "hot time"
	case slices.ContainsFunc(c.Blocks, inBlock) || slices.ContainsFunc(c.Copies, inCopy) || slices.ContainsFunc(c.Stranded, inCopy):
		return "a block that is partly hot"
	case slices.ContainsFunc(c.Annexes, inAnnex) || slices.ContainsFunc(c.AnnexCopies, func(a AnnexCopy) bool { return inAnnex(a.Annex) }):
		return "late points that the change feed still reaches"
	}
	return ""
}
