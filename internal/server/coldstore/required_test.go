package coldstore_test

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A sweep requires the last stripe of the newest segment, which lies on some part.
func TestAStripeOnAPartCanBeTheRequiredObject(t *testing.T) {
	first, _, _ := startSpread(t)
	b := first.client(t)
	for i := range 6 {
		dead, newest := stripe(1, i), stripe(2, i)
		check(t, b.PutNew(dead, []byte("x")))
		if b.DeleteBeside(dead, newest) == nil || b.BlankBeside(dead, newest) == nil {
			t.Error("a missing stripe did not stop the change")
		}
		check(t, errors.Join(b.ReadAt(dead, make([]byte, 1), 0), b.PutNew(newest, []byte("y"))))
		check(t, errors.Join(b.BlankBeside(dead, newest), b.DeleteBeside(dead, newest)))
		if err := b.ReadAt(dead, make([]byte, 1), 0); !errors.Is(err, bucket.ErrNotFound) || !b.HonoursRequired() {
			t.Errorf("after the deletion a read gave %v", err)
		}
	}
}
