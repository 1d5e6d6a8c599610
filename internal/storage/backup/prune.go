package backup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Prune follows Record. It deletes the backups that a whole one replaced over Request.Keep ago, as far as they are in the
// group's folder, and then the objects there that no manifest or loan names.
//
// It deletes only objects that copied, the work that made the group's part, knew of before it took its snapshot. Those that the
// snapshot lacks have left the group for good, so no later backup can count on them, however stale this one has become. If
// another leader did that work, copied is nil, and the objects wait for the next backup.
func (b *Job) Prune(copied *Job) error {
	if copied == nil {
		return b.prune(b.record(), nil, nil)
	}
	return b.prune(b.record(), nil, func(owner string) bool {
		_, known := copied.held.Bytes[owner]
		return known
	})
}

// makeRoom returns the failure of a step. If the bucket has refused an object it may be full, so the group prunes, once.
func (b *Job) makeRoom(failure error) error {
	if errors.Is(failure, objstore.ErrNotPut) && !b.madeRoom {
		b.madeRoom = b.pruneEarly() == nil
	}
	return failure
}

// MakeRoom prunes for another group, whose object the bucket has refused. After an error it may be called again.
func (b *Job) MakeRoom() error {
	if err := b.reach(); err != nil {
		return err
	}
	return b.pruneEarly()
}

// pruneEarly has the last whole backup prune again, at the present time. Only what the pruned manifests named goes, since
// this backup may count on anything else.
func (b *Job) pruneEarly() error {
	if b.Request.Keep <= 0 {
		return nil
	}
	portrait, err := b.Portrait()
	if err != nil {
		return err
	}
	if len(portrait.Gaps) > 0 {
		return errors.New("the last whole backup may not know of the cluster's loss")
	}
	unrecorded, err := b.ofFormat1()
	if err != nil {
		return err
	}
	listed, err := b.to.listRecords(b.clusterID)
	var last *catalog.Record
	switch {
	case err != nil:
	case len(listed) > 0:
		last, err = b.to.readRecord(listed[len(listed)-1])
	case len(unrecorded) > 0:
		last = unrecorded[len(unrecorded)-1]
	}
	if err != nil || last == nil {
		return err
	}
	return b.prune(last, unrecorded, func(owner string) bool { return b.released[owner] })
}

// prune deletes what a whole backup has outdated. Of the segments and copies that are not needed, it deletes the chosen.
// The unrecorded backups count as whole too.
func (b *Job) prune(whole *catalog.Record, unrecorded []*catalog.Record, chosen func(owner string) bool) error {
	if b.Request.Keep <= 0 {
		return nil
	}
	var needed map[string]bool
	kept, err := b.pruneRecords(whole, unrecorded)
	if err == nil {
		needed, err = b.pruneManifests(kept)
	}
	// An earlier run may have left versions, as under an object lock. They go only beside a backup that is Keep old, so those of a bucket
	// that was emptied by mistake stay for that long.
	leftOver := func(string) bool { return false }
	if err == nil && kept.oldest != nil && !kept.lossStands && !kept.unread && len(kept.manifests) > 0 {
		leftOver = func(name string) bool { return b.outdated(name, kept, needed) }
	}
	if err == nil && chosen != nil {
		err = b.pruneObjects(chosen, needed)
	}
	if versioned, ok := b.to.Bucket.Bucket.(bucket.Versioned); ok {
		for _, prefix := range []string{b.clusterID + recordPrefix, b.folder + "/"} {
			err = errors.Join(err, versioned.Purge(prefix, func(name string) bool { return b.deleted[name] || leftOver(name) }))
		}
	}
	return err
}

// outdated reports whether a name is of a backup from before all that stay.
func (b *Job) outdated(name string, kept retention, needed map[string]bool) bool {
	if record, ok := parseRecordName(b.clusterID, name); ok {
		return kept.expires(record)
	}
	o, ok := objstore.ParseName(name)
	return ok && (o.Manifest && kept.outlives(name) || !o.Manifest && !needed[o.Owner])
}

func (b *Job) pruneObjects(chosen func(owner string) bool, needed map[string]bool) error {
	lent, err := b.to.LentFrom(b.folder)
	if err != nil {
		return err
	}
	b.Borrowers = lent.Borrowers
	return b.deleteAll(b.folder+"/", func(o objstore.Object) bool { return chosen(o.Owner) && !needed[o.Owner] && !lent.Keeps(o) })
}

func (b *Job) deleteAll(prefix string, chosen func(objstore.Object) bool) error {
	var unneeded []string
	err := b.to.List(prefix, func(o objstore.Object) error {
		if chosen(o) {
			unneeded = append(unneeded, o.Name)
		}
		return nil
	})
	for i := 0; i < len(unneeded) && err == nil; i++ {
		err = b.delete(unneeded[i])
	}
	return err
}

func (b *Job) delete(name string) error {
	if err := b.Stopped(); err != nil {
		return err
	}
	b.deleted[name] = true
	return b.to.Bucket.Delete(name)
}

// retention says which backups stay.
type retention struct {
	// oldest is the newest whole backup that is Keep old, if there is one. It stays, and all that rank after it.
	oldest    *rank
	manifests []string // the group's, of the backups that stay
	// lossStands also keeps the backups from before the first record, as of format 1, which may be from before the loss.
	lossStands bool
	// unread is set if a record that stays could not be read. Its manifests stay by their own rank.
	unread bool
}

func (r *retention) keep(backup *catalog.Record, group timeline.GroupID) {
	if part, ok := backup.Parts[group]; ok {
		r.manifests = append(r.manifests, part.Manifest)
	}
}

func (r *retention) expires(backup rank) bool {
	return r.oldest != nil && backup.compare(*r.oldest) < 0
}

// outlives reports whether a manifest that cannot be read is surely older than all that stays. The damage may be only in this read.
func (r *retention) outlives(manifest string) bool {
	return r.oldest != nil && !r.lossStands && !r.unread && len(r.manifests) > 0 && manifest < slices.Min(r.manifests)
}

// pruneRecords comes first, so that no record names what is gone.
func (b *Job) pruneRecords(own *catalog.Record, unrecorded []*catalog.Record) (kept retention, err error) {
	listed, err := b.to.listRecords(b.clusterID)
	if err != nil {
		return kept, err
	}
	at := slices.IndexFunc(listed, func(o listedRecord) bool { return o.name == recordName(b.clusterID, own) })
	if at < 0 && !slices.Contains(unrecorded, own) {
		return kept, errors.New("the bucket does not list the backup's record")
	}
	consider := func(earlier rank) {
		if time.Duration(min(b.Request.Began, b.Group.Aged())-earlier.began) >= b.Request.Keep && !kept.expires(earlier) {
			kept.oldest = &earlier
		}
	}
	for _, o := range listed[:max(at, 0)] {
		consider(o.rank)
	}
	for _, r := range unrecorded {
		if rankOf(r).compare(rankOf(own)) < 0 {
			consider(rankOf(r))
		}
	}
	for _, r := range unrecorded {
		if !kept.expires(rankOf(r)) {
			kept.keep(r, b.GroupID)
		}
	}
	kept.lossStands = predatesLoss(new(catalog.Record), own)
	for _, o := range listed {
		r, err := b.to.readRecord(o)
		switch {
		case errors.Is(err, objstore.ErrDamaged) && !kept.expires(o.rank):
			kept.unread, err = true, nil
		case errors.Is(err, objstore.ErrDamaged) && !kept.lossStands: // While a loss stands, it may be from before that.
			err = b.delete(o.name)
		case err != nil:
		case kept.expires(o.rank) && !predatesLoss(r, own):
			err = b.delete(o.name)
		default:
			kept.keep(r, b.GroupID)
		}
		if err != nil {
			return kept, err
		}
	}
	return kept, nil
}

// predatesLoss reports whether a backup is from before a loss that the newest still has. It may have the last copy, even if a
// later one does not know of the loss either.
func predatesLoss(r, newest *catalog.Record) bool {
	for group, part := range newest.Parts {
		for _, lack := range part.Lacks {
			if !slices.ContainsFunc(r.Parts[group].Lacks, func(other cluster.Lack) bool { return other.ID == lack.ID }) {
				return true
			}
		}
	}
	return false
}

// pruneManifests returns the names of the segments and copies that the remaining ones need.
func (b *Job) pruneManifests(kept retention) (needed map[string]bool, err error) {
	listed, err := b.to.ListManifests(b.folder)
	if err != nil {
		return nil, err
	}
	for _, name := range kept.manifests {
		if !slices.ContainsFunc(listed, func(o objstore.Object) bool { return o.Name == name }) {
			return nil, fmt.Errorf("%w: %s is not listed", objstore.ErrDamaged, name)
		}
	}
	lent, err := b.to.LentFrom(b.folder)
	if err != nil {
		return nil, err
	}
	needed = map[string]bool{}
	for _, o := range listed {
		named := slices.Contains(kept.manifests, o.Name) || lent.Keeps(o)
		m, err := b.to.ReadManifest(o)
		switch {
		case errors.Is(err, objstore.ErrDamaged) && kept.outlives(o.Name):
			err = b.delete(o.Name)
		case err != nil:
		case m.Backup == nil:
			err = fmt.Errorf("%s is not of a backup", o.Name)
		case !named && (m.Backup.Number > 0 && !m.Backup.First || !kept.lossStands) && kept.expires(rank{m.Backup.Number, m.Backup.Began}):
			noteNeeds(b.released, m)
			err = b.delete(o.Name)
		default:
			noteNeeds(needed, m)
		}
		if err != nil {
			return nil, err
		}
	}
	return needed, nil
}

func noteNeeds(needed map[string]bool, m *catalog.Manifest) {
	for _, name := range catalog.Names(m.Segments) {
		needed[name] = true
	}
	for _, copied := range m.AllCopies() {
		needed[copied.Object] = true
	}
}
