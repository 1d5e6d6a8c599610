package cold

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// stripeBytes is the size of every object of a file but the last. Cutting a file into objects bounds the
// memory of an upload, and keeps the catalog's size independent of the number of meters.
const stripeBytes = 8 << 20

// copySuffix follows the name of a block's copy.
const copySuffix = ".block"

// ErrDamaged marks a cold object that is missing, cut short or corrupt. Such errors are never a
// *disk.CorruptError, since no replica's own files are at fault.
var ErrDamaged = errors.New("the cold tier is damaged")

// ErrNotPut marks a failed upload, as to a bucket that is full.
var ErrNotPut = errors.New("the bucket did not take an object")

func blameBucket(err error) error {
	_, corrupt := errors.AsType[*disk.CorruptError](err)
	if corrupt || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return err
}

// file is one block of a segment.
type file struct {
	name string
	size int64
	rows int64
}

func (f file) stripe(index int64) string { return fmt.Sprintf("%s.%06d", f.name, index) }

// fileOf returns the segment's file of summaries or of raw points.
func fileOf[T block.Piece](s segment) file {
	if _, raw := any((*T)(nil)).(*point.Series); raw {
		return file{s.Name + ".raw", s.RawBytes, s.Points}
	}
	return file{s.Name + ".sum", s.SummaryBytes, s.Rows}
}

// lastObjectOf names the object of a segment that is uploaded last.
func lastObjectOf(s segment) string {
	f := fileOf[point.Series](s)
	if f.size == 0 {
		f = fileOf[point.Summaries](s)
	}
	return f.stripe((f.size - 1) / stripeBytes)
}

func fileOfCopy(c catalog.Copy) file { return file{name: c.Object + copySuffix, size: c.Bytes} }

// copyTo reads the file an object at a time.
func (f file) copyTo(w io.Writer, b bucket.Bucket) error {
	stripe := make([]byte, min(f.size, stripeBytes))
	for at := int64(0); at < f.size; at += stripeBytes {
		part := stripe[:min(f.size-at, stripeBytes)]
		if err := b.ReadAt(f.stripe(at/stripeBytes), part, 0); err != nil {
			return blameBucket(err)
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// openFile reads the end of a segment's file.
func openFile[T block.Piece](b bucket.Bucket, s segment, cache *block.Cache) (*block.Reader[T], error) {
	f := fileOf[T](s)
	if f.size == 0 {
		return nil, fmt.Errorf("cold segment %s was written without keep-raw", s.Name)
	}
	r, err := block.Open[T](stripeReader{b, f}, f.size, f.name, cache)
	if err == nil && r.Info().Rows != f.rows {
		err = fmt.Errorf("%w: %s has %d rows, and should have %d", ErrDamaged, f.name, r.Info().Rows, f.rows)
	}
	return r, blameBucket(err)
}

type stripeReader struct {
	bucket bucket.Bucket
	file   file
}

func (r stripeReader) ReadAt(p []byte, offset int64) (int, error) {
	for done := 0; done < len(p); {
		at := offset + int64(done)
		part := p[done:min(len(p), done+int(stripeBytes-at%stripeBytes))]
		if err := r.bucket.ReadAt(r.file.stripe(at/stripeBytes), part, at%stripeBytes); err != nil {
			return done, err
		}
		done += len(part)
	}
	return len(p), nil
}

// stripeWriter uploads a file, one object at a time.
type stripeWriter struct {
	labour  *labour
	file    file
	proceed func() error // asked before each object
	stripes int64
	pending []byte
}

func (w *stripeWriter) Write(p []byte) (int, error) {
	w.labour.job.Yield()
	for done := 0; done < len(p); {
		if len(w.pending) == stripeBytes {
			if err := w.flush(); err != nil {
				return done, err
			}
		}
		n := min(len(p)-done, stripeBytes-len(w.pending))
		w.pending, done = append(w.pending, p[done:done+n]...), done+n
	}
	return len(p), nil
}

func (w *stripeWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	err := w.labour.aside(func() error {
		if err := w.proceed(); err != nil {
			return err
		}
		if err := w.labour.bucket.Put(w.file.stripe(w.stripes), bytes.NewReader(w.pending), int64(len(w.pending))); err != nil {
			return fmt.Errorf("%w: %w", ErrNotPut, err)
		}
		return nil
	})
	w.stripes, w.pending = w.stripes+1, w.pending[:0]
	return err
}
