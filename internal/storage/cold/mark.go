package cold

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A bucket carries a mark with the id of its cluster. What is handed to another bucket is gone once the right
// one is back, so nothing is written where the mark is missing.

const (
	markPrefix = "wattshed-cluster-"
	markText   = "This bucket holds the cold tier of the Wattshed cluster whose id is in this object's name.\n"
	// A backup has a mark of another name. The cluster must never take it for its own bucket, or it would sweep it.
	backupPrefix = "wattshed-backup-"
	backupText   = "This bucket holds a backup of the Wattshed cluster whose id is in this object's name.\n"
	// Copies of a cluster have its id, so a second mark says which of them backs up there.
	sitePrefix = "wattshed-site-"
	siteText   = "Only the copy of the cluster that runs at the site in this object's name may back up here.\n"
	// glanceObjects is how many objects Occupant looks at for a cluster that has left no mark.
	glanceObjects = 10_000
)

var (
	// ErrBackup and ErrOwnBucket refuse to use one bucket both as a cluster's own and for its backups.
	ErrBackup    = errors.New("that bucket holds a backup, which only `wattshed restore` can use")
	ErrOwnBucket = errors.New("that is the cluster's cold store; a backup needs another bucket or prefix")
	// ErrOtherSite keeps a drill's backups from replacing those of its original. A cluster that has moved looks the same.
	ErrOtherSite = errors.New("the bucket has the backups of this cluster at other addresses")

	errWrongBucket = errors.New("the bucket is not the cluster's own")
	// errUnmarked holds up a group with no cold data, which cannot tell one bucket from another.
	errUnmarked = errors.New("no group has recognised the bucket yet")
	errFound    = errors.New("the listing has found what it looks for")

	clusterFolder = regexp.MustCompile(`^([0-9a-f]{16})/[0-9]+/[^/]+$`)
)

// Mark makes a bucket the cluster's own.
func Mark(b bucket.Bucket, clusterID string) error {
	if err := refuse(b, backupPrefix+clusterID, ErrBackup); err != nil {
		return err
	}
	return b.Put(markPrefix+clusterID, strings.NewReader(markText), int64(len(markText)))
}

// refuseEarlierBackups takes backups with no record, whose release left no mark of a site, for those of site 0.
func refuseEarlierBackups(b bucket.Bucket, clusterID, mark string) error {
	recorded := false
	err := b.List(clusterID+recordPrefix, func(string, int64) error {
		recorded = true
		return nil
	})
	if err != nil || recorded {
		return err
	}
	return refuse(b, backupPrefix+clusterID, fmt.Errorf("%w; give another bucket or prefix or, if they are this one's, create the empty object %s in it", ErrOtherSite, mark))
}

// MarkBackup makes a bucket one for the backups of the cluster at one site.
func MarkBackup(b bucket.Bucket, clusterID string, site uint64) error {
	if err := refuse(b, markPrefix+clusterID, ErrOwnBucket); err != nil {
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
		if err != nil && site == 0 && HoldsBackups(b, clusterID) {
			err = nil
		}
	}
	if err != nil {
		return err
	}
	return putMark(b, backupPrefix+clusterID, backupText)
}

func siteMark(clusterID string, site uint64) string {
	return fmt.Sprintf("%s%s-%d", sitePrefix, clusterID, site)
}

// putMark needs no room if the mark is there.
func putMark(b bucket.Bucket, mark, text string) error {
	if there, err := has(b, mark); there || err != nil {
		return err
	}
	return b.Put(mark, strings.NewReader(text), int64(len(text)))
}

// refuse returns refusal if the bucket has a mark.
func refuse(b bucket.Bucket, mark string, refusal error) error {
	found, err := has(b, mark)
	if found {
		return refusal
	}
	return err
}

func isMarked(b bucket.Bucket, clusterID string) (bool, error) { return has(b, markPrefix+clusterID) }

// has looks only for the name, so an operator may put an empty object there.
func has(b bucket.Bucket, mark string) (bool, error) {
	switch err := b.ReadAt(mark, make([]byte, 1), 0); {
	case err == nil || errors.Is(err, io.ErrUnexpectedEOF):
		return true, nil
	case errors.Is(err, bucket.ErrNotFound):
		return false, nil
	default:
		return false, err
	}
}

// Holds reports whether a bucket has a cluster's mark or, as the first release left it, any of its objects.
func Holds(b bucket.Bucket, clusterID string) (bool, error) {
	marked, err := isMarked(b, clusterID)
	if err == nil && !marked {
		err = refuse(b, backupPrefix+clusterID, ErrBackup)
	}
	if err == nil && !marked {
		err = b.List(clusterID+"/", func(string, int64) error { return errFound })
	}
	if errors.Is(err, errFound) {
		return true, nil
	}
	return marked, err
}

// HoldsBackups reports whether a bucket is known to have the mark of a cluster's backups.
func HoldsBackups(b bucket.Bucket, clusterID string) bool {
	marked, _ := has(b, backupPrefix+clusterID)
	return marked
}

// Occupant returns the id of a cluster, other than the given one, that uses the bucket, or "".
func Occupant(b bucket.Bucket, clusterID string) (occupant string, err error) {
	found := func(id string) error {
		if id == clusterID {
			return nil
		}
		occupant = id
		return errFound
	}
	err = b.List(markPrefix, func(name string, _ int64) error { return found(strings.TrimPrefix(name, markPrefix)) })
	if err == nil {
		err = b.List(backupPrefix, func(name string, _ int64) error { return found(strings.TrimPrefix(name, backupPrefix)) })
	}
	if seen := 0; err == nil {
		err = b.List("", func(name string, _ int64) error {
			seen++
			if match := clusterFolder.FindStringSubmatch(name); match != nil {
				return found(match[1])
			}
			if seen == glanceObjects {
				return errFound
			}
			return nil
		})
	}
	if errors.Is(err, errFound) {
		err = nil
	}
	return occupant, err
}

// recognize fails unless the bucket is the cluster's, and reports whether it has its mark yet.
func (k *Keeper) recognize() (marked bool, err error) {
	// The state comes first. Read afterwards, it could be of a mark that was put in between.
	state := k.group.Bucket()
	marked, err = isMarked(k.tier.bucket.Bucket, k.clusterID)
	if err == nil && !marked && state != cluster.BucketMarked {
		err = refuse(k.tier.bucket.Bucket, backupPrefix+k.clusterID, fmt.Errorf("%w: %w", errWrongBucket, ErrBackup))
	}
	switch {
	case err != nil || marked || state == cluster.BucketUnused:
		return marked, err
	case state == cluster.BucketUnknown && !k.catalog.OwnsSegments():
		return false, errUnmarked
	case state == cluster.BucketUnknown:
		err = k.tier.list(k.folder+"/", func(o object) error {
			if k.catalog.InBucket(o.owner) || o.manifest && k.catalog.Committed(o.Stamp) {
				return errFound
			}
			return nil
		})
		if errors.Is(err, errFound) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, fmt.Errorf("%w: it lacks the object %s", errWrongBucket, markPrefix+k.clusterID)
}

// claim fails unless the bucket is the cluster's, and has its mark. It comes before each write.
func (k *Keeper) claim() error {
	marked, err := k.recognize()
	if err == nil && !marked && k.group.Bucket() == cluster.BucketMarked {
		marked, err = k.recognize() // The state has changed while the bucket answered.
	}
	if err == nil && !marked {
		err = Mark(k.tier.bucket, k.clusterID)
	}
	k.health.update(func(h *Health) { h.Marked, h.reaching = err == nil, err })
	return err
}

// watch keeps the Keeper's Health current while there is nothing to write.
func (k *Keeper) watch() (bool, error) {
	now := k.tier.rt.Elapsed()
	if now < k.watchDue {
		return false, nil
	}
	var err error
	if h := k.Health(); h.searched && !h.Doubts {
		err = k.claim()
	} else {
		_, err = k.lookAround()
	}
	if k.Health().reaching != nil {
		k.rivals.blindAt(now, k.ages)
	}
	if err != nil {
		return false, err
	}
	k.watchDue = now + k.ages.watch
	return false, nil
}
