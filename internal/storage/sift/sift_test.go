package sift

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// failing refuses every read that touches one byte.
type failing struct {
	*bytes.Reader
	bad int64
	err error
}

func (f failing) ReadAt(p []byte, offset int64) (int, error) {
	if offset <= f.bad && f.bad < offset+int64(len(p)) {
		return 0, f.err
	}
	return f.Reader.ReadAt(p, offset)
}

func TestABadSectorCostsOnlyItsOwnPagesAndAnotherFailureEndsTheSearch(t *testing.T) {
	page := append([]byte("page"), bytes.Repeat([]byte{1}, disk.BlockBytes/2-4)...)
	file := bytes.NewReader(bytes.Repeat(page, 40))
	sift := func(failure error) (found []int64, err error) {
		err = Pages(failing{file, 3*disk.BlockBytes + 7, failure}, file.Size(), 2*len(page), func(data []byte, _ int64) int {
			if bytes.HasPrefix(data, page) {
				return len(page)
			}
			return 0
		}, func(_ []byte, offset int64) error {
			found = append(found, offset/int64(len(page)))
			return nil
		})
		return found, err
	}
	if found, err := sift(&disk.CorruptError{}); err != nil || len(found) != 38 || slices.Contains(found, 6) || slices.Contains(found, 7) {
		t.Errorf("found the pages %v (%v)", found, err)
	}
	passing := errors.New("out of memory")
	if _, err := sift(passing); !errors.Is(err, passing) {
		t.Errorf("a failure that may pass gave %v", err)
	}
}
