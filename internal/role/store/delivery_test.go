package store

import (
	"bytes"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

func TestALargeCallOfHotPointsIsPostedInSmallBatches(t *testing.T) {
	const points, coldPoints = 100_000, 10
	var sorter strip.Sorter
	var strips []byte
	for time := range int64(points) {
		sorter.Add([]byte("a"), time, 1<<(point.MaxFields-1), []point.Value{point.Zero}, 0)
	}
	sorter.Drain(func(p *block.Columns) { strips = new(strip.Codec).Append(strips, p, 0, len(p.Times)) }, nil)
	for _, room := range []int{0, points / 2, points} {
		d, stored := delivery{coldBelow: coldPoints, hotFrom: coldPoints}, 0
		if err := strip.Each(strips, d.add); err != nil {
			t.Fatal(err)
		}
		err := d.inBatches(strips, func(hot *batch.Points) ([]point.Outcome, error) {
			if cells := hot.Len() * hot.Fields; cells > 2*deliveredCells {
				t.Errorf("a batch has %d cells", cells)
			} else if stored >= room {
				return nil, errLateBusy
			}
			stored += hot.Len()
			return make([]point.Outcome, hot.Len()), nil
		})
		putOff := bytes.Count(d.answer.Outcomes, []byte{byte(point.Unavailable)})
		if (err != nil) != (room == 0) || coldPoints+stored+putOff != points || (putOff == 0) != (room == points) {
			t.Errorf("with room for %d points, %d were stored and %d put off: %v", room, stored, putOff, err)
		}
	}
}
