package recovery

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
)

// foldedStep is how much time is asked of control at once.
const foldedStep = int64(24 * time.Hour)

// foldedPartitions places points in the time that the view has only a coarse map of.
type foldedPartitions struct {
	folded timeline.Version
	byStep map[int64][]timeline.Span
	last   *timeline.Partition // a meter's points mostly come together
}

// place returns nil if control no longer has the scheme.
func (f *foldedPartitions) place(agent *member.Agent, line *timeline.Timeline, meter []byte, stamp int64) (*timeline.Partition, error) {
	holds := func(s timeline.Span) bool { return s.From <= stamp && stamp < s.Until && s.Keys.Contains(meter) }
	if f.last != nil && holds(f.last.Span()) {
		return f.last, nil
	}
	if f.byStep == nil || f.folded != line.Past().Version {
		f.folded, f.byStep = line.Past().Version, map[int64][]timeline.Span{}
	}
	step := point.AlignDown(stamp, foldedStep)
	if _, asked := f.byStep[step]; !asked {
		volume, err := agent.History(line, step, step+foldedStep)
		if err != nil {
			return nil, err
		}
		f.byStep[step] = volume.Ended
	}
	i := slices.IndexFunc(f.byStep[step], holds)
	if i < 0 {
		return nil, nil
	}
	s := f.byStep[step][i]
	f.last = &timeline.Partition{ID: s.ID, Keys: s.Keys, Group: s.Group, From: s.From, Until: s.Until}
	return f.last, nil
}
