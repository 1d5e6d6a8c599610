package api

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/front"
)

// A router that is starting, or short of time, leaves a request in the kernel. If that did not count, the answer would take 6 s.
func TestTheTimeToAnswerRunsWhileARequestLiesInTheKernel(t *testing.T) {
	const unread, limit = 2500 * time.Millisecond, 4500 * time.Millisecond
	for _, loop := range []bool{false, true} {
		t.Run(fmt.Sprint("loop=", loop), func(t *testing.T) {
			t.Parallel()
			var stalls, silent atomic.Bool
			stall := func() {
				if stalls.Swap(false) {
					time.Sleep(unread)
				}
			}
			r := newWriteRigOn(t, sched.Real{}, portKind{loop: loop}, func(config *front.Config) {
				config.HTTP.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
					stall()
					return ctx
				}
				if recognise := config.Recognise; loop {
					config.Recognise = func(req *http.Request) *front.Plain {
						stall()
						return recognise(req)
					}
				}
			})
			r.cluster.Before = func(_ timeline.GroupID, _ int, timeout time.Duration) error {
				if !silent.Load() {
					return nil
				}
				time.Sleep(timeout)
				return rpc.Errorf(rpc.Unavailable, "no answer")
			}
			stalls.Store(false) // Each new connection reads it, and so sees the hook.
			w := r.connect()
			w.post("", "", r.line("a"), http.StatusNoContent, "")
			silent.Store(true)
			if stalls.Store(true); !loop {
				w = r.dial()
			}
			began := time.Now()
			w.post("precision=ns", "", r.line("b"), http.StatusServiceUnavailable, "unavailable")
			if took := time.Since(began); took < unread || took > limit {
				t.Errorf("the answer took %v", took)
			}
		})
	}
}
