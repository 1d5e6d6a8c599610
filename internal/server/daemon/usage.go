package daemon

import (
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/role/control"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// memoryLimit returns how much memory the process may use, or 0 if the system does not say. It is
// read once, at the start, since a store later lowers the limit of its heap.
var memoryLimit = sync.OnceValue(func() int64 {
	var machine syscall.Sysinfo_t
	if syscall.Sysinfo(&machine) != nil {
		return 0
	}
	// A negative limit reads GOMEMLIMIT without changing it.
	return min(int64(machine.Totalram)*int64(machine.Unit), debug.SetMemoryLimit(-1), containerMemory())
})

// usageMeter measures how much of its machine the process takes. One task at a time may read it.
type usageMeter struct {
	files   disk.FS
	lastAt  time.Time
	lastCPU time.Duration
	last    cpuTimes
}

func newUsageMeter(files disk.FS) *usageMeter { return &usageMeter{files: files, lastAt: time.Now()} }

// read leaves at zero any figure that the system does not give.
func (m *usageMeter) read() cluster.Usage {
	var usage cluster.Usage
	now, cpu := time.Now(), ownCPU()
	usage.CPU = min(1, float64(cpu-m.lastCPU)/float64(max(1, now.Sub(m.lastAt)))/float64(cores))
	m.lastAt, m.lastCPU = now, cpu
	busy, stolen := m.machineCPU()
	usage.CPU, usage.Stolen = max(usage.CPU, busy), stolen
	usage.MemoryLimit = memoryLimit()
	var mappedPages, residentPages int64
	statm, _ := os.ReadFile("/proc/self/statm")
	_, _ = fmt.Sscan(string(statm), &mappedPages, &residentPages)
	usage.MemoryBytes = residentPages * int64(os.Getpagesize())
	usage.DiskFree, usage.DiskTotal, _ = m.files.Space()
	return usage
}

// machineCPU returns how busy the CPUs that the process may use have been since the last call. That counts what
// the process's own time leaves out: the network's work, other programs, and the part that a hypervisor has stolen.
func (m *usageMeter) machineCPU() (busy, stolen float64) {
	before := m.last
	m.last = readCPUTimes()
	passed := m.last.total - before.total
	if passed <= 0 {
		return 0, 0
	}
	busy = min(1, max(0, 1-(m.last.idle-before.idle)/passed))
	return busy, min(busy, max(0, (m.last.stolen-before.stolen)/passed))
}

// idleTime returns how long the CPUs that the process may use have been idle in all.
func idleTime() time.Duration {
	return time.Duration(readCPUTimes().idle * float64(time.Second))
}

// cpuTimes are in seconds.
type cpuTimes struct{ idle, stolen, total float64 }

// readCPUTimes adds up the time of the CPUs that the process may use, since the machine started. The
// scheduler asks ten times a second, and a general parser of the whole file would then take a
// hundredth of a core.
func readCPUTimes() (sum cpuTimes) {
	// A CPU's line counts hundredths of a second in each of its states. The later columns repeat time
	// that is counted already.
	const states, idleState, diskState, stolenState = 8, 3, 4, 7
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	stat, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(stat)) {
		name, times, _ := strings.Cut(line, " ")
		id, err := strconv.Atoi(strings.TrimPrefix(name, "cpu"))
		if err != nil || !allowed.IsSet(id) {
			continue
		}
		for state, text := range strings.Fields(times)[:states] {
			ticks, _ := strconv.ParseFloat(text, 64)
			sum.total += ticks / 100
			switch state {
			case idleState, diskState:
				sum.idle += ticks / 100
			case stolenState:
				sum.stolen += ticks / 100
			}
		}
	}
	return sum
}

// machineBoot returns the machine's present boot, at an Elapsed time.
func machineBoot(elapsed time.Duration) control.Boot {
	var up unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) != nil {
		return control.Boot{}
	}
	return control.Boot{ID: strings.TrimSpace(string(id)), Age: time.Duration(up.Nano()) - elapsed}
}
