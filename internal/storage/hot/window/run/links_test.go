package run

import (
	"errors"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func TestALinkedFileOpensOnlyUnderItsOwnName(t *testing.T) {
	own, other := drawSample(t, 1, 50).run, drawSample(t, 2, 50).run
	fs, name := disk.OS(t.TempDir()), disk.NameOf("run", own)
	for stale, body := range map[bool][]byte{false: own, true: other} {
		if err := disk.WriteFile(fs, name, body); err != nil {
			t.Fatal(err)
		}
		source, err := disk.OpenSealed(fs, name)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := OpenBounds(source, int64(len(body)), name); errors.As(err, new(*disk.CorruptError)) != stale {
			t.Errorf("stale: %v, and opening gives %v", stale, err)
		}
		_ = source.Close()
	}
}
