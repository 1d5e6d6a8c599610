package sched

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestParallelRunsEveryJobWithinASemaphore(t *testing.T) {
	const jobs, turns = 500, 3
	semaphore, failure := NewSemaphore(Real{}, turns), errors.New("job 7")
	var inside, ran atomic.Int64
	err := Parallel(Real{}, jobs, 32, func(i int) error {
		semaphore.Acquire(1, Forever)
		defer semaphore.Release(1)
		if ran.Add(1); inside.Add(1) > turns {
			t.Error("too many jobs hold the semaphore")
		}
		Sleep(Real{}, time.Microsecond)
		if inside.Add(-1); i == 7 {
			return failure
		}
		return nil
	})
	if ran.Load() != jobs || !errors.Is(err, failure) {
		t.Errorf("%d jobs ran, with the error %v", ran.Load(), err)
	}
	if semaphore.Acquire(turns+1, time.Millisecond) || !semaphore.Acquire(turns, 0) {
		t.Error("the semaphore's capacity changed")
	}
}

func TestAPacerBooksTurnsInOrderUpToItsLimit(t *testing.T) {
	var p Pacer
	for i, step := range []struct {
		from, length, wait time.Duration
		booked             bool
	}{{-50, 4, 0, true}, {10, 4, 0, true}, {10, 4, 4, true}, {11, 4, 7, false}, {14, -3, 4, true}, {14, 4, 1, true}, {100, 4, 0, true}} {
		if wait, booked := p.Book(step.from, step.length, 5); wait != step.wait || booked != step.booked {
			t.Errorf("step %d: got %d, %v", i, wait, booked)
		}
	}
}
