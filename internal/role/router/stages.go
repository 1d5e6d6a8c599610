package router

import (
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/timing"
)

// Stages has how long writes have spent in each part of their way. A stage ends when the last of a write's parcels has passed it, so
// the stages of one write add up to the time from its head to its answer. One that is refused unparsed is not counted.
type Stages struct {
	Upload timing.Histogram // until its body is whole
	Queue  timing.Histogram // until its turn comes, and it is unpacked
	Parse  timing.Histogram
	Door   timing.Histogram // until its groups have credit for it
	Step   timing.Histogram // until its calls start
	Calls  timing.Histogram // until they are answered
}

// A passage is when a request ended its stages.
type passage struct {
	queued, parsed time.Duration
	admitted, sent atomic.Int64
}

// add counts a request that is answered now.
func (s *Stages) add(w *Write, p *passage, now time.Duration) {
	admitted := max(p.parsed, time.Duration(p.admitted.Load()))
	sent := max(admitted, time.Duration(p.sent.Load()))
	s.Upload.Add(w.Upload)
	s.Queue.Add(p.queued - w.arrived)
	s.Parse.Add(p.parsed - p.queued)
	s.Door.Add(admitted - p.parsed)
	s.Step.Add(sent - admitted)
	s.Calls.Add(now - sent)
}
