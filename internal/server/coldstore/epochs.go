package coldstore

import (
	"crypto/rand"
	"path"
	"strconv"
	"strings"
	"sync"
)

// epochs keeps what bucket.EpochHeader needs. It is only in memory, so a restart voids the uploads to all folders.
type epochs struct {
	run string

	mu     sync.Mutex
	count  uint64
	voided map[string]uint64 // the first count that each folder takes
}

func newEpochs() *epochs { return &epochs{run: rand.Text() + "-", voided: map[string]uint64{}} }

func (e *epochs) current() string {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.run + strconv.FormatUint(e.count, 10)
}

func (e *epochs) void(folder string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count++
	e.voided[folder] = e.count
}

// admits reports whether an object may be put by a request of some epoch. Other programs' requests have none.
func (e *epochs) admits(name, epoch string) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	digits, sameRun := strings.CutPrefix(epoch, e.run)
	count, err := strconv.ParseUint(digits, 10, 64)
	return epoch == "" || sameRun && err == nil && count >= e.voided[path.Dir(name)]
}
