package disk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A sealed file is immutable, and its name ends in a hash of its bytes. Two replicas that have a file of the
// same name have the same file, so one can be copied, skipped, checked or mended by its name alone.

const (
	sealedWriteBytes = 64 << 10
	smallBytes       = 512
	sealedReadBytes  = 256 << 10
	// sealedSyncBytes bounds the unsynced bytes of a large file, which the log's syncs would queue behind.
	sealedSyncBytes = 2 << 20
	// A large file is given a millisecond for each removalBytes to leave the disk, and at most maxRemovalPause.
	removalBytes    = 1 << 20
	maxRemovalPause = 500 * time.Millisecond
	partialSuffix   = ".partial"
)

// SealedWriter writes a sealed file.
type SealedWriter struct {
	*bufio.Writer
	fs          FS
	stem, draft string
	sink        *hashingSink
}

type hashingSink struct {
	file         File
	hash         *xxhash.Digest
	size, synced int64
	patient      bool // Write leaves the syncs to SyncIfDue
	uncached     bool
}

func (s *hashingSink) Write(p []byte) (int, error) {
	n, err := s.file.WriteAt(p, s.size)
	_, _ = s.hash.Write(p[:n])
	s.size += int64(n)
	if err == nil && !s.patient {
		err = s.syncIfDue()
	}
	return n, err
}

func (s *hashingSink) syncIfDue() error {
	if s.size-s.synced < sealedSyncBytes {
		return nil
	}
	s.synced = s.size
	err := s.file.Sync()
	if s.uncached {
		Uncache(s.file)
	}
	return err
}

// CreateSealed starts a file in dir whose name will begin with label. Until Seal it has a temporary name
// made from the label, so writers that run at the same time need distinct labels.
func CreateSealed(fsys FS, dir, label string) (*SealedWriter, error) {
	return createSealed(fsys, path.Join(dir, label), path.Join(dir, label+partialSuffix), false)
}

// CreateCopy starts a copy of the sealed file with a name, from which its temporary name is made. Its writer must call
// SyncIfDue after each write, and so can tell the disk's time from the processor's.
func CreateCopy(fsys FS, dir, name string) (*SealedWriter, error) {
	return createSealed(fsys, path.Join(dir, LabelOf(name)), path.Join(dir, name+partialSuffix), true)
}

func createSealed(fsys FS, stem, draft string, patient bool) (*SealedWriter, error) {
	file, err := fsys.Create(draft)
	if err != nil {
		return nil, err
	}
	sink := &hashingSink{file: file, hash: xxhash.New(), patient: patient}
	return &SealedWriter{bufio.NewWriterSize(sink, sealedWriteBytes), fsys, stem, draft, sink}, nil
}

// SkipCache takes the bytes of a large file out of the page cache as they are synced, for a file that will not be read soon.
// The next ones then get the same memory, and push no other file out.
func (w *SealedWriter) SkipCache() { w.sink.uncached = true }

// SyncIfDue syncs the file if it has so many unsynced bytes that more would delay the log's syncs.
func (w *SealedWriter) SyncIfDue() error { return w.sink.syncIfDue() }

// Seal makes the file durable and returns its name within its folder. On failure it removes the file.
func (w *SealedWriter) Seal() (name string, err error) {
	if err = errors.Join(w.Flush(), w.sink.file.Sync()); err == nil {
		name = sealedName(w.stem, w.sink.hash)
		err = w.fs.Rename(w.draft, name)
	}
	if err != nil {
		w.Abandon()
		return "", err
	}
	return path.Base(name), errors.Join(w.sink.file.Close(), w.fs.SyncDir(path.Dir(name)))
}

// Abandon removes the unfinished file.
func (w *SealedWriter) Abandon() {
	_ = w.sink.file.Close()
	_ = w.fs.Remove(w.draft)
}

// LabelOf returns a sealed file's name without its hash, and "" for a file that is not sealed yet.
func LabelOf(name string) string {
	if strings.HasSuffix(name, partialSuffix) {
		return ""
	}
	return strings.TrimSuffix(name, path.Ext(name))
}

func sealedName(stem string, hash *xxhash.Digest) string {
	return fmt.Sprintf("%s.%016x", stem, hash.Sum64())
}

// Matches reports whether a hash is that of the bytes of a sealed file.
func Matches(file string, hash *xxhash.Digest) bool { return sealedName(LabelOf(file), hash) == file }

// NameOf returns the name that a sealed file with a label and some bytes has.
func NameOf(label string, body []byte) string {
	hash := xxhash.New()
	_, _ = hash.Write(body) // It cannot fail.
	return sealedName(label, hash)
}

// OpenSealed opens a sealed file that should exist. Its absence is a CorruptError, and so is a part that cannot be read.
func OpenSealed(fsys FS, file string) (File, error) {
	f, err := fsys.Open(file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, &CorruptError{Path: file, Reason: "the file is missing"}
	}
	if err != nil {
		return nil, unreadableAsCorrupt(err, file, 0)
	}
	return sealedFile{f, file}, nil
}

type sealedFile struct {
	File
	name string
}

func (f sealedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	return n, unreadableAsCorrupt(err, f.name, offset+int64(n))
}

// OpenPaged is OpenSealed for a file that is read a page at a time. A page's checksum does not say whose page it is, and one stale
// sector can hold all of a small file that is gone. So each read of a file that fits a sector checks all of it against its name.
func OpenPaged(fsys FS, file string) (File, error) {
	f, err := OpenSealed(fsys, file)
	if err != nil {
		return nil, err
	}
	_, remote := f.(sealedFile).File.(Remote)
	switch size, err := f.Size(); {
	case err != nil:
		_ = f.Close()
		return nil, err
	case size <= smallBytes && !remote:
		return smallFile{f, file, size}, nil
	}
	return f, nil
}

// Remote marks a File whose bytes come from a bucket.
type Remote interface{ Remote() }

type smallFile struct {
	File
	name string
	size int64
}

var smallBuffers = sync.Pool{New: func() any { return new([smallBytes]byte) }}

func (f smallFile) ReadAt(p []byte, offset int64) (int, error) {
	buffer := smallBuffers.Get().(*[smallBytes]byte)
	defer smallBuffers.Put(buffer)
	n, err := f.File.ReadAt(buffer[:f.size], 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, err
	}
	if NameOf(LabelOf(f.name), buffer[:n]) != f.name {
		return 0, mismatch(f.name)
	}
	return bytes.NewReader(buffer[:n]).ReadAt(p, offset)
}

func mismatch(file string) error {
	return &CorruptError{Path: file, Reason: "its bytes do not match the hash in its name"}
}

func unreadableAsCorrupt(err error, file string, offset int64) error {
	if err != nil && Unreadable(err) {
		return &CorruptError{Path: file, Offset: offset, Reason: err.Error(), Cause: err}
	}
	return err
}

// ReadSealed copies a sealed file to w, and then returns a CorruptError if its bytes do not match its name.
func ReadSealed(fsys FS, file string, w io.Writer) error {
	f, err := OpenSealed(fsys, file)
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return err
	}
	if buffer, ok := w.(interface{ Grow(int) }); ok {
		buffer.Grow(int(size))
	}
	return CopySealed(w, f, size, file)
}

// Pausing is a writer for a file that is read only to be checked. It drops its bytes, and calls the function after each write.
type Pausing func() error

func (pause Pausing) Write(p []byte) (int, error) { return len(p), pause() }

// CopySealed is ReadSealed for the bytes of a sealed file that are open already, or kept elsewhere.
func CopySealed(w io.Writer, f io.ReaderAt, size int64, file string) error {
	hash, buffer := xxhash.New(), make([]byte, min(size+1, sealedReadBytes))
	if _, err := io.CopyBuffer(io.MultiWriter(hash, w), io.NewSectionReader(f, 0, size), buffer); err != nil {
		return err
	}
	if !Matches(file, hash) {
		return mismatch(file)
	}
	return nil
}

// RemoveGently removes a file or folder, and pauses after a large file. A disk serves no sync while
// it discards freed space, so the log would stall if many files were removed together.
func RemoveGently(rt sched.Runtime, fsys FS, file string) error {
	var size int64
	if f, err := fsys.Open(file); err == nil {
		size, _ = f.Size()
		_ = f.Close()
	}
	if err := fsys.RemoveAll(file); err != nil || size <= sealedSyncBytes {
		return err
	}
	err := fsys.SyncDir(path.Dir(file))
	sched.Sleep(rt, min(time.Duration(size/removalBytes)*time.Millisecond, maxRemovalPause))
	return err
}
