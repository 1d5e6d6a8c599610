package disk

import (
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

// WholeBlocks rounds n up to a multiple of BlockBytes.
func WholeBlocks(n int) int { return (n + BlockBytes - 1) &^ (BlockBytes - 1) }

// AlignedBuffer returns n bytes that start on a block boundary in memory.
func AlignedBuffer(n int) []byte {
	b := make([]byte, n+BlockBytes)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % BlockBytes)
	return b[skip : skip+n : skip+n]
}
