package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Prune follows Record. It deletes the backups that a whole one replaced over Request.Keep ago, as far as they are in the
// group's folder, and then the objects there that no manifest or loan names.
func (b *Job) Prune() error {
	own := b.Request.Parts[b.GroupID].Draft
	if err := b.deleteListed(b.folder+draftPrefix, func(name string) bool { return name == own }); err != nil || b.Request.Keep <= 0 {
		return err
	}
	return (&pruning{Job: b}).run(b.record(), nil)
}

// makeRoom returns the failure that it is given. If the bucket has refused an object it may be full, so makeRoom first prunes it, unless
// this Job has done so already.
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

// pruneEarly frees room before the Job's own backup is whole. It deletes what the last whole backup has outdated by now, and the parts
// of other backups that are unfinished.
func (b *Job) pruneEarly() error {
	if b.Request.Keep <= 0 {
		return nil
	}
	portrait, err := b.Portrait()
	if err != nil {
		return err
	}
	if len(portrait.Losses) > 0 {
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
	if err != nil {
		return err
	}
	return (&pruning{Job: b, makesRoom: true}).run(last, unrecorded)
}

// pruning is one pass over a group's folder. It keeps nothing for the next, which finds whatever an interrupted one has left.
type pruning struct {
	*Job
	makesRoom bool
	kept      retention
	// read holds what the folder's remaining manifests say of their backups. needed holds the segments and copies that must stay.
	read   map[string]*part
	needed map[string]bool
}

// part is what pruning needs of a manifest.
type part struct {
	*catalog.Backup
	needs map[string]bool
}

// run deletes what a whole backup, which may be nil, has outdated. The unrecorded backups count as whole too.
func (p *pruning) run(whole *catalog.Record, unrecorded []*catalog.Record) (err error) {
	if whole != nil {
		p.kept, err = p.pruneRecords(whole, unrecorded)
	}
	if err == nil {
		err = p.pruneFolder()
	}
	// An earlier run may have left old versions, as under an object lock. They are removed only once some backup is Keep old, so the versions
	// in a bucket that was emptied by mistake stay for that long.
	tidies := err == nil && p.kept.oldest != nil && !p.kept.lossStands && !p.kept.unread && len(p.kept.manifests) > 0
	if versioned, ok := p.to.Bucket.Bucket.(bucket.Versioned); ok {
		for _, prefix := range []string{p.clusterID + recordPrefix, p.clusterID + closingPrefix, p.folder + "/"} {
			err = errors.Join(err, versioned.Purge(prefix, func(name string) bool { return p.deleted[name] || tidies && p.outdated(name) }))
		}
	}
	return err
}

// outdated reports whether a name is of a backup from before all that stay.
func (p *pruning) outdated(name string) bool {
	for _, prefix := range []string{recordPrefix, closingPrefix} {
		if backup, ok := parseRank(p.clusterID+prefix, name); ok {
			return p.kept.expires(backup)
		}
	}
	o, ok := objstore.ParseName(name)
	return strings.HasPrefix(name, p.folder+draftPrefix) || ok && (o.Manifest && p.kept.outlives(name) || !o.Manifest && !p.needed[o.Owner])
}

// pruneFolder deletes the manifests and files of the group's folder that no kept backup needs.
//
// It is safe however long it pauses. An object that was listed before the catalog was taken, and that the catalog lacks,
// has left the group for good. So no backup that begins later needs it. One that began earlier has lost its draft, or has a
// manifest by the last listing.
func (p *pruning) pruneFolder() error {
	var listed, pasts []objstore.Object
	err := p.to.ListFrom(p.folder, 0, func(o objstore.Object) { listed = append(listed, o) }, func(o objstore.Object) { pasts = append(pasts, o) })
	if err == nil {
		pasts, err = p.outdatedPasts(pasts)
	}
	if err == nil {
		err = p.catchUp()
	}
	if err != nil {
		return err
	}
	current := p.Editor.Catalog()
	p.read, p.needed = map[string]*part{}, p.namesOf(current)
	// While points are lost, an unfinished backup may have the last copy.
	drops := p.makesRoom && !p.kept.lossStands && current.Usage().Damaged == 0
	if err := p.pruneManifests(); err != nil {
		return err
	}
	var spared []string
	for _, part := range p.read {
		if !drops || part.ID == p.Request.ID {
			spared = append(spared, part.Draft)
		}
	}
	if err = p.revokeDrafts(spared); err == nil && drops {
		err = p.dropUnfinished()
	}
	if err != nil {
		return err
	}
	return p.pruneObjects(append(listed, pasts...))
}

// readPart returns what pruning needs of a manifest, and reads each manifest only once.
func (p *pruning) readPart(o objstore.Object) (*part, error) {
	if p.read[o.Name] != nil {
		return p.read[o.Name], nil
	}
	m, err := p.to.ReadManifest(o)
	if err != nil {
		return nil, err
	}
	if m.Backup == nil {
		return nil, fmt.Errorf("%s is not of a backup", o.Name)
	}
	p.read[o.Name] = &part{m.Backup, map[string]bool{}}
	noteNeeds(p.read[o.Name].needs, m)
	return p.read[o.Name], nil
}

// pruneManifests deletes the manifests of outdated backups, and reads the others.
func (p *pruning) pruneManifests() error {
	listed, err := p.to.ListManifests(p.folder)
	if err != nil {
		return err
	}
	for _, name := range p.kept.manifests {
		if !slices.ContainsFunc(listed, func(o objstore.Object) bool { return o.Name == name }) {
			return fmt.Errorf("%w: %s is not listed", objstore.ErrDamaged, name)
		}
	}
	lent, err := p.to.LentFrom(p.folder)
	for i := 0; i < len(listed) && err == nil; i++ {
		o := listed[i]
		var read *part
		read, err = p.readPart(o)
		named := slices.Contains(p.kept.manifests, o.Name) || lent.Keeps(o)
		if errors.Is(err, objstore.ErrDamaged) && p.kept.outlives(o.Name) || err == nil && !named && p.kept.outdates(read.Backup) {
			delete(p.read, o.Name)
			err = p.delete(o.Name)
		}
	}
	return err
}

// dropUnfinished deletes the manifests of the other backups that can never get a record. Their drafts must have been revoked first.
func (p *pruning) dropUnfinished() error {
	closed, err := p.to.closedBackups(p.clusterID)
	if err != nil {
		return err
	}
	lent, err := p.to.LentFrom(p.folder)
	if err != nil {
		return err
	}
	whole, err := p.wholeWithoutRecord(p.read, closed)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(p.read)) {
		if id := p.read[name].ID; id == p.Request.ID || closed(id) || whole[name] || lent.Keeps(objstore.Object{Owner: name}) {
			continue
		}
		if err := p.delete(name); err != nil {
			return err
		}
	}
	return nil
}

// pruneObjects deletes those of the listed segments, copies and pasts that nothing needs.
func (p *pruning) pruneObjects(listed []objstore.Object) error {
	manifests, err := p.to.ListManifests(p.folder)
	if err != nil {
		return err
	}
	for _, o := range manifests {
		read, err := p.readPart(o)
		if err != nil {
			return err
		}
		maps.Copy(p.needed, read.needs)
	}
	lent, err := p.to.LentFrom(p.folder)
	p.Borrowers = lent.Borrowers
	for i := 0; i < len(listed) && err == nil; i++ {
		if o := listed[i]; !o.Manifest && !p.needed[o.Owner] && !lent.Keeps(o) {
			err = p.delete(o.Name)
		}
	}
	return err
}

// deleteListed deletes the chosen objects of those whose names begin with prefix.
func (b *Job) deleteListed(prefix string, chosen func(name string) bool) error {
	var unneeded []string
	err := b.to.Bucket.List(prefix, func(name string, _ int64) error {
		if chosen(name) {
			unneeded = append(unneeded, name)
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

func noteNeeds(needed map[string]bool, m *catalog.Manifest) {
	if m.Timeline != nil {
		needed[m.Timeline.Name] = true
	}
	for _, name := range catalog.Names(catalog.FilesOf(&m.Catalog)) {
		needed[name] = true
	}
	for _, copied := range m.AllCopies() {
		needed[copied.Object] = true
	}
}
