// Package admit grants a process's memory and processor time. Memory is one tree of Budgets, whose root is the process's limit.
// Processor time is one Scheduler, which also counts how much of it is spare.
package admit

import "time"

// Machine is what a process runs on. Its functions are nil where computing takes no time.
type Machine struct {
	Cores  int     // zero counts as one
	Quota  float64 // how many cores' time a container allows, if that is less than Cores
	Memory int64   // the process's limit in bytes; zero counts as 4 GiB
	// Idle returns how long the process's cores have been idle in all, as far as the process could have used them. So the kernel's
	// work, other programs, a hypervisor and a container's quota all count against it.
	Idle func() time.Duration
	// Used returns the processor time that the process has had.
	Used func() time.Duration
	// Thread returns the caller's thread, and the processor time that this has had. Without it, Jobs are timed by the clock.
	Thread func() (id int, used time.Duration)
	// StandBack lets the tasks that are ready go before the caller, and reports whether a core is then free for it. If none is,
	// some time has passed.
	StandBack func() (vacant bool)
}

// capacity returns how many seconds of processor time the process can have in a second.
func (m *Machine) capacity() float64 {
	if m.Quota > 0 {
		return min(m.Quota, float64(m.Cores))
	}
	return float64(m.Cores)
}
