package timeline

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/point"
)

// ErrEnded marks a change to a partition that already has an end.
var ErrEnded = errors.New("already has an end")

// Append returns the timeline that continues t with the given schemes. It refuses any scheme that would
// leave a point with no partition or with two.
func (t *Timeline) Append(schemes ...Scheme) (*Timeline, error) {
	if len(schemes) == 0 {
		return t, nil
	}
	next := &Timeline{slices.Clip(t.schemes), slices.Clone(t.partitions), t.open, t.hash}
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
	if err := checkTiling(t.open); err != nil {
		return err
	}
	t.schemes = append(t.schemes, s)
	t.hash = chain(t.hash, s)
	return nil
}

func (t *Timeline) checkOrder(s Scheme) error {
	switch {
	case s.Version != t.Version()+1:
		return fmt.Errorf("does not follow version %d", t.Version())
	case s.Effective%int64(time.Millisecond) != 0:
		return errors.New("its threshold is not a whole millisecond")
	case s.Version == 1 && s.Effective != 0:
		return errors.New("the first scheme starts at the Unix epoch")
	case s.Version > 1 && s.Effective <= t.schemes[len(t.schemes)-1].Effective:
		return errors.New("its threshold is not above the last one")
	case len(s.Begins) == 0:
		return errors.New("begins no partition")
	}
	return nil
}

// end gives the scheme's partitions their end, and returns them in key order.
func (t *Timeline) end(s Scheme) ([]*Partition, error) {
	var ended []*Partition
	for _, id := range s.Ends {
		if t.Partition(id) == nil {
			return nil, fmt.Errorf("partition %d does not exist", id)
		}
		p := *t.Partition(id)
		if p.Until != Open {
			return nil, fmt.Errorf("partition %d %w", id, ErrEnded)
		}
		p.Until = s.Effective
		t.partitions[id-1] = &p
		ended = append(ended, &p)
	}
	slices.SortFunc(ended, byKey)
	return ended, nil
}

func (t *Timeline) begin(s Scheme, ended []*Partition) ([]*Partition, error) {
	var begun []*Partition
	for _, p := range s.Begins {
		if int(p.ID) != len(t.partitions)+1 {
			return nil, fmt.Errorf("partition %d does not take the next free id", p.ID)
		}
		if !utf8.ValidString(p.Keys.Start) || len(p.Keys.Start) > point.MaxMeterLen {
			return nil, fmt.Errorf("a cut must be at most %d bytes of UTF-8", point.MaxMeterLen)
		}
		p.From, p.Until, p.parents = s.Effective, Open, nil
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
	return xxhash.Sum64(text)
}
