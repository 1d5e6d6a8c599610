package planner

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// A layout is a draft of the next scheme: the last scheme's partitions with the load that each will get,
// to be cut, joined and moved.
type layout struct {
	planner   *Planner
	view      *cluster.View
	pieces    []*piece // one for each current partition at first, in key order until one is cut
	groups    []*group // by id
	usable    []*group
	stores    []*resource // of the usable groups
	resources []*resource // those that are balanced: the front's stores, and the tasks of its groups
	bounds    frontBounds
	narrow    bool    // some groups are in reserve
	redrawn   bool    // the front is no longer the one that the draft began with
	recent    seconds // the whole cluster's load
	total     float64 // the sum of the pieces' rates
}

// A piece is a range of meters in a layout.
type piece struct {
	keys     point.KeyRange
	group    *group
	origin   *timeline.Partition // the partition that it still is, or nil once it is cut or joined
	renewed  bool                // it begins anew even if it is unchanged
	held     bool                // a request made it, and its hold lasts
	split    bool                // that request asked only for cuts
	yielding bool                // the hold gives way if nothing else helps
	rate     float64
	peak     float64            // the highest rate that it has lately had
	span     int                // the seconds that the rate rests on
	swing    float64            // how much more it got in the last period than in the one before, each second
	sources  []timeline.GroupID // the groups that were lately offered its meters
	samples  []sample           // filled when first needed
}

func (p *Planner) newLayout(view *cluster.View) *layout {
	l := &layout{planner: p, view: view, bounds: boundsOfFront(view)}
	current := view.Timeline.Current()
	for _, part := range current {
		piece := &piece{keys: part.Keys, origin: part, peak: p.peaks[part.ID]}
		l.hold(piece)
		l.pieces = append(l.pieces, piece)
	}
	erratic := p.unrest.level() > erraticFrom
	for i, load := range l.attribute() {
		l.pieces[i].rate, l.pieces[i].span = load.forecast(p.secondsKnown(), erratic)
		l.pieces[i].swing = load.mean(0, periodSeconds) - load.mean(periodSeconds, periodSeconds)
		l.total += l.pieces[i].rate
		for second, points := range load {
			l.recent[second] += points
		}
	}
	l.addRefused()
	l.addGroups()
	for i, part := range current {
		l.pieces[i].moveTo(l.groups[part.Group])
	}
	var front map[timeline.GroupID]bool
	if front, l.narrow = frontOf(view); l.narrow {
		l.markReserves(front)
	} else {
		l.markSurplus()
	}
	l.shareOut()
	for _, r := range l.stores {
		r.before = r.load
		r.closed = r.closed || r.ratio() > 1 && peek(p.nodes, r.store).shed > 0
	}
	l.redrawn = false
	return l
}

// age returns how long a partition has been in force.
func (l *layout) age(part *timeline.Partition) time.Duration {
	return time.Duration(l.view.Clock.Now() - part.From)
}

// index returns the place of the current partition that holds the meter.
func (l *layout) index(meter string) int {
	current := l.view.Timeline.Current()
	return sort.Search(len(current), func(i int) bool { return current[i].Keys.Start > meter }) - 1
}

// sampled returns the piece's known meters in order, with weights that add up to its rate.
func (l *layout) sampled(p *piece) []sample {
	if p.samples == nil {
		samples := []sample{}
		for _, id := range p.sources {
			samples = peek(l.planner.groups, id).history.appendSamples(samples, p.keys, 0, p.span)
		}
		p.samples = collate(samples, p.rate)
	}
	return p.samples
}

func (p *piece) changed() bool { return p.origin == nil || p.origin.Group != p.group.id || p.renewed }

func (p *piece) surging() bool { return p.span < periodSeconds }

// moveTo puts the piece on g, or on no group if g is nil.
func (p *piece) moveTo(g *group) {
	if p.group != nil {
		p.group.add(-p.rate)
		if i := slices.Index(p.group.pieces, p); i >= 0 {
			p.group.pieces = slices.Delete(p.group.pieces, i, i+1)
		}
	}
	if p.group = g; g != nil {
		g.add(p.rate)
		g.pieces = append(g.pieces, p)
	}
}

// cut leaves p with the ids below at, and returns a new piece on the same group with the rest.
func (l *layout) cut(p *piece, at string) *piece {
	samples := l.sampled(p)
	below := sort.Search(len(samples), func(i int) bool { return samples[i].meter >= at })
	upper := &piece{keys: point.KeyRange{Start: at, End: p.keys.End}, group: p.group, samples: samples[below:]}
	for _, s := range upper.samples {
		upper.rate += s.weight
	}
	if len(samples) == 0 {
		upper.rate = p.rate / 2
	}
	p.keys.End, p.origin, p.samples, p.rate = at, nil, samples[:below], p.rate-upper.rate
	p.group.pieces = append(p.group.pieces, upper)
	l.pieces = append(l.pieces, upper)
	return upper
}

// join extends p over upper, its neighbour above, and puts the whole on g. It leaves upper on no group.
func (p *piece) join(upper *piece, g *group) {
	p.moveTo(nil)
	upper.moveTo(nil)
	p.keys.End, p.origin, p.samples = upper.keys.End, nil, nil
	p.rate += upper.rate
	p.sources = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.sources, upper.sources))))
	p.moveTo(g)
}

// roomiest returns the usable group with the most room for load. It tries the tests in order, and chooses among the
// groups that pass the first test that any group passes. It returns nil if none passes any.
func (l *layout) roomiest(tests ...func(*group) bool) *group {
	for _, passes := range tests {
		var best *group
		for _, g := range l.usable {
			if passes(g) && (best == nil || compareRoom(g, best) < 0) {
				best = g
			}
		}
		if best != nil {
			return best
		}
	}
	return nil
}

func anyGroup(*group) bool { return true }

func compareRoom(a, b *group) int {
	const negligible = 1e-9
	if order := cmp.Or(oneIf(b.whole)-oneIf(a.whole), oneIf(b.sound)-oneIf(a.sound), oneIf(a.surplus)-oneIf(b.surplus)); order != 0 {
		return order
	}
	if gap := a.price() - b.price(); gap > negligible || gap < -negligible {
		return cmp.Compare(gap, 0)
	}
	return cmp.Compare(len(a.pieces), len(b.pieces))
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// scheme returns what the draft changes.
func (l *layout) scheme(reason string) timeline.Scheme {
	s := timeline.Scheme{Reason: reason}
	kept := map[timeline.PartitionID]bool{}
	for _, p := range l.pieces {
		switch {
		case p.group == nil:
		case !p.changed():
			kept[p.origin.ID] = true
		default:
			s.Begins = append(s.Begins, timeline.Partition{Keys: p.keys, Group: p.group.id})
		}
	}
	slices.SortFunc(s.Begins, func(a, b timeline.Partition) int { return strings.Compare(a.Keys.Start, b.Keys.Start) })
	for i := range s.Begins {
		s.Begins[i].ID = l.view.Timeline.NextID() + timeline.PartitionID(i)
	}
	for _, part := range l.view.Timeline.Current() {
		if !kept[part.ID] {
			s.Ends = append(s.Ends, part.ID)
		}
	}
	return s
}
