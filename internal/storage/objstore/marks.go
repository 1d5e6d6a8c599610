package objstore

import (
	"errors"
	"io"
	"regexp"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A bucket carries a mark with the id of its cluster. What is handed to another bucket is gone once the right
// one is back, so nothing is written where the mark is missing.

const (
	MarkPrefix = "wattshed-cluster-"
	markText   = "This bucket holds the cold tier of the Wattshed cluster whose id is in this object's name.\n"
	// A backup has a mark of another name. The cluster must never take it for its own bucket, or it would sweep it.
	BackupPrefix = "wattshed-backup-"
	// glanceObjects is how many objects Occupant looks at for a cluster that has left no mark.
	glanceObjects = 10_000
)

var (
	// ErrBackup and ErrOwnBucket refuse to use one bucket both as a cluster's own and for its backups.
	ErrBackup    = errors.New("that bucket holds a backup, which only `wattshed restore` can use")
	ErrOwnBucket = errors.New("that is the cluster's cold store; a backup needs another bucket or prefix")
	// ErrWrongBucket is the outcome of finding no mark.
	ErrWrongBucket = errors.New("the bucket is not the cluster's own")
	// ErrFound ends a listing early.
	ErrFound = errors.New("the listing has found what it looks for")

	clusterFolder = regexp.MustCompile(`^([0-9a-f]{16})/[0-9]+/[^/]+$`)
)

// Mark makes a bucket the cluster's own.
func Mark(b bucket.Bucket, clusterID string) error {
	if err := Refuse(b, BackupPrefix+clusterID, ErrBackup); err != nil {
		return err
	}
	return b.Put(MarkPrefix+clusterID, strings.NewReader(markText), int64(len(markText)))
}

// Refuse returns refusal if the bucket has a mark.
func Refuse(b bucket.Bucket, mark string, refusal error) error {
	found, err := Has(b, mark)
	if found {
		return refusal
	}
	return err
}

// IsMarked reports whether a bucket has the mark of a cluster's own.
func IsMarked(b bucket.Bucket, clusterID string) (bool, error) { return Has(b, MarkPrefix+clusterID) }

// Has looks only for the name, so an operator may put an empty object there.
func Has(b bucket.Bucket, mark string) (bool, error) {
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
	marked, err := IsMarked(b, clusterID)
	if err == nil && !marked {
		err = Refuse(b, BackupPrefix+clusterID, ErrBackup)
	}
	if err == nil && !marked {
		err = b.List(clusterID+"/", func(string, int64) error { return ErrFound })
	}
	if errors.Is(err, ErrFound) {
		return true, nil
	}
	return marked, err
}

// HoldsBackups reports whether a bucket is known to have the mark of a cluster's backups.
func HoldsBackups(b bucket.Bucket, clusterID string) bool {
	marked, _ := Has(b, BackupPrefix+clusterID)
	return marked
}

// Occupant returns the id of a cluster, other than the given one, that uses the bucket, or "".
func Occupant(b bucket.Bucket, clusterID string) (occupant string, err error) {
	found := func(id string) error {
		if id == clusterID {
			return nil
		}
		occupant = id
		return ErrFound
	}
	err = b.List(MarkPrefix, func(name string, _ int64) error { return found(strings.TrimPrefix(name, MarkPrefix)) })
	if err == nil {
		err = b.List(BackupPrefix, func(name string, _ int64) error { return found(strings.TrimPrefix(name, BackupPrefix)) })
	}
	if seen := 0; err == nil {
		err = b.List("", func(name string, _ int64) error {
			seen++
			if match := clusterFolder.FindStringSubmatch(name); match != nil {
				return found(match[1])
			}
			if seen == glanceObjects {
				return ErrFound
			}
			return nil
		})
	}
	if errors.Is(err, ErrFound) {
		err = nil
	}
	return occupant, err
}
