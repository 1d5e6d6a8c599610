package timeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// Only an import places a point by a scheme that is long past, and a read needs to know only which groups to ask. So old
// schemes are folded, FoldStep at a time, into a coarse map whose size does not follow their number.

// FoldStep is how many schemes one fold takes.
const FoldStep = 128

// era is the stretch of time within which the coarse map does not tell one group's partitions apart.
const era = int64(30 * 24 * time.Hour)

// The map tells the last keptEras apart, which outlast the default cold retention. Each group has one span for all earlier time, so
// the map stops growing. A cluster that keeps history for longer only asks more groups for it.
const keptEras = 40

// Span is a Partition with all its fields spelled out.
type Span struct {
	ID          PartitionID `json:",omitempty"`
	Keys        point.KeyRange
	Group       GroupID
	Version     Version `json:",omitempty"`
	From, Until int64
}

// Span returns p in the form that is stored and sent.
func (p *Partition) Span() Span { return Span{p.ID, p.Keys, p.Group, p.Version, p.From, p.Until} }

func (s Span) partition() *Partition {
	return &Partition{ID: s.ID, Keys: s.Keys, Group: s.Group, Version: s.Version, From: s.From, Until: s.Until}
}

// Past is what remains of the folded schemes.
type Past struct {
	Version   Version // the last of them
	Effective int64   // its threshold
	Hash      uint64
	Begun     PartitionID // how many partitions they began
	Open      []Span      // those that they left open, in key order
	Founding  []Scheme    // the first two
	// Coarse covers the partitions that they ended, each with a span of the same group, and with no ids.
	Coarse []Span
	// Answers has the operators' requests among the last Answered folded schemes. That is all the
	// folded schemes, unless a release that kept no answers folded the first ones. Nodes that upgraded
	// between different folds differ only in these two fields.
	Answers  Answers `json:",omitempty"`
	Answered Version `json:",omitempty"`
	// Backdating is set if one of them was backdated.
	Backdating Backdating `json:",omitzero"`
}

// Volume is some schemes in full, with the partitions that they ended.
type Volume struct {
	Schemes []Scheme
	Ended   []Span
	// Partial is set in the answer for a range of time, if control lacks some of its schemes.
	Partial bool `json:",omitempty"`
}

// Folds reports whether the given schemes are exactly those that were folded
// into p.
func (p *Past) Folds(schemes []Scheme) bool {
	var hash uint64
	for _, s := range schemes {
		hash = chain(hash, s)
	}
	return hash == p.Hash
}

// Restore returns the timeline that has nothing beyond its past.
func Restore(past *Past) *Timeline {
	t := &Timeline{past: *past, hash: past.Hash, backdating: past.Backdating, elders: map[PartitionID]*Partition{}}
	for _, s := range past.Open {
		t.elders[s.ID] = s.partition()
		t.open = append(t.open, t.elders[s.ID])
	}
	return t
}

// Past returns what remains of the folded schemes. Its Version is 0 if there are none.
func (t *Timeline) Past() *Past { return &t.past }

// Fold returns t without its oldest FoldStep schemes, and those as a Volume. t must have more than that many.
// Every holder of a timeline folds it to the same value.
func (t *Timeline) Fold() (*Timeline, *Volume, error) {
	volume := &Volume{Schemes: t.schemes[:FoldStep]}
	head, err := Restore(&t.past).Append(volume.Schemes...)
	if err != nil {
		return nil, nil, err
	}
	past := &Past{
		Version: head.Version(), Effective: head.LastThreshold(), Hash: head.hash, Begun: head.NextID() - 1, Backdating: head.backdating,
		Founding: slices.Clone(t.Founding()), Answers: t.past.Answers.With(volume.Schemes), Answered: t.past.Answered + FoldStep,
	}
	for _, p := range head.Partitions() {
		if p.Until != Open {
			volume.Ended = append(volume.Ended, p.Span())
		}
	}
	for _, p := range head.open {
		past.Open = append(past.Open, p.Span())
	}
	past.Coarse = coarsen(slices.Concat(head.coarse(), volume.Ended), past.Effective/era-keptEras)
	next, err := Restore(past).Append(t.schemes[FoldStep:]...)
	return next, volume, err
}

// coarsen joins the spans of one group and era whose keys overlap or meet, and all of a group's spans up to the era lastOld.
func coarsen(spans []Span, lastOld int64) (joined []Span) {
	order := func(a, b Span) int {
		return cmp.Or(cmp.Compare(max(a.Until/era, lastOld), max(b.Until/era, lastOld)), cmp.Compare(a.Group, b.Group))
	}
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Or(order(a, b), cmp.Compare(a.Keys.Start, b.Keys.Start)) })
	for _, s := range spans {
		n := len(joined) - 1
		if n < 0 || order(joined[n], s) != 0 || s.Until/era > lastOld && joined[n].Keys.End != "" && joined[n].Keys.End < s.Keys.Start {
			joined = append(joined, Span{Keys: s.Keys, Group: s.Group, From: s.From, Until: s.Until})
			continue
		}
		last := &joined[n]
		if last.Keys.End != "" && (s.Keys.End == "" || s.Keys.End > last.Keys.End) {
			last.Keys.End = s.Keys.End
		}
		last.From, last.Until = min(last.From, s.From), max(last.Until, s.Until)
	}
	return joined
}
