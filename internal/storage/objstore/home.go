package objstore

import (
	"fmt"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// Nothing tells a cluster that has moved from a copy whose original is silent, however long that lasts. So the bucket belongs to the site
// at which the cluster was formed, until an operator names another as its home. Each such word is an empty object, and the last counts.

func homePrefix(clusterID string) string { return "wattshed-home-" + clusterID + "-" }

// Home returns the site that the bucket belongs to.
func Home(b bucket.Bucket, clusterID string) (site uint64, err error) {
	_, site, err = lastHome(b, clusterID)
	return site, err
}

func lastHome(b bucket.Bucket, clusterID string) (number, site uint64, err error) {
	err = b.List(homePrefix(clusterID), func(name string, _ int64) error {
		var n, s uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, homePrefix(clusterID)), "%d-%d", &n, &s); err == nil && n >= number {
			number, site = n, s
		}
		return nil
	})
	return number, site, err
}

// MoveHome gives the bucket to a site.
func MoveHome(b bucket.Bucket, clusterID string, site uint64) error {
	number, home, err := lastHome(b, clusterID)
	if err != nil || home == site {
		return err
	}
	return b.Put(fmt.Sprintf("%s%d-%d", homePrefix(clusterID), number+1, site), strings.NewReader(""), 0)
}
