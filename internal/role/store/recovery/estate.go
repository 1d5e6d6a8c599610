package recovery

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Estate settles what a group's lost history has left in the bucket, if control has lost that history too.
type Estate struct{ Agent *member.Agent }

// Bequeath is that of a cold.Tier. What the history has of other groups' meters is declared lost in those.
func (e Estate) Bequeath(folder string, lost *catalog.Catalog, p *cluster.Portrait) (strays []catalog.Stray, _ error) {
	view := e.Agent.View()
	if view.Incarnation == 0 {
		return nil, nil
	}
	line, err := p.Timeline()
	if err != nil {
		return nil, err
	}
	losses := map[timeline.GroupID][]cluster.KnownLoss{}
	for _, part := range lostPartitions(line, view.Timeline) {
		own, sel := objstore.Folder(view.Cluster, part.Group) == folder, point.Selector{Keys: part.Keys, From: part.From, To: part.From}
		if own {
			sel.To = min(part.Until, lost.PointsUntil())
		} else if int(part.Group) >= len(view.Groups) { // No one searches its folder.
			sel.To = min(part.Until, lost.Below)
		}
		for _, owner := range view.Timeline.Touching(sel) {
			if owner.Group == part.Group {
				continue
			}
			losses[owner.Group] = widened(losses[owner.Group], sel)
			if s := strayOf(view, part, owner, min(sel.To, lost.Below)); own && s.From < s.To {
				strays = append(strays, s)
			}
		}
	}
	if len(losses) == 0 {
		return nil, nil
	}
	return strays, e.Agent.DeclareLosses(losses)
}

// GivenUp is that of a cold.Tier.
func (e Estate) GivenUp(s catalog.Stray) (point.Selector, bool) { return givenUp(e.Agent.View(), s) }

// givenUp leaves out the time that a backdated scheme has since dealt to the holder. That ends before the stray's first row.
func givenUp(view *cluster.View, s catalog.Stray) (point.Selector, bool) {
	groups, sel := view.Groups, s.Selector()
	if bucket := int64(view.Settings.ColdBucket); ownsSome(view, s.Holder, sel) {
		sel.From = max(sel.From, point.AlignDown(view.Timeline.Backdating().Until-1, bucket)+bucket)
	}
	return sel, int(s.Owner) < len(groups) && groups[s.Owner].AcceptedAt > s.AcceptedAt && len(groups[s.Owner].Losses) == 0 && !ownsSome(view, s.Holder, sel)
}

func ownsSome(view *cluster.View, group timeline.GroupID, sel point.Selector) bool {
	return slices.ContainsFunc(view.Timeline.Touching(sel), func(p *timeline.Partition) bool { return p.Group == group })
}

// lostPartitions returns those that the present timeline never had. Backdating changes those of the first scheme, which is never lost.
func lostPartitions(lost, present *timeline.Timeline) []*timeline.Partition {
	return slices.DeleteFunc(slices.Clone(lost.Partitions()), func(p *timeline.Partition) bool {
		same := present.Partition(p.ID)
		return p.Version == 1 || p.From < present.Past().Effective || p.ID <= present.Past().Begun || same != nil && same.Group == p.Group && same.Keys == p.Keys && same.From == p.From
	})
}

// widened returns one loss that covers the given ones and a selector's time.
func widened(losses []cluster.KnownLoss, sel point.Selector) []cluster.KnownLoss {
	loss := cluster.KnownLoss{From: sel.From, Until: sel.To, Needed: 1}
	for _, earlier := range losses {
		loss.From, loss.Until = min(loss.From, earlier.From), max(loss.Until, earlier.Until)
	}
	loss.ID = xxhash.Sum64String(fmt.Sprint(loss.From, loss.Until)) | 1
	return []cluster.KnownLoss{loss}
}

// strayOf returns the buckets that a lost partition shares with a present one before some time. It leaves out one of which the lost
// partition's group owns a part.
func strayOf(view *cluster.View, lost, owner *timeline.Partition, until int64) catalog.Stray {
	bucket := int64(view.Settings.ColdBucket)
	s := catalog.Stray{
		Start: max(lost.Keys.Start, owner.Keys.Start), End: lost.Keys.End, Holder: lost.Group, Owner: owner.Group, AcceptedAt: view.Groups[owner.Group].AcceptedAt,
		From: point.AlignDown(max(lost.From, owner.From), bucket), To: point.AlignDown(min(until, owner.Until)-1, bucket) + bucket,
	}
	if end := owner.Keys.End; end != "" && (s.End == "" || end < s.End) {
		s.End = end
	}
	shared := func(start int64) bool {
		return ownsSome(view, lost.Group, point.Selector{Keys: s.Selector().Keys, From: start, To: start + bucket})
	}
	if shared(s.From) {
		s.From += bucket
	}
	if shared(s.To - bucket) {
		s.To -= bucket
	}
	return s
}
