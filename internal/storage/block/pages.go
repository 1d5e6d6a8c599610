package block

import (
	"encoding/binary"
	"io"

	"github.com/cespare/xxhash/v2"
)

// pageSink writes the pages of a file. It keeps its first error.
type pageSink struct {
	out  io.Writer
	size int64
	salt int64 // see Salted
	err  error
	hash *xxhash.Digest // nil unless the file is to have links
}

func (s *pageSink) linked() bool { return s.hash != nil }

// writePage writes a page with its checksum, and empties it.
func (s *pageSink) writePage(page *pageBuilder, salt int64) span {
	at, sum := s.size, Checksum(page.bytes, s.size+s.salt+salt)
	page.bytes = binary.LittleEndian.AppendUint32(page.bytes, sum)
	s.write(page.bytes)
	page.bytes = page.bytes[:0]
	return span{at, s.size - at, sum}
}

func (s *pageSink) write(p []byte) {
	if s.err == nil {
		_, s.err = s.out.Write(p)
	}
	if s.linked() {
		_, _ = s.hash.Write(p) // It cannot fail.
	}
	s.size += int64(len(p))
}

// treeBuilder writes records, which come in order, as pages with an index above them.
type treeBuilder struct {
	sink      *pageSink
	pageBytes int
	salt      int64          // of the checksums at the lowest level
	levels    []*pageBuilder // the open page of records, then the open index page of each level
}

func newTreeBuilder(sink *pageSink, pageBytes int, salt int64) *treeBuilder {
	return &treeBuilder{sink, pageBytes, salt, []*pageBuilder{{}, {}}}
}

func (t *treeBuilder) add(level int, r *record) {
	if level == len(t.levels) {
		t.levels = append(t.levels, &pageBuilder{})
	}
	page, limit := t.levels[level], indexPageBytes
	if level <= 1 {
		// The lowest index pages are too many to stay cached, so a read pays for one as it does for its data.
		limit = t.pageBytes
	}
	if len(page.bytes) >= limit {
		t.cutPage(level)
	}
	page.add(r)
}

// cutPage writes the open page of a level, and enters it in the level above.
func (t *treeBuilder) cutPage(level int) {
	page, salt := t.levels[level], int64(0)
	if level == 0 {
		salt = t.salt
	}
	if len(page.bytes) > 0 {
		var pointer [2*binary.MaxVarintLen64 + checksumBytes]byte
		t.add(level+1, &record{key: page.first, body: appendSpan(pointer[:0], t.sink.writePage(page, salt), t.sink.linked())})
	}
}

// closeBelowRoot writes all the open pages but the root, and returns that with the number of index levels.
func (t *treeBuilder) closeBelowRoot() (root *pageBuilder, levels uint8) {
	for level := 0; level < len(t.levels)-1; level++ {
		t.cutPage(level)
	}
	return t.levels[len(t.levels)-1], uint8(len(t.levels) - 1)
}
