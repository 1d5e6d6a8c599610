// Package sift finds the sound pages of a damaged file without its index, which may be the part that is damaged.
package sift

import (
	"bufio"
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// A Matcher returns the size of the sound page with which data begins, or 0 if there is none. The data lies at the given offset in its
// file, and has room for two of the largest pages unless the file ends first.
type Matcher func(data []byte, offset int64) (size int)

// Pages passes each sound page of a file to visit, in order, until that fails. The page is valid only during the call.
// A sector that the device cannot read counts as damaged, and any other failure of a read ends the search.
func Pages(source io.ReaderAt, size int64, maxPage int, match Matcher, visit func(page []byte, offset int64) error) error {
	in := bufio.NewReaderSize(io.NewSectionReader(forgiving{source}, 0, size), int(min(size, 4*int64(maxPage))))
	for offset := int64(0); offset < size; {
		data, err := in.Peek(int(min(size-offset, 2*int64(maxPage))))
		if err != nil {
			return err
		}
		found := match(data, offset)
		if found > 0 {
			if err := visit(data[:found], offset); err != nil {
				return err
			}
		}
		passed, _ := in.Discard(max(found, 1)) // those bytes are in the buffer
		offset += int64(passed)
	}
	return nil
}

// forgiving reads zeros in place of the sectors that are unreadable.
type forgiving struct{ source io.ReaderAt }

func (f forgiving) ReadAt(p []byte, offset int64) (int, error) {
	if n, err := f.source.ReadAt(p, offset); n == len(p) || disk.UnlessCorrupt(err) != nil {
		return n, err
	}
	for done := 0; done < len(p); {
		at := offset + int64(done)
		sector := p[done:min(len(p), done+disk.BlockBytes-int(at%disk.BlockBytes))]
		if n, err := f.source.ReadAt(sector, at); n < len(sector) {
			if _, corrupt := errors.AsType[*disk.CorruptError](err); !corrupt {
				return done + n, err
			}
			clear(sector)
		}
		done += len(sector)
	}
	return len(p), nil
}
