// Package run holds the files of the open window. A roster lists meter ids in order, and a run holds the
// points of one flush by each meter's rank in a roster, so that an id is written once for many runs.
// docs/formats/runs.md draws the layout.
package run

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/bloom"
	"github.com/veltra-grid/wattshed/internal/data/bulk"
	"github.com/veltra-grid/wattshed/internal/data/varint"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const (
	// The index of linkedVersion has a disk.Anchor and each page's checksum, which tie every page to the file's name.
	// Version 3, which lacks those, and version 1, whose pages have no head, are also read.
	unlinkedVersion, linkedVersion = 3, 4
	// A page begins with its size and the rank of its first meter, so that it can be found and used without the index.
	headBytes     = 4 + 4
	checksumBytes = 4
	trailerBytes  = 4 + 4 + 1 // the length of the index, the magic and the version
	maxPageBytes  = 1 << 20
	maxReadAhead  = 128 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum starts from a page's offset, so that a sound page in the wrong place fails.
func checksum(offset int64, page []byte) uint32 {
	return crc32.Update(uint32(offset), castagnoli, page)
}

// indexSalt makes an index's checksum depend on the version, so that damage to that cannot change how the pages are read.
func indexSalt(version byte) int64 { return 8 * int64(version-1) }

func sound(offset int64, page []byte) bool {
	body := len(page) - checksumBytes
	return body >= 0 && checksum(offset, page[:body]) == binary.LittleEndian.Uint32(page[body:])
}

// fileWriter writes what rosters and runs share: checksummed pages, then an index of them.
type fileWriter struct {
	out   io.Writer
	size  int64
	pages uint64
	head  [headBytes]byte
	index []byte // each page's length and key
	hash  *xxhash.Digest
	sums  []byte
	err   error
}

func newFileWriter(out io.Writer) fileWriter { return fileWriter{out: out, hash: xxhash.New()} }

func (w *fileWriter) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	_, _ = w.hash.Write(data) // It cannot fail.
	w.size += int64(len(data))
}

// addPage writes a page and begins its entry in the index, to which the caller appends the key.
func (w *fileWriter) addPage(content []byte, firstRank uint32) {
	size := headBytes + len(content) + checksumBytes
	head := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(w.head[:0], uint32(size)), firstRank)
	sum := crc32.Update(checksum(w.size, head), castagnoli, content)
	w.write(head)
	w.write(binary.LittleEndian.AppendUint32(content, sum))
	w.index, w.sums = binary.AppendUvarint(w.index, uint64(size)), binary.LittleEndian.AppendUint32(w.sums, sum)
	w.pages++
}

func (w *fileWriter) close(magic string, keys bloom.Filter, figures ...uint64) error {
	index := binary.AppendUvarint(nil, uint64(len(keys)))
	for _, word := range keys {
		index = binary.LittleEndian.AppendUint64(index, word)
	}
	index = append(binary.AppendUvarint(index, w.pages), w.index...)
	for _, figure := range figures {
		index = binary.AppendUvarint(index, figure)
	}
	anchor := disk.AnchorOf(w.hash)
	index = slices.Concat(index, w.sums, anchor[:])
	index = binary.LittleEndian.AppendUint32(index, checksum(w.size+indexSalt(linkedVersion), index))
	index = binary.LittleEndian.AppendUint32(index, uint32(len(index)))
	w.write(append(append(index, magic...), linkedVersion))
	return w.err
}

// file is the part of a reader that rosters and runs share.
type file struct {
	source  io.ReaderAt
	name    string
	starts  []int64  // of each page, and of the index
	sums    []uint32 // of each page, in linkedVersion
	keys    bloom.Filter
	version byte
	head    int // the bytes that each page has before its content
}

// Linked reports whether each page that is read is checked against the hash in the file's name.
func (f *file) Linked() bool { return f.version == linkedVersion }

func (f *file) pages() int { return len(f.starts) - 1 }

func (f *file) corrupt(offset int64, reason string) error {
	return &disk.CorruptError{Path: f.name, Offset: offset, Reason: reason}
}

func (f *file) readAt(into []byte, offset int64) error {
	n, err := f.source.ReadAt(into, offset)
	if n == len(into) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return f.corrupt(offset, "the file ends early")
	}
	return err
}

func (f *file) verify(number int, page []byte) error {
	offset := f.starts[number]
	if len(page) < f.head+checksumBytes || !sound(offset, page) {
		return f.corrupt(offset, "a checksum does not match")
	}
	if f.version == linkedVersion && binary.LittleEndian.Uint32(page[len(page)-checksumBytes:]) != f.sums[number] {
		return f.corrupt(offset, "a page belongs to another file")
	}
	return nil
}

func (f *file) readIndex(size int64, magic string) (index []byte, start int64, err error) {
	var trailer [trailerBytes]byte
	if size < trailerBytes {
		return nil, 0, f.corrupt(0, "the file is too short")
	}
	if err := f.readAt(trailer[:], size-trailerBytes); err != nil {
		return nil, 0, err
	}
	length := int64(binary.LittleEndian.Uint32(trailer[:]))
	start = size - trailerBytes - length
	if string(trailer[4:8]) != magic || !slices.Contains([]byte{legacyVersion, unlinkedVersion, linkedVersion}, trailer[8]) || start < 0 {
		return nil, 0, f.corrupt(size-trailerBytes, "the trailer is damaged, or of an unknown version")
	}
	index = make([]byte, length, length+trailerBytes)
	if err := f.readAt(index, start); err != nil {
		return nil, 0, err
	}
	if f.version = trailer[8]; f.version != legacyVersion {
		f.head = headBytes
	}
	if !sound(start+indexSalt(f.version), index) {
		return nil, 0, f.corrupt(start, "a checksum does not match")
	}
	end := len(index) - checksumBytes
	if anchorAt := end - len(disk.Anchor{}); f.version == linkedVersion && anchorAt >= 0 {
		return index[:anchorAt], start, disk.Anchor(index[anchorAt:end]).Prove(f.source, start, append(index, trailer[:]...))
	}
	return index[:end], start, nil
}

// open reads the index. It calls key to read each page's key, and figures to read and check what follows.
func (f *file) open(size int64, magic string, maxPage int, key func(*varint.Reader), figures func(*varint.Reader) bool) error {
	index, start, err := f.readIndex(size, magic)
	if err != nil {
		return err
	}
	d := varint.Reader{Rest: index}
	f.keys = make(bloom.Filter, d.Below(len(d.Rest)/8+1))
	for i, words := 0, d.Take(8*len(f.keys)); i < len(words); i += 8 {
		f.keys[i/8] = binary.LittleEndian.Uint64(words[i:])
	}
	f.starts = make([]int64, 1+d.Below(len(d.Rest)))
	for page := range f.pages() {
		f.starts[page+1] = f.starts[page] + int64(d.Below(maxPage))
		key(&d)
	}
	sensible := figures(&d)
	if f.version == linkedVersion {
		f.sums = make([]uint32, f.pages())
		_, err = binary.Decode(d.Rest, binary.LittleEndian, f.sums)
	}
	if !sensible || err != nil || d.Bad || f.starts[f.pages()] != start {
		return f.corrupt(start, "the index makes no sense")
	}
	return nil
}

func (f *file) memory() int64 {
	return 8*int64(len(f.starts)+len(f.keys)) + checksumBytes*int64(len(f.sums))
}

// pageReader reads the pages of files, further and further ahead while they are asked for in sequence.
type pageReader struct {
	wait     func(func()) // the selector's, or nil
	file     *file
	buffer   []byte
	start    int64 // where buffer lies in file
	verified int   // the page of buffer that was verified last, or -1
}

// try reports whether a read of a page would not wait. Otherwise it has the kernel begin to fetch it, unless it has just done so.
func (r *pageReader) try(f *file, page int) bool {
	from, to := f.starts[page], f.starts[page+1]
	switch {
	case f == r.file && from >= r.start && to <= r.start+int64(len(r.buffer)):
		return true
	case f == r.file && from == r.start && len(r.buffer) == 0:
		return false
	}
	r.file, r.start, r.verified = f, from, -1
	r.buffer = slices.Grow(r.buffer[:0], int(to-from)+bulk.Slack)[:to-from]
	if !disk.TryReadAt(f.source, r.buffer, from) {
		r.buffer = r.buffer[:0]
	}
	return len(r.buffer) > 0
}

// take gives the reader a page that has been read elsewhere.
func (r *pageReader) take(f *file, page int, data []byte) {
	r.file, r.start, r.verified = f, f.starts[page], -1
	r.buffer = append(slices.Grow(r.buffer[:0], len(data)+bulk.Slack), data...)
}

// read returns a page, verified, that has slack after it and is valid until the next call.
func (r *pageReader) read(f *file, page int) ([]byte, error) {
	from, to, end := f.starts[page], f.starts[page+1], r.start+int64(len(r.buffer))
	if f != r.file || from < r.start || to > end {
		length := to - from
		if f == r.file && from > r.start && from <= end {
			length = max(length, min(2*int64(len(r.buffer)), maxReadAhead, f.starts[f.pages()]-from))
		}
		r.file, r.start, r.verified = nil, from, -1
		r.buffer = slices.Grow(r.buffer[:0], int(length)+bulk.Slack)[:length]
		if !disk.ReadAside(f.source, r.buffer, from, r.wait) {
			if err := f.readAt(r.buffer, from); err != nil {
				return nil, err
			}
		}
		r.file = f
	}
	data := r.buffer[from-r.start : to-r.start]
	if page != r.verified {
		if err := f.verify(page, data); err != nil {
			return nil, err
		}
		r.verified = page
	}
	return data[f.head : len(data)-checksumBytes], nil
}
