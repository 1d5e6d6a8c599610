package recovery

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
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

// Bequeather returns the cold.Tier's Bequeath. A segment comes back whole, so what it has of other groups' meters is declared lost in those.
func Bequeather(agent *member.Agent) func(string, *catalog.Catalog, *cluster.Portrait) error {
	return func(folder string, lost *catalog.Catalog, p *cluster.Portrait) error {
		view := agent.View()
		if !slices.ContainsFunc(view.Nodes, cluster.Node.IsUnheard) {
			return nil
		}
		line, err := p.Timeline()
		if err != nil {
			return err
		}
		return agent.BequeathPortrait(p, misplaced(line, view.Timeline, func(group timeline.GroupID) int64 {
			switch {
			case objstore.Folder(view.Cluster, group) == folder:
				return lost.PointsUntil()
			case int(group) >= len(view.Groups): // No one searches its folder.
				return lost.Below
			}
			return 0
		}))
	}
}

// misplaced returns a loss for each group that owns time which a lost timeline gave to another, as far as that one's points reach.
func misplaced(lost, present *timeline.Timeline, reach func(timeline.GroupID) int64) map[timeline.GroupID][]cluster.KnownLoss {
	losses := map[timeline.GroupID][]cluster.KnownLoss{}
	for _, p := range lost.Partitions() {
		if same := present.Partition(p.ID); same != nil && same.Group == p.Group && same.Keys == p.Keys && same.From == p.From {
			continue
		}
		until := min(p.Until, reach(p.Group))
		for _, owner := range present.Touching(point.Selector{Keys: p.Keys, From: p.From, To: until}) {
			if owner.Group == p.Group || owner.ID == 0 {
				continue
			}
			loss := cluster.KnownLoss{From: p.From, Until: until, Needed: 1}
			for _, earlier := range losses[owner.Group] {
				loss.From, loss.Until = min(loss.From, earlier.From), max(loss.Until, earlier.Until)
			}
			loss.ID = xxhash.Sum64String(fmt.Sprint(loss.From, loss.Until)) | 1
			losses[owner.Group] = []cluster.KnownLoss{loss}
		}
	}
	return losses
}
