package intake

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
)

// Outcome is what became of a write: a Fault, or else a Result.
type Outcome struct {
	Fault *Fault
	router.Result
}

// Stored reports whether every line is durable. Any other outcome must go through Conclude.
func (o *Outcome) Stored() bool { return o.Fault == nil && len(o.Refused) == 0 }

// Broken returns the outcome of a body that did not arrive whole. It asks for a retry, since
// clients drop a batch on most 4xx answers, and a slow link is no reason to lose one. It does not
// count among the router's refusals, by which health is judged.
func (q *Queue) Broken() Outcome {
	refusal := router.Refusal{Reason: point.Unavailable, Detail: "the body broke off or arrived too slowly; nothing was stored"}
	return Outcome{Result: router.Result{Refused: []router.Refusal{refusal}}}
}

// Conclude makes an outcome final. It may wait for control.
func (q *Queue) Conclude(o Outcome) Outcome {
	o.Result = q.router.Confirm(o.Result)
	return o
}
