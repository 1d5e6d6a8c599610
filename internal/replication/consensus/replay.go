package consensus

import "github.com/veltra-grid/wattshed/internal/seam/sched"

// A replay reads up to readAheadEntries at once, and stops adding to them at readAheadBytes.
const readAheadEntries, readAheadBytes = 16, 2 << 20

// readAhead gives the first of some slots their data, if that is only on the disk, so that their reads wait together. It leaves any
// that it cannot read to storage.load.
func (a *applier) readAhead(slots []slot) {
	count, bytes := 0, uint32(0)
	for ; count < min(len(slots), readAheadEntries) && bytes < readAheadBytes && slots[count].data == nil && slots[count].size > 0; count++ {
		bytes += slots[count].size
	}
	if count > 1 {
		_ = sched.Parallel(a.r.host.Runtime, count, count, func(i int) (err error) {
			slots[i].data, err = a.r.host.wal.Read(slots[i].pos)
			return err
		})
	}
}
