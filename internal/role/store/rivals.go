package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An attempt that went unanswered may lie in the log of a former leader, and the group may one day be rebuilt from that log. A line
// that is refused now must be refused there too. So after such an attempt a conflict is final only if the value that it conflicts with,
// its rival, was stored before the two logs can have parted.

// vouchTime bounds the search of the log for rivals.
const vouchTime = time.Second

var errVouchTime = errors.New("the log has too many entries to search")

// vouchForConflicts changes to Unavailable each Conflict of an encoded answer whose rival may be in the log from an index on.
func (m *machine) vouchForConflicts(bundles, encoded []byte, from uint64) {
	answer, _ := batch.ReadAnswer(encoded)
	if !bytes.Contains(answer.Outcomes, []byte{byte(point.Conflict)}) {
		return
	}
	job, deadline := m.store.host.Scheduler.Begin(sched.Query, vouchTime), sched.After(m.store.rt, vouchTime)
	defer job.End()
	doubted, err := newConflicts(bundles, answer.Outcomes)
	if err == nil {
		err = m.replica.EachCommitted(from, func(data []byte) error {
			if job.Yield(); deadline.Left() <= 0 {
				return errVouchTime
			}
			logged, err := m.pointsIn(data)
			if err == nil {
				doubted.withdraw(logged)
			}
			return err
		})
	}
	if err != nil {
		copy(answer.Outcomes, bytes.ReplaceAll(answer.Outcomes, []byte{byte(point.Conflict)}, []byte{byte(point.Unavailable)}))
	}
}

// pointsIn returns the points that an entry offers, whether or not they were stored.
func (m *machine) pointsIn(data []byte) (*batch.Points, error) {
	points := new(batch.Points)
	e, err := entry.Decode(data)
	if live, ok := e.(entry.Points); ok {
		err = live.Spread(points)
	} else if late, ok := e.(entry.Posting); ok {
		return m.engine.PostedBy(late)
	}
	return points, err
}

// conflicts holds the points of one call whose outcome is Conflict.
type conflicts struct {
	call     sheet.Call
	outcomes []byte
	byMeter  map[string][]int // their places in the call
}

func newConflicts(bundles, outcomes []byte) (*conflicts, error) {
	c := &conflicts{outcomes: outcomes, byMeter: map[string][]int{}}
	err := c.call.Read(bundles)
	for i := 0; err == nil && i < len(outcomes); i++ {
		if outcomes[i] == byte(point.Conflict) {
			meter := string(c.call.Meter(i))
			c.byMeter[meter] = append(c.byMeter[meter], i)
		}
	}
	return c, err
}

// withdraw makes Unavailable each conflict that has a rival among some points.
func (c *conflicts) withdraw(others *batch.Points) {
	own := make([]point.Value, max(c.call.Width(), others.Fields))
	for other := range others.Len() {
		for _, i := range c.byMeter[string(others.Meter(other))] {
			if c.call.Times[i] != others.Times[other] {
				continue
			}
			c.call.Values(own, i)
			for field, value := range others.ValuesOf(other) {
				if value != own[field] && value != point.Missing && own[field] != point.Missing {
					c.outcomes[i] = byte(point.Unavailable)
				}
			}
		}
	}
}
