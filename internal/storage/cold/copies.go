package cold

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// leastDownloadRate is the bytes a second below which a long download is overdue.
const leastDownloadRate = 4 << 20

// A Source is a bucket with copies of blocks.
type Source struct {
	tier *Tier
	url  string
}

// Source returns the bucket at a URL, or the Tier's own for "".
func (t *Tier) Source(url string) Source { return Source{t, url} }

// Reader reads a copy where it is.
func (s Source) Reader(copied catalog.Copy) io.ReaderAt {
	return copyReader{objstore.FileOfCopy(copied).ReaderIn(s.tier.HomeOf(segment{Source: s.url}))}
}

type copyReader struct{ stripes io.ReaderAt }

func (r copyReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.stripes.ReadAt(p, offset)
	return n, objstore.BlameBucket(err)
}

// Download is one block's copy in a bucket. It implements transfer.Source, for that block's name alone.
type Download struct {
	source    Source
	copied    catalog.Copy
	scheduler *sched.Scheduler
}

// Download returns a copy as a source to fetch its block from. The scheduler is nil if the work is not to wait for spare time.
func (s Source) Download(copied catalog.Copy, scheduler *sched.Scheduler) Download {
	return Download{s, copied, scheduler}
}

// Send writes the block to w, one object at a time, and asks proceed before each.
func (d Download) Send(w io.Writer, _ string, proceed func(bytes int) error) error {
	tier := d.source.tier
	err := tier.Labour(d.scheduler, time.Minute+time.Duration(d.copied.Bytes/leastDownloadRate)*time.Second, func(l *objstore.Labour) error {
		return objstore.FileOfCopy(d.copied).CopyTo(pacedWriter{w, l, proceed}, l.ReaderOf(segment{Source: d.source.url}))
	})
	if errors.Is(err, objstore.ErrDamaged) {
		tier.suspect(d.copied.Object)
	}
	return err
}

// Reject has the object checked, and returns objstore.ErrDamaged.
func (d Download) Reject(string) error {
	d.source.tier.suspect(d.copied.Object)
	return fmt.Errorf("%w: %s does not match the hash in its name", objstore.ErrDamaged, d.copied.Object)
}

// pacedWriter writes outside its labour's slices, since the disk may keep it waiting, and takes a turn for each write.
type pacedWriter struct {
	to      io.Writer
	labour  *objstore.Labour
	proceed func(bytes int) error
}

func (w pacedWriter) Write(p []byte) (n int, err error) {
	if err := w.proceed(len(p)); err != nil {
		return 0, err
	}
	err = w.labour.Aside(func() error {
		n, err = w.to.Write(p)
		return err
	})
	return n, err
}
