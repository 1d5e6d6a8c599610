package backup

import (
	"errors"
	"fmt"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const backupText = "This bucket holds a backup of the Wattshed cluster whose id is in this object's name.\n"

// ErrOtherSite refuses a backup into a bucket that has those of another site, so that a drill cannot replace its original's. A cluster
// that has moved gets it too.
var ErrOtherSite = errors.New("the bucket has the backups of this cluster at other addresses")

// Mark makes a bucket one for the backups of the cluster at one site.
func Mark(b bucket.Bucket, clusterID string, site uint64) error {
	if err := objstore.Refuse(b, objstore.MarkPrefix+clusterID, objstore.ErrOwnBucket); err != nil {
		return err
	}
	err := claim(b, clusterID, site)
	// Backups of cluster format 1 are of site 0 already. They may fill the bucket, and Record claims it once there is room.
	if errors.Is(err, objstore.ErrNotPut) && site == 0 && objstore.HoldsBackups(b, clusterID) {
		return nil
	}
	if err != nil {
		return err
	}
	mark := objstore.BackupPrefix + clusterID
	if there, err := objstore.Has(b, mark); there || err != nil { // An existing mark is not put again, since the bucket may be full.
		return err
	}
	return b.Put(mark, strings.NewReader(backupText), int64(len(backupText)))
}

// claim fails unless the bucket is that of the site's backups, or is free and has now become so. Copies of a cluster have its id,
// so only the site tells them apart.
func claim(b bucket.Bucket, clusterID string, site uint64) error {
	if claimed, err := claimedEarlier(b, clusterID, site); claimed || err != nil {
		return err
	}
	stands, err := objstore.Claim{Cluster: clusterID, Backups: true, Site: site}.Stake(b)
	if err == nil && stands.Site != site {
		return otherSite(objstore.ClaimName)
	}
	return err
}

func otherSite(object string) error {
	return fmt.Errorf("%w; give another bucket or prefix or, if the cluster has moved here for good, remove the object %s from it", ErrOtherSite, object)
}
