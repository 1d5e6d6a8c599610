package cold

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const (
	// scrubPoints is about how many points, raw or summarized, one step of the scrub reads back.
	scrubPoints = 20 << 20
	// readBackCacheBytes holds one path through the index.
	readBackCacheBytes = 1 << 20
)

// readBack decodes a segment's file of Ts straight from the bucket, for the meters in keys. After limit
// points it stops at a new meter, and returns its id.
func readBack[T block.Piece](t *Tier, s segment, keys point.KeyRange, limit int64) (points int64, stop string, err error) {
	r, err := openFile[T](t.bucket, s, block.NewCache(readBackCacheBytes))
	if err != nil {
		return 0, "", err
	}
	cursor := r.WithReadAhead(t.readAhead(scanBytes / 2)).Scan(point.Selector{Keys: keys, From: s.From, To: s.To})
	defer cursor.Close()
	for last := []byte(nil); ; {
		piece, err := cursor.Next()
		if piece == nil {
			return points, "", blameBucket(err)
		}
		meter, count := weigh(piece)
		if points >= limit && string(meter) != string(last) {
			return points, string(meter), nil
		}
		points, last = points+count, append(last[:0], meter...)
	}
}

// weigh returns a piece's meter, and how many points it stands for.
func weigh(piece any) (meter []byte, points int64) {
	if raw, ok := piece.(*point.Series); ok {
		return raw.Meter, int64(len(raw.Times))
	}
	summaries := piece.(*point.Summaries)
	for _, count := range summaries.Counts {
		points += count
	}
	return summaries.Meter, points
}

// verifyFrom reads back some meters of all the segment's files, as readBack does, and checks that they agree.
func (t *Tier) verifyFrom(s segment, start string, limit int64) (points int64, stop string, err error) {
	points, stop, err = readBack[point.Summaries](t, s, point.KeyRange{Start: start}, limit)
	raw := points
	if err == nil && s.RawBytes > 0 {
		raw, _, err = readBack[point.Series](t, s, point.KeyRange{Start: start, End: stop}, math.MaxInt64)
	}
	if err == nil && (raw != points || start == "" && stop == "" && points != s.Points) {
		err = fmt.Errorf("%w: %s should hold %d points, but its files hold %d and %d", ErrDamaged, s.Name, s.Points, points, raw)
	}
	return points, stop, err
}

// verify reads back a whole segment.
func (t *Tier) verify(s segment) error {
	_, _, err := t.verifyFrom(s, "", math.MaxInt64)
	return err
}

type scrubPosition struct {
	segment string
	meter   string
	due     time.Duration
}

// scrubSome reads back a little of the tier, at the pace that covers all of it in ages.scrub. Each Keeper starts
// at a random segment, so that changes of leader do not favour the oldest.
func (k *Keeper) scrubSome() (bool, error) {
	at, segments, now := &k.scrub, k.catalog.state.Segments, k.tier.rt.Elapsed()
	if len(segments) == 0 || at.due == 0 {
		at.due = now + k.ages.sweep
	}
	if now < at.due {
		return false, nil
	}
	i := slices.IndexFunc(segments, func(s segment) bool { return s.Name == at.segment })
	if i < 0 {
		i = int(k.tier.rt.Rand() % uint64(len(segments)))
		at.segment, at.meter = segments[i].Name, ""
	}
	points, stop, err := k.tier.verifyFrom(segments[i], at.meter, scrubPoints)
	if !k.group.Catalog().names(at.segment) {
		return false, nil
	}
	k.noteDamage(segments[i], err)
	if at.meter = stop; stop == "" {
		at.segment = segments[(i+1)%len(segments)].Name
	}
	at.due = now + time.Duration(float64(k.ages.scrub)*float64(points)/float64(max(1, k.catalog.Usage().Points)))
	return false, err
}
