package cold

import (
	"bytes"
	"errors"
	"strings"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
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
	newest object
}

// deleteDead deletes an object whose time has not expired, if the bucket still has its newest segment.
func (k *Keeper) deleteDead(o, newest object) error {
	b := k.tier.bucket
	if err := k.confirmDeletion(); err != nil {
		return err
	}
	var data []byte
	// The stores still have the points of a copy whose time is hot.
	if !strings.Contains(o.name, copySuffix) || o.until <= k.catalog.Below {
		data = make([]byte, min(o.size, maxManifestBytes))
		if err := blameBucket(b.ReadAt(o.name, data, 0)); errors.Is(err, ErrDamaged) || err != nil && k.sweeper.unread == o.name {
			data = nil // Some services break off the read of a rotten object.
		} else if err != nil {
			k.sweeper.unread = o.name
			return err
		}
	}
	if err := b.ReadAt(newest.name, make([]byte, 1), 0); err != nil {
		return err
	}
	if data == nil {
		return bucket.DeleteBeside(b.Bucket, o.name, newest.name)
	}
	k.sweeper.unconfirmed = &deletion{o.name, data, newest}
	if err := bucket.DeleteBeside(b.Bucket, o.name, newest.name); err != nil {
		return err // It may still take effect, so it is confirmed after the chore's rest.
	}
	if versioned, ok := b.Bucket.(bucket.Versioned); ok && versioned.KeepsVersions() {
		_ = versioned.Purge(o.name, func(name string) bool { return name == o.name }) // The sweep reports versions that cannot go.
	}
	return k.confirmDeletion()
}

// confirmDeletion undoes the last deletion, and fails, if the bucket has gone back.
func (k *Keeper) confirmDeletion() error {
	s, b := &k.sweeper, k.tier.bucket
	d := s.unconfirmed
	if d == nil {
		return nil
	}
	found, err := has(b, d.newest.name)
	if err != nil {
		return err
	}
	if found || !k.editor.Catalog().InBucket(d.newest.owner) {
		s.unconfirmed = nil
		return nil
	}
	if err = k.claim(); err == nil {
		found, err = has(b, d.name)
	}
	if err == nil && !found {
		err = b.Put(d.name, bytes.NewReader(d.data), int64(len(d.data)))
	}
	if err == nil {
		s.unconfirmed, err = nil, errWentBack
	}
	return err
}
