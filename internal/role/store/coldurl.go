package store

import (
	"io"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// currentBucket is a bucket.Bucket that follows the cluster's cold URL, and opens another bucket when that changes.
type currentBucket struct {
	url  func() string
	open func(url string) (bucket.Bucket, error)

	latest bucket.Latest
}

func (c *currentBucket) current() (bucket.Bucket, error) { return c.latest.At(c.url(), c.open) }

func (c *currentBucket) call(use func(bucket.Bucket) error) error {
	b, err := c.current()
	if err != nil {
		return err
	}
	return use(b)
}

func (c *currentBucket) Put(name string, data io.Reader, size int64) error {
	return c.call(func(b bucket.Bucket) error { return b.Put(name, data, size) })
}

func (c *currentBucket) PutNew(name string, data []byte) error {
	return c.call(func(b bucket.Bucket) error { return b.PutNew(name, data) })
}

func (c *currentBucket) ReadAt(name string, p []byte, offset int64) error {
	return c.call(func(b bucket.Bucket) error { return b.ReadAt(name, p, offset) })
}

func (c *currentBucket) Delete(name string) error {
	return c.call(func(b bucket.Bucket) error { return b.Delete(name) })
}

func (c *currentBucket) DeleteBeside(name, required string) error {
	return c.call(func(b bucket.Bucket) error { return bucket.DeleteBeside(b, name, required) })
}

func (c *currentBucket) List(prefix string, visit func(name string, size int64) error) error {
	return c.call(func(b bucket.Bucket) error { return b.List(prefix, visit) })
}

func (c *currentBucket) BlankBeside(name, required string) error {
	return c.call(func(b bucket.Bucket) error { return bucket.BlankBeside(b, name, required) })
}

func (c *currentBucket) HonoursRequired() bool {
	b, _ := c.current() // One that does not open honours nothing.
	return bucket.HonoursRequired(b)
}

func (c *currentBucket) TakesOldUploads() bool {
	b, err := c.current()
	return err != nil || bucket.TakesOldUploads(b)
}

func (c *currentBucket) Outage() error { return c.call(bucket.Outage) }

func (c *currentBucket) PutNewTracked(name string, data []byte) (bool, error) {
	b, err := c.current()
	if err != nil {
		return false, err
	}
	return bucket.PutNewTracked(b, name, data)
}

func (c *currentBucket) KeepsVersions() bool {
	b, _ := c.current() // One that does not open keeps none.
	versioned, ok := b.(bucket.Versioned)
	return ok && versioned.KeepsVersions()
}

func (c *currentBucket) Purge(prefix string, chosen func(name string) bool) error {
	return c.call(func(b bucket.Bucket) error {
		if versioned, ok := b.(bucket.Versioned); ok {
			return versioned.Purge(prefix, chosen)
		}
		return nil
	})
}

func (c *currentBucket) ListAfter(prefix, after string, visit func(name string, size int64) error) error {
	return c.call(func(b bucket.Bucket) error { return bucket.ListAfter(b, prefix, after, visit) })
}
