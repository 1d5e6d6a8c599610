package importer

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// Only a router knows which groups share a meter's bucket. It tells them as it stages points there, and passes on their vetoes.

// sharedBucket is one in which a call has points of a meter, and another group owns some of that meter's time.
type sharedBucket struct {
	meter string
	start int64
	other timeline.GroupID
}

// noteShared adds those of a meter's points that run from first to last within one partition.
func (d *dealer) noteShared(c *call, meter []byte, p *timeline.Span, first, last int64) {
	if d.view.Settings.KeepRaw {
		return
	}
	for _, start := range slices.Compact([]int64{point.AlignDown(first, d.bucket), point.AlignDown(last, d.bucket)}) {
		if p.From <= start && start+d.bucket <= p.Until {
			continue
		}
		owners := d.layout.of(meter)
		for i := sort.Search(len(owners), func(i int) bool { return owners[i].Until > start }); i < len(owners) && owners[i].From < start+d.bucket; i++ {
			if owners[i].Group != p.Group {
				c.shared = append(c.shared, sharedBucket{string(meter), start, owners[i].Group})
			}
		}
	}
}

// share tells the owners of each shared bucket in which a call has staged points.
func (s *Service) share(head *StageCall, c *call) error {
	byGroup := map[timeline.GroupID]cold.Shared{}
	for _, b := range c.shared {
		if b.start >= c.answer.ColdBelow {
			continue
		} else if byGroup[b.other] == nil {
			byGroup[b.other] = cold.Shared{}
		}
		byGroup[b.other][b.start] = append(byGroup[b.other][b.start], b.meter)
	}
	for _, other := range slices.Sorted(maps.Keys(byGroup)) {
		id := xxhash.Sum64(binary.AppendUvarint(binary.AppendUvarint(nil, head.Part), uint64(other)))
		for _, group := range []timeline.GroupID{c.group, other} {
			call := PieceCall{PieceID: head.PieceID, Verb: Share, Shared: byGroup[other], ShareID: id}
			if _, err := order[PieceState](s, group, rpc.KindPiece, stageTimeout, asJSON(call)); err != nil {
				return err
			}
			id = -id
		}
	}
	return nil
}

// vetoesFor returns those of the other groups in the time of one group's shared buckets.
func vetoesFor(own *holder, all []holder) cold.Vetoes {
	vetoes := cold.Vetoes{}
	for start := range own.Vetoes {
		var ranges []point.KeyRange
		for i := range all {
			if all[i].group != own.group {
				ranges = append(ranges, all[i].Vetoes[start]...)
			}
		}
		if len(ranges) > 0 {
			vetoes[start] = point.JoinRanges(ranges)
		}
	}
	return vetoes
}
