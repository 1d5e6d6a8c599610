package objstore

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// A bucket carries a mark with the id of its cluster. It is written once, and control records its nonce. What is handed to another bucket
// is gone once the right one is back, so nothing is written where the mark is missing.

const (
	MarkPrefix = "wattshed-cluster-"
	nonceLabel = "nonce "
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

// Mark makes a bucket the cluster's own, and returns the nonce by which to know it. That is the given one, unless the cluster has
// marked this bucket before.
func Mark(b bucket.Bucket, clusterID string, nonce uint64) (uint64, error) {
	if err := Refuse(b, BackupPrefix+clusterID, ErrBackup); err != nil {
		return 0, err
	}
	claim, err := Claim{Cluster: clusterID, Nonce: nonce | 1}.Stake(b)
	if err != nil {
		return 0, err
	}
	text := nonceLine(claim.Nonce) + markText
	return claim.Nonce, b.Put(MarkPrefix+clusterID, strings.NewReader(text), int64(len(text)))
}

func nonceLine(nonce uint64) string { return fmt.Sprintf("%s%016x\n", nonceLabel, nonce) }

// Recognize returns an ErrWrongBucket unless the bucket has the cluster's mark. If both that and the caller have a nonce, they must
// be the same. A mark that an operator or an earlier release made has none.
func Recognize(b bucket.Bucket, clusterID string, nonce uint64) error {
	name, want := MarkPrefix+clusterID, nonceLine(nonce)
	line := make([]byte, len(want))
	for range 2 { // One read may be garbled.
		switch err := b.ReadAt(name, line, 0); {
		case errors.Is(err, bucket.ErrNotFound):
			return fmt.Errorf("%w: it lacks the object %s", ErrWrongBucket, name)
		case errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil || nonce == 0 || string(line) == want || !strings.HasPrefix(string(line), nonceLabel):
			return err
		}
	}
	return fmt.Errorf("%w: its object %s is not the one that the cluster has recorded", ErrWrongBucket, name)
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
		if clusterID != "" && strings.HasPrefix(id, clusterID) { // Another program may have left a copy of the mark under a longer name.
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
