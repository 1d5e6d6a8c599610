package consensus

import "time"

// A leader whose node is full has either lost time or been offered more, and only the first is a reason to leave at once. Its delay
// is the same in both cases, but its output is not.

// flow is how much of something passes in a tick.
type flow struct {
	lately float64
	usual  float64 // it stands still while callers wait
}

func (f *flow) note(amount uint64, delay time.Duration) {
	const shortMemory, memory = 4, 20 // ticks
	if f.lately += (float64(amount) - f.lately) / shortMemory; delay <= lateDelay {
		f.usual += (float64(amount) - f.usual) / memory
	}
}

func (f flow) low() bool {
	const keptShare = 0.8
	return f.lately < keptShare*f.usual
}

func (f flow) plus(other flow) flow { return flow{f.lately + other.lately, f.usual + other.usual} }

// output is the bytes that some leaders propose, and the points that they store.
type output struct{ proposed, stored flow }

func (o output) plus(other output) output {
	return output{o.proposed.plus(other.proposed), o.stored.plus(other.stored)}
}

// hasFallen reports whether they store much less than usual. They may also do so at the onset of a surge, whose calls hold up their own
// commits, but then they propose more.
func (o output) hasFallen() bool {
	const surge = 1.1
	return o.stored.low() && o.proposed.lately < surge*o.proposed.usual
}

// isThrottled reports whether much less than usual even reaches them.
func (o output) isThrottled() bool { return o.stored.low() && o.proposed.low() }
