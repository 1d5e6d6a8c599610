// Package backup copies a cluster to another bucket, prunes those copies, and plans the restore of a cluster from a backup or
// from its own bucket. docs/formats/backup.md describes the objects and the steps.
package backup

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Archive is a bucket from which a cluster can be restored: one with backups, or a cluster's own.
type Archive struct {
	*objstore.Store
	// Site, if set, chooses among the copies of a cluster that have written to the bucket.
	Site *uint64
	// AskLeader, if set, puts a question to the leader of a folder's group. A deep check then decodes nothing itself.
	AskLeader func(folder string, q ReadBackQuestion) (ReadBackAnswer, error)

	decoders *sched.Semaphore
}

// An Archive works on up to foldersAtOnce folders at a time. It decodes up to decodersAtOnce files itself, each with its read-ahead in
// memory.
const foldersAtOnce, decodersAtOnce = 256, 32

// NewArchive returns an Archive that reaches no other bucket until Open is set.
func NewArchive(rt sched.Runtime, b bucket.Bucket) *Archive {
	return &Archive{Store: objstore.New(rt, b), decoders: sched.NewSemaphore(rt, decodersAtOnce)}
}

// Group is what a backup needs of one replica of a group. Anything that it returns may be stale.
type Group interface {
	// ID returns the cluster's id, and the group's folder in a bucket.
	ID() (cluster, folder string)
	// BucketNonce returns the nonce in the mark of the cluster's own bucket, or 0.
	BucketNonce() uint64
	Settings() *cluster.Settings
	// Time is cluster time. Aged, by which retention is judged, is earlier while the clocks are behind that.
	Time() int64
	Aged() int64
	// SealedSnapshot captures the applied state at one position in the log. It may lack the time that is not sealed.
	SealedSnapshot() (objstore.Snapshot, error)
	// OpenDoubts returns the group's disputes, and all its time that a read would call unverified.
	OpenDoubts() doubt.Record
	// Receipt says at which site the group runs, and what its clock shows.
	Receipt() catalog.Receipt
}

// ChoiceError refuses to choose between two backups or two histories. Its text names the flags by which an operator can.
type ChoiceError struct {
	// AsOf has a time that selects each candidate, if they can be told apart by time. The first selects the one that comes last in the
	// bucket's order.
	AsOf []int64
	text string
}

func (e *ChoiceError) Error() string { return e.text }

func instant(nanoseconds int64) string { return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339) }
