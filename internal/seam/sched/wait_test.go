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
