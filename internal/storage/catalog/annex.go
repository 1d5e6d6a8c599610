package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A point that comes after the floor has passed its timestamp goes into an annex. Blocks are cut by the times of their points,
// and annexes by when their points were posted, so a late point disturbs no block. docs/formats/annexes.md has the rules.

// PostedUnit is the resolution of posted times.
const PostedUnit = int64(time.Millisecond)

// Annex is a file with all the rows that the group posted in some time. Each row is a whole point, and of rows with one meter
// and timestamp the last posted stands.
type Annex struct {
	// Block bounds the rows' timestamps, cold ones included. Its Points counts the rows whose points were new when they were posted.
	Block
	PostedFrom int64 `json:"posted_from"`
	PostedTo   int64 `json:"posted_to"`
	Dates
	// Amends counts the other rows, which give more fields to a point of a block or of an earlier annex.
	Amends int64 `json:"amends,omitempty"`
	// Level is 0 for a single posting, and a merge of several adds one to the highest of its inputs.
	Level  int    `json:"level,omitempty"`
	Purged Purged `json:"purged,omitzero"`
}

// IsAnnex reports whether a file of a replica is an annex, by its name.
func IsAnnex(name string) bool { return strings.HasPrefix(name, "annex-") }

// Label returns the annex's name without its hash.
func (a Annex) Label() string {
	return fmt.Sprintf("annex-%d-%d-%d-%d", a.From, a.To, a.PostedFrom, a.PostedTo)
}

// Covers reports whether the annex has all the postings of another.
func (a Annex) Covers(other Annex) bool {
	return a.PostedFrom <= other.PostedFrom && other.PostedTo <= a.PostedTo
}

// AnnexesIn returns the annexes that may have a point stamped in [from, to).
func (c *Catalog) AnnexesIn(from, to int64) []Annex {
	return slices.DeleteFunc(slices.Clone(c.Annexes), func(a Annex) bool { return !a.overlaps(from, to) })
}

// HotFrom returns a lower bound of the hot points in blocks and annexes, or math.MaxInt64 if there are none.
func (c *Catalog) HotFrom() int64 {
	from := int64(math.MaxInt64)
	if len(c.Blocks) > 0 {
		from = c.Blocks[0].From
	}
	for _, a := range c.AnnexesIn(c.Below, math.MaxInt64) {
		from = min(from, a.From)
	}
	return max(from, c.Below)
}

// PostableFrom returns the earliest timestamp that a posting may have.
func (c *Catalog) PostableFrom() int64 { return max(c.Below, c.Shut) }

// Post returns the catalog with one more annex. after is the Postings of the catalog with which the annex's rows were compared. The
// posting is void, with ErrOvertaken, if closed time has changed since then. It is also void if it is dated below the floor, so that the
// postings below the floor are final. A posting makes no revision, since it changes nothing that an edit or the bucket depends on.
func (c *Catalog) Post(a Annex, after uint64, floor int64) (*Catalog, error) {
	if after != c.Postings || a.PostedFrom <= c.Posted || a.FirstDate < c.Dated || a.FedFrom() < floor ||
		a.From < c.PostableFrom() || a.To > max(floor, c.EditedUntil) {
		return nil, ErrOvertaken
	}
	next := *c
	next.Annexes, next.Posted, next.Postings = append(slices.Clip(c.Annexes), a), a.PostedFrom, a.Chain(c.Postings)
	next.takeDate(a.FirstDate)
	return &next, next.checkAnnexes()
}

// Chain returns a catalog's Postings once the annex has been posted, given its Postings before. That is a hash and not a count, because a
// leader compares with its own postings that are not applied yet, and as many of another leader's might take effect in their place.
func (a Annex) Chain(before uint64) uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64([]byte(a.Name), before))
}

// Merged describes the annex that replaces some neighbouring ones. Its Name, Bytes and Amends follow from its file.
func Merged(inputs []Annex) Annex {
	merged := Annex{PostedFrom: inputs[0].PostedFrom, PostedTo: inputs[len(inputs)-1].PostedTo, Dates: mergedDates(inputs)}
	merged.From = inputs[0].From
	for _, a := range inputs {
		merged.From, merged.To = min(merged.From, a.From), max(merged.To, a.To)
		merged.Points, merged.Level = merged.Points+a.Points, max(merged.Level, a.Level+1)
		merged.Purged = merged.Purged.With(a.Purged)
	}
	if len(inputs) == 1 {
		// Only neighbours of one level are merged, so a purged annex stays on theirs.
		merged.Level = inputs[0].Level
	}
	return merged
}

func (c *Catalog) mergeAnnexes(e *Edit) error {
	first := slices.IndexFunc(c.Annexes, func(a Annex) bool { return slices.Contains(e.Inputs, a.Name) })
	end := first + len(e.Inputs)
	if first < 0 || end > len(c.Annexes) || !slices.Equal(Names(c.Annexes[first:end]), e.Inputs) {
		return ErrOvertaken
	}
	var doubled int64
	if c.Format >= cluster.Format4 {
		doubled = max(0, e.Doubled)
	}
	switch want := Merged(c.Annexes[first:end]); {
	case e.Annex == nil || e.Annex.Label() != want.Label():
		return errors.New("a merge of annexes makes one annex, with the times of its inputs")
	case e.Annex.Points+doubled != want.Points:
		return unaccounted(e.Annex.Name, e.Annex.Points, want.Points)
	}
	c.Annexes = slices.Concat(c.Annexes[:first], []Annex{*e.Annex}, c.Annexes[end:])
	if doubled > 0 && e.Annex.From < c.Below {
		// A handover that counted too many late points has left too many to the blocks that it cut.
		c.Blocks = slices.Clone(c.Blocks)
		for i := range c.BlocksBelow(c.Below) {
			c.Blocks[i].Uncounted = true
		}
	}
	return nil
}

// AwaitsAnnexCheck reports whether the leader should look for rows that an earlier release has posted without seeing another's fields.
func (c *Catalog) AwaitsAnnexCheck() bool {
	return !c.AnnexesChecked && len(c.Annexes) > 1
}

// MayLackLate reports whether a handover may lack late points of its time. It has them all if that time was shut in its snapshot, and
// has stayed so.
func (c *Catalog) MayLackLate(e *Edit) bool {
	return (e.Shut < e.To || e.Reopened != c.Reopened) && len(c.AnnexesIn(e.From, e.To)) > 0
}

// addsClosed reports whether the edit gives blocks points or fields that the group lacked.
func (e *Edit) addsClosed() bool {
	return e.Kind == Add || e.Kind == Reclaim || e.Kind == Resume ||
		e.Kind == Merge && slices.ContainsFunc(e.Blocks, func(b Block) bool { return b.Reclaimed })
}

// settleAnnexes updates the annexes after an edit has taken effect. An annex stays until its posted time is cold, since the change feed
// reads it by that time. That is later than all of its timestamps.
func (c *Catalog) settleAnnexes(e *Edit) {
	if e.addsClosed() && c.countsPostings() {
		c.Postings++
	}
	for len(c.Annexes) > 0 && c.Annexes[0].PostedTo <= c.Below {
		c.Annexes = c.Annexes[1:]
	}
}

func (c *Catalog) checkAnnexes() error {
	for i, a := range c.Annexes {
		ordered := a.From < a.To && a.PostedFrom < a.PostedTo && (i == 0 || c.Annexes[i-1].PostedTo <= a.PostedFrom)
		if !ordered || min(a.Points, a.Amends) < 0 || a.Points+a.Amends < 1 {
			return fmt.Errorf("annex %s is empty or out of place", a.Name)
		}
	}
	return nil
}
