package api

import (
	"strings"
	"testing"
)

func TestASpoolLeavesAStoreItsReserve(t *testing.T) {
	const total = 100 << 30
	for free, fits := range map[int64]bool{50 << 30: true, 3 << 30: false} {
		s := spool{dir: t.TempDir(), space: func() (int64, int64, error) { return free, total, nil }}
		if err := s.write([]byte("row")); (err == nil) != fits || err != nil && !strings.Contains(err.Error(), "end_mark") {
			t.Errorf("with %d bytes free: %v", free, err)
		}
		s.close()
	}
}
