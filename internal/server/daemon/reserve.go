package daemon

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window/region"
)

const (
	reserveEvery = time.Second
	// reserveWithin puts the reserve behind all other upkeep.
	reserveWithin = 24 * time.Hour
	// The hot tier keeps no chunks in reserve beyond reserveCeiling of the process's memory.
	reserveCeiling = 0.7
	// The heap's limit is counted in steps, of which the process's memory has heapSteps. It leaves
	// spareSteps unused, and is at least leastSteps.
	heapSteps, spareSteps, leastSteps = 32, 6, 6
)

// takeReserve fills a new store's reserve of memory on all cores, before it joins. A store that has
// data must start at once, so it leaves that to keepReserve.
func takeReserve(config *NodeConfig) error {
	if !slices.Contains(config.Roles, cluster.Store) {
		return nil
	}
	if limit := memoryLimit(); config.ReserveBytes > limit/2 {
		return fmt.Errorf("--reserve-memory may be at most half of the %s that the process has", humanize.IBytes(uint64(limit)))
	}
	if files, _ := os.ReadDir(config.Dir); len(files) > 0 {
		return nil
	}
	var touching sync.WaitGroup
	failures := make([]error, cores)
	for core := range cores {
		touching.Go(func() { failures[core] = fillReserve(config.ReserveBytes, nil) })
	}
	touching.Wait()
	return errors.Join(failures...)
}

// keepReserve refills the reserve in a store's spare time, and fits the heap around it, for as long as the process runs.
func keepReserve(bytes int64, scheduler *admit.Scheduler) {
	for range time.Tick(reserveEvery) {
		job := scheduler.Begin(admit.Upkeep, reserveWithin)
		_ = fillReserve(bytes, job) // Apply reports a lack of memory, if it comes to that
		job.End()
		fitHeap()
	}
}

// fitHeap limits the Go heap to the memory that the hot tier's tables leave. The garbage collector
// cannot see those tables.
func fitHeap() {
	step := memoryLimit() / heapSteps
	if step == 0 {
		return
	}
	limit := max(heapSteps-spareSteps-region.Held()/step, leastSteps) * step
	if limit != debug.SetMemoryLimit(-1) { // a change stops the program for a moment
		debug.SetMemoryLimit(limit)
	}
}

func fillReserve(bytes int64, job *admit.Job) (err error) {
	ceiling := int64(reserveCeiling * float64(memoryLimit()))
	for lacked := true; lacked && err == nil; job.Yield() {
		lacked, err = region.Reserve(bytes, ceiling)
	}
	return err
}
