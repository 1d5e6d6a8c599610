package cluster

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Stamp names one entry of a group's log. The index alone is not enough: after a majority has lost
// entries, two histories can hold different entries at one index.
type Stamp struct {
	Leadership uint64 `json:"Reign"` // the random id of the leadership that made the entry
	Index      uint64
}

// LastAck is the last acknowledgment that a router had from a group. The router repeats it to
// the group's leader, which can then tell whether its log has lost that entry.
type LastAck struct {
	Stamp
	LossChangedAt int64 `json:"ReckonedAt"` // as in the router's view of the group
}

// The lengths of the encodings.
const (
	StampBytes   = 16
	LastAckBytes = StampBytes + 8
)

// Append adds the encoding of s to dst.
func (s Stamp) Append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, s.Leadership), s.Index)
}

// ReadStamp decodes the first StampBytes of data.
func ReadStamp(data []byte) Stamp {
	return Stamp{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}
}

// Append adds the encoding of e to dst.
func (e LastAck) Append(dst []byte) []byte {
	return binary.LittleEndian.AppendUint64(e.Stamp.Append(dst), uint64(e.LossChangedAt))
}

// ReadLastAck decodes the first LastAckBytes of data.
func ReadLastAck(data []byte) LastAck {
	return LastAck{ReadStamp(data), int64(binary.LittleEndian.Uint64(data[StampBytes:]))}
}

// LossChangedAt returns when a loss was last declared or accepted in a group, or 0.
func (v *View) LossChangedAt(group timeline.GroupID) int64 {
	if int(group) >= len(v.Groups) {
		return 0
	}
	return v.Groups[group].LossChangedAt
}

// AcceptedAt returns when an operator last accepted a loss in a group, or 0.
func (v *View) AcceptedAt(group timeline.GroupID) int64 {
	if int(group) >= len(v.Groups) {
		return 0
	}
	return v.Groups[group].AcceptedAt
}

// Settlement names the entries of one leadership above the index After, up to that of its Stamp.
// The group's log lacks them, but they need no further known loss: either salvage has restored all
// their points, or a loss has been declared for them.
type Settlement struct {
	Stamp
	After uint64 `json:",omitempty"`
}

// Reclaimed is a leader's notice that a known loss can begin later, since the cold history that a rebuilding lost has come back.
type Reclaimed struct {
	Loss  uint64 // its id
	Below int64  // the group has all the points below this that the loss stands for
}

// Strays returns the known loss of a group that has taken points beyond the ends of its partitions,
// from a threshold on. The id depends on acceptedAt, so that a loss which recurs after it was
// accepted counts as new.
func Strays(threshold, until, acceptedAt int64) KnownLoss {
	return KnownLoss{ID: uint64(threshold+acceptedAt) << 1, From: threshold, Until: until, Strayed: true}
}

// Knows reports whether the known loss with this id is open, or has lately been
// closed.
func (g *Group) Knows(loss uint64) bool {
	return slices.Contains(g.Closed, loss) || slices.ContainsFunc(g.Losses, func(other KnownLoss) bool { return other.ID == loss })
}

// HasSettled reports whether an entry that the group's log lacks has been salvaged, or has had a
// loss declared for it.
func (g *Group) HasSettled(s Stamp) bool {
	return slices.ContainsFunc(g.Settled, func(done Settlement) bool {
		return done.Leadership == s.Leadership && done.After < s.Index && s.Index <= done.Index
	})
}

// Excuses reports whether a router's last acknowledgment needs no new known loss, even if the log
// lacks its entry. Either the entry has been settled, or an operator has accepted a loss, and the
// router will forget the acknowledgment when it hears of that.
func (g *Group) Excuses(e LastAck) bool {
	return g.HasSettled(e.Stamp) || e.LossChangedAt < min(g.AcceptedAt, g.LossChangedAt)
}

// AsideFolder returns where, within its folder, a node keeps a copy that it has set aside.
func AsideFolder(group timeline.GroupID, id uint64) string {
	return fmt.Sprintf("aside/%d-%016x", group, id)
}

// KnownLoss is a stretch of time in which a group may lack points that were acknowledged. It stays open until salvage
// has brought them back, or an operator accepts the loss. Any entry can add points to any time that is still hot, so a
// loss of entries whose content is unknown begins where cold time ended before them.
type KnownLoss struct {
	ID          uint64
	From, Until int64
	// Salvage closes the loss with any copy that holds the entry Shown, or with whole copies of Needed
	// of the replicas in GivenUp.
	Shown   Stamp    `json:",omitzero"`
	GivenUp []uint64 `json:",omitempty"`
	Needed  int64    `json:",omitempty"`
	// Awaits lists copies that together hold everything, and have not been salvaged yet. Salvaging all
	// of them closes the loss too. Each is named by its own id or, if it was not set aside yet, by its
	// replica's.
	Awaits []uint64 `json:",omitempty"`
	// Strayed is set if the group holds the points, but beyond the ends of their partitions. Reads look for them in other
	// groups, so the loss covers the time after those ends too. No copy can close it.
	Strayed bool `json:"-"`
	// CutOff is set if the loss covers the time after the newest point that a restore found in its
	// source. No copy has those points, so the cold tier does not wait for them.
	CutOff bool `json:",omitempty"`
	// Proven is set if a router was told of an entry that the group lacks, or a copy knows one to be committed. Otherwise the cluster only
	// cannot rule a loss out. A manifest proves nothing, since a drill may have written it.
	Proven bool `json:",omitempty"`
	// MayHoldRefused is set if a log is salvaged past a hole, which may have had the record that some lines were refused.
	MayHoldRefused bool `json:",omitempty"`
}

// Awaited returns where in g.Awaits a copy stands, or -1.
func (g *KnownLoss) Awaited(c *AsideReport) int {
	return slices.IndexFunc(g.Awaits, func(id uint64) bool { return id == c.ID || id == c.Replica && c.Sound })
}

// LostSpan is the meters and the times, From up to Until, of which points may be missing.
type LostSpan struct {
	Keys        point.KeyRange
	From, Until int64
	// These are as in a KnownLoss.
	Proven, MayHoldRefused bool `json:",omitempty"`
}

// HowMissing returns a predicate for points that says whether any of their spans is proven.
func HowMissing(spans []LostSpan) string {
	if slices.ContainsFunc(spans, func(s LostSpan) bool { return s.Proven }) {
		return "are known to be missing"
	}
	return "may be missing"
}

// Lost returns the spans of known loss that a read touches, cut to its range of time, in order of
// meter and time. An answer is complete only if there are none.
func (v *View) Lost(sel point.Selector) (spans []LostSpan) {
	for i := range v.Groups {
		if g := &v.Groups[i]; len(g.Losses) > 0 {
			spans = append(spans, v.LostBy(g, sel)...)
		}
	}
	return joinSpans(spans)
}

// LostBy is Lost for the known losses of one group.
func (v *View) LostBy(g *Group, sel point.Selector) (spans []LostSpan) {
	for _, loss := range g.Losses {
		within := sel
		within.From, within.To = max(sel.From, loss.From), min(sel.To, loss.Until)
		if within.From >= within.To {
			continue
		}
		// Members that were given up, and still took writes, never heard of the schemes since the rebuilding.
		reach := within
		reach.From = min(within.From, cmp.Or(g.RebuiltAt, within.From))
		if loss.Strayed {
			reach.From = min(reach.From, loss.From-1)
		}
		if loss.CutOff { // Nor did the source of a restore hear of the schemes since then.
			reach.From = min(reach.From, loss.From)
		}
		reach.To = max(within.To, reach.From+1)
		for _, p := range v.Timeline.Touching(reach) {
			span := LostSpan{p.Keys, max(p.From, within.From), min(p.Until, within.To), loss.Proven || loss.Strayed, loss.MayHoldRefused}
			if p.From <= g.RebuiltAt && g.RebuiltAt < p.Until && loss.From <= g.RebuiltAt || loss.Strayed && p.Until >= loss.From || loss.CutOff {
				span.Until = within.To
			}
			if p.Group == g.ID && span.From < span.Until {
				spans = append(spans, span)
			}
		}
	}
	return joinSpans(spans)
}

// joinSpans sorts spans, and makes one of those with the same meters whose times meet. That is proven if any part is.
func joinSpans(spans []LostSpan) (joined []LostSpan) {
	slices.SortFunc(spans, func(a, b LostSpan) int {
		return cmp.Or(cmp.Compare(a.Keys.Start, b.Keys.Start), cmp.Compare(a.Keys.End, b.Keys.End), cmp.Compare(a.From, b.From))
	})
	for _, s := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].Keys == s.Keys && s.From <= joined[last].Until {
			j := &joined[last]
			j.Until, j.Proven, j.MayHoldRefused = max(j.Until, s.Until), j.Proven || s.Proven, j.MayHoldRefused || s.MayHoldRefused
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}
