package catalog

import (
	"cmp"
	"slices"
)

// The time of a posting orders annexes and says how long they stay. So it lies above the last one and above its rows' timestamps, and one
// row that is stamped ahead carries it along. The change feed goes by dates instead, which follow cluster time.

// Dates bound those of an annex's postings. They are zero if all those were made before cluster.Format4.
type Dates struct {
	FirstDate int64 `json:"first_date,omitempty"`
	LastDate  int64 `json:"last_date,omitempty"`
	// PunctualFrom is the earliest timestamp of the rows that came on time, or 0 if there are none.
	PunctualFrom int64 `json:"punctual_from,omitempty"`
}

// Origin returns the time from which the annex counts its rows' dates.
func (a Annex) Origin() int64 { return cmp.Or(a.FirstDate, a.PostedFrom) }

// FedFrom returns a time before which the change feed gives none of the annex's rows.
func (a Annex) FedFrom() int64 { return min(a.Origin(), cmp.Or(a.PunctualFrom, a.PostedFrom)) }

func mergedDates(inputs []Annex) (merged Dates) {
	if merged.LastDate = inputs[len(inputs)-1].LastDate; merged.LastDate == 0 {
		return Dates{}
	}
	merged.FirstDate = merged.LastDate
	for _, a := range inputs {
		if merged.FirstDate = min(merged.FirstDate, a.Origin()); a.PunctualFrom != 0 {
			merged.PunctualFrom = min(a.PunctualFrom, cmp.Or(merged.PunctualFrom, a.PunctualFrom))
		}
	}
	return merged
}

// dateAt returns the date of an erasure or a notice. It is not before any posting's, nor below the floor, where the feed is final.
func (c *Catalog) dateAt(now, floor int64) int64 { return max(now, floor, cmp.Or(c.Dated, c.Posted)) }

// takeDate records the date of a posting. The first one brings back the erasures and notices that earlier postings have carried ahead.
func (c *Edited) takeDate(date int64) {
	if c.Dated == 0 && date != 0 {
		if c.Erasures.LastPosted() > date {
			all := Erasures(slices.Collect(c.Erasures.All()))
			for i := range all {
				all[i].Posted = min(all[i].Posted, date)
			}
			c.Erasures = all.Table()
		}
		c.Notices = slices.Clone(c.Notices)
		for i := range c.Notices {
			c.Notices[i].Posted = min(c.Notices[i].Posted, date)
		}
	}
	c.Dated = date
}

// mayPredate reports whether an annex may have a posting from before an erasure.
func (c *Edited) mayPredate(a Annex, e Erasure) bool {
	if c.Dated == 0 {
		return a.PostedFrom <= e.Posted
	}
	return a.FirstDate <= e.Posted
}
