package cold

import (
	"cmp"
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

var errPartHangs = fmt.Errorf("the cold store answers, but has given no answer about some objects for %v", hangsAfter)

// probe is the state of a Tier's last check that its bucket answers. A Keeper's own calls cannot serve for that, since one that hangs
// blocks the Keeper for much longer.
type probe struct {
	mu       sync.Mutex
	awaits   error         // what it means if the request under way is overdue, or nil
	askedAt  time.Duration // when the probe began, or a later moment at which the bucket had answered a query
	answered int64         // the Tier's count at askedAt
	failure  error
	outage   error // of some objects, in a bucket that answers
	unread   *failedRead
	// unreadErr is why the probe too has failed at that read.
	unreadErr error
}

// failedRead is a query's read, which the probe repeats until it succeeds.
type failedRead struct {
	name   string
	offset int64
	bytes  int
}

// noteRead takes the failure of a query's read. Damage is for the Keeper to judge.
func (p *probe) noteRead(read failedRead, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unread == nil && !errors.Is(objstore.BlameBucket(err), objstore.ErrDamaged) {
		p.unread = &read
	}
}

// Probe asks the bucket for one byte, and then each of its parts, so that Failure is current without any traffic. Only one task may call it.
func (t *Tier) Probe(clusterID string) {
	p := &t.probe
	t.await(ErrHangs, func() {})
	_, failure := objstore.IsMarked(t.Bucket.Bucket, clusterID)
	var unread *failedRead
	t.await(errPartHangs, func() { p.failure, unread = failure, p.unread })
	var outage error
	if failure == nil {
		outage = bucket.Outage(t.Bucket.Bucket)
	}
	t.await(nil, func() { p.outage = outage })
	if failure == nil && outage == nil && unread != nil {
		t.repeatRead(unread)
	}
}

func (t *Tier) repeatRead(read *failedRead) {
	err := objstore.BlameBucket(t.Bucket.ReadAt(read.name, make([]byte, read.bytes), read.offset))
	p := &t.probe
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unreadErr = err; err == nil || errors.Is(err, objstore.ErrDamaged) {
		p.unread, p.unreadErr = nil, nil
	}
}

// Unread returns why a query's read fails whenever it is repeated, in a bucket that otherwise works, or nil.
func (t *Tier) Unread() error {
	t.probe.mu.Lock()
	defer t.probe.mu.Unlock()
	return t.probe.unreadErr
}

// await ends a step of the probe with a change of its state, and says what it would mean if the next were overdue.
func (t *Tier) await(overdue error, change func()) {
	p := &t.probe
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	p.awaits, p.askedAt, p.answered = overdue, t.Runtime.Elapsed(), t.Answered()
}

// probed returns what the probe has found of the whole bucket, and of some of its objects.
func (t *Tier) probed() (failure, outage error) {
	p := &t.probe
	p.mu.Lock()
	defer p.mu.Unlock()
	if answered := t.Answered(); answered != p.answered {
		// The probe may be waiting behind queries, for a bucket that is only busy.
		p.askedAt, p.answered = t.Runtime.Elapsed(), answered
	}
	switch {
	case p.awaits == nil || t.Runtime.Elapsed()-p.askedAt <= hangsAfter:
		return p.failure, p.outage
	case errors.Is(p.awaits, ErrHangs):
		return ErrHangs, p.outage
	}
	return p.failure, p.awaits
}

// Unreachable returns why the last Probe failed, ErrHangs if one is overdue, or nil.
func (t *Tier) Unreachable() error {
	failure, _ := t.probed()
	return failure
}

// Failure returns why cold data cannot be read, whether all of the bucket is Unreachable or a part of it, or nil.
func (t *Tier) Failure() error { return cmp.Or(t.probed()) }

// Answered returns a count that grows while the bucket answers the reads of queries.
func (t *Tier) Answered() int64 { return t.answered.Load() }

// Hangs reports whether a read would only wait for its timeout.
func (t *Tier) Hangs() bool { return errors.Is(t.Unreachable(), ErrHangs) }
