package objstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// StripeBytes is the size of every object of a file but the last. Cutting a file into objects bounds the
// memory of an upload, and keeps the catalog's size independent of the number of meters.
const StripeBytes = 8 << 20

// These follow the name of a block's copy, and that of a segment in its two files.
const CopySuffix, SummarySuffix, RawSuffix = ".block", ".sum", ".raw"

// ErrDamaged marks a cold object that is missing, cut short or corrupt. Such errors are never a
// *disk.CorruptError, since no replica's own files are at fault.
var ErrDamaged = errors.New("the cold tier is damaged")

// ErrNotPut marks a failed upload, as to a bucket that is full.
var ErrNotPut = errors.New("the bucket did not take an object")

// BlameBucket turns the error of a missing, short or corrupt object into an ErrDamaged.
func BlameBucket(err error) error {
	_, corrupt := errors.AsType[*disk.CorruptError](err)
	if corrupt || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: %s", ErrDamaged, err.Error())
	}
	return err
}

// File is one block of a segment.
type File struct {
	Name string
	Size int64
	rows int64
	salt uint32
}

// Stripe names one of the objects into which the file is cut.
func (f File) Stripe(index int64) string { return fmt.Sprintf("%s.%06d", f.Name, index) }

// FileOf returns the segment's file of summaries or of raw points. That of labels counts as one of summaries.
func FileOf[T block.Piece](s catalog.Segment) File {
	if _, raw := any((*T)(nil)).(*point.Series); raw {
		return File{s.Name + RawSuffix, s.RawBytes, s.Points, s.Salt}
	}
	if s.Exchanges {
		return File{Name: s.Name + ExchangesSuffix, Size: s.SummaryBytes, salt: s.Salt}
	}
	if s.LabelVersion > 0 {
		return File{Name: s.Name + LabelsSuffix, Size: s.SummaryBytes, salt: s.Salt}
	}
	return File{s.Name + SummarySuffix, s.SummaryBytes, s.Rows, s.Salt}
}

// LastObjectOf names the object of a segment that is uploaded last.
func LastObjectOf(s catalog.Segment) string {
	f := FileOf[point.Series](s)
	if f.Size == 0 {
		f = FileOf[point.Summaries](s)
	}
	return f.Stripe((f.Size - 1) / StripeBytes)
}

// FileOfCopy returns the file of a hot block's copy.
func FileOfCopy(c catalog.Copy) File { return File{Name: c.Object + CopySuffix, Size: c.Bytes} }

// CopyTo reads the file an object at a time.
func (f File) CopyTo(w io.Writer, b bucket.Bucket) error {
	stripe := make([]byte, min(f.Size, StripeBytes))
	for at := int64(0); at < f.Size; at += StripeBytes {
		part := stripe[:min(f.Size-at, StripeBytes)]
		if err := b.ReadAt(f.Stripe(at/StripeBytes), part, 0); err != nil {
			return BlameBucket(err)
		}
		if _, err := w.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// OpenFile reads the end of a segment's file.
func OpenFile[T block.Piece](b bucket.Bucket, s catalog.Segment, cache *block.Cache) (*block.Reader[T], error) {
	f := FileOf[T](s)
	if f.Size == 0 {
		return nil, fmt.Errorf("cold segment %s was written without keep-raw", s.Name)
	}
	r, err := block.Open[T](stripeReader{b, f}, f.Size, f.Name, cache)
	if err == nil {
		err = f.belongsTo(s, r.Info().Rows, r.Info().From, r.Info().To)
	}
	return r, BlameBucket(err)
}

// OpenTiled is OpenFile for the summaries of a tiled segment.
func OpenTiled(b bucket.Bucket, s catalog.Segment, cache *summary.Cache) (*summary.File, error) {
	f := FileOf[point.Summaries](s)
	r, err := summary.Open(stripeReader{b, f}, f.Size-s.HistoryBytes, f.Name, cache)
	if err == nil {
		err = f.belongsTo(s, r.Info().Rows, r.From, r.To)
	}
	return r, BlameBucket(err)
}

// OpenHistory reads the index of what replaces have changed in a segment. It returns nil if there is nothing.
func OpenHistory(b bucket.Bucket, s catalog.Segment) (*trail.File, error) {
	return FileOf[point.Summaries](s).openHistory(b, s.HistoryBytes)
}

func (f File) openHistory(b bucket.Bucket, size int64) (*trail.File, error) {
	changes, err := trail.Open(stripeReader{b, f}, f.Size, size, f.Name)
	return changes, BlameBucket(err)
}

// belongsTo fails unless the rows and the time that a file states are a segment's. Without a salt, another's file passes its checksums.
func (f File) belongsTo(s catalog.Segment, rows, from, to int64) error {
	if rows != f.rows {
		return fmt.Errorf("%w: %s has %d rows, and should have %d", ErrDamaged, f.Name, rows, f.rows)
	}
	if rows > 0 && (from < s.From || to > s.To) {
		return fmt.Errorf("%w: %s has rows of another time", ErrDamaged, f.Name)
	}
	return nil
}

// ReaderIn reads the file where it lies in a bucket.
func (f File) ReaderIn(b bucket.Bucket) io.ReaderAt { return stripeReader{b, f} }

type stripeReader struct {
	bucket bucket.Bucket
	file   File
}

// Salt implements block.Salted.
func (r stripeReader) Salt() int64 { return int64(r.file.salt) }

func (r stripeReader) ReadAt(p []byte, offset int64) (int, error) {
	for done := 0; done < len(p); {
		at := offset + int64(done)
		part := p[done:min(len(p), done+int(StripeBytes-at%StripeBytes))]
		if err := r.bucket.ReadAt(r.file.Stripe(at/StripeBytes), part, at%StripeBytes); err != nil {
			return done, err
		}
		done += len(part)
	}
	return len(p), nil
}

// stripeWriter uploads a file, one object at a time.
type stripeWriter struct {
	labour  *Labour
	file    File
	proceed func() error // asked before each object
	stripes int64
	pending []byte
}

// Salt implements block.Salted.
func (w *stripeWriter) Salt() int64 { return int64(w.file.salt) }

func (w *stripeWriter) Write(p []byte) (int, error) {
	w.labour.Job.Yield()
	return cutStripes(p, &w.pending, w.flush)
}

// cutStripes adds bytes to the pending object. Whenever that is full and more follow, it calls flush, which must empty it.
func cutStripes(p []byte, pending *[]byte, flush func() error) (int, error) {
	for done := 0; done < len(p); {
		if len(*pending) == StripeBytes {
			if err := flush(); err != nil {
				return done, err
			}
		}
		n := min(len(p)-done, StripeBytes-len(*pending))
		if len(*pending)+n > cap(*pending) { // Doubling leaves less garbage than append's own growth.
			*pending = slices.Grow(*pending, min(len(*pending), StripeBytes-len(*pending)))
		}
		*pending, done = append(*pending, p[done:done+n]...), done+n
	}
	return len(p), nil
}

func (w *stripeWriter) flush() error {
	if len(w.pending) == 0 {
		return nil
	}
	err := w.labour.Aside(func() error {
		if err := w.proceed(); err != nil {
			return err
		}
		return w.labour.putStripe(w.file.Stripe(w.stripes), w.pending)
	})
	w.stripes, w.pending = w.stripes+1, w.pending[:0]
	return err
}

// prefetch returns a bucket from which to read all of a file. One of a single object then costs one request, and not one for
// each level of its index.
func prefetch(b bucket.Bucket, f File) (bucket.Bucket, error) {
	if f.Size == 0 || f.Size > StripeBytes {
		return b, nil
	}
	data := make([]byte, f.Size)
	err := b.ReadAt(f.Stripe(0), data, 0)
	return fetched{b, bytes.NewReader(data)}, BlameBucket(err)
}

// fetched serves every read from one object in memory.
type fetched struct {
	bucket.Bucket
	object *bytes.Reader
}

func (f fetched) ReadAt(_ string, p []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(f.object, offset, int64(len(p))), p)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// These mark the files of labels and of exchanges, which have no points.
const LabelsSuffix, ExchangesSuffix = ".labels", ".exchanges"
