package cold

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/storage/cold/coldtest"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestOnlyTheBucketWhoseMarkControlRecordedIsWritten(t *testing.T) {
	r := coldtest.NewMerging(t)
	own, mark := r.Objects, objstore.MarkPrefix+coldtest.ClusterID
	if again, err := objstore.Mark(own, coldtest.ClusterID, r.Nonce+2); err != nil || again != r.Nonce {
		t.Fatalf("marking the bucket again gives the nonce %d and %v", again, err)
	}
	// An earlier request of init marked this one, and its answer was lost.
	r.Objects = membucket.New()
	if _, err := objstore.Mark(r.Objects, coldtest.ClusterID, r.Nonce+2); err != nil {
		t.Fatal(err)
	}
	_, k := newLeader(r)
	if err := r.Run(k, 40*time.Second, time.Second); !errors.Is(err, objstore.ErrWrongBucket) || len(r.Names()) > 0 {
		t.Fatalf("the other bucket gives %v, and has got %v", err, r.Names())
	}
	r.PutObject(mark, nil)
	if r.MustRun(k, 10*time.Second, time.Second); len(r.Applied.Segments) == 0 {
		t.Error("a mark that an operator has made is not accepted")
	}
}
