package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Cold time has no layers, so an import, a correction and a purge all make new segments in place of old ones.

// Rewrites is what a catalog remembers of the changes to its cold time.
type Rewrites struct {
	// Rewritten has the times whose points have changed since they went cold. They are disjoint, and in no order.
	Rewritten []RewrittenTime `json:"rewritten,omitempty"`
	// Replaced is the number of the newest replace that cold time has taken. Summaries keep no numbers, so it takes no older one.
	Replaced uint64 `json:"replaced,omitempty"`
	// Strays are where the segments may have rows that only a lost scheme gave to the group.
	Strays []Stray `json:"strays,omitempty"`
}

// Stray is some ids and whole cold buckets that belong to another group.
type Stray struct {
	Start  string           `json:"start,omitempty"`
	End    string           `json:"end,omitempty"`
	From   int64            `json:"from"`
	To     int64            `json:"to"`
	Holder timeline.GroupID `json:"holder"`
	// Owner is the other group, and AcceptedAt its last acceptance of a loss before this one was declared.
	Owner      timeline.GroupID `json:"owner"`
	AcceptedAt int64            `json:"accepted_at,omitempty"`
}

// Selector selects the stray's rows.
func (s Stray) Selector() point.Selector {
	return point.Selector{Keys: point.KeyRange{Start: s.Start, End: s.End}, From: s.From, To: s.To}
}

// RewrittenTime is some time whose points last changed at a revision.
type RewrittenTime struct {
	From     int64  `json:"from"`
	To       int64  `json:"to"`
	Revision uint64 `json:"revision"`
	// Imported is the cluster time at which it last got new points.
	Imported int64 `json:"imported,omitempty"`
}

// LastRewrite returns the highest Revision and Imported among the records that overlap some time. Its bounds cover that time and all
// those records.
func (r *Rewrites) LastRewrite(from, to int64) RewrittenTime {
	last := RewrittenTime{From: from, To: to}
	for _, t := range r.Rewritten {
		if t.From < to && from < t.To {
			last = RewrittenTime{min(last.From, t.From), max(last.To, t.To), max(last.Revision, t.Revision), max(last.Imported, t.Imported)}
		}
	}
	return last
}

// Rewriting is what a Rewrite puts in the place of its inputs. With no inputs it fills time that has no segment.
type Rewriting struct {
	// Outputs are the new segments. An input that has lost all its rows has none, and a neighbour takes over its ids.
	Outputs []Segment `json:"outputs,omitempty"`
	// Narrowed, if set, keeps the one input for these ids, which hold all its rows.
	Narrowed *point.KeyRange `json:"narrowed,omitempty"`
	// Gained is how many more points there are afterwards. It may be negative.
	Gained int64 `json:"gained,omitempty"`
	// Imported bounds the new points, if there are any. Its Posted is not set.
	Imported *Notice `json:"imported,omitempty"`
	// Changed has the buckets that those have changed. Before cluster.Format4 it is nil, and Imported stands for it.
	Changed []Notice `json:"changed,omitzero"`
}

// ErrSuperseded refuses the points of a replace after a later one has reached the group.
var ErrSuperseded = errors.New("a later replace has begun")

// takeReplace records that a replace has reached cold time, and fails if a later one has. It does nothing for the number 0.
func takeReplace(c *Catalog, number uint64) error {
	if number == 0 {
		return nil
	} else if number < c.Replaced {
		return ErrSuperseded
	}
	c.Replaced, c.LastEdit = number, max(c.LastEdit, number)
	return nil
}

func rewrite(c *Catalog, e *Edit, floor int64) error {
	r, stood := e.Rewriting, c.Stands(Uploading, e.Intent)
	c.end(Uploading)
	isInput := func(s Segment) bool { return slices.Contains(e.Inputs, s.Name) }
	inputs := slices.DeleteFunc(slices.Clone(c.Segments), func(s Segment) bool { return !isInput(s) })
	if !stood || len(inputs) != len(e.Inputs) {
		return ErrOvertaken
	}
	if r == nil || len(inputs)+len(r.Outputs) == 0 || r.Narrowed != nil && len(inputs) != 1 {
		return errors.New("the rewrite is malformed")
	}
	outputs := r.Outputs
	if r.Narrowed != nil {
		kept := inputs[0]
		kept.Start, kept.End = r.Narrowed.Start, r.Narrowed.End
		outputs = append(slices.Clip(outputs), kept)
	}
	if has, want := UsageOf(outputs).Points, UsageOf(inputs).Points+r.Gained; has != want {
		return unaccounted("a rewrite", has, want)
	}
	window, others := slices.Concat(inputs, outputs)[0], slices.DeleteFunc(slices.Clone(c.Segments), isInput)
	shares := func(s Segment) bool { return s.From < window.To && window.From < s.To }
	if window.To <= c.RetainedFrom || len(inputs) == 0 && slices.ContainsFunc(others, shares) {
		return ErrOvertaken
	}
	if c.Segments = inOrder(append(others, outputs...), len(outputs) == 0); slices.ContainsFunc(c.Merging, shares) {
		c.Merging = nil
	}
	if r.Imported != nil || r.Gained != 0 {
		changed := c.LastRewrite(window.From, window.To)
		if changed.Revision = c.Revision; r.Imported != nil {
			changed.Imported = e.Now
		}
		if r.Changed != nil {
			c.notify(r.Changed, c.dateAt(e.Now, floor), floor)
		} else if r.Imported != nil {
			c.noteImport(*r.Imported, e.Now, floor)
		}
		c.Rewritten = append(slices.DeleteFunc(slices.Clone(c.Rewritten), func(t RewrittenTime) bool {
			return t.To <= c.RetainedFrom || changed.From <= t.From && t.To <= changed.To
		}), changed)
	}
	return takeReplace(c, e.Number)
}

// inOrder sorts segments. If oneGone is set, it also widens them so that each window again covers every id.
func inOrder(segments []Segment, oneGone bool) []Segment {
	slices.SortFunc(segments, func(a, b Segment) int { return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.Start, b.Start)) })
	for i := 0; oneGone && i < len(segments); i++ {
		s := &segments[i]
		if s.End = ""; i+1 < len(segments) && segments[i+1].From == s.From {
			s.End = segments[i+1].Start
		}
		if i == 0 || segments[i-1].From != s.From {
			s.Start = ""
		}
	}
	return segments
}

// vouch raises the Erased of the segments that the edit names.
func vouch(c *Catalog, e *Edit) {
	c.Segments = slices.Clone(c.Segments)
	for i, s := range c.Segments {
		if slices.Contains(e.Inputs, s.Name) {
			c.Segments[i].Erased = max(s.Erased, e.Number)
		}
	}
}

// JoinedPoints returns how many points went into the join that made a window.
func JoinedPoints(window []Segment) (points int64) {
	for _, s := range window {
		points += s.Points + s.Purged
	}
	return points
}
