package member

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// The first record gets a true checksum, so that the fuzzer reaches what lies behind it.
func FuzzViewFile(f *testing.F) {
	f.Add(append([]byte{viewFileVersion}, "{}"...), []byte{0, 0, 0, 0, 1, 0, 0, 0, 2})
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, record, rest []byte) {
		framed := append(binary.LittleEndian.AppendUint32(nil, uint32(len(record))), record...)
		content := append(binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE(framed)), framed...)
		if err := os.WriteFile(filepath.Join(dir, viewFile), append(content, rest...), 0o600); err != nil {
			t.Fatal(err)
		}
		if view, err := readView(disk.OS(dir)); err == nil && view == nil {
			t.Fatal("there is neither a view nor an error")
		}
	})
}
