package cold

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

const (
	// scrubPoints is about how many points, raw or summarized, one step of the scrub reads back.
	scrubPoints = 20 << 20
	// readBackCacheBytes holds one path through the index.
	readBackCacheBytes = 1 << 20
	// Damaged segments are read again after recheckPause, or after recheckRest times as long as that took.
	recheckPause, recheckRest = 20 * time.Second, 10
)

// readBack decodes a segment's file of Ts straight from the bucket, for the meters in keys. After limit
// points it stops at a new meter, and returns its id.
func readBack[T block.Piece](l *labour, s segment, keys point.KeyRange, limit int64) (points int64, stop string, err error) {
	r, err := openFile[T](l.readerOf(s), s, block.NewCache(readBackCacheBytes))
	if err == nil && keys.Start == "" {
		err = blameBucket(r.CheckTotals())
	}
	if err != nil {
		return 0, "", err
	}
	cursor := r.WithReadAhead(l.readAhead(scanBytes / 2)).Scan(point.Selector{Keys: keys, From: s.From, To: s.To})
	defer cursor.Close()
	for last := []byte(nil); ; {
		piece, err := cursor.Next()
		if piece == nil {
			return points, "", blameBucket(err)
		}
		l.job.Yield()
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

// count reads back some meters of all the segment's files, as readBack does, and checks that they agree.
func (l *labour) count(s segment, start string, limit int64) (points int64, stop string, err error) {
	points, stop, err = readBack[point.Summaries](l, s, point.KeyRange{Start: start}, limit)
	if err != nil || s.RawBytes == 0 {
		return points, stop, err
	}
	raw, _, err := readBack[point.Series](l, s, point.KeyRange{Start: start, End: stop}, math.MaxInt64)
	return points, stop, cmp.Or(err, samePoints(s, raw, points))
}

func samePoints(s segment, found, want int64) error {
	if found != want {
		return fmt.Errorf("%w: reading back %s gave %d points, and should give %d", ErrDamaged, s.Name, found, want)
	}
	return nil
}

// verify reads back a whole segment.
func (l *labour) verify(s segment) error {
	points, _, err := l.count(s, "", math.MaxInt64)
	return cmp.Or(err, samePoints(s, points, s.Points))
}

// verifyCopy decodes every point of a block in the bucket, and holds its bytes against the hash in its name, as a download does.
func (l *labour) verifyCopy(copied catalog.Copy) error {
	err := l.scanCopy(copied, func(*point.Series) error { return nil })
	if err != nil || copied.Name == "" { // The tail of a backup has no name.
		return err
	}
	hash := xxhash.New()
	if err := fileOfCopy(copied).copyTo(hash, labourReader{l.bucket, l}); err != nil {
		return err
	}
	if !disk.Matches(copied.Name, hash) {
		return fmt.Errorf("%w: %s does not match the hash in its name", ErrDamaged, copied.Object)
	}
	return nil
}

func (l *labour) scanCopy(copied catalog.Copy, visit func(*point.Series) error) error {
	f := fileOfCopy(copied)
	r, err := block.Open[point.Series](stripeReader{labourReader{l.bucket, l}, f}, f.size, f.name, block.NewCache(readBackCacheBytes))
	if err == nil {
		err = r.CheckTotals()
	}
	if err != nil {
		return blameBucket(err)
	}
	cursor := r.WithReadAhead(l.readAhead(scanBytes / 2)).Scan(point.Selector{From: math.MinInt64, To: math.MaxInt64})
	defer cursor.Close()
	for {
		series, err := cursor.Next()
		if series == nil {
			return blameBucket(err)
		}
		if err := visit(series); err != nil {
			return err
		}
		l.job.Yield()
	}
}

// verify reads back a segment that is in doubt.
func (k *Keeper) verify(s segment) error {
	return k.labour(k.ages.sweep, func(l *labour) error { return l.verify(s) })
}

// blame marks those of an upload's inputs that are the cause of its failure.
func (k *Keeper) blame(failure error, inputs ...segment) error {
	if errors.Is(failure, ErrDamaged) && !errors.Is(failure, catalog.ErrOvertaken) {
		for _, s := range inputs {
			failure = errors.Join(failure, k.noteHealth(s, k.verify(s)))
		}
	}
	return failure
}

// noteHealth records in the catalog what reading a segment back has shown, so that every later leader knows it.
func (k *Keeper) noteHealth(s segment, outcome error) error {
	switch {
	case !k.editor.Catalog().InBucket(s.Name):
	case !s.Damaged && errors.Is(outcome, ErrDamaged):
		return k.edit(catalog.Edit{Kind: catalog.Damaged, Inputs: []string{s.Name}})
	case s.Damaged && outcome == nil:
		return k.edit(catalog.Edit{Kind: catalog.Sound, Inputs: []string{s.Name}})
	}
	return nil
}

// recheck reads the damaged segments back now and then, since an operator may have restored them.
func (k *Keeper) recheck() (_ bool, err error) {
	if now := k.tier.rt.Elapsed(); now >= k.recheckDue && k.catalog.Usage().Damaged > 0 {
		for _, s := range k.catalog.Segments {
			if s.Damaged {
				outcome := k.verify(s)
				err = errors.Join(err, outcome, k.noteHealth(s, outcome))
			}
		}
		end := k.tier.rt.Elapsed()
		k.recheckDue = end + min(k.ages.sweep, max(recheckPause, recheckRest*(end-now)))
	}
	return false, err
}

type scrubPosition struct {
	segment string
	meter   string
	due     time.Duration
}

// scrubSome reads back a little of the tier, at the pace that covers all of it in ages.scrub. Each Keeper starts
// at a random segment, so that changes of leader do not favour the oldest.
func (k *Keeper) scrubSome() (bool, error) {
	at, segments, now := &k.scrub, k.catalog.Segments, k.tier.rt.Elapsed()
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
	var points int64
	var stop string
	err := k.labour(k.ages.sweep, func(l *labour) (err error) {
		points, stop, err = l.count(segments[i], at.meter, scrubPoints)
		return err
	})
	switch {
	case !k.editor.Catalog().InBucket(at.segment):
		return false, nil
	case errors.Is(err, ErrDamaged):
		err = errors.Join(err, k.noteHealth(segments[i], err))
	case err != nil:
		return false, err
	}
	if at.meter = stop; stop == "" {
		at.segment = segments[(i+1)%len(segments)].Name
	}
	at.due = now + time.Duration(float64(k.ages.scrub)*float64(points)/float64(max(1, k.catalog.Usage().Points)))
	return false, err
}
