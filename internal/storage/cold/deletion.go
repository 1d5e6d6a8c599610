package cold

import (
	"bytes"
	"errors"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Between a sweep's listing and a deletion, someone may replace the bucket with an older copy, in which the dead object is the only one
// with its points. The built-in cold store refuses such a deletion, because the request names a newer object that must exist. Other
// services have no such condition. With those, the sweeper keeps the deleted bytes until it has seen that the newer object is still there,
// and otherwise uploads them again.

var errWentBack = errors.New("the bucket has lost its newest segment, and may be an older copy")

// deletion holds what is needed to undo the deletion of one object.
type deletion struct {
	name string
	data []byte
	// newest is the last object of the newest live segment. A bucket that lacks the deleted object's replacement lacks this object too.
	newest objstore.Object
}

// remove takes a dead object's bytes out of the bucket. It leaves a blank if the name has to stay taken.
func (s *sweeper) remove(o objstore.Object, v *verdict) error {
	b, newest := s.keeper.tier.Bucket.Bucket, v.held.newest
	if o.Until <= v.by.RetainedFrom {
		if s.keepsExpiredName(o) && bucket.Blank(b, o.Name) == nil {
			return nil
		}
		return b.Delete(o.Name) // A full bucket takes no blank.
	}
	blank, free := func() error { return bucket.Blank(b, o.Name) }, func() error { return b.Delete(o.Name) }
	if newest.Name != "" {
		blank = func() error { return bucket.BlankBeside(b, o.Name, newest.Name) }
		free = func() error { return bucket.DeleteBeside(b, o.Name, newest.Name) }
	}
	remove := func() error {
		if !s.keepsName(o, v) {
			return free()
		}
		err := blank()
		if err != nil && !v.held.flagged[o.Name] {
			return free() // A full bucket takes no blank, and only deletions can make room.
		}
		return objstore.NotPut(err)
	}
	if newest.Name == "" {
		return remove()
	}
	return s.deleteDead(o, newest, remove)
}

// deleteDead removes an object whose time has not expired, if the bucket still has its newest segment.
func (s *sweeper) deleteDead(o, newest objstore.Object, remove func() error) error {
	b := s.keeper.tier.Bucket
	if err := s.confirmDeletion(); err != nil {
		return err
	}
	if bucket.HonoursRequired(b.Bucket) {
		return remove()
	}
	var data []byte
	// The stores still have the points of a copy whose time is hot.
	if !strings.Contains(o.Name, objstore.CopySuffix) || o.Until <= s.keeper.catalog.Below {
		data = make([]byte, min(o.Size, objstore.MaxManifestBytes))
		if err := objstore.BlameBucket(b.ReadAt(o.Name, data, 0)); errors.Is(err, objstore.ErrDamaged) || err != nil && s.unread == o.Name {
			data = nil // Some services break off the read of a corrupt object.
		} else if err != nil {
			s.unread = o.Name
			return err
		}
	}
	if err := b.ReadAt(newest.Name, make([]byte, 1), 0); err != nil {
		return err
	}
	if data == nil {
		return remove()
	}
	s.unconfirmed = &deletion{o.Name, data, newest}
	if err := remove(); err != nil {
		return err // It may still take effect, so it is confirmed after the chore's rest.
	}
	if versioned, ok := b.Bucket.(bucket.Versioned); ok && versioned.KeepsVersions() {
		_ = versioned.Purge(o.Name, func(name string) bool { return name == o.Name }) // The sweep reports versions that cannot go.
	}
	return s.confirmDeletion()
}

// confirmDeletion checks that the last deletion reached the bucket that was listed. If it reached an older copy, confirmDeletion uploads
// the object again and returns errWentBack.
func (s *sweeper) confirmDeletion() error {
	k := s.keeper
	b := k.tier.Bucket
	d := s.unconfirmed
	if d == nil {
		return nil
	}
	found, err := objstore.Has(b, d.newest.Name)
	if err != nil {
		return err
	}
	if found || !k.editor.Catalog().InBucket(d.newest.Owner) {
		s.unconfirmed = nil
		return nil
	}
	if err = k.claim(); err == nil {
		err = objstore.BlameBucket(b.ReadAt(d.name, make([]byte, 1), 0))
	}
	if errors.Is(err, objstore.ErrDamaged) { // It is gone, or blank.
		err = b.Put(d.name, bytes.NewReader(d.data), int64(len(d.data)))
	}
	if err == nil {
		s.unconfirmed, err = nil, errWentBack
	}
	return err
}
