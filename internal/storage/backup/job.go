package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/shelf"
)

// Job copies one group to another bucket, in the layout of its own. Objects have names that follow from their
// content, so it copies only what is missing. The manifest comes last. The backup is whole once all groups have one.
type Job struct {
	Request cluster.BackupRequest
	GroupID timeline.GroupID
	Group   Group
	// Own is the cluster's own bucket, through which the target is opened.
	Own       *objstore.Store
	Editor    *catalog.Editor
	Scheduler *admit.Scheduler
	// Snapshot returns a snapshot with all of the group's points, and Portrait describes a view that control has just confirmed.
	Snapshot func() (objstore.Snapshot, error)
	Portrait func() (*cluster.Portrait, error)
	// Unspoilt asks control whether any order has destroyed data since the backup began, and fails if so.
	Unspoilt func() error
	// KeepSchemes copies the folded schemes to the target.
	KeepSchemes func() error
	// Volume returns one of the shelf.
	Volume func(cluster.VolumeName) (shelf.Volume, error)
	// Stopped is asked before each object, and ends the work with its error.
	Stopped func() error

	DoneBytes, TotalBytes atomic.Int64
	// Part is whole once Copy has succeeded.
	Part cluster.BackupPart
	// Borrowers are the clusters whose loans the last pruning met.
	Borrowers []string

	to                *Archive
	clusterID, folder string
	held              objstore.Inventory
	first             bool            // the target had no record
	sound             map[string]bool // the segments in the target that have been read back
	lost              map[string]bool // the segments that neither bucket has whole
	deleted           map[string]bool // the objects that pruning has deleted
	madeRoom          bool
	// firstSize is that of the files at the first attempt, and grown is how much larger they are at this one.
	firstSize *int64
	grown     int64
	// mu guards copied, and the maps held, sound and lost, while several files are being copied.
	mu     sync.Mutex
	copied int64 // the bytes that the target has of the files
}

// overdueAfter is how long the copy of one file may yield to other work.
const overdueAfter = 24 * time.Hour

var errReclaiming = errors.New("a group that was rebuilt or restored is still taking its data back from a bucket")

// Copy makes one attempt at a backup. After an error it may be called again.
func (b *Job) Copy() error {
	if err := b.reach(); err != nil {
		return err
	}
	err := b.putDraft()
	if err == nil {
		if err = b.copyPart(); err != nil {
			_ = b.delete(b.Part.Draft) // The next pruning deletes one that stays.
		}
	}
	return b.makeRoom(err)
}

func (b *Job) copyPart() error {
	if err := b.survey(); err != nil {
		return err
	}
	// The first pass copies nearly all the files. The second needs a snapshot of the open window too, and so should be short.
	err := b.withSnapshot(b.Group.SealedSnapshot, func(hot objstore.Snapshot) error {
		size := sizeOf(hot.Catalog())
		b.firstSize = cmp.Or(b.firstSize, &size)
		b.grown = max(0, size-*b.firstSize)
		_, err := b.copyFiles(hot)
		return err
	})
	if err != nil {
		return err
	}
	// The known losses and the edits are also read before the snapshot. If one ends after that, the snapshot may still lack its points.
	earlier, err := b.Portrait()
	if err != nil {
		return err
	}
	if err := b.catchUp(); err != nil {
		return err
	}
	doubts := b.Group.OpenDoubts()
	return b.withSnapshot(b.Snapshot, func(hot objstore.Snapshot) error { return b.finish(hot, earlier, doubts) })
}

// catchUp returns once the replica has applied all that its group had committed at the call. Its edit changes only the revision.
func (b *Job) catchUp() error {
	_, err := b.Editor.Propose(catalog.Edit{Kind: catalog.Abandon})
	return err
}

func (b *Job) reach() error {
	target, err := b.Own.OpenOther(b.Request.URL)
	if err != nil {
		return err
	}
	b.clusterID, b.folder = b.Group.ID()
	b.to = NewArchive(b.Own.Runtime, target)
	if b.deleted == nil {
		b.deleted = map[string]bool{}
	}
	return nil
}

func (b *Job) withSnapshot(take func() (objstore.Snapshot, error), use func(objstore.Snapshot) error) error {
	hot, err := take()
	if err != nil {
		return err
	}
	defer hot.Release()
	if c := hot.Catalog(); len(c.Stranded) > 0 || b.Group.Settings().ColdURL != "" && c.SurvivedAt(b.Editor.RebuiltAt()) != nil {
		return errReclaiming
	}
	return use(hot)
}

func numberAt(t int64) uint64 { return uint64(max(0, t) / int64(time.Second)) }

// survey lists what the target has, and numbers the part. It trusts only the segments that the last manifest names, since an earlier
// attempt may have put the others and never read them back.
func (b *Job) survey() error {
	b.sound, b.lost = map[string]bool{}, map[string]bool{}
	records, err := b.to.listRecords(b.clusterID)
	if err != nil {
		return err
	}
	// Earlier records may be missing for a while, as from a bucket that was emptied by mistake.
	b.first, b.Part.Number = len(records) == 0, numberAt(min(b.Request.Began, b.Group.Time()))
	for _, o := range records {
		b.Part.Number = max(b.Part.Number, o.number+1)
		if o.began > b.Request.Began {
			b.Part.Follows = append(b.Part.Follows, o.began)
		}
	}
	b.held, err = b.to.InventoryOf(b.folder)
	if err != nil || len(b.held.Manifests) == 0 {
		return err
	}
	last, err := b.to.ReadManifest(b.held.Manifests[len(b.held.Manifests)-1])
	if errors.Is(err, objstore.ErrDamaged) {
		return nil
	}
	if err != nil {
		return err
	}
	if last.Backup != nil { // Its backup may have no record. The new number must still not be lower, even if the stores' disks have been put back since.
		b.Part.Number = max(b.Part.Number, min(last.Backup.Number, numberAt(b.Request.Began)))
	}
	for _, s := range catalog.FilesOf(&last.Catalog) {
		b.sound[s.Name] = !s.Damaged
	}
	return nil
}

// nameOf returns the name under which the target stores a file. It follows from the file's own name, which never stands for other bytes.
func (b *Job) nameOf(file string, until int64) string {
	return objstore.SegmentName(b.folder, catalog.Stamp{Writer: xxhash.Sum64String(file)}, until)
}

// namesOf returns the target's names for all the files of a catalog.
func (b *Job) namesOf(c *catalog.Catalog) map[string]bool {
	names := map[string]bool{}
	for _, hotBlock := range c.Blocks {
		names[b.nameOf(hotBlock.Name, hotBlock.To)] = true
	}
	for _, a := range c.Annexes {
		names[b.nameOf(a.Name, a.PostedTo)] = true
	}
	for _, s := range catalog.FilesOf(c) {
		names[b.nameOf(s.Name, s.To)] = true
	}
	return names
}

func (b *Job) finish(hot objstore.Snapshot, earlier *cluster.Portrait, doubts doubt.Record) error {
	atSnapshot, err := b.Portrait()
	if err != nil {
		return err
	}
	m, err := b.copyFiles(hot)
	if err != nil {
		return err
	}
	tail, err := b.copyWindow(hot)
	if err != nil {
		return err
	}
	// The open window also shows points that came after the snapshot. Only a view from after its scan has all their schemes and fields.
	portrait, err := b.Portrait()
	if err != nil {
		return err
	}
	portrait.AddLosses(b.GroupID, slices.Concat(earlier.Losses[b.GroupID], atSnapshot.Losses[b.GroupID])...)
	portrait.Edits = unfinish(portrait.Edits, endedIn(&earlier.Edits))
	m.Cluster, m.Backup = portrait, &catalog.Backup{
		ID: b.Request.ID, Number: b.Part.Number, Draft: b.Part.Draft,
		First: b.first, Began: b.Request.Began, Groups: b.Request.Groups, Tail: tail,
	}
	m.Disputes, m.Unverified = doubts.Disputes, doubts.Unverified
	b.Part.Disputes, b.Part.Unverified = len(doubts.Disputes), !doubts.Unverified.Empty()
	if err := b.storePast(m); err != nil {
		return err
	}
	if err := b.copyShelf(portrait.Edits.Volumes()); err != nil {
		return err
	}
	b.Part.Manifest, b.Part.Bytes, b.Part.Lacks = objstore.ManifestName(b.folder, m.Stamp(), m.Below), b.TotalBytes.Load(), lacksOf(m, b.GroupID)
	if err = b.put(b.Part.Manifest, m.Encode()); err == nil {
		b.DoneBytes.Store(b.Part.Bytes)
	}
	return err
}

func (b *Job) put(name string, data []byte) error {
	if err := b.to.Bucket.Put(name, bytes.NewReader(data), int64(len(data))); err != nil {
		return fmt.Errorf("%w: %w", objstore.ErrNotPut, err)
	}
	return nil
}

// lacksOf returns the times of a group's known losses and lost segments.
func lacksOf(m *catalog.Manifest, group timeline.GroupID) (lacks []cluster.Lack) {
	for _, loss := range m.LossesOf(group) {
		lacks = append(lacks, cluster.Lack{ID: loss.ID, From: loss.From, Until: loss.Until})
	}
	for _, s := range catalog.FilesOf(&m.Catalog) {
		if s.Damaged {
			lacks = append(lacks, cluster.Lack{ID: xxhash.Sum64String(s.Name), From: s.From, Until: s.To, Exchanges: s.Exchanges})
		}
	}
	return lacks
}

// errWidened means that the scan of the open window may have shown a later point without its newest fields.
var errWidened = errors.New("the open window has gained a field")

// copyWindow writes the open window as one block, and reads that back. It returns nil if the window is empty.
func (b *Job) copyWindow(hot objstore.Snapshot) (tail *catalog.Copy, err error) {
	sealed, fields := hot.Catalog().Sealed, hot.Fields()
	name := objstore.SegmentName(b.folder, catalog.Stamp{Writer: b.Own.Runtime.Rand()}, sealed)
	// Each attempt makes a new and perhaps larger block. Its last object is not counted in DoneBytes, or attempts that keep failing would
	// look like progress.
	proceed, _ := b.counting(math.MaxInt64)
	err = b.labour(func(l *objstore.Labour) error {
		var info block.Info
		points := objstore.Yielding(hot.ScanOnTime(point.Selector{From: sealed, To: math.MaxInt64, Fields: fields}), l.Job)
		err := l.PutFile(objstore.FileOfCopy(catalog.Copy{Object: name}), proceed, func(w io.Writer) (err error) {
			info, err = objstore.WriteAll(points, fields)(io.MultiWriter(w, tailSize{b}))
			if err == nil && info.Rows == 0 {
				err = objstore.ErrNoRows
			} else if err == nil && hot.Fields() > fields {
				err = errWidened
			}
			return err
		})
		if err != nil {
			return err
		}
		tail = &catalog.Copy{Block: catalog.Block{From: info.From, To: info.To, Points: info.Rows, Bytes: info.Size}, Object: name}
		return l.VerifyCopy(*tail)
	})
	if errors.Is(err, objstore.ErrNoRows) {
		return nil, nil
	}
	widened := errors.Is(err, errWidened)
	if widened || errors.Is(err, objstore.ErrNotPut) { // Nothing names its first objects, and they would take the room of the next attempt.
		_ = b.deleteListed(name+objstore.CopySuffix, func(string) bool { return true })
	}
	if widened {
		return b.copyWindow(hot)
	}
	return tail, err
}

// tailSize adds the bytes of the open window to the total as they are made, since they are not known before.
type tailSize struct{ backup *Job }

func (p tailSize) Write(data []byte) (int, error) {
	p.backup.TotalBytes.Add(int64(len(data)))
	return len(data), nil
}
