// Package admit grants a process's memory and processor time. Memory is one tree of Budgets, whose root is the process's limit.
// Processor time is one Scheduler, which also counts how much of it is spare.
package admit

import "time"

// Machine is what a process runs on. Its functions are nil where computing takes no time.
type Machine struct {
	Cores  int   // zero counts as one
	Memory int64 // the process's limit in bytes; zero counts as 4 GiB
	// Idle returns how long the process's cores have been idle in all, as far as the process could have used them. So the kernel's
	// work, other programs, a hypervisor and a container's quota all count against it.
	Idle func() time.Duration
	// Used returns the processor time that the process has had.
	Used func() time.Duration
	// StandBack lets the tasks that are ready go before the caller, and reports whether a core is then free for it. If none is,
	// some time has passed.
	StandBack func() (vacant bool)
	// Writes returns a count that grows while the node takes live writes.
	Writes func() int64
}
