package admit

import (
	"cmp"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	usualLimit = 4 << 30
	// programBytes is what a process takes before it does any work.
	programBytes = 32 << 20
	// Of the rest, these parts are granted. A store leaves the remainder to the page cache and to garbage. All of a router's memory
	// is on the collected heap, so it leaves more.
	storeGranted, routerGranted = 0.875, 0.65
	// mostForReads is enough for a hundred bulk reads. More at once would only make each of them slower.
	mostForReads = 1 << 30
)

// Memory is the top of a process's tree of Budgets. Each user divides its own further.
type Memory struct {
	All *Budget // the root

	// A store uses these.
	Hot    *Budget // the meters, and the points that wait for a flush
	Pages  *Budget // reads in progress
	Caches *Budget // what can be read again
	Upkeep *Budget // writes that wait at a store, such as late points

	// A router uses these, and a store that exports uses the second.
	Writes  *Budget // requests, from their first byte to their answer
	Queries *Budget // answers in progress
}

// NewMemory divides a process's limit among its roles. A role that it lacks gets no floors.
func NewMemory(rt sched.Runtime, limit int64, store, router bool) *Memory {
	limit = cmp.Or(limit, usualLimit)
	granted, storeFloor, routerFloor := routerGranted, 0.0, 0.0
	switch {
	case store && router:
		granted, storeFloor, routerFloor = storeGranted, 0.02, 0.04
	case store:
		granted, storeFloor = storeGranted, 0.02
	case router:
		routerFloor = 0.25
	}
	all := NewBudget(rt, "memory", int64(granted*float64(limit-min(programBytes, limit/2))))
	routerCeiling := 0.75
	if store {
		routerCeiling = 0.25
	}
	forReads := func(name string, floor, ceiling float64) *Budget {
		return all.Part(name, floor, min(ceiling, mostForReads/float64(all.Ceiling())))
	}
	return &Memory{
		All:     all,
		Hot:     all.Part("hot", 0, 1),
		Pages:   forReads("pages", storeFloor, 0.2),
		Caches:  all.Part("caches", storeFloor, 0.15),
		Upkeep:  all.Part("upkeep", storeFloor, 0.2),
		Writes:  all.Part("writes", routerFloor, routerCeiling),
		Queries: forReads("queries", max(routerFloor, storeFloor), routerCeiling),
	}
}
