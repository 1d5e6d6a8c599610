package cold

import (
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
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

// Download puts a copy into a folder, under its block's name. It asks stopped after each object.
func (s Source) Download(copied catalog.Copy, fsys disk.FS, dir string, scheduler *sched.Scheduler, stopped func() error) error {
	err := s.download(copied, fsys, dir, scheduler, stopped)
	if errors.Is(err, objstore.ErrDamaged) {
		s.tier.suspect(copied.Object)
	}
	return err
}

func (s Source) download(copied catalog.Copy, fsys disk.FS, dir string, scheduler *sched.Scheduler, stopped func() error) error {
	w, err := disk.CreateSealed(fsys, dir, disk.LabelOf(copied.Name))
	if err != nil {
		return err
	}
	err = s.tier.Labour(scheduler, time.Minute+time.Duration(copied.Bytes/leastDownloadRate)*time.Second, func(l *objstore.Labour) error {
		return objstore.FileOfCopy(copied).CopyTo(pacedWriter{w, l, stopped}, l.ReaderOf(segment{Source: s.url}))
	})
	if err != nil {
		w.Abandon()
		return err
	}
	got, err := w.Seal()
	if err == nil && got != copied.Name {
		err = errors.Join(fmt.Errorf("%w: %s does not match the hash in its name", objstore.ErrDamaged, copied.Object), fsys.Remove(path.Join(dir, got)))
	}
	return err
}

// pacedWriter writes outside its labour's slices, since the disk may keep it waiting, and takes a turn for each write.
type pacedWriter struct {
	to      io.Writer
	labour  *objstore.Labour
	stopped func() error
}

func (w pacedWriter) Write(p []byte) (n int, err error) {
	if err := w.stopped(); err != nil {
		return 0, err
	}
	err = w.labour.Aside(func() error {
		n, err = w.to.Write(p)
		return err
	})
	return n, err
}
