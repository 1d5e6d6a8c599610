package cold

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// usualRead is how long a bucket that has no queue may take over a read.
const usualRead = 60 * time.Millisecond

// A Source is a bucket that holds copies of hot files.
type Source struct {
	tier *Tier
	url  string
}

// Source returns the bucket at a URL, or the Tier's own for "".
func (t *Tier) Source(url string) Source { return Source{t, url} }

// Reader returns a reader that fetches a copy's bytes from the bucket as they are asked for.
func (s Source) Reader(copied catalog.Copy) io.ReaderAt {
	return copyReader{objstore.FileOfCopy(copied).ReaderIn(s.tier.HomeOf(segment{Source: s.url}))}
}

type copyReader struct{ stripes io.ReaderAt }

func (r copyReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := r.stripes.ReadAt(p, offset)
	return n, objstore.BlameBucket(err)
}

// Download serves the copies of some blocks from a bucket. It implements transfer.Source.
type Download struct {
	source Source
	copies map[string]catalog.Copy // by the block's name
}

// Download returns copies as a source to fetch their blocks from.
func (s Source) Download(copies ...catalog.Copy) Download {
	d := Download{s, map[string]catalog.Copy{}}
	for _, copied := range copies {
		d.copies[copied.Name] = copied
	}
	return d
}

// Read returns a part of a block. If the block's object is missing or short, the Tier notes it as suspect.
func (d Download) Read(name string, offset int64, size int) (chunk []byte, idle time.Duration, err error) {
	copied, ok := d.copies[name]
	if !ok {
		return nil, 0, rpc.Errorf(rpc.NotFound, "the bucket has no copy of %s", name)
	}
	chunk = make([]byte, max(0, min(int64(size), copied.Bytes-offset)))
	if _, err = d.source.Reader(copied).ReadAt(chunk, offset); errors.Is(err, objstore.ErrDamaged) {
		d.source.tier.suspect(copied.Object)
	}
	return chunk, usualRead, err
}

// Reject notes a block's object as suspect, because its bytes did not match its hash. It returns objstore.ErrDamaged.
func (d Download) Reject(name string) error {
	object := d.copies[name].Object
	d.source.tier.suspect(object)
	return fmt.Errorf("%w: %s does not match the hash in its name", objstore.ErrDamaged, object)
}
