package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
)

const (
	// FairBucketDelay is the MaxDelay of a healthy Bucket.
	FairBucketDelay = 10 * time.Millisecond
	// maxLatePut is how long after a failed Put its object may still appear.
	maxLatePut = 5 * time.Second
)

var errBucket = errors.New("the cold store did not answer")

// Bucket is a cold store that any process may use. It implements bucket.Bucket.
type Bucket struct {
	// Objects is the content, with no delays or failures.
	Objects bucket.Bucket
	// A request takes up to MaxDelay to arrive, and its answer as long again.
	MaxDelay time.Duration
	// Failure is the chance that a request fails, and 1 is an outage. A failed Put or Delete may still take effect.
	Failure float64
	// Garble is the chance that a read comes back with one bit flipped.
	Garble float64
	// Gateway, if set, sees each upload first, and may hold it up. If it reports true, that attempt has gone unanswered and another
	// follows. It may carry the first out at any time.
	Gateway func(name string, put func() error) (kept bool)

	world *World
	// stragglers has the conditional uploads that their senders have had no answer to, or have yet to have one to.
	stragglers []*func() error
}

// NewBucket returns an empty, healthy cold store.
func (w *World) NewBucket() *Bucket {
	return &Bucket{Objects: membucket.New(), MaxDelay: FairBucketDelay, world: w}
}

// request performs an operation between two delays. A failure loses either the request or its answer.
func (b *Bucket) request(operation func() error) error {
	w := b.world
	w.Sleep(w.Between(1, b.MaxDelay))
	if !w.Chance(b.Failure) {
		err := operation()
		w.Sleep(w.Between(1, b.MaxDelay))
		return err
	}
	if w.Chance(0.3) {
		_ = operation()
	}
	return errBucket
}

// Put implements bucket.Bucket.
func (b *Bucket) Put(name string, data io.Reader, size int64) error {
	object := make([]byte, size)
	if _, err := io.ReadFull(data, object); err != nil {
		return err
	}
	_, err := b.upload(name, func() error { return b.Objects.Put(name, bytes.NewReader(object), size) })
	return err
}

// PutNew implements bucket.Bucket.
func (b *Bucket) PutNew(name string, data []byte) error {
	_, err := b.PutNewTracked(name, data)
	return err
}

// PutNewTracked implements bucket.Tracking.
func (b *Bucket) PutNewTracked(name string, data []byte) (unanswered bool, _ error) {
	object := slices.Clone(data)
	put := func() error { return b.Objects.PutNew(name, object) }
	b.stragglers = append(b.stragglers, &put)
	unanswered, err := b.upload(name, put)
	if !unanswered {
		b.stragglers = slices.DeleteFunc(b.stragglers, func(other *func() error) bool { return other == &put })
	}
	return unanswered, err
}

// DeliverStragglers carries out each conditional upload that has gone unanswered so far, also if its sender has died. It returns their number.
func (b *Bucket) DeliverStragglers() int {
	for _, put := range b.stragglers {
		_ = (*put)() // It is for the caller to see what came of it.
	}
	return len(b.stragglers)
}

// upload is a request that may still arrive long after it has failed.
func (b *Bucket) upload(name string, put func() error) (unanswered bool, _ error) {
	kept := b.Gateway != nil && b.Gateway(name, put)
	err := b.request(put)
	if w := b.world; err != nil && w.Chance(0.3) {
		w.after(w.Between(0, maxLatePut), func() { _ = put() })
	}
	return kept || err != nil, err
}

// ReadAt implements bucket.Bucket.
func (b *Bucket) ReadAt(name string, p []byte, off int64) error {
	err := b.request(func() error { return b.Objects.ReadAt(name, p, off) })
	if random := b.world.Random; len(p) > 0 && b.world.Chance(b.Garble) {
		p[random.IntN(len(p))] ^= 1 << random.IntN(8)
	}
	return err
}

// Delete implements bucket.Bucket.
func (b *Bucket) Delete(name string) error {
	return b.request(func() error { return b.Objects.Delete(name) })
}

// List implements bucket.Bucket.
func (b *Bucket) List(prefix string, visit func(name string, size int64) error) error {
	if err := b.request(func() error { return nil }); err != nil {
		return err
	}
	return b.Objects.List(prefix, visit)
}
