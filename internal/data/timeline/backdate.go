package timeline

import (
	"errors"
	"slices"
	"sort"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// The first scheme begins at the epoch, and mostly has one partition. So one group would own all the history that is ever imported.
// One later scheme may therefore be backdated: it takes the time before the cluster's oldest point from the first scheme, and gives it
// to new partitions. No point changes its place, since there is none in that time.

// Backdating says which scheme was backdated. Its Version is 0 if none has been.
type Backdating struct {
	Version Version
	// Until is where that scheme's partitions end, and the first scheme's begin.
	Until int64
}

// Backdating returns that of the timeline.
func (t *Timeline) Backdating() Backdating { return t.backdating }

// Cutovers returns how many schemes have changed the layout of live points since the first.
func (t *Timeline) Cutovers() int { return int(t.Version()-min(t.backdating.Version, 1)) - 1 }

// maxStripes and maxBackdated bound the stripes and the partitions of a backdated scheme, unless one stripe alone has more.
const maxStripes, maxBackdated = 36, 1024

// Deal returns the partitions of a backdated scheme that ends at until. It cuts the time after from into stripes that are whole multiples
// of a width, and each stripe at the same ids. A range of ids goes to the next group in each stripe, so a long history spreads even if
// the cuts suit it badly. The time below expired stays with the groups of the first scheme, since only they know that it had points.
func (t *Timeline) Deal(expired, from, until, width int64, cuts []string, groups []GroupID) []Span {
	dealt, bounds := []Span{}, slices.Concat([]string{""}, cuts, []string{""})
	from, expired = max(from, expired), min(expired, until)
	for i := 0; expired > 0 && i < len(t.Founding()[0].Begins); i++ {
		p := t.Founding()[0].Begins[i]
		dealt = append(dealt, Span{ID: t.NextID() + PartitionID(i), Keys: p.Keys, Group: p.Group, Until: expired})
	}
	stripes := int64(max(1, min(maxStripes, maxBackdated/(len(cuts)+1))))
	ends := []int64{until}
	// The newest half of the stripes are one width each, since most imports are of the last years.
	for left := stripes - 1; left > 0; left-- {
		step, end := width, ends[len(ends)-1]
		if left < stripes/2 {
			step = max(width, (end-from)/(left+1))
		}
		if next := point.AlignDown(end-1-(step-width), width); next > from {
			ends = append(ends, next)
		}
	}
	start := expired
	for stripe, end := range slices.Backward(ends) {
		for i := 0; i <= len(cuts) && start < end; i++ {
			keys := point.KeyRange{Start: bounds[i], End: bounds[i+1]}
			dealt = append(dealt, Span{ID: t.NextID() + PartitionID(len(dealt)), Keys: keys, Group: groups[(stripe+i)%len(groups)], From: start, Until: end})
		}
		start = end
	}
	return dealt
}

// backdate adds the partitions of a backdated scheme, which must tile all the ids from the epoch on.
func (t *Timeline) backdate(s Scheme) error {
	if t.backdating.Version != 0 || s.Version == 1 || len(s.Begins)+len(s.Ends) > 0 {
		return errors.New("only one later scheme can be backdated, and it changes nothing else")
	}
	var until int64
	for rest := s.Backdated; len(rest) > 0; {
		first, end := len(t.backdated), rest[0].Until
		for ; len(rest) > 0 && rest[0].Until == end; rest = rest[1:] {
			p := rest[0].partition()
			if p.Version = s.Version; p.ID != t.NextID() || p.From != until || end <= until {
				return errors.New("its backdated partitions are out of order")
			}
			t.partitions, t.backdated = append(t.partitions, p), append(t.backdated, p)
		}
		if err := checkTiling(t.backdated[first:]); err != nil {
			return err
		}
		until = end
	}
	if founding := t.Founding(); until >= s.Effective || len(founding) > 1 && until >= founding[1].Effective {
		return errors.New("it is backdated over the time of a later scheme than the first")
	}
	t.cede(until)
	t.backdating = Backdating{s.Version, until}
	return nil
}

// cede makes the first scheme's partitions begin at a time.
func (t *Timeline) cede(until int64) {
	t.open = slices.Clone(t.open)
	for _, begun := range t.Founding()[0].Begins {
		if p := t.Partition(begun.ID); p != nil {
			later := *p
			later.From = until
			t.replace(&later)
		}
	}
	for i, p := range t.open {
		t.open[i] = t.Partition(p.ID)
	}
}

// Ceded returns spans of folded partitions, without the time that the first scheme has given up since. It reuses the slice.
func (b Backdating) Ceded(spans []Span) []Span {
	for i, s := range spans {
		if s.Version < b.Version {
			spans[i].From = max(s.From, b.Until)
		}
	}
	return spans
}

// coarse returns the map of the folded partitions, as it is after any backdated scheme.
func (t *Timeline) coarse() []Span {
	if t.backdating == t.past.Backdating {
		return t.past.Coarse
	}
	return t.backdating.Ceded(slices.Clone(t.past.Coarse))
}

// placeBackdated is Place for the time of the backdated scheme.
func (t *Timeline) placeBackdated(meter []byte, time int64) *Partition {
	above := sort.Search(len(t.backdated), func(i int) bool {
		p := t.backdated[i]
		return p.From > time || p.Until > time && p.Keys.Start > string(meter)
	})
	if above == 0 {
		return nil
	}
	return t.backdated[above-1]
}
