package rpc

import "github.com/veltra-grid/wattshed/internal/seam/timing"

// CallTimes has the durations of one kind of call. Across a cluster, the difference of the two is the time on the way.
type CallTimes struct {
	// Asked is from this node's question to the answer, and Answered from another's question to this node's answer.
	Asked, Answered timing.Histogram
}

// TimedKinds names the calls that a client waits for.
var TimedKinds = map[Kind]string{KindWrite: "write", KindQuery: "query"}

// Times returns the durations of one of the TimedKinds, and nil for any other kind.
func (e *Endpoint) Times(kind Kind) *CallTimes { return e.times[kind] }
