package timeline

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// ErrEnded marks a change to a partition that already has an end.
var ErrEnded = errors.New("already has an end")

// Append returns the timeline that continues t with the given schemes. It refuses any scheme that would
// leave a point with no partition or with two.
func (t *Timeline) Append(schemes ...Scheme) (*Timeline, error) {
	if len(schemes) == 0 {
		return t, nil
	}
	next := &Timeline{t.past, slices.Clip(t.schemes), maps.Clone(t.elders), slices.Clone(t.partitions), t.open, t.hash, t.backdating, t.backdated}
	for _, s := range schemes {
		if err := next.add(s); err != nil {
			return nil, fmt.Errorf("scheme %d: %w", s.Version, err)
		}
	}
	return next, nil
}

func (t *Timeline) add(s Scheme) error {
	if err := t.checkOrder(s); err != nil {
		return err
	}
	change := t.cutOver
	if s.Backdated != nil {
		change = t.backdate
	}
	if err := change(s); err != nil {
		return err
	}
	t.schemes = append(t.schemes, s)
	t.hash = chain(t.hash, s)
	return nil
}

func (t *Timeline) cutOver(s Scheme) error {
	ended, err := t.end(s)
	if err != nil {
		return err
	}
	begun, err := t.begin(s, ended)
	if err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(t.open), func(p *Partition) bool { return t.Partition(p.ID).Until != Open })
	t.open = slices.Concat(kept, begun)
	slices.SortFunc(t.open, byKey)
	return checkTiling(t.open)
}

func (t *Timeline) checkOrder(s Scheme) error {
	switch {
	case s.Version != t.Version()+1:
		return fmt.Errorf("does not follow version %d", t.Version())
	case s.Effective%int64(time.Millisecond) != 0:
		return errors.New("its threshold is not a whole millisecond")
	case s.Version == 1 && s.Effective != 0:
		return errors.New("the first scheme starts at the Unix epoch")
	case s.Version > 1 && s.Effective <= t.LastThreshold():
		return errors.New("its threshold is not above the last one")
	case len(s.Begins) == 0 && s.Backdated == nil:
		return errors.New("begins no partition")
	}
	return nil
}

// CheckOpen returns an error unless the partition exists and has no end.
func (t *Timeline) CheckOpen(id PartitionID) error {
	if id == 0 || id >= t.NextID() {
		return fmt.Errorf("partition %d does not exist", id)
	}
	if p := t.Partition(id); p == nil || p.Until != Open {
		return fmt.Errorf("partition %d %w", id, ErrEnded)
	}
	return nil
}

// end gives the scheme's partitions their end, and returns them in key order.
func (t *Timeline) end(s Scheme) ([]*Partition, error) {
	var ended []*Partition
	for _, id := range s.Ends {
		if err := t.CheckOpen(id); err != nil {
			return nil, err
		}
		p := *t.Partition(id)
		p.Until = s.Effective
		t.replace(&p)
		ended = append(ended, &p)
	}
	slices.SortFunc(ended, byKey)
	return ended, nil
}

// replace puts p in the place of the partition with its id.
func (t *Timeline) replace(p *Partition) {
	if p.ID <= t.past.Begun {
		t.elders[p.ID] = p
	} else {
		t.partitions[p.ID-t.past.Begun-1] = p
	}
}

func (t *Timeline) begin(s Scheme, ended []*Partition) ([]*Partition, error) {
	var begun []*Partition
	for _, p := range s.Begins {
		if p.ID != t.NextID() {
			return nil, fmt.Errorf("partition %d does not take the next free id", p.ID)
		}
		if !utf8.ValidString(p.Keys.Start) || len(p.Keys.Start) > point.MaxMeterLen {
			return nil, fmt.Errorf("a cut must be at most %d bytes of UTF-8", point.MaxMeterLen)
		}
		p.Version, p.From, p.Until, p.parents = s.Version, s.Effective, Open, nil
		for _, parent := range overlapping(ended, p.Keys) {
			p.parents = append(p.parents, parent.ID)
		}
		t.partitions = append(t.partitions, &p)
		begun = append(begun, &p)
	}
	return begun, nil
}

func checkTiling(open []*Partition) error {
	next := ""
	for i, p := range open {
		if last := i == len(open)-1; p.Keys.Start != next || last != (p.Keys.End == "") || !last && p.Keys.End <= next {
			return fmt.Errorf("partition %d leaves a gap or an overlap at id %q", p.ID, next)
		}
		next = p.Keys.End
	}
	return nil
}

func byKey(a, b *Partition) int { return strings.Compare(a.Keys.Start, b.Keys.Start) }

func chain(previous uint64, s Scheme) uint64 {
	text := fmt.Append(nil, previous, s.Version, s.Effective, s.Ends)
	for _, p := range s.Begins {
		text = fmt.Appendf(text, " %d %d %x", p.ID, p.Group, p.Keys.Start)
	}
	for _, p := range s.Backdated {
		text = fmt.Appendf(text, " %d %d %x %d", p.ID, p.Group, p.Keys.Start, p.Until)
	}
	return xxhash.Sum64(text)
}
