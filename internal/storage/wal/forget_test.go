package wal_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func TestAForgottenSegmentLeavesNoByteInASpare(t *testing.T) {
	secret := []byte("a value that is erased")
	for name, later := range map[string]int{"that waits": 0, "that is partly overwritten": 16} {
		simulate(t, func(r *rig) {
			r.fill(12)
			writeAndWait(r, r.log, wal.Entry{Data: secret})
			r.fill(6)
			below := r.log.Segment()
			r.log.Release(below)
			r.fill(1)
			r.Sleep(time.Second)
			r.fill(later)
			if !r.holds(secret) {
				t.Fatalf("the spare %s lacks the value to begin with", name)
			}
			for attempt := 0; ; attempt++ {
				var forgotten bool
				r.process.Go(func() { forgotten, _ = r.log.Forget(below) })
				if r.Sleep(time.Second); forgotten {
					break
				}
				if attempt == 100 {
					t.Fatalf("the spare %s is never forgotten", name)
				}
				r.fill(later / 4)
				r.log.Release(r.log.Segment())
			}
			if r.holds(secret) {
				t.Errorf("the spare %s still has the value", name)
			}
		})
	}
}

func (r *rig) holds(data []byte) bool {
	for name := range r.Disk.Files() {
		if bytes.Contains(r.Disk.Content(name), data) {
			return true
		}
	}
	return false
}
