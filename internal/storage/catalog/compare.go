package catalog

import "slices"

// Shares returns a time below which this catalog's cold tier is known to hold all that another's does. If this history includes the
// other's last change to the bucket, that covers all the time that is cold in both. Otherwise it ends at the first segment that only the
// other names.
func (c *Catalog) Shares(other *Catalog) int64 {
	below := min(c.Below, other.Below)
	if era := other.eraOf(other.Edition); era != nil && c.Committed(Stamp{other.Edition, era.Writer}) {
		return below
	}
	for _, s := range other.Segments {
		if s.To > c.RetainedFrom && !slices.ContainsFunc(c.Segments, func(own Segment) bool { return own.Name == s.Name }) {
			return min(below, s.From)
		}
	}
	return below
}

// HasImport reports whether this catalog's history has the last import into some time of another's, or has let that time expire.
func (c *Catalog) HasImport(t RewrittenTime, other *Catalog) bool {
	own, era := c.LastRewrite(t.From, t.To).Imported, other.eraOf(t.Revision)
	switch {
	case t.To <= c.RetainedFrom || own == t.Imported:
		return true
	case era == nil || c.Forgot(Stamp{t.Revision, era.Writer}):
		return own > t.Imported
	}
	return c.Committed(Stamp{t.Revision, era.Writer})
}

// PartedAfter returns the last revision that this catalog's history is known to share with another's, or 0.
func (c *Catalog) PartedAfter(other *Catalog) (shared uint64) {
	for _, era := range c.Lineage {
		if theirs := other.eraOf(era.First); theirs != nil && theirs.Writer == era.Writer {
			shared = max(shared, min(era.Last, theirs.Last))
		}
	}
	return shared
}

// Outdoes reports whether this catalog can take the place of another, whose history has parted from its own, and lose nothing that
// the other has done since.
func (c *Catalog) Outdoes(other *Catalog) bool {
	shared, labels := c.PartedAfter(other), other.Labels
	return shared > 0 && c.Below >= other.Below && c.RetainedFrom >= other.RetainedFrom &&
		!slices.ContainsFunc(labels, func(s Segment) bool { return s.Revision() > shared }) &&
		!slices.ContainsFunc(other.Rewritten, func(t RewrittenTime) bool { return t.Revision > shared && !c.HasImport(t, other) })
}
