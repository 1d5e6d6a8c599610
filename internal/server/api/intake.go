package api

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Receiving a body costs a router more than parsing it. So a router that is itself the bottleneck gains little by
// refusing bodies, and can spend all its time on those that are sent again. It makes them wait instead, and lets
// clients ask before they send.

const (
	// A body of under largeBody never waits.
	largeBody = 32 << 10
	// maxTurnWait leaves a body that gets its turn time enough to be stored.
	maxTurnWait = 2 * time.Second
	// spareRate is the bytes a second, for each processor, that may come to nothing: those refused, and those
	// invited that do not arrive. No more is invited while a second's worth is on its way or in line.
	spareRate = 16 << 20
)

// intake paces a router's large bodies.
type intake struct {
	// parsing lines up the bodies. In the runtime's own queue, hundreds of them would hold up the stores' answers for seconds.
	parsing          chan struct{}
	waitingBytes     atomic.Int64
	refused, invited debt
}

// newIntake leaves one thread for all that is not parsing.
func newIntake() *intake {
	return &intake{parsing: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))}
}

// inTurn runs parse when the bodies that came earlier have been parsed, unless that takes too long.
func (in *intake) inTurn(ctx context.Context, bytes int, parse func()) {
	if bytes >= largeBody {
		if !in.awaitTurn(ctx, int64(bytes)) {
			return
		}
		defer func() { <-in.parsing }()
	}
	parse()
}

func (in *intake) awaitTurn(ctx context.Context, bytes int64) bool {
	in.waitingBytes.Add(bytes)
	defer in.waitingBytes.Add(-bytes)
	select {
	case in.parsing <- struct{}{}:
		return true
	case <-time.After(maxTurnWait):
	case <-ctx.Done():
	}
	return false
}

// invite reports whether a body of the given size should be sent now, and if so expects it.
func (in *intake) invite(bytes int64) bool {
	limit := time.Second - spareTime(in.waitingBytes.Load())
	return in.invited.add(min(bytes, usualBody), limit) < limit
}

// begin records that a body has begun to arrive.
func (in *intake) begin(bytes int64) {
	if bytes >= largeBody {
		in.invited.add(-min(bytes, usualBody), sched.Forever)
	}
}

// holdRefusal delays the answer to a body that was refused whole for overload, while many bytes are. That slows the
// senders that retry at once. Other refusals are prompt, since another router may do better.
func (in *intake) holdRefusal(ctx context.Context, result router.Result, bytes int64, arrived time.Time) {
	if bytes < largeBody || result.Accepted > 0 || len(result.Refused) != 1 || result.Refused[0].Reason != point.Overloaded {
		return
	}
	limit := router.AnswerWithin - time.Since(arrived)
	select {
	case <-time.After(min(in.refused.add(min(bytes, usualBody), limit), limit)):
	case <-ctx.Done():
	}
}

func spareTime(bytes int64) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(spareRate*runtime.NumCPU())
}

// A debt is a count of bytes that melts away at the spare rate.
type debt struct{ sched.Pacer }

// add returns how long the debt would take to melt, and adds the bytes if that is under the limit.
func (d *debt) add(bytes int64, limit time.Duration) time.Duration {
	left, _ := d.Book(sched.Real{}.Elapsed(), spareTime(bytes), limit)
	return left
}
