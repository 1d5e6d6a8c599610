package cluster

import (
	"maps"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// Portrait is what a bucket keeps of a view: enough to form another cluster that reads the same files.
type Portrait struct {
	Revision uint64            `json:"revision"`
	Settings Settings          `json:"settings"`
	Past     *timeline.Past    `json:"past,omitempty"`
	Schemes  []timeline.Scheme `json:"schemes"`
	// Groups counts the groups, control's among them.
	Groups int                        `json:"groups"`
	Gaps   map[timeline.GroupID][]Gap `json:"gaps,omitempty"`
	// A portrait of cluster format 1 lacks the rest. Time is the view's Clock.Now. No scheme of a restored cluster may take
	// effect below Horizon.
	Time    int64       `json:"time,omitempty"`
	Horizon int64       `json:"horizon,omitempty"`
	Revoked Revocations `json:"revoked,omitempty"`
}

// Portrait returns that of a formed cluster.
func (v *View) Portrait() *Portrait {
	p := &Portrait{
		Revision: v.Revision, Settings: v.Settings, Schemes: v.Timeline.Schemes(), Groups: len(v.Groups),
		Time: v.Clock.Now(), Horizon: v.Clock.Horizon, Revoked: v.Revoked,
	}
	if past := v.Timeline.Past(); past.Version > 0 {
		p.Past = past
	}
	p.Gaps = map[timeline.GroupID][]Gap{}
	for _, g := range v.Groups {
		if len(g.Gaps) > 0 {
			p.Gaps[g.ID] = g.Gaps
		}
	}
	return p
}

// AddGaps adds those that the portrait lacks, and widens those that it has.
func (p *Portrait) AddGaps(group timeline.GroupID, gaps ...Gap) {
	for _, gap := range gaps {
		if p.Gaps == nil {
			p.Gaps = map[timeline.GroupID][]Gap{}
		}
		known := slices.Clone(p.Gaps[group])
		if i := slices.IndexFunc(known, func(other Gap) bool { return other.ID == gap.ID }); i >= 0 {
			known[i].From, known[i].Until = min(known[i].From, gap.From), max(known[i].Until, gap.Until)
		} else {
			known = append(known, gap)
		}
		p.Gaps[group] = known
	}
}

// Timeline returns the one that was portrayed.
func (p *Portrait) Timeline() (*timeline.Timeline, error) {
	line := &timeline.Timeline{}
	if p.Past != nil {
		line = timeline.Restore(p.Past)
	}
	return line.Append(p.Schemes...)
}

// With returns all that either has revoked.
func (r Revocations) With(other Revocations) Revocations {
	all := Revocations{}
	maps.Copy(all, r)
	for host, before := range other {
		all[host] = max(all[host], before)
	}
	return all
}

// Origin is where the replicas of a restored group take their first state from.
type Origin struct {
	URL      string `json:"url"`
	Manifest string `json:"manifest"`
	// Sealed is the time below which the manifest's blocks are closed. The group takes them up to Early, if that is later.
	Sealed int64 `json:"sealed"`
	Early  int64 `json:"early,omitempty"`
	// The group takes the manifest's stranded copies too if Reclaims is set, and in any case none of the objects Without.
	Reclaims bool     `json:"reclaims,omitempty"`
	Without  []string `json:"without,omitempty"`
}

// Restore makes an InitRequest form the cluster from a bucket, with the timeline and the groups of another.
type Restore struct {
	Portrait *Portrait `json:"portrait"`
	// Origins lacks the groups that begin empty.
	Origins map[timeline.GroupID]*Origin `json:"origins"`
}
