package objstore

import (
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A store on an old disk may look for its notes in a bucket that the cluster has left. So that bucket gets an empty object, named by a
// revision of the view that has the move. The name has no site, since the old disk may start at another.

func departurePrefix(clusterID string) string { return "wattshed-left-" + clusterID + "-" }

func noteDeparture(b bucket.Bucket, clusterID string, revision uint64) error {
	return b.Put(departurePrefix(clusterID)+strconv.FormatUint(revision, 10), strings.NewReader(""), 0)
}

// LastDeparture returns the highest revision that such an object names, or 0. Format 4 left other names with the same prefix.
func LastDeparture(b bucket.Bucket, clusterID string) (last uint64, _ error) {
	prefix := departurePrefix(clusterID)
	err := b.List(prefix, func(name string, _ int64) error {
		if revision, err := strconv.ParseUint(strings.TrimPrefix(name, prefix), 10, 64); err == nil {
			last = max(last, revision)
		}
		return nil
	})
	return last, err
}
