package objstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
)

// An upload that got no answer may arrive at any later time. An object with points is therefore put only if its name is free, and
// a name that such an upload may bear is not free again until its time has expired and the ReplayWindow has passed. Two kinds of empty
// object, or blank, see to that. One takes the name itself. The other is a flag beside the name, and tells a sweep to leave that blank and not free.

// ReplayWindow outlasts the signature of an upload. A service takes that for 15 minutes on either side of its date, and a proxy may
// deliver even an answered upload again until then. So no name is freed sooner.
const ReplayWindow = 40 * time.Minute

const flagSuffix = ".late"

// IsBlank reports whether a listed object is one of those. No object of a file is empty.
func (o Object) IsBlank() bool { return o.Size == 0 && !o.Manifest }

// Flags returns the name of the object of which a blank is the flag, if it is one.
func (o Object) Flags() (name string, ok bool) { return strings.CutSuffix(o.Name, flagSuffix) }

// NewNames has a Labour put its objects only under names that are free.
type NewNames struct{ open atomic.Bool }

// Settled reports whether no request so far can arrive at a name that is free, or that a sweep would free.
func (n *NewNames) Settled() bool { return !n.open.Load() }

func (n *NewNames) put(t *Store, name string, data []byte) error {
	t.Bucket.written.Add(int64(len(data)))
	unanswered, err := bucket.PutNewTracked(t.Bucket.Bucket, name, data)
	if errors.Is(err, bucket.ErrExists) {
		unanswered, err = true, t.checkOwn(name, data)
	}
	if unanswered && err == nil {
		err = t.flag(name)
	}
	if unanswered && err != nil {
		n.open.Store(true)
	}
	return NotPut(err)
}

// checkOwn succeeds if it was an earlier attempt at the same upload that took a name.
func (t *Store) checkOwn(name string, data []byte) error {
	stored := make([]byte, len(data))
	switch err := t.Bucket.ReadAt(name, stored, 0); {
	case err != nil:
		return fmt.Errorf("the name %s is taken: %s", name, err.Error()) // No live object is damaged.
	case !bytes.Equal(stored, data):
		return fmt.Errorf("the name %s is taken by other bytes", name)
	}
	return nil
}

func (t *Store) flag(name string) error {
	if err := t.Bucket.PutNew(name+flagSuffix, nil); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}

// Settle closes the names of a file whose upload was given up. It destroys nothing, and may be repeated. If the file has no Size, its
// objects were sent in turn, so the sender cannot get past the first blank.
func (t *Store) Settle(f File) error {
	for index := int64(0); f.Size == 0 || index*StripeBytes < f.Size; index++ {
		if blank, err := t.settleName(f.Stripe(index)); err != nil || blank && f.Size == 0 {
			return NotPut(err)
		}
	}
	return nil
}

// settleName flags a name, and takes it with a blank if it is free.
func (t *Store) settleName(name string) (blank bool, err error) {
	if err := t.flag(name); err != nil {
		return false, err
	}
	if err = t.Bucket.PutNew(name, nil); !errors.Is(err, bucket.ErrExists) {
		return true, err
	}
	err = t.Bucket.List(name, func(listed string, size int64) error {
		blank = listed == name && size == 0
		return ErrFound
	})
	if !errors.Is(err, ErrFound) {
		return false, cmp.Or(err, fmt.Errorf("%s has gone while it was being settled", name))
	}
	return blank, nil
}
