package importer

import (
	"cmp"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

// archive remembers the folded partitions that control last gave. The requests of an import mostly have the same time as those before.
type archive struct {
	mu     sync.Mutex
	recent []folded
}

// folded is the partitions of some time that the schemes up to a version ended.
type folded struct {
	point.Span
	version timeline.Version
	spans   []timeline.Span
}

// keptFolded is as many stretches of time as a few imports have under way.
const keptFolded = 16

// foldedIn returns at least the folded partitions that have some of a selector's time. partial is set if control lacks some.
func (s *Service) foldedIn(view *cluster.View, sel point.Selector) (_ []timeline.Span, partial bool, _ error) {
	line, a := view.Timeline, &s.archive
	if sel.From >= line.Past().Effective {
		return nil, false, nil
	}
	a.mu.Lock()
	recent := a.recent
	a.mu.Unlock()
	for _, f := range recent {
		if f.version == line.Past().Version && f.From <= sel.From && sel.To <= f.To {
			return line.Backdating().Ceded(slices.Clone(f.spans)), false, nil
		}
	}
	width := cold.WindowWidth(&view.Settings)
	span := point.Span{From: point.AlignDown(sel.From, width), To: point.AlignDown(sel.To-1, width) + width}
	volume, err := s.agent.History(line, span.From, span.To)
	if err == nil && !volume.Partial {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.recent = append([]folded{{span, line.Past().Version, volume.Ended}}, a.recent[:min(len(a.recent), keptFolded)]...)
	}
	return slices.Clone(volume.Ended), volume.Partial, err
}

// A layout places points in any time. It is quickest for meters that come in order.
type layout struct {
	all     []timeline.Span // in order of time
	partial bool            // control lacks some folded schemes of that time
	// column has the partitions of each id in keys. It is nil before the first look.
	keys   point.KeyRange
	column []timeline.Span
}

// layoutOf returns the layout of a range of ids and time.
func (s *Service) layoutOf(view *cluster.View, sel point.Selector) (*layout, error) {
	spans, partial, err := s.foldedIn(view, sel)
	spans = slices.DeleteFunc(spans, func(p timeline.Span) bool { return !sel.Overlaps(p.From, p.Until) || !sel.Touches(p.Keys) })
	for _, p := range view.Timeline.Touching(sel) {
		if p.ID != 0 {
			spans = append(spans, p.Span())
		}
	}
	slices.SortStableFunc(spans, func(a, b timeline.Span) int { return cmp.Compare(a.From, b.From) })
	return &layout{all: spans, partial: partial}, err
}

// of returns a meter's partitions in order of time.
func (l *layout) of(meter []byte) []timeline.Span {
	if l.column != nil && l.keys.Contains(meter) {
		return l.column
	}
	l.keys, l.column = point.KeyRange{}, []timeline.Span{}
	for _, p := range l.all {
		if p.Keys.Contains(meter) {
			l.column = append(l.column, p)
		}
		for _, cut := range [...]string{p.Keys.Start, p.Keys.End} {
			if cut <= string(meter) {
				l.keys.Start = max(l.keys.Start, cut)
			} else {
				l.keys.End = min(cmp.Or(l.keys.End, cut), cut)
			}
		}
	}
	return l.column
}

// unplaced returns the fate of points up to some time that have no partition.
func (l *layout) unplaced(last int64) fate {
	if l.partial {
		return fate{last: last, reason: point.SchemeUnsure, cause: lacksScheme}
	}
	return fate{last: last, reason: point.TooOld, cause: noScheme}
}

// narrow returns a refusal for each stretch of a refused span that one group owns. Other groups have judged the rest by themselves.
func (l *layout) narrow(r strip.Refusal, group timeline.GroupID) (parts []strip.Refusal) {
	var others []point.Span
	for _, p := range l.of([]byte(r.Meter)) {
		if p.Group != group {
			others = append(others, point.Span{From: p.From, To: p.Until})
		}
	}
	for _, r.Span = range r.Without(others) {
		parts, r.Points = append(parts, r), 0
	}
	return parts
}
