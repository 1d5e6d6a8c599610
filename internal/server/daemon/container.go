package daemon

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
)

// cores is how many cores the process may keep busy. Go derives that from its affinity, its
// container and GOMAXPROCS.
var cores = min(runtime.GOMAXPROCS(0), runtime.NumCPU())

// containerMemory returns the limit of the process's control group, if it has one.
var containerMemory = sync.OnceValue(func() int64 {
	limit, err := memlimit.FromCgroup()
	if err != nil {
		return math.MaxInt64
	}
	return int64(min(limit, math.MaxInt64))
})

// heedContainer has Go collect garbage before the container's limit would kill the process.
func heedContainer() {
	if containerMemory() < math.MaxInt64 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(containerMemory() / 10 * 9)
	}
}

// thisMachine describes what the process runs on.
func thisMachine() admit.Machine {
	return admit.Machine{Cores: cores, Memory: memoryLimit(), Idle: newIdleMeter(), Used: ownCPU}
}

func ownCPU() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for the process itself
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}

// newIdleMeter returns a count of the idle time that the process could have used, for one scheduler. Under a container's
// quota the machine's idle time is not all the process's to take.
func newIdleMeter() func() time.Duration {
	if cores == runtime.NumCPU() {
		return idleTime
	}
	quota := quotaMeter{cores: cores, at: time.Now(), idle: idleTime(), used: ownCPU()}
	return func() time.Duration { return quota.read(time.Now(), idleTime(), ownCPU()) }
}

// quotaMeter adds up, from one reading to the next, the lesser of the machine's idle time and the quota left over.
type quotaMeter struct {
	cores             int
	at                time.Time
	idle, used, spare time.Duration
}

func (q *quotaMeter) read(now time.Time, idle, used time.Duration) time.Duration {
	unused := time.Duration(q.cores)*now.Sub(q.at) - (used - q.used)
	q.spare += max(0, min(idle-q.idle, unused))
	q.at, q.idle, q.used = now, idle, used
	return q.spare
}
