package consensus

import "github.com/veltra-grid/wattshed/internal/seam/rpc"

var errEntryGone = rpc.Errorf(rpc.Unavailable, "the log no longer has the entry")

// ContestedFrom is durable.Lineage.ContestedFrom for the replica's log.
func (r *Replica) ContestedFrom(known uint64) uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lineage.ContestedFrom(known)
}

// EachCommitted passes on the machine's entries from an index up to the last that is committed by now, until visit fails.
// It also fails if the log has dropped one of them.
func (r *Replica) EachCommitted(from uint64, visit func(data []byte) error) (err error) {
	var last uint64
	r.locked(func() { last = r.committed })
	for index := from; index <= last && err == nil; index++ {
		var entry slot
		r.locked(func() {
			if index <= r.log.base || index > r.log.last() {
				err = errEntryGone
			} else {
				entry = *r.log.at(index)
			}
		})
		if err != nil || !entry.ordinary() || entry.size == 0 {
			continue
		}
		data, ok := r.storage.load(entry)
		if !ok {
			return errEntryGone
		}
		err = visit(data)
	}
	return err
}
