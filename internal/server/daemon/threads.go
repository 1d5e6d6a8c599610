package daemon

import (
	"runtime"
	"time"
)

// Go polls the network only every 10 ms while all its threads are busy, and a write would pay that at each of its steps.
// With one thread more than there are cores, the kernel runs the reader at once. But on a single core with time to spare,
// two threads only wake each other for every message. See journal/collectors.md.

const (
	threadsEvery = 200 * time.Millisecond
	// A node of one core has its second thread from when it is busy for busyShare of the time, until it has been less busy
	// for calmReviews in a row.
	busyShare, calmReviews = 0.4, 3
)

// setThreads chooses how many threads run Go code, for as long as the process runs. A store's jobs may fill every core.
func setThreads(store bool) {
	switch {
	case cores == 1 && runtime.GOMAXPROCS(0) == 1:
		go followLoad()
	case store:
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), cores+1))
	}
}

func followLoad() {
	var load coreLoad
	at, used := time.Now(), ownCPU()
	for range time.Tick(threadsEvery) {
		now, total := time.Now(), ownCPU()
		runtime.GOMAXPROCS(load.threads(float64(total-used) / float64(now.Sub(at))))
		at, used = now, total
	}
}

// coreLoad counts the reviews for which a node of one core still keeps its second thread.
type coreLoad int

// threads returns how many to run, given the share of the time since the last call for which the process was busy.
func (l *coreLoad) threads(busy float64) int {
	if *l = max(*l-1, 0); busy >= busyShare {
		*l = calmReviews
	}
	return 1 + min(int(*l), 1)
}
