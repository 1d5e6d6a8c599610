package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/storage/hot/annex"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// A lateBatch is the points of some calls that are compared together.
type lateBatch struct {
	points   batch.Points
	scratch  sheet.Call
	origins  []annex.Origin // nil while all are ordinary writes
	history  []*trail.Change
	outcomes []point.Outcome
	// The points have their places in their calls' outcomes, a stretch after another. So do those that have to wait, and are not compared.
	places     [][]byte
	waiting    []*byte
	mostPoints int
}

var lateBatches = sync.Pool{New: func() any { return new(lateBatch) }}

// reset empties the batch, for a cluster with so many fields. A posting holds each point whole, however few of its fields were sent.
func (b *lateBatch) reset(fields int) {
	const valueBytes = 12 // about the most that one takes there
	b.mostPoints = mostPostedBytes / (valueBytes * max(1, fields))
	b.points.Reset(0)
	b.history, b.origins = nil, nil
	b.outcomes, b.places, b.waiting = b.outcomes[:0], b.places[:0], b.waiting[:0]
}

// add takes a call's late points from some time on, as far as they fit. The earlier ones stay TooOld, unless the limit may be outdated.
// The call must have been read into scratch.
func (b *lateBatch) add(c *lateCall, from int64, waits, outdated bool) {
	all := &b.scratch
	b.points.Widen(all.Width())
	values := make([]point.Value, b.points.Fields)
	origin := annex.Origin{Version: c.version, Salvaged: c.salvaged, Resumed: c.resumed}
	earlier, mostPoints := len(b.history), b.mostPoints
	if b.history = append(b.history, c.history...); len(b.history) > 0 {
		mostPoints /= 3 // A change has each value twice more.
	}
	c.next = c.first
	for n := range all.Sheets {
		s := &all.Sheets[n]
		outcomes := c.outcomes[s.From:s.To]
		if c.next == s.From && b.points.Len()+len(outcomes) <= mostPoints && s.Oldest >= from && !waits && len(c.history) == 0 &&
			bytes.Count(outcomes, []byte{byte(point.TooOld)}) == len(outcomes) {
			all.AppendSheet(&b.points, s)
			b.note(outcomes, origin)
			c.next = s.To
		}
		for ; c.next < s.To && b.points.Len() < mostPoints; c.next++ {
			switch i := c.next; {
			case c.outcomes[i] != byte(point.TooOld) || all.Times[i] < from && !outdated:
			case waits || all.Times[i] < from:
				b.waiting = append(b.waiting, &c.outcomes[i])
			default:
				all.Values(values, i)
				b.points.Add(all.Partitions[i], all.Meter(i), all.Times[i], values)
				if len(c.history) > 0 {
					origin.History = int32(earlier + i + 1)
				}
				b.note(c.outcomes[i:i+1], origin)
			}
		}
	}
}

// note takes the places and the origin of the points that have just been added.
func (b *lateBatch) note(places []byte, origin annex.Origin) {
	if b.places = append(b.places, places); b.origins == nil && origin == (annex.Origin{}) {
		return
	}
	b.origins = slices.Grow(b.origins, b.points.Len()-len(b.origins))[:b.points.Len()-len(places)]
	for range places {
		b.origins = append(b.origins, origin)
	}
}

// excuseShut asks for a retry of the ordinary points whose time is shut, and is not cold. They are within the age limit, so that has been
// raised, and their time is about to be opened again.
func (b *lateBatch) excuseShut(coldBelow int64) {
	for i, outcome := range b.outcomes {
		if outcome == point.TooOld && b.points.Times[i] >= coldBelow && (b.origins == nil || b.origins[i] == annex.Origin{}) {
			b.outcomes[i] = point.Unavailable
		}
	}
}

// settle gives the calls their outcomes.
func (b *lateBatch) settle(calls []*lateCall) {
	for _, c := range calls {
		c.first = c.next
	}
	outcomes := b.outcomes
	for _, places := range b.places {
		for i, outcome := range outcomes[:len(places)] {
			places[i] = byte(outcome)
		}
		outcomes = outcomes[len(places):]
	}
	for _, place := range b.waiting {
		*place = byte(point.Unavailable)
	}
}
