package store

import (
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/importer"
	"github.com/veltra-grid/wattshed/internal/role/store/recovery"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	// A router keeps calls of hot points small, but cannot know that time which is due to be cold is still hot. So a leader posts them
	// in batches of about deliveredPoints, or deliveredCells counting blank fields.
	deliveredPoints, deliveredCells = 64 << 10, 1 << 20
	// It begins none after deliveryTime, since its caller is about to leave.
	deliveryTime = 10 * time.Second
)

// A delivery is the points of one call, by tier.
type delivery struct {
	coldBelow, hotFrom int64

	cold []byte // strips
	// count is the number of the call's points, of which passed have been looked at for hot ones.
	count, passed int
	// hot is the next batch, and places has where its points are in the call. stored is set once a batch has been.
	hot    batch.Points
	places []int
	stored bool
	answer importer.StageAnswer

	codec  strip.Codec
	points block.Columns
}

// add takes a strip's cold points.
func (d *delivery) add(s *strip.Strip) error {
	switch d.count += s.Points(); {
	case s.Last < d.coldBelow:
		d.cold, d.answer.Staged = s.Append(d.cold), d.answer.Staged+int64(s.Points())
	case s.First < d.coldBelow:
		if err := d.codec.Decode(s, &d.points); err != nil {
			return err
		}
		staged, _ := slices.BinarySearch(d.points.Times, d.coldBelow)
		d.cold, d.answer.Staged = d.codec.Append(d.cold, &d.points, 0, staged), d.answer.Staged+int64(staged)
	}
	return nil
}

// addHot adds a strip's hot points to the batch. They are unavailable until that is stored, as are those whose time is just going cold.
func (d *delivery) addHot(s *strip.Strip) error {
	first := d.passed
	if d.passed += s.Points(); s.Last < d.coldBelow {
		return nil
	} else if err := d.codec.Decode(s, &d.points); err != nil {
		return err
	}
	staged, waiting := strip.Between(d.points.Times, d.coldBelow, d.hotFrom)
	for row := staged; row < len(d.points.Times); row++ {
		d.answer.Outcomes[first+row] = byte(point.Unavailable)
	}
	d.hot.Widen(bits.Len64(uint64(s.Fields)))
	values := slices.Repeat([]point.Value{point.Missing}, d.hot.Fields)
	for row := waiting; row < len(d.points.Times); row++ {
		columns := d.points.Columns
		for field := range s.Fields.All() {
			values[field], columns = columns[0].At(row), columns[1:]
		}
		d.hot.Add(s.Partition, s.Meter, d.points.Times[row], values)
		d.places = append(d.places, first+row)
	}
	return nil
}

// storeHot stores the hot points of the call's strips, and completes the answer. It fails only if the first batch does.
func (d *delivery) storeHot(m *machine, edit *cluster.Edit, strips []byte) error {
	deadline := sched.After(m.store.rt, deliveryTime)
	return d.inBatches(strips, func(hot *batch.Points) ([]point.Outcome, error) {
		if d.stored && deadline.Left() <= 0 {
			return nil, errLateBusy
		} else if !m.replica.HasRoom() {
			return nil, recovery.ErrNoRoom
		}
		return m.storeEdited(hot, edit)
	})
}

func (d *delivery) inBatches(strips []byte, store func(*batch.Points) ([]point.Outcome, error)) (failure error) {
	if d.answer.Staged == int64(d.count) {
		return nil
	}
	d.answer.Outcomes = make([]byte, d.count)
	if err := strip.Each(strips, func(s *strip.Strip) error {
		err := d.addHot(s)
		if points := d.hot.Len(); err != nil || points == 0 || d.passed < d.count && points < deliveredPoints && points*d.hot.Fields < deliveredCells {
			return err
		}
		if failure == nil {
			failure = d.settle(store(&d.hot))
		}
		d.hot, d.places = batch.Points{}, d.places[:0]
		return nil
	}); err != nil {
		return err
	} else if failure != nil && !d.stored {
		return failure
	}
	if allAccepted(d.answer.Outcomes) {
		d.answer.Outcomes = nil
	}
	return nil
}

// settle takes the outcomes of the batch.
func (d *delivery) settle(outcomes []point.Outcome, err error) error {
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		if outcome != point.TooOld { // Its time is going cold, so the next try will stage it.
			d.answer.Outcomes[d.places[i]] = byte(outcome)
		}
	}
	d.stored = true
	return nil
}

// posted returns the strips of those of the call's points that were accepted as hot.
func (d *delivery) posted(call []byte) (strips []byte) {
	if d.answer.Staged == 0 && d.answer.Outcomes == nil {
		return call
	}
	place := 0
	_ = strip.Each(call, func(s *strip.Strip) error { // They have been cut before, and the router has decoded them.
		err, from := d.codec.Decode(s, &d.points), 0
		if err != nil {
			return err
		}
		for row, time := range d.points.Times {
			if time < d.coldBelow || d.answer.Outcomes != nil && !point.Outcome(d.answer.Outcomes[place+row]).Accepted() {
				strips, from = d.codec.Append(strips, &d.points, from, row), row+1
			}
		}
		strips, place = d.codec.Append(strips, &d.points, from, s.Points()), place+s.Points()
		return nil
	})
	return strips
}
