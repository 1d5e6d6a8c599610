package trail

import (
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// The footer of a block proves by its anchor that it belongs to the file's name, which it can do only at the file's end. So a history
// that follows a block has the anchor, and a checksum of the block's footer.

const (
	linkedBytes = 256 // the last of a block, which have all of its footer
	linkBytes   = 8 + len(disk.Anchor{})
)

// Linker is a sealed file that may get a history after its block. All of the file must be written through it.
type Linker struct {
	out  io.Writer
	hash *xxhash.Digest
	tail []byte
}

// NewLinker returns that of a file which begins with some bytes that are written already.
func NewLinker(out io.Writer, written []byte) *Linker {
	l := &Linker{out: out, hash: xxhash.New()}
	l.note(written)
	return l
}

func (l *Linker) note(p []byte) {
	_, _ = l.hash.Write(p) // It cannot fail.
	l.tail = append(l.tail, p[max(0, len(p)-linkedBytes):]...)
	l.tail = append(l.tail[:0], l.tail[max(0, len(l.tail)-linkedBytes):]...)
}

func (l *Linker) Write(p []byte) (int, error) {
	l.note(p)
	return l.out.Write(p)
}

// link returns what goes between the index and the footer. It is all zeros unless the file is a Linker.
func (w *Writer) link() []byte {
	l, linked := w.out.(*Linker)
	if !linked {
		return make([]byte, linkBytes)
	}
	anchor := disk.AnchorOf(l.hash)
	return append(binary.LittleEndian.AppendUint64(nil, w.blockSum), anchor[:]...)
}

// prove holds the end of a file, from its link on, against the file's name, and the block that ends at start against the link.
func (f *File) prove(start, end int64, rest []byte) error {
	anchor := disk.Anchor(rest[8:linkBytes])
	if anchor == (disk.Anchor{}) {
		return nil
	}
	if err := anchor.Prove(f.source, end-int64(len(rest)), rest); err != nil {
		return err
	}
	tail, err := f.read(max(0, start-linkedBytes), min(start, linkedBytes))
	if err == nil && xxhash.Sum64(tail) != binary.LittleEndian.Uint64(rest) {
		return f.corrupt(start, "its history follows another block")
	}
	return err
}
