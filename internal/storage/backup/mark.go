package backup

import (
	"errors"
	"fmt"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	backupText = "This bucket holds a backup of the Wattshed cluster whose id is in this object's name.\n"
	// Copies of a cluster have its id, so a second mark says which of them backs up there.
	sitePrefix = "wattshed-site-"
	siteText   = "Only the copy of the cluster that runs at the site in this object's name may back up here.\n"
)

// ErrOtherSite keeps a drill's backups from replacing those of its original. A cluster that has moved looks the same.
var ErrOtherSite = errors.New("the bucket has the backups of this cluster at other addresses")

// putMark needs no room if the mark is there.
func putMark(b bucket.Bucket, mark, text string) error {
	if there, err := objstore.Has(b, mark); there || err != nil {
		return err
	}
	return b.Put(mark, strings.NewReader(text), int64(len(text)))
}

// Mark makes a bucket one for the backups of the cluster at one site.
func Mark(b bucket.Bucket, clusterID string, site uint64) error {
	if err := objstore.Refuse(b, objstore.MarkPrefix+clusterID, objstore.ErrOwnBucket); err != nil {
		return err
	}
	own := siteMark(clusterID, site)
	claimed := site == 0
	err := b.List(sitePrefix+clusterID+"-", func(name string, _ int64) error {
		if claimed = true; name == own {
			return nil
		}
		return fmt.Errorf("%w; give another bucket or prefix or, if the cluster has moved here for good, remove the object %s from it", ErrOtherSite, name)
	})
	if err == nil && !claimed {
		err = refuseEarlierBackups(b, clusterID, own)
	}
	if err == nil {
		err = putMark(b, own, siteText)
		// Backups with no record and no such mark are of site 0 already. They may fill the bucket, and Record puts the mark once there is room.
		if err != nil && site == 0 && objstore.HoldsBackups(b, clusterID) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return putMark(b, objstore.BackupPrefix+clusterID, backupText)
}

func siteMark(clusterID string, site uint64) string {
	return fmt.Sprintf("%s%s-%d", sitePrefix, clusterID, site)
}
