package objstore

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// Nothing tells a cluster that has moved from a copy whose original is silent, however long that lasts. So the bucket belongs to the site
// at which the cluster was formed, until an operator names another as its home. Each such word is an empty object, and the last counts.

func homePrefix(clusterID string) string { return "wattshed-home-" + clusterID + "-" }

// Home returns the site that the bucket belongs to.
func Home(b bucket.Bucket, clusterID string) (site uint64, err error) {
	homes, err := Homes(b, clusterID)
	return homes.Last(), err
}

// Homes returns all the sites that the bucket has been given to.
func Homes(b bucket.Bucket, clusterID string) (cluster.Homes, error) {
	homes, _, err := listHomes(b, clusterID)
	return homes, err
}

// listHomes also returns the number of the last.
func listHomes(b bucket.Bucket, clusterID string) (homes cluster.Homes, last uint64, err error) {
	sites := map[uint64]uint64{}
	err = b.List(homePrefix(clusterID), func(name string, _ int64) error {
		var number, site uint64
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, homePrefix(clusterID)), "%d-%d", &number, &site); err == nil {
			sites[number] = site
		}
		return nil
	})
	for _, number := range slices.Sorted(maps.Keys(sites)) {
		homes, last = append(homes, sites[number]), number
	}
	return homes, last, err
}

// MoveHome gives the bucket to a site.
func MoveHome(b bucket.Bucket, clusterID string, site uint64) error {
	homes, number, err := listHomes(b, clusterID)
	if err != nil || homes.Last() == site {
		return err
	}
	return b.Put(fmt.Sprintf("%s%d-%d", homePrefix(clusterID), number+1, site), strings.NewReader(""), 0)
}
