package admit

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/seam/rival"
)

// Thread is Machine.Thread for a real process.
func Thread() (id int, used time.Duration) {
	var spent unix.Timespec
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// An ordinary system call would wake the runtime's monitor thread. This one cannot fail.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&spent)), 0)
	return unix.Gettid(), time.Duration(spent.Nano())
}

// StandBack is Machine.StandBack for a real process.
//
// Go has no priorities, and while every core computes it looks at the network only each 10 ms. runtime.Gosched does not help, since
// the caller then goes before the network. A sleep leaves the core idle for a millisecond. But Go polls the network exactly when it
// has nothing else to run. So the caller waits on the poller, for an event that it has raised itself.
func StandBack() (vacant bool) {
	b := bells.Get().(*bell)
	defer bells.Put(b)
	cores := runtime.GOMAXPROCS(0)
	if cores > 1 && b.readyTasks() < cores {
		return true // An idle core is watching the network.
	}
	b.ringAndWait()
	if rival.Knob("vac") == 1 {
		cores = min(cores, runtime.NumCPU())
	}
	return b.readyTasks() <= cores
}

// A bell is an event that Go's poller watches.
type bell struct {
	event  syscall.RawConn // nil if the process has run out of descriptors
	counts [2]metrics.Sample
}

var bells = sync.Pool{New: func() any {
	b := &bell{counts: [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}}
	if fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err == nil {
		b.event, _ = os.NewFile(uintptr(fd), "bell").SyscallConn()
	}
	return b
}}

// ringAndWait never reads the event, since the poller reports each write.
func (b *bell) ringAndWait() {
	rung := false
	wait := func(fd uintptr) (done bool) {
		if rung {
			return true
		}
		ring := uint64(1)
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&ring)), unsafe.Sizeof(ring))
		rung = errno == 0
		return !rung
	}
	if b.event == nil || b.event.Read(wait) != nil || !rung {
		time.Sleep(slice)
	}
}

// readyTasks returns how many goroutines are running or could run, the caller among them.
func (b *bell) readyTasks() int {
	metrics.Read(b.counts[:])
	return int(b.counts[0].Value.Uint64() + b.counts[1].Value.Uint64())
}
