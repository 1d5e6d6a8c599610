package cold

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// ProbePeriod is how often a process should call Probe.
	ProbePeriod = 5 * time.Second
	// hangsAfter is how long the bucket may take to give one byte.
	hangsAfter = 4 * time.Second
)

// ErrHangs says that the cold store takes requests and answers none.
var ErrHangs = fmt.Errorf("the cold store has given no answer for %v", hangsAfter)

// probe is the state of a Tier's last check that its bucket answers. A Keeper's own calls cannot serve for that, since one that hangs
// blocks the Keeper for much longer.
type probe struct {
	mu       sync.Mutex
	open     bool
	askedAt  time.Duration // when the probe began, or a later moment at which the bucket had answered a query
	answered int64         // the Tier's count at askedAt
	failure  error
	outage   error // of some objects, in a bucket that answers
}

// Probe asks the bucket for one byte, so that Unreachable is current without any traffic. Only one task may call it.
func (t *Tier) Probe(clusterID string) {
	p := &t.probe
	p.mu.Lock()
	p.open, p.askedAt, p.answered = true, t.Runtime.Elapsed(), t.Answered()
	p.mu.Unlock()
	_, err := objstore.IsMarked(t.Bucket.Bucket, clusterID)
	outage := bucket.Outage(t.Bucket.Bucket)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open, p.failure, p.outage = false, err, outage
}

// Unreachable returns why the last Probe failed, ErrHangs if one is overdue, or nil.
func (t *Tier) Unreachable() error {
	p := &t.probe
	p.mu.Lock()
	defer p.mu.Unlock()
	if answered := t.Answered(); answered != p.answered {
		// The probe may be waiting behind queries, for a bucket that is only busy.
		p.askedAt, p.answered = t.Runtime.Elapsed(), answered
	}
	if p.open && t.Runtime.Elapsed()-p.askedAt > hangsAfter {
		return ErrHangs
	}
	return p.failure
}

// Failure returns why cold data cannot be read, whether all of the bucket is Unreachable or a part of it, or nil.
func (t *Tier) Failure() error {
	if err := t.Unreachable(); err != nil {
		return err
	}
	t.probe.mu.Lock()
	defer t.probe.mu.Unlock()
	return t.probe.outage
}

// Answered returns a count that grows while the bucket answers the reads of queries.
func (t *Tier) Answered() int64 { return t.answered.Load() }

// Hangs reports whether a read would only wait for its timeout.
func (t *Tier) Hangs() bool { return errors.Is(t.Unreachable(), ErrHangs) }
