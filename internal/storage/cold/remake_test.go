package cold

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestAWindowIsMergedAgainFromABucketThatWasPutBack(t *testing.T) {
	r := coldtest.NewMerging(t)
	r.QuietFrom = coldtest.Origin + int64(10*time.Second)
	_, k := newLeader(r)
	r.MustRun(k, 28*time.Second, time.Second)
	image, before := copyOfBucket(r), len(windowsOf(r.Applied.Segments))
	if r.MustRun(k, 30*time.Second, time.Second); len(windowsOf(r.Applied.Segments)) != 1 || before < 2 {
		t.Fatalf("%d windows have become %+v", before, r.Applied.Segments)
	}
	r.Objects = image
	_, k = newLeader(r)
	_ = r.Run(k, 60*time.Second, time.Second) // Reading the missing segments back fails.
	audit(r, r.Applied)
}

// cramped is a bucket with room only for manifests.
type cramped struct{ *coldtest.Leader }

func (c cramped) Put(name string, data io.Reader, size int64) error {
	if !strings.Contains(name, objstore.ManifestPrefix) {
		return errors.New("no space left")
	}
	return c.Leader.Put(name, data, size)
}

func (cramped) PutNew(string, []byte) error { return errors.New("no space left") }

func TestABucketThatTakesOnlyManifestsIsAProblem(t *testing.T) {
	r := coldtest.NewMerging(t)
	l, k := newLeader(r)
	k.tier.Bucket.Bucket = cramped{l}
	_ = r.Run(k, 30*time.Second, time.Second) // Every handover fails.
	if problems := k.Health().Problems(); len(problems) != 1 || problems[0].Kind != "cold_store_failing" {
		t.Errorf("the problems are %v", problems)
	}
	k.tier.Bucket.Bucket = l
	if r.MustRun(k, 5*time.Second, time.Second); len(k.Health().Problems()) > 0 {
		t.Errorf("the problems are still %v", k.Health().Problems())
	}
}
