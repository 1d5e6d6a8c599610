package daemon

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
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

// heedLimit has Go collect garbage before the process passes the limit of its container or of GOMEMLIMIT. The collector does not
// count the program's own pages, and overshoots while large buffers are made.
func heedLimit() {
	if limit := memoryLimit(); min(containerMemory(), debug.SetMemoryLimit(-1)) == limit {
		const uncounted = 56 << 20
		debug.SetMemoryLimit(max(limit-max(limit/10, uncounted), limit/2))
	}
}

// thisMachine describes what the process runs on.
func thisMachine() admit.Machine {
	machine := admit.Machine{Cores: cores, Memory: memoryLimit(), Idle: idleTime, Used: ownCPU, Thread: admit.Thread, StandBack: admit.StandBack}
	quota := containerCores(os.DirFS("/"))
	allowed := min(float64(cores), quota)
	if allowed < float64(runtime.NumCPU()) {
		meter := quotaMeter{cores: allowed, at: time.Now(), idle: idleTime(), used: ownCPU()}
		machine.Quota, machine.Idle = allowed, func() time.Duration { return meter.read(time.Now(), idleTime(), ownCPU()) }
	}
	if quota < float64(runtime.NumCPU()) {
		machine.StandBack = (&quotaGuard{cores: allowed, at: time.Now(), used: ownCPU()}).standBack
	}
	return machine
}

// containerCores returns how many cores' time the process's control group allows, which is infinite if it has no quota. Go knows
// that too, but rounds it up, and to at least two.
func containerCores(root fs.FS) float64 {
	allowed := math.Inf(1)
	numbers := func(folder string, files ...string) (first, second float64) {
		var text []byte
		for _, name := range files {
			data, _ := fs.ReadFile(root, path.Join(folder, name))
			text = append(text, data...)
		}
		_, _ = fmt.Sscan(string(text), &first, &second) // no quota reads as "max", or as -1
		return first, second
	}
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		mount, files := "sys/fs/cgroup", []string{"cpu.max"}
		_, line, _ = strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(line, ":")
		if slices.Contains(strings.Split(controllers, ","), "cpu") {
			mount, files = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		// A parent's quota binds too, and a container may see its own group as the root.
		for folder := path.Join(mount, group); strings.HasPrefix(folder, mount); folder = path.Dir(folder) {
			if quota, period := numbers(folder, files...); quota > 0 && period > 0 {
				allowed = min(allowed, quota/period)
			}
		}
	}
	return allowed
}

func ownCPU() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it cannot fail for the process itself
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}

// quotaMeter adds up, from one reading to the next, the lesser of the machine's idle time and the quota left over. Under a quota,
// the idle time is not all the process's to take.
type quotaMeter struct {
	cores             float64
	at                time.Time
	idle, used, spare time.Duration
}

func (q *quotaMeter) read(now time.Time, idle, used time.Duration) time.Duration {
	unused := time.Duration(q.cores*float64(now.Sub(q.at))) - (used - q.used)
	q.spare += max(0, min(idle-q.idle, unused))
	q.at, q.idle, q.used = now, idle, used
	return q.spare
}

const (
	// Work that can wait stops at guardedShare of a quota, and saves up guardedBurst at most.
	guardedShare, guardedBurst = 0.85, 10 * time.Millisecond
	guardPause                 = 2 * time.Millisecond
)

// quotaGuard keeps work that can wait from using up a container's quota. The kernel would then stop the whole process, live writes
// too, for the rest of its period of 100 ms.
type quotaGuard struct {
	cores float64

	mu           sync.Mutex
	at           time.Time
	used, credit time.Duration
}

func (g *quotaGuard) standBack() (vacant bool) {
	if g.allows(time.Now(), ownCPU()) {
		return admit.StandBack()
	}
	time.Sleep(guardPause)
	return false
}

func (g *quotaGuard) allows(now time.Time, used time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	earned := time.Duration(guardedShare * g.cores * float64(now.Sub(g.at)))
	bound := time.Duration(g.cores * float64(guardedBurst))
	g.credit = min(max(g.credit+earned-(used-g.used), -10*bound), bound)
	g.at, g.used = now, used
	return g.credit > 0
}
