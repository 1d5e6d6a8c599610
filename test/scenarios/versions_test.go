package scenarios_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/miniotest"
)

func TestExpiredDataGoesFromAVersionedBucketOrStatusSaysWhatKeepsIt(t *testing.T) {
	t.Parallel()
	server := miniotest.Start(t)
	localtest.Must(t, server.Client.MakeBucket(t.Context(), "cold", minio.MakeBucketOptions{ObjectLocking: true}))
	r := &rig{T: t, acked: map[key]bool{}, config: local.Config{Stores: 1, Environment: server.Environment, Settings: []string{
		"--late-window=2s", "--hot-retention=2s", "--cold-bucket=1s", "--cold-retention=8s", "--cold-url=" + server.URL + "/cold",
	}}}
	r.resume()
	r.write(spread(time.Now()))
	versions := func() (found []minio.ObjectInfo) {
		for v := range server.Client.ListObjectsIter(t.Context(), "cold", minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
			r.must(v.Err)
			liveOrder := strings.HasPrefix(v.Key, "wattshed-orders-") && v.IsLatest
			blank := v.IsLatest && !v.IsDeleteMarker && v.Size == 0 // It keeps a name from a late upload, for 40 minutes.
			if !liveOrder && !blank && !strings.HasPrefix(v.Key, "wattshed-cluster-") && v.Key != "wattshed-claim" && !strings.HasPrefix(v.Key, "wattshed-scheme-") {
				found = append(found, v)
			}
		}
		return found
	}
	var held minio.ObjectInfo
	hold := func(status minio.LegalHoldStatus) error {
		return server.Client.PutObjectLegalHold(t.Context(), "cold", held.Key, minio.PutObjectLegalHoldOptions{VersionID: held.VersionID, Status: &status})
	}
	localtest.Eventually(t, func() error {
		for _, held = range versions() {
			if strings.Contains(held.Key, ".sum.") && !held.IsDeleteMarker {
				return hold(minio.LegalHoldEnabled)
			}
		}
		return fmt.Errorf("the bucket holds %v", versions())
	})
	r.awaitProblem("versions_kept", true)
	r.must(localtest.Contains(r.command("status"), "object lock"))
	r.must(hold(minio.LegalHoldDisabled))
	r.awaitProblem("versions_kept", false)
	localtest.Eventually(t, func() error {
		if left := versions(); len(left) > 0 {
			return fmt.Errorf("%d versions are left, such as %s", len(left), left[0].Key)
		}
		return nil
	})
}
