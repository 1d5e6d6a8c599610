package bulkimport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const (
	// A body has up to mostBodyBytes, which passes nginx's default limit. It may have leastBodyBytes however slow the link is.
	leastBodyBytes, mostBodyBytes = 16 << 10, 960 << 10
	// In between it should take about bodyTime, and grows by at most bodyGrowth at a time.
	bodyTime, bodyGrowth = 4 * time.Second, 4
	// A hot point counts for hotWeight of a Sender's BatchPoints.
	hotWeight = 16
	// A full request still takes the rest of its last bucket, up to tailBytes and tailPoints.
	tailBytes, tailPoints = 1 << 20, 1 << 20
)

var errBodyTooLarge = errors.New("the request is too large for a proxy")

// bodySize follows what the link and the proxies to the cluster let through. The zero bodySize is ready, and safe for concurrent use.
type bodySize struct {
	mu sync.Mutex
	// timely is the size that would take bodyTime. refused is the least that has got a 413, or 0.
	timely, refused int
}

// limits returns the size at which a body is full, and that at which it ends even within a bucket.
func (b *bodySize) limits() (full, most int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if full = max(b.timely, leastBodyBytes); b.refused == 0 {
		return full, full + tailBytes
	}
	return min(full, b.refused/2), b.refused * 3 / 4
}

// note takes the time in which a body was answered.
func (b *bodySize) note(size int, took time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	timely := min(mostBodyBytes, int(float64(size)*min(bodyGrowth, float64(bodyTime)/float64(took+1))))
	if took > bodyTime || timely > b.timely {
		b.timely = timely
	}
}

func (b *bodySize) refuse(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.refused == 0 || size < b.refused {
		b.refused = size
	}
}

// sliceTry is one attempt at staging a slice. Its requests end between buckets. Hot points are stored as they come, and a part of a
// bucket that went cold by itself would conflict with the rest.
type sliceTry struct {
	*Sender
	piece          client.Piece
	outcome        Result
	points, staged int64
	// rows counts those that this attempt has taken, and answered those before the next request.
	rows, answered int
	accepted       acceptedRows
	// splitBucket is set once a request has had to end within a bucket.
	splitBucket bool

	// The next request has so many strips in its body, and its points weigh so much.
	body           []byte
	strips, weight int
	tail           strip.Tail
	// These are the limits with which the body began.
	full, most int

	codec   strip.Codec
	decoded block.Columns
}

func (t *sliceTry) stage(ctx context.Context, s *slice) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	clash := func(meter []byte, time int64) {
		t.outcome.refuse(strip.RefusalAt(meter, []int64{time}, point.Conflict, strip.Clash))
	}
	add := func(next *strip.Strip) error { return t.add(ctx, next) }
	for _, earlier := range slices.Backward(s.accepted) {
		add, t.points = earlier.leftOutOf(add), t.points+earlier.count()
	}
	t.outcome.Accepted = t.points
	t.sent.Add(t.points)
	defer func() {
		if len(t.accepted) > 0 {
			s.accepted = append(s.accepted, t.accepted)
		}
	}()
	err := strip.MergeStrips(s.parts, s.keys, clash, add)
	if err != nil || len(t.body) == 0 {
		return err
	}
	return t.flush(ctx)
}

func (t *sliceTry) add(ctx context.Context, next *strip.Strip) (err error) {
	switch size := len(t.body) + len(next.Chunk); {
	case t.strips == 0 || size <= t.full && t.weight < t.BatchPoints:
	case !t.tail.Has(next.Meter, next.First) || size > t.most || t.weight > t.BatchPoints+tailPoints:
		t.splitBucket = t.splitBucket || t.tail.Has(next.Meter, next.First)
		err = t.flush(ctx)
	case next.Last > t.tail.Last:
		if err := t.codec.Decode(next, &t.decoded); err != nil {
			return err
		}
		_, cut := strip.Between(t.decoded.Times, next.First, t.tail.Last+1)
		halves := t.codec.Append(t.codec.Append(nil, &t.decoded, 0, cut), &t.decoded, cut, len(t.decoded.Times))
		return strip.Each(halves, func(half *strip.Strip) error { return t.add(ctx, half) })
	}
	if err == nil {
		t.take(next)
	}
	return err
}

func (t *sliceTry) take(next *strip.Strip) {
	if t.strips++; t.strips == 1 {
		t.full, t.most = t.size.limits()
	}
	points := next.Points()
	t.body, t.weight = next.Append(t.body), t.weight+points
	t.tail.Set(next.Meter, next.Last, int64(t.Settings.ColdBucket))
	t.points, t.rows = t.points+int64(points), t.rows+points
	t.sent.Add(int64(points))
	if next.Last >= t.hotFrom {
		t.weight += (hotWeight - 1) * points
	}
}

func (t *sliceTry) flush(ctx context.Context) error {
	began := time.Now()
	answer, err := t.API.StageStrips(ctx, t.piece, t.body)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusRequestEntityTooLarge {
		if t.size.refuse(len(t.body)); t.strips > 1 {
			return errBodyTooLarge
		}
		return fmt.Errorf("%w: a request of %d bytes cannot be made smaller, so raise the proxy's limit on bodies", err, len(t.body))
	}
	t.size.note(len(t.body), time.Since(began))
	t.outcome.take(answer.Accepted, answer.Refused)
	for _, run := range answer.AcceptedRows {
		t.accepted = append(t.accepted, [2]int{t.answered + run[0], t.answered + run[1]})
	}
	t.answered = t.rows
	// The transport may still be reading the body of an attempt that failed.
	t.staged, t.body, t.strips, t.weight = t.staged+answer.Staged, make([]byte, 0, cap(t.body)), 0, 0
	return err
}
