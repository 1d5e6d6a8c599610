package store

import (
	"bytes"
	"errors"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/entry"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// An attempt that went unanswered may have stored its points, either in this log or in that of a former leader from which the group may
// one day be rebuilt. So the retry may call a line a conflict only if the first attempt must have met the same cause: another value
// or an erasure. That holds if the cause was committed before the router's last acknowledgment.
//
// Only an edit changes a stored value. So without one, no attempt comes before the other value in this log, nor in any that is the same up to there.

// vouchTime bounds the search of the log for such causes.
const vouchTime = time.Second

var errVouchTime = errors.New("the log has too many entries to search")

// vouchForConflicts changes to Unavailable each Conflict of an encoded answer whose cause may have come after an attempt. None lies before the index from.
func (m *machine) vouchForConflicts(bundles, encoded []byte, from uint64) {
	answer, _ := batch.ReadAnswer(encoded)
	if !bytes.Contains(answer.Outcomes, []byte{byte(point.Conflict)}) {
		return
	}
	job, deadline := m.store.host.Scheduler.Begin(admit.Query, vouchTime), sched.After(m.store.rt, vouchTime)
	defer job.End()
	var call sheet.Call
	if call.Read(bundles) != nil {
		copy(answer.Outcomes, bytes.ReplaceAll(answer.Outcomes, []byte{byte(point.Conflict)}, []byte{byte(point.Unavailable)}))
		return
	}
	search := func(doubted conflicts, from uint64) {
		if len(doubted.byMeter) > 0 && m.replica.EachCommitted(from, func(data []byte) error {
			if job.Yield(); deadline.Left() <= 0 {
				return errVouchTime
			}
			return doubted.withdrawBy(data, m.engine)
		}) != nil {
			doubted.withdrawAll()
		}
	}
	edited, others := conflictsOf(&call, answer.Outcomes, m.Catalog())
	search(edited, from)
	if len(m.group().Losses) == 0 { // Otherwise the acknowledgment may be of another history.
		from = m.replica.ContestedFrom(from - 1)
	}
	search(others, from)
}

// conflicts holds some points of one call whose outcome is Conflict.
type conflicts struct {
	call     *sheet.Call
	outcomes []byte
	byMeter  map[string][]int // their places in the call
}

// conflictsOf parts those that an edit may have changed from the others.
func conflictsOf(call *sheet.Call, outcomes []byte, c *catalog.Catalog) (edited, others conflicts) {
	edited, others = conflicts{call, outcomes, map[string][]int{}}, conflicts{call, outcomes, map[string][]int{}}
	for i, outcome := range outcomes {
		if outcome != byte(point.Conflict) {
			continue
		}
		meter, into := call.Meter(i), others.byMeter
		if c.Closes(meter, call.Times[i]) {
			into = edited.byMeter
		}
		into[string(meter)] = append(into[string(meter)], i)
	}
	return edited, others
}

func (c *conflicts) withdrawAll() {
	for _, places := range c.byMeter {
		for _, i := range places {
			c.outcomes[i] = byte(point.Unavailable)
		}
	}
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
		c.withdrawContested(points)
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

func (c *conflicts) withdrawContested(others *batch.Points) {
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
