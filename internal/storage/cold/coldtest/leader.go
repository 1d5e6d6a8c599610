package coldtest

import (
	"cmp"
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// Leader is one replica that believes that it leads. It calls before ahead of each commit and bucket call.
type Leader struct {
	*Rig
	Stale  *catalog.Catalog // if set, the replica has applied nothing newer
	Before func(call string) error
	Full   bool // the bucket takes nothing more

	Ahead int64 // how far its clocks have jumped, which cluster time has not followed; it may be negative

	Added, ClashAt int64             // see StoreLate
	Asked          cluster.KnownLoss // the last that was to be declared
	Declares       bool
	Seam           uint64 // see SeamSince
}

func (l *Leader) ID() (string, string) {
	return ClusterID, objstore.Folder(ClusterID, cmp.Or(l.Group, 1))
}

func (l *Leader) AwaitedFrom() int64 { return l.Awaited }

// RetentionsInDoubt implements cold.Group.
func (l *Leader) RetentionsInDoubt() bool { return false }

func (l *Leader) RebuiltAt() int64 { return l.Rebuilt }

func (l *Leader) Format() cluster.Format { return cmp.Or(l.ClusterFormat, cluster.NewestFormat) }

func (l *Leader) Bucket() cluster.BucketState { return l.BucketState }

func (l *Leader) BucketNonce() uint64         { return l.Nonce }
func (l *Leader) Settings() *cluster.Settings { return &l.Config }

func (l *Leader) Aged() int64 { return l.Clock + min(0, l.Ahead) }

func (l *Leader) Time() int64 { return l.Clock }

func (l *Leader) Leading() bool { return true }

func (l *Leader) Catalog() *catalog.Catalog {
	if l.Stale != nil {
		return l.Stale
	}
	return l.Applied
}

func (l *Leader) Receipt() catalog.Receipt {
	return catalog.Receipt{Site: l.Site, Clock: l.Clock + l.Ahead, LastAck: cluster.LastAck{Stamp: l.Stored}}
}

func (l *Leader) Accounts(lastAck cluster.LastAck) bool {
	return lastAck.Index <= max(l.Stored.Index, l.Lacked.Index)
}

func (l *Leader) Heed(lastAck cluster.LastAck) { l.Lacked = lastAck.Stamp }

// SeamSince implements cold.Group.
func (l *Leader) SeamSince(*cluster.Ancestry) uint64 { return l.Seam }

// FirstLabels implements cold.Group.
func (l *Leader) FirstLabels() (catalog.FirstTables, error) { return catalog.FirstTables{}, nil }

func (l *Leader) Portrait() *cluster.Portrait {
	p := l.View
	p.Settings, p.Time, p.Groups = l.Config, l.Clock, max(p.Groups, 2)
	return &p
}

func (l *Leader) SealedSnapshot() (objstore.Snapshot, error) {
	return snapshot{l.Rig, l.Catalog()}, nil
}

// snapshot has the points that are not cold in a catalog.
type snapshot struct {
	*Rig
	of *catalog.Catalog
}

func (s snapshot) Catalog() *catalog.Catalog { return s.of }

func (snapshot) CopyBlock(io.Writer, string) error { return errors.ErrUnsupported }

func (s snapshot) Fields() int { return len(s.Config.Fields) }

func (snapshot) Prove(int64, int64, *admit.Job) error { return nil }

func (snapshot) Release() {}

func (s snapshot) Scan(sel point.Selector) point.Cursor[point.Series] {
	return s.Written(max(sel.From, s.of.Below), sel.To)
}

func (s snapshot) ScanColumns(sel point.Selector) point.Cursor[block.Columns] {
	return block.ColumnsOf(s.Scan(sel))
}

func (s snapshot) ScanOnTime(sel point.Selector) point.Cursor[point.Series] { return s.Scan(sel) }

func (snapshot) History(point.Selector) trail.Cursor { return trail.Of() }

func (snapshot) CountHidden(int64, int64, *admit.Job) (int64, error) { return 0, nil }
func (snapshot) CountLate(int64, int64, *admit.Job) (int64, error)   { return 0, nil }

// Commit applies the edit even when it reports a failure, as a log may.
func (l *Leader) Commit(edit []byte) ([]byte, error) {
	failure := l.Before("commit")
	next, answer, err := l.Applied.Apply(edit, l.Floor())
	if err != nil {
		l.T.Fatal(err)
	}
	l.Applied = next
	l.Commits++
	return answer, failure
}

func (l *Leader) Put(name string, data io.Reader, size int64) error {
	if l.Full {
		return errors.New("the bucket is full")
	}
	return errors.Join(l.Before("put"), l.Objects.Put(name, data, size))
}

func (l *Leader) PutNew(name string, data []byte) error {
	if l.Full {
		return errors.New("the bucket is full")
	}
	return errors.Join(l.Before("put"), l.Objects.PutNew(name, data))
}

func (l *Leader) ReadAt(name string, p []byte, off int64) error {
	if err := l.Before("read"); err != nil {
		return err
	}
	return l.Objects.ReadAt(name, p, off)
}

func (l *Leader) Delete(name string) error {
	if err := l.Before("delete"); err != nil {
		return err
	}
	return l.Objects.Delete(name)
}

func (l *Leader) List(prefix string, visit func(string, int64) error) error {
	if err := l.Before("list"); err != nil {
		return err
	}
	return l.Objects.List(prefix, visit)
}

// StoreHistory implements cold.Group.
func (l *Leader) StoreHistory([]*trail.Change) (bool, error) { return true, nil }

// StoreLate counts the points, and finds a clash at one time.
func (l *Leader) StoreLate(points *batch.Points, _ point.Version) (outcomes []point.Outcome, _ error) {
	for _, stamp := range points.Times {
		if stamp == l.ClashAt {
			outcomes = append(outcomes, point.Conflict)
		} else {
			outcomes, l.Added = append(outcomes, point.Stored), l.Added+1
		}
	}
	return outcomes, nil
}

func (l *Leader) Declare(loss cluster.KnownLoss) bool {
	l.Asked = loss
	return l.Declares
}

// Lead returns a new replica of the group.
func (r *Rig) Lead() *Leader { return &Leader{Rig: r, Before: func(string) error { return nil }} }
