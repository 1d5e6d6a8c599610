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
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// An attempt that went unanswered may have stored its points, either in this log or in that of a former leader from which the group may
// one day be rebuilt. So the retry may call a line a conflict only if the first attempt must have met the same cause: another value,
// which is the line's rival, or an erasure. That holds if the cause was committed before the router's last acknowledgment.

// vouchTime bounds the search of the log for rivals.
const vouchTime = time.Second

var errVouchTime = errors.New("the log has too many entries to search")

// vouchForConflicts changes to Unavailable each Conflict of an encoded answer whose cause may be in the log from an index on.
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
			return doubted.withdrawBy(data, m.engine)
		})
	}
	if err != nil {
		copy(answer.Outcomes, bytes.ReplaceAll(answer.Outcomes, []byte{byte(point.Conflict)}, []byte{byte(point.Unavailable)}))
	}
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

// withdrawBy makes Unavailable each conflict that a log entry may have caused, whether or not the entry took effect.
func (c *conflicts) withdrawBy(data []byte, engine *hot.Engine) error {
	points := new(batch.Points)
	e, err := entry.Decode(data)
	if live, ok := e.(entry.Points); ok {
		err = live.Spread(points)
	} else if late, ok := e.(entry.Posting); ok {
		points, err = engine.PostedBy(late)
	} else if edit, ok := e.(entry.Edit); ok {
		c.withdrawErased(catalog.DeletionsIn(edit.Encoded))
	}
	if err == nil {
		c.withdrawRivalled(points)
	}
	return err
}

func (c *conflicts) withdrawErased(deletions []catalog.Deletion) {
	for _, d := range deletions {
		for _, meter := range d.Meters {
			for _, i := range c.byMeter[meter] {
				if time := c.call.Times[i]; d.From <= time && time < d.To {
					c.outcomes[i] = byte(point.Unavailable)
				}
			}
		}
	}
}

func (c *conflicts) withdrawRivalled(others *batch.Points) {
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
