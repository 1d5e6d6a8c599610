package cold

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

// refusing takes no object with some text in its name.
type refusing struct {
	bucket.Bucket
	text string
}

func (r *refusing) Put(name string, data io.Reader, size int64) error {
	if r.text != "" && strings.Contains(name, r.text) {
		return errors.New("the bucket is full")
	}
	return r.Bucket.Put(name, data, size)
}

func TestAttemptsThatFailAreNoProgressThoughTheOpenWindowGrows(t *testing.T) {
	for _, refused := range []string{copySuffix, manifestPrefix} {
		target := &refusing{membucket.New(), refused}
		g := newRig(t, time.Second).backingUpTo(target)
		b := g.nextBackup()
		for range 3 {
			g.now += int64(time.Minute)
			if err := g.keeper.tier.BackUp(b); err == nil || b.DoneBytes.Load() > 0 {
				t.Errorf("with %s refused, an attempt gives %v and has done %d bytes", refused, err, b.DoneBytes.Load())
			}
		}
		target.text = ""
		if err := g.keeper.tier.BackUp(b); err != nil || b.Part.Bytes == 0 || b.DoneBytes.Load() != b.Part.Bytes {
			t.Errorf("the last attempt gives %v, and has done %d of %d bytes", err, b.DoneBytes.Load(), b.Part.Bytes)
		}
	}
}
