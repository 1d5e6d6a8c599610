package cold

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"
)

func TestAWindowIsMergedAgainFromABucketThatWasPutBack(t *testing.T) {
	r := newMergingRig(t)
	r.quietFrom = origin + int64(10*time.Second)
	_, k := r.newLeader()
	r.mustRun(k, 28*time.Second, time.Second)
	image, before := r.copyOfBucket(), len(windowsOf(r.catalog.Segments))
	if r.mustRun(k, 30*time.Second, time.Second); len(windowsOf(r.catalog.Segments)) != 1 || before < 2 {
		t.Fatalf("%d windows have become %+v", before, r.catalog.Segments)
	}
	r.bucket = image
	_, k = r.newLeader()
	_ = r.run(k, 60*time.Second, time.Second) // Reading the missing segments back fails.
	r.audit(r.catalog)
}

// cramped is a bucket with room only for manifests.
type cramped struct{ *leader }

func (c cramped) Put(name string, data io.Reader, size int64) error {
	if !strings.Contains(name, manifestPrefix) {
		return errors.New("no space left")
	}
	return c.leader.Put(name, data, size)
}

func TestABucketThatTakesOnlyManifestsIsAProblem(t *testing.T) {
	r := newMergingRig(t)
	l, k := r.newLeader()
	k.tier.bucket.Bucket = cramped{l}
	_ = r.run(k, 30*time.Second, time.Second) // Every handover fails.
	if problems := k.Health().Problems(); len(problems) != 1 || problems[0].Kind != "cold_store_failing" {
		t.Errorf("the problems are %v", problems)
	}
	k.tier.bucket.Bucket = l
	if r.mustRun(k, 5*time.Second, time.Second); len(k.Health().Problems()) > 0 {
		t.Errorf("the problems are still %v", k.Health().Problems())
	}
}
