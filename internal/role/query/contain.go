package query

import (
	"log/slog"
	"runtime/debug"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Contain runs some of an answer's work, and turns a panic into the error of that answer alone. A read changes nothing that is stored,
// and a question that ended one process would end each of the others at which it was asked again. In a simulation a panic fails the run.
func Contain(rt sched.Runtime, work func() error) (err error) {
	if _, isReal := rt.(sched.Real); !isReal {
		return work()
	}
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a query has met a bug", "cause", cause, "stack", string(debug.Stack()))
			err = rpc.Errorf(rpc.Failed, "the query has met a bug, which the node's log describes: %.200v", cause)
		}
	}()
	return work()
}

// inParallel is sched.Parallel for an answer's work.
func inParallel(rt sched.Runtime, n, width int, job func(i int) error) error {
	return sched.Parallel(rt, n, width, func(i int) error { return Contain(rt, func() error { return job(i) }) })
}
