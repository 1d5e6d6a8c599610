package recovery

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// A lost history may have placed points by a scheme that a recovery of control has lost too. They come back only where the present
// timeline puts them. A point of folded time keeps its partition, since no scheme that old is ever lost.

// Placed reports whether the timeline has all of a series in this group, under the partition that it names.
func (m *Replica) Placed(series *point.Series) bool {
	line := m.agent.View().Timeline
	return !slices.ContainsFunc(series.Times, func(stamp int64) bool {
		p := line.Place(series.Meter, stamp)
		return p != nil && (p.Group != m.replica.Group || uint32(p.ID) != series.Partition)
	})
}

// StoreOwn stores those of a lost history's points that belong to this group. The others are conflicts, so their time is declared lost.
func (m *Replica) StoreOwn(points *batch.Points, version point.Version) ([]point.Outcome, error) {
	line, own := m.agent.View().Timeline, batch.Points{Fields: points.Fields}
	var places []int
	for i, partition := range points.Partitions {
		if p := line.Place(points.Meter(i), points.Times[i]); p != nil {
			if p.Group != m.replica.Group {
				continue
			}
			partition = uint32(p.ID)
		}
		own.Add(partition, points.Meter(i), points.Times[i], points.ValuesOf(i))
		places = append(places, i)
	}
	outcomes := slices.Repeat([]point.Outcome{point.Conflict}, points.Len())
	if len(places) == 0 {
		return outcomes, nil
	}
	stored, err := m.storeLate(&own, version, true)
	for n, outcome := range stored {
		outcomes[places[n]] = outcome
	}
	return outcomes, err
}
