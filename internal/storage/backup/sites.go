package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A Site is a set of addresses from which a cluster, or a copy of it, has written to its bucket.
type Site struct {
	Cluster string `json:"cluster"`
	Site    uint64 `json:"site,string"`
	// Written is the time of its last manifest, and Home says that the bucket belongs to it.
	Written int64 `json:"written"`
	Home    bool  `json:"home"`
}

// Sites returns those that have manifests in a cluster's own bucket, in order of their last.
func (t *Archive) Sites() ([]Site, error) {
	all, err := t.listHoldings("")
	if err != nil {
		return nil, err
	}
	sites := []Site{}
	for _, h := range all {
		if backup, err := t.isBackup(h); backup || err != nil {
			return nil, cmp.Or(err, errors.New("that bucket holds backups; give the cluster's cold URL"))
		}
		home, err := objstore.Home(t.Bucket, h.clusterID)
		if err != nil {
			return nil, err
		}
		folders, err := t.outlinesOf(h, home)
		if err != nil {
			return nil, err
		}
		for _, last := range slices.Concat(folders...) {
			site := Site{h.clusterID, last.Receipt.Site, objstore.WrittenAt(last.Manifest), last.Receipt.Site == home}
			if i := slices.IndexFunc(sites, func(s Site) bool { return s.Cluster == site.Cluster && s.Site == site.Site }); i >= 0 {
				sites[i].Written = max(sites[i].Written, site.Written)
			} else {
				sites = append(sites, site)
			}
		}
	}
	slices.SortStableFunc(sites, func(a, b Site) int { return cmp.Compare(a.Written, b.Written) })
	return sites, nil
}

// MoveHome gives the bucket to one of its Sites.
func (t *Archive) MoveHome(site uint64) error {
	sites, err := t.Sites()
	i := slices.IndexFunc(sites, func(s Site) bool { return s.Site == site })
	if i < 0 {
		return cmp.Or(err, fmt.Errorf("the bucket has nothing of site %d; without --home, the command lists those that it has", site))
	}
	return objstore.MoveHome(t.Bucket, sites[i].Cluster, site)
}
