package backup

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// racing lets a rival act just before the first write.
type racing struct {
	bucket.Bucket
	rival func()
}

func (r *racing) race() {
	if rival := r.rival; rival != nil {
		r.rival = nil
		rival()
	}
}

func (r *racing) Put(name string, data io.Reader, size int64) error {
	r.race()
	return r.Bucket.Put(name, data, size)
}

func (r *racing) PutNew(name string, data []byte) error {
	r.race()
	return r.Bucket.PutNew(name, data)
}

func TestOfTwoThatFindABucketFreeOnlyOneGetsIt(t *testing.T) {
	const other = "00000000000000c2"
	own := func(id string) func(bucket.Bucket) error {
		return func(b bucket.Bucket) error {
			_, err := objstore.Mark(b, id, 5)
			return err
		}
	}
	rivals := map[string]func(bucket.Bucket) error{
		"a cluster":                   own(coldtest.ClusterID),
		"another cluster":             own(other),
		"its backup":                  func(b bucket.Bucket) error { return Mark(b, coldtest.ClusterID, 0) },
		"the backup of its copy":      func(b bucket.Bucket) error { return Mark(b, coldtest.ClusterID, 7) },
		"the backup of the other one": func(b bucket.Bucket) error { return Mark(b, other, 0) },
	}
	for slow, markSlowly := range rivals {
		for quick, markQuickly := range rivals {
			b := membucket.New()
			var first error
			second := markSlowly(&racing{b, func() { first = markQuickly(b) }})
			if first != nil || (second == nil) != (slow == quick) || markQuickly(b) != nil {
				t.Errorf("%s came first with %v, and then %s got %v", quick, first, slow, second)
			}
		}
	}
}

func TestASiteTakesOverABucketOnceTheNamedObjectIsRemoved(t *testing.T) {
	target := membucket.New()
	backingUpTo(coldtest.New(t, time.Second), target).backUp()
	if err := Mark(target, coldtest.ClusterID, 7); !errors.Is(err, ErrOtherSite) || !strings.Contains(err.Error(), objstore.ClaimName) {
		t.Fatalf("another site gets %v", err)
	}
	if err := errors.Join(target.Delete(objstore.ClaimName), Mark(target, coldtest.ClusterID, 7)); err != nil {
		t.Fatal(err)
	}
	if err := Mark(target, coldtest.ClusterID, 0); !errors.Is(err, ErrOtherSite) {
		t.Errorf("the first site then gets %v", err)
	}
}
