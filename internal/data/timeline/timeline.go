// Package timeline is the history of partition schemes. Partitions are rectangles of meter ids by time that
// tile the plane, so a point's id and timestamp name exactly one. The package has no clock and does no I/O.
package timeline

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

type (
	// PartitionID numbers partitions from 1, in the order in which they begin.
	PartitionID uint32
	// GroupID names a replica group.
	GroupID uint32
	// Version numbers schemes from 1.
	Version uint64
)

// Open is the Until of a partition that no scheme has ended.
const Open = math.MaxInt64

// Partition owns the points of the meters in Keys that are stamped in [From, Until).
type Partition struct {
	ID      PartitionID
	Keys    point.KeyRange
	Group   GroupID
	Version Version `json:"-"` // of the scheme that began it
	From    int64   `json:"-"`
	Until   int64   `json:"-"`

	parents []PartitionID // the partitions that owned its keys just before From, in key order
}

// Scheme ends some partitions at Effective, its threshold, and begins others over the same keys.
type Scheme struct {
	Version   Version
	Effective int64
	Ends      []PartitionID
	Begins    []Partition // in key order
	RequestID string      // set by an operator's request; empty for the autopilot's schemes
	Reason    string
	// Request is a hash of what the request asked for, or 0.
	Request uint64 `json:",omitempty"`
	// Hold is how long the autopilot leaves the partitions of a request alone. The first release's schemes have none.
	Hold *time.Duration `json:",omitempty"`
	// Backdated is nil unless the scheme is backdated. It has partitions of the earliest time, in order of time and then of key.
	Backdated []Span `json:",omitzero"`
}

// Bytes returns about how much memory a node needs for the scheme.
func (s *Scheme) Bytes() int {
	const perPartition, perEnd = 200, 100
	size := len(s.RequestID) + len(s.Reason) + perEnd*len(s.Ends)
	for i := range s.Begins {
		size += perPartition + len(s.Begins[i].Keys.Start) + len(s.Begins[i].Keys.End)
	}
	return size
}

// Timeline is an immutable sequence of schemes, the oldest of which may be folded. The zero Timeline has none.
type Timeline struct {
	past       Past
	schemes    []Scheme                   // those after the past
	elders     map[PartitionID]*Partition // the partitions that the past left open
	partitions []*Partition               // those begun since, in order of id
	open       []*Partition               // in key order
	hash       uint64
	backdating Backdating
	backdated  []*Partition // those of that scheme, unless it is folded
}

// Version returns the version of the last scheme.
func (t *Timeline) Version() Version { return t.past.Version + Version(len(t.schemes)) }

// Hash identifies the whole chain of schemes.
func (t *Timeline) Hash() uint64 { return t.hash }

// Schemes returns the schemes that are not folded, oldest first. Like every slice and Partition that a Timeline
// hands out, it must not be changed.
func (t *Timeline) Schemes() []Scheme { return t.schemes }

// After returns the schemes that follow a version, less those that are folded.
func (t *Timeline) After(version Version) []Scheme {
	return t.schemes[min(max(version, t.past.Version), t.Version())-t.past.Version:]
}

// Founding returns the first two schemes that are not backdated, or as many as there are.
func (t *Timeline) Founding() []Scheme {
	if t.past.Version > 0 {
		return t.past.Founding
	}
	if t.backdating.Version == 2 {
		return slices.Concat(t.schemes[:1], t.schemes[2:min(3, len(t.schemes))])
	}
	return t.schemes[:min(2, len(t.schemes))]
}

// LastThreshold returns when the last scheme takes effect.
func (t *Timeline) LastThreshold() int64 {
	if len(t.schemes) == 0 {
		return t.past.Effective
	}
	return t.schemes[len(t.schemes)-1].Effective
}

// NextID returns the id that the next partition to begin takes.
func (t *Timeline) NextID() PartitionID { return t.past.Begun + PartitionID(len(t.partitions)) + 1 }

// Partitions returns every partition that no folded scheme has ended, in order of id.
func (t *Timeline) Partitions() []*Partition {
	if len(t.elders) == 0 {
		return t.partitions
	}
	return append(slices.SortedFunc(maps.Values(t.elders), byID), t.partitions...)
}

func byID(a, b *Partition) int { return cmp.Compare(a.ID, b.ID) }

// Current returns the partitions of the last scheme's layout, in key order.
func (t *Timeline) Current() []*Partition { return t.open }

// Partition returns the partition with the given id, or nil if it has not begun or a folded scheme ended it.
func (t *Timeline) Partition(id PartitionID) *Partition {
	if id <= t.past.Begun {
		return t.elders[id]
	}
	if i := int(id - t.past.Begun - 1); i < len(t.partitions) {
		return t.partitions[i]
	}
	return nil
}

// Place returns the partition that owns the point, or nil for a time that only folded schemes cover, or none.
// The answer is final only for a time below a horizon of this timeline.
func (t *Timeline) Place(meter []byte, time int64) *Partition {
	if len(t.open) == 0 {
		return nil
	}
	above := sort.Search(len(t.open), func(i int) bool { return t.open[i].Keys.Start > string(meter) })
	return t.Rewind(t.open[above-1], meter, time)
}

// Rewind is Place for a caller that knows p, a partition that holds the meter at that time or later.
func (t *Timeline) Rewind(p *Partition, meter []byte, time int64) *Partition {
	if time < t.backdating.Until {
		return t.placeBackdated(meter, time)
	}
	for time < p.From {
		parents := p.parents
		if len(parents) == 0 {
			return nil
		}
		above := sort.Search(len(parents), func(i int) bool { return t.Partition(parents[i]).Keys.Start > string(meter) })
		p = t.Partition(parents[above-1])
	}
	return p
}

// Touching returns the partitions that can hold a point of the selector, in order of id. Those that folded
// schemes ended come first, joined into larger ones with the id 0.
func (t *Timeline) Touching(sel point.Selector) []*Partition {
	if sel.From >= sel.To {
		return nil
	}
	var found []*Partition
	if sel.From < t.past.Effective {
		for _, s := range t.coarse() {
			if s.From < sel.To && s.Until > sel.From && sel.Touches(s.Keys) {
				found = append(found, s.partition())
			}
		}
	}
	for i := 0; i < len(t.backdated) && sel.From < t.backdating.Until; i++ {
		if p := t.backdated[i]; p.From < sel.To && p.Until > sel.From && sel.Touches(p.Keys) {
			found = append(found, p)
		}
	}
	seen := map[PartitionID]bool{}
	pending := slices.Clone(overlapping(t.open, keySpan(sel)))
	for len(pending) > 0 {
		p := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if !sel.Touches(p.Keys) || seen[p.ID] {
			continue
		}
		seen[p.ID] = true
		if p.From < sel.To {
			found = append(found, p)
		}
		if p.From > sel.From {
			for _, id := range p.parents {
				pending = append(pending, t.Partition(id))
			}
		}
	}
	slices.SortStableFunc(found, byID)
	return found
}

func keySpan(sel point.Selector) point.KeyRange {
	if len(sel.Meters) == 0 {
		return sel.Keys
	}
	return point.KeyRange{Start: sel.Meters[0], End: sel.Meters[len(sel.Meters)-1] + "\x00"}
}

// overlapping returns the part of a list of disjoint partitions, in key order, that overlaps keys.
func overlapping(list []*Partition, keys point.KeyRange) []*Partition {
	list = list[sort.Search(len(list), func(i int) bool { return list[i].Keys.End == "" || list[i].Keys.End > keys.Start }):]
	return list[:sort.Search(len(list), func(i int) bool { return keys.End != "" && list[i].Keys.Start >= keys.End })]
}
