package disk

import (
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BlockBytes is the alignment that direct reads and writes need, in memory, offset and length.
const BlockBytes = 4096

// SetDirect makes a real file's reads and writes bypass the page cache, or use it again. It only saves work, so
// a file system that has no direct mode may refuse it unnoticed.
func SetDirect(file File, direct bool) {
	if f, ok := file.(osFile); ok {
		flags := 0
		if direct {
			flags = syscall.O_DIRECT
		}
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
	}
}

// StopReadAhead makes the kernel read only what is asked of a real file, for a reader that fetches ahead by itself.
// The kernel takes look-ups near cached pages for a scan, and what it then reads pushes wanted pages out of memory.
func StopReadAhead(file File) {
	if f, ok := realFile(file); ok {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM)
	}
}

// BeginReading has the kernel fetch some bytes of a real file into the page cache, and does not wait for them. It may fetch only
// the first 128 KiB.
func BeginReading(source io.ReaderAt, offset, size int64) {
	if f, ok := realFile(source); ok {
		_ = unix.Fadvise(int(f.Fd()), offset, size, unix.FADV_WILLNEED)
	}
}

// WholeBlocks rounds n up to a multiple of BlockBytes.
func WholeBlocks(n int) int { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }

// AlignedBuffer returns n bytes that start on a block boundary in memory.
func AlignedBuffer(n int) []byte {
	b := make([]byte, n+BlockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % BlockBytes)
	return b[skip : skip+n : skip+n]
}

// Uncache gives back the memory that the synced bytes of a real file take in the page cache.
func Uncache(file File) {
	if f, ok := realFile(file); ok {
		_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
}
