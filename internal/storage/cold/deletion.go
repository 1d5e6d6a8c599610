package cold

import (
	"bytes"
	"errors"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A deletion is decided on one state of the bucket, and may be carried out on an older copy that has been put in its place. There the
// object may be the last of its points. A cold-store then refuses it. Other services let no request depend on another object, so the
// Keeper also keeps the bytes until it has seen that the bucket still has what replaced them, and otherwise puts them back.

var errWentBack = errors.New("the bucket has lost its newest segment, and may be an older copy")

// deletion is one that may yet have to be undone.
type deletion struct {
	name string
	data []byte
	// newest is of a live segment. A bucket that lacks the object's replacement lacks that too.
	newest objstore.Object
}

// deleteDead deletes an object whose time has not expired, if the bucket still has its newest segment.
func (s *sweeper) deleteDead(o, newest objstore.Object) error {
	b := s.keeper.tier.Bucket
	if err := s.confirmDeletion(); err != nil {
		return err
	}
	var data []byte
	// The stores still have the points of a copy whose time is hot.
	if !strings.Contains(o.Name, objstore.CopySuffix) || o.Until <= s.keeper.catalog.Below {
		data = make([]byte, min(o.Size, objstore.MaxManifestBytes))
		if err := objstore.BlameBucket(b.ReadAt(o.Name, data, 0)); errors.Is(err, objstore.ErrDamaged) || err != nil && s.unread == o.Name {
			data = nil // Some services break off the read of a rotten object.
		} else if err != nil {
			s.unread = o.Name
			return err
		}
	}
	if err := b.ReadAt(newest.Name, make([]byte, 1), 0); err != nil {
		return err
	}
	if data == nil {
		return bucket.DeleteBeside(b.Bucket, o.Name, newest.Name)
	}
	s.unconfirmed = &deletion{o.Name, data, newest}
	if err := bucket.DeleteBeside(b.Bucket, o.Name, newest.Name); err != nil {
		return err // It may still take effect, so it is confirmed after the chore's rest.
	}
	if versioned, ok := b.Bucket.(bucket.Versioned); ok && versioned.KeepsVersions() {
		_ = versioned.Purge(o.Name, func(name string) bool { return name == o.Name }) // The sweep reports versions that cannot go.
	}
	return s.confirmDeletion()
}

// confirmDeletion undoes the last deletion, and fails, if the bucket has gone back.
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
		found, err = objstore.Has(b, d.name)
	}
	if err == nil && !found {
		err = b.Put(d.name, bytes.NewReader(d.data), int64(len(d.data)))
	}
	if err == nil {
		s.unconfirmed, err = nil, errWentBack
	}
	return err
}
