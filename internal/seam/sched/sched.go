// Package sched is the only way in which a node's logic spawns tasks, blocks, reads clocks and draws random
// numbers. In a real process these are goroutines and the system's clocks; the simulator supplies a Runtime
// that runs one task at a time, so that a seed replays a run.
//
// A sync.Mutex may guard memory, but must not be held across anything that waits: a Signal, a call to
// another node or to the cold store, or a disk's Sync. Use a Semaphore of one for that.
package sched

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Forever is a timeout that never passes.
const Forever = time.Duration(math.MaxInt64)

// Runtime is one process's view of tasks and time.
type Runtime interface {
	// Now is the wall clock in Unix nanoseconds. It may be wrong, and may jump.
	Now() int64
	// Elapsed is a monotonic clock with an arbitrary origin.
	Elapsed() time.Duration
	// Go runs task concurrently.
	Go(task func())
	NewSignal() Signal
	Rand() uint64
}

// Signal wakes one task. Notifications do not add up: any number of them end one Wait.
type Signal interface {
	Notify()
	// Wait reports whether a notification came before the timeout, or was already there. Only one task may
	// wait at a time.
	Wait(timeout time.Duration) bool
}

// Real is the Runtime of a real process.
type Real struct {
	// ClockOffset shifts the wall clock.
	ClockOffset time.Duration
}

var origin = time.Now()

// Now implements Runtime.
func (r Real) Now() int64 { return time.Now().UnixNano() + int64(r.ClockOffset) }

// Elapsed implements Runtime.
func (Real) Elapsed() time.Duration { return time.Since(origin) }

// Go implements Runtime.
func (Real) Go(task func()) {
	select {
	case handOver <- task:
	default:
		go work(task)
	}
}

// A few goroutines wait for the next task, since growing a new goroutine's stack costs a twentieth
// of a short read.
const maxIdle = 4

var (
	handOver = make(chan func())
	idle     atomic.Int32
)

func work(task func()) {
	for task(); idle.Add(1) <= maxIdle; task() {
		task = <-handOver
		idle.Add(-1)
	}
	idle.Add(-1)
}

// NewSignal implements Runtime.
func (Real) NewSignal() Signal { return &realSignal{notified: make(chan struct{}, 1)} }

// Rand implements Runtime.
func (Real) Rand() uint64 { return rand.Uint64() }

type realSignal struct {
	notified chan struct{}
	timer    *time.Timer
}

func (s *realSignal) Notify() {
	select {
	case s.notified <- struct{}{}:
	default:
	}
}

func (s *realSignal) Wait(timeout time.Duration) bool {
	if timeout == Forever || len(s.notified) > 0 {
		<-s.notified
		return true
	}
	if timeout <= 0 {
		return false
	}
	if s.timer == nil {
		s.timer = time.NewTimer(timeout)
	} else {
		s.timer.Reset(timeout)
	}
	select {
	case <-s.notified:
		s.timer.Stop()
		return true
	case <-s.timer.C:
		return false
	}
}
