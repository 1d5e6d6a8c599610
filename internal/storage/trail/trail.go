// Package trail holds the history of readings, which is what replaces have changed.
// The changes follow the rows that they concern, at the end of the same annex or
// file of summaries. So one commit stores both, and whatever copies a file copies its history. docs/formats/history.md has the layout.
package trail

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Note says which replace made a change. Each change has it, since the record of edits forgets old replaces.
type Note struct {
	Edit   uint64
	Edited int64 // when it began
	Token  string
	Reason string
}

// NoteOf returns that of an edit, which is zero unless the edit keeps what it replaces.
func NoteOf(e *cluster.Edit) Note {
	if e.Kind != cluster.EditReplace || !e.KeepsHistory {
		return Note{}
	}
	return Note{e.Number, e.Time, e.Token, e.Motive}
}

// Position is a place in the order of changes.
type Position struct {
	Meter string
	Time  int64
}

// Compare orders positions by meter, and then by time.
func (p Position) Compare(other Position) int {
	return cmp.Or(strings.Compare(p.Meter, other.Meter), cmp.Compare(p.Time, other.Time))
}

// Change is what one replace did to one point, or to one cold bucket.
type Change struct {
	Position
	// End is that of the bucket, and 0 for a point.
	End int64
	Note
	// Fields are those that changed, in order.
	Fields []Field
	// Uncertain is set if the group may have lacked the point's values when the replace came. The old figures are then only what it found.
	Uncertain bool
}

// Gaps are the ids and times in which a group may lack values that were acknowledged. Those may yet come back, but are then dropped
// if a replace has outranked them. So only the replace itself can say that it may not have seen the true old value.
type Gaps []cluster.Doubt

// Touch reports whether any gap has some of a meter's time.
func (gaps Gaps) Touch(meter []byte, span point.Span) bool {
	return slices.ContainsFunc(gaps, func(gap cluster.Doubt) bool {
		return !span.Within(gap.From, gap.To).Empty() && gap.Keys.Contains(meter)
	})
}

// Field is what a change did to one of the cluster's fields.
type Field struct {
	Index    int
	Old, New Figures
}

// Figures summarize a field's values. They are zero if there is none.
type Figures struct {
	Count         int64
	Min, Max, Sum point.Value
}

// FiguresOf returns those of one value, which may be missing.
func FiguresOf(v point.Value) Figures {
	if v == point.Missing {
		return Figures{}
	}
	return Figures{1, v, v, v}
}

// AddValue notes a field of a point, if its value has changed. It must be called in order of field.
func (c *Change) AddValue(field int, old, now point.Value) {
	if old != now {
		c.Fields = append(c.Fields, Field{field, FiguresOf(old), FiguresOf(now)})
	}
}

// Span returns the time of the point or the bucket.
func (c *Change) Span() point.Span { return point.Span{From: c.Time, To: max(c.End, c.Time+1)} }

// Within reports whether one of some spans has all of the change's time.
func (c *Change) Within(spans []point.Span) bool {
	own := c.Span()
	return slices.ContainsFunc(spans, func(s point.Span) bool { return s.From <= own.From && own.To <= s.To })
}

// Compare orders changes by position, and then by edit.
func Compare(a, b *Change) int {
	return cmp.Or(a.Compare(b.Position), cmp.Compare(a.Edit, b.Edit), cmp.Compare(a.End, b.End))
}

// Covers reports whether the change has all the fields of another.
func (c *Change) Covers(other *Change) bool {
	return !slices.ContainsFunc(other.Fields, func(f Field) bool {
		_, found := c.search(f.Index)
		return !found
	})
}

func (c *Change) search(field int) (int, bool) {
	return slices.BinarySearchFunc(c.Fields, field, func(f Field, index int) int { return cmp.Compare(f.Index, index) })
}

// followedBy joins two changes that compare as equal. A replace may send a point's fields apart, and salvage may bring a change twice.
func (c *Change) followedBy(later *Change) *Change {
	joined := *c
	joined.Fields, joined.Uncertain = slices.Clone(c.Fields), c.Uncertain || later.Uncertain
	for _, f := range later.Fields {
		if i, found := joined.search(f.Index); found {
			joined.Fields[i].New = f.New
		} else {
			joined.Fields = slices.Insert(joined.Fields, i, f)
		}
	}
	return &joined
}
