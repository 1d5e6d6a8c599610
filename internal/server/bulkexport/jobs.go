package bulkexport

import (
	"context"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// A poll waits pollWait for its job to end, and the caller waits pollTimeout for the answer.
	pollWait, pollTimeout = 2 * time.Second, 6 * time.Second
	// A coordinator's last answer also waits for the lake.
	advanceTimeout = 2 * pollTimeout
	// A job that no one has polled for lease is stopped and forgotten.
	lease = 15 * time.Second
)

// jobs runs work for as long as someone asks about it. The zero value is ready for use.
type jobs[State any] struct {
	mu      sync.Mutex
	running map[string]*job[State]
}

type job[State any] struct {
	expiry *time.Timer
	ended  chan struct{}

	mu    sync.Mutex
	state State
	err   error
}

// update changes what a poll will show.
func (j *job[State]) update(change func(*State)) {
	j.mu.Lock()
	defer j.mu.Unlock()
	change(&j.state)
}

// poll returns the state of the job with a key, which it starts if there is none. A job's end is told once.
func (js *jobs[State]) poll(key string, work func(context.Context, *job[State]) error) (State, error) {
	j := js.renew(key, work)
	var err error
	select {
	case <-j.ended:
		js.forget(key, j)
		err = j.err
	case <-time.After(pollWait):
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.state, err
}

func (js *jobs[State]) renew(key string, work func(context.Context, *job[State]) error) *job[State] {
	js.mu.Lock()
	defer js.mu.Unlock()
	if j := js.running[key]; j != nil && j.expiry.Reset(lease) {
		return j
	}
	ctx, stop := context.WithCancel(context.Background())
	j := &job[State]{ended: make(chan struct{})}
	j.expiry = time.AfterFunc(lease, func() {
		js.forget(key, j)
		stop()
	})
	if js.running == nil {
		js.running = map[string]*job[State]{}
	}
	js.running[key] = j
	go func() {
		j.err = query.Contain(sched.Real{}, func() error { return work(ctx, j) })
		close(j.ended)
	}()
	return j
}

func (js *jobs[State]) forget(key string, j *job[State]) {
	js.mu.Lock()
	defer js.mu.Unlock()
	if js.running[key] == j {
		delete(js.running, key)
	}
}
