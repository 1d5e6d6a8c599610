package objstore

import (
	"cmp"
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// A process backs up FilesAtOnce files at a time, and copiesAtOnce objects of each. Those are held in memory.
const FilesAtOnce, copiesAtOnce = 4, 4

// CopySegment copies a segment from some bucket into the labour's bucket under another name. The caller reads it back.
func (l *Labour) CopySegment(from bucket.Bucket, original, copied catalog.Segment, proceed func() error) error {
	for _, pair := range [][2]File{
		{FileOf[point.Summaries](original), FileOf[point.Summaries](copied)}, {FileOf[point.Series](original), FileOf[point.Series](copied)},
	} {
		if err := l.copyObjects(from, pair[0], pair[1], proceed); err != nil {
			return err
		}
	}
	return nil
}

func (l *Labour) copyObjects(source bucket.Bucket, original, copied File, proceed func() error) (err error) {
	c := &copying{labour: l, file: copied, proceed: proceed}
	for index := int64(0); index*StripeBytes < original.Size && err == nil; index++ {
		data := c.buffer()
		err = c.send(data, func() error {
			l.scheduler.AwaitTraffic(admit.Upkeep, len(data))
			return BlameBucket(source.ReadAt(original.Stripe(index), data, 0))
		})
	}
	return cmp.Or(err, c.await(0))
}

// CopyFile is like PutFile for a file that exists already, and whose size f gives. It uploads several objects at a time.
func (l *Labour) CopyFile(f File, proceed func() error, write func(io.Writer) error) error {
	c := &copying{labour: l, file: f, proceed: proceed}
	err := write(c)
	if err == nil {
		err = c.send(c.pending, nil)
	}
	return cmp.Or(err, c.await(0))
}

// copying is the upload of one file of a known size, an object at a time and in order. It must be awaited, even after an error.
type copying struct {
	labour  *Labour
	file    File
	proceed func() error // asked before each object
	sent    int64        // objects
	open    []*objectPut // oldest first
	spare   []byte
	pending []byte // what Write has of the next object
}

type objectPut struct {
	data  []byte
	ended sched.Signal
	err   error
}

// buffer returns room for the next object.
func (c *copying) buffer() (data []byte) {
	size := max(0, min(StripeBytes, c.file.Size-c.sent*StripeBytes))
	data, c.spare = slices.Grow(c.spare[:0], int(size))[:size], nil
	return data
}

func (c *copying) Write(p []byte) (int, error) {
	c.labour.Job.Yield()
	return cutStripes(p, &c.pending, func() error {
		err := c.send(c.pending, nil)
		c.pending = c.buffer()[:0]
		return err
	})
}

// send begins to put the next object, whose bytes fill provides unless it is nil. It returns once there is room for another. The last
// object goes alone, since a bucket that has it is taken to have the others.
func (c *copying) send(data []byte, fill func() error) error {
	if (c.sent+1)*StripeBytes >= c.file.Size {
		if err := c.await(0); err != nil {
			return err
		}
	}
	c.labour.Job.Yield()
	if err := c.labour.Aside(c.proceed); err != nil {
		return err
	}
	name, put := c.file.Stripe(c.sent), &objectPut{data: data, ended: c.labour.Runtime.NewSignal()}
	c.sent, c.open = c.sent+1, append(c.open, put)
	c.labour.Runtime.Go(func() {
		defer put.ended.Notify()
		if fill != nil {
			put.err = fill()
		}
		if put.err == nil {
			put.err = c.labour.putStripe(name, data)
		}
	})
	return c.await(copiesAtOnce - 1)
}

// await waits until no more than so many puts are open, and returns the first failure of those that it has waited for.
func (c *copying) await(open int) (err error) {
	for ; len(c.open) > open; c.open = slices.Delete(c.open, 0, 1) {
		put := c.open[0]
		err, c.spare = cmp.Or(err, c.labour.Aside(func() error {
			put.ended.Wait(sched.Forever)
			return put.err
		})), put.data
	}
	return err
}
