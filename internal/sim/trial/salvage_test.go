package trial

import (
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/quarantine"
)

// salvageEntries has a store salvage a copy of a group whose log has only those entries, none of which the group holds.
func (r *ruin) salvageEntries(group timeline.GroupID, entries ...[]byte) (leftover quarantine.Leftover) {
	surplus := quarantine.Surplus{Group: group, Dir: "aside", Replay: func(apply func([]byte, bool, bool) error) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			err = apply(entries[i], true, false)
		}
		return err
	}}
	h := r.stores[0]
	r.await("salvaging", recoveryLimit, func() error {
		return r.ask(h, func() (err error) {
			leftover, err = h.node.Store.Recovery.Salvage(surplus)
			return err
		})
	})
	return leftover
}

func TestSalvageLeavesOverTheTimeOfAnEntryThatItCannotRead(test *testing.T) {
	stage(test, shortWindow, false, func(r *ruin) {
		r.writeOnce()
		for _, data := range []string{"\xc8 of a later program", "\x02 short", "\x03 no edit", "\x01\x03\x03 cut short"} {
			leftover := r.salvageEntries(r.firstGroup(), []byte(data))
			if leftover.From > r.Now()-int64(time.Hour) || leftover.Until < r.Now() {
				test.Errorf("the entry %q leaves only %+v over", data, leftover)
			}
		}
	})
}
