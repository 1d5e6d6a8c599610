package objstore

import (
	"cmp"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// readBackCacheBytes holds one path through the index.
const readBackCacheBytes = 1 << 20

// readBack decodes a segment's file of Ts straight from the bucket, for the meters in keys. After limit
// points it stops at a new meter, and returns its id. The values of the skipped fields are only held against their pages' checksums.
func readBack[T block.Piece](l *Labour, s catalog.Segment, keys point.KeyRange, limit int64, skip point.FieldSet) (points int64, stop string, err error) {
	home, err := l.homeOf(s, FileOf[T](s), keys.Start == "" && limit == math.MaxInt64)
	if err != nil {
		return 0, "", err
	}
	r, err := OpenFile[T](home, s, block.NewCache(readBackCacheBytes))
	if err == nil && keys.Start == "" {
		err = BlameBucket(r.CheckTotals())
	}
	if err != nil {
		return 0, "", err
	}
	cursor := r.WithReadAhead(l.ReadAhead(ScanBytes / 2)).Scan(point.Selector{Keys: keys, From: s.From, To: s.To, Skip: skip})
	defer cursor.Close()
	for last := []byte(nil); ; {
		piece, err := cursor.Next()
		if piece == nil {
			return points, "", BlameBucket(err)
		}
		l.Job.Yield()
		meter, count := weigh(piece)
		if points >= limit && string(meter) != string(last) {
			return points, string(meter), nil
		}
		points, last = points+count, append(last[:0], meter...)
	}
}

// homeOf returns the bucket from which to read back a file of a segment, or all of it.
func (l *Labour) homeOf(s catalog.Segment, f File, whole bool) (bucket.Bucket, error) {
	if whole {
		return prefetch(l.ReaderOf(s), f)
	}
	return l.ReaderOf(s), nil
}

// readBackSummaries is readBack for a segment's summaries in either format.
func (l *Labour) readBackSummaries(s catalog.Segment, check summary.Check) (points int64, stop string, _ error) {
	if s.LabelVersion > 0 {
		return 0, "", l.checkLabels(s)
	}
	if !s.Tiled {
		return readBack[point.Summaries](l, s, point.KeyRange{Start: check.Start}, check.Points, 0)
	}
	home, err := l.homeOf(s, FileOf[point.Summaries](s), check.Start == "" && check.Points == math.MaxInt64)
	if err != nil {
		return 0, "", err
	}
	f, err := OpenTiled(home, s, summary.NewCache(readBackCacheBytes))
	if err == nil {
		check.Pause = l.Job.Yield
		points, stop, err = f.Check(check, summary.OnDemand(l.ReadAhead(ScanBytes)))
	}
	if err == nil && s.HistoryBytes > 0 {
		var changes *trail.File
		if changes, err = OpenHistory(home, s); err == nil {
			err = changes.Check(point.KeyRange{Start: check.Start, End: stop}, l.Job.Yield)
		}
	}
	return points, stop, BlameBucket(err)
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

// Count reads back some meters of all the segment's files, as readBack does, and checks that they agree. It is for summaries that
// have been decoded since they were coded, and so makes a shallow check of tiled ones, which costs a fifth as much.
func (l *Labour) Count(s catalog.Segment, start string, limit int64) (points int64, stop string, err error) {
	return l.count(s, summary.Check{Start: start, Points: limit, Shallow: true}, 0)
}

func (l *Labour) count(s catalog.Segment, check summary.Check, skipRaw point.FieldSet) (points int64, stop string, err error) {
	points, stop, err = l.readBackSummaries(s, check)
	if err != nil || s.RawBytes == 0 {
		return points, stop, err
	}
	raw, _, err := readBack[point.Series](l, s, point.KeyRange{Start: check.Start, End: stop}, math.MaxInt64, skipRaw)
	return points, stop, cmp.Or(err, SamePoints(s, raw, points))
}

// SamePoints returns an ErrDamaged unless a segment gave as many points as it should.
func SamePoints(s catalog.Segment, found, want int64) error {
	if found != want {
		return fmt.Errorf("%w: reading back %s gave %d points, and should give %d", ErrDamaged, s.Name, found, want)
	}
	return nil
}

// Verify reads back and decodes a whole segment.
func (l *Labour) Verify(s catalog.Segment) error {
	points, _, err := l.count(s, summary.Check{Points: math.MaxInt64}, 0)
	return cmp.Or(err, SamePoints(s, points, s.Points))
}

// VerifyPages is Verify for a segment whose bytes were copied from one that had been verified. It holds every page against its checksum
// and counts the points, but decodes no values.
func (l *Labour) VerifyPages(s catalog.Segment) error {
	points, _, err := l.count(s, summary.Check{Points: math.MaxInt64, Shallow: true}, point.AllFields)
	return cmp.Or(err, SamePoints(s, points, s.Points))
}

// VerifyCopy decodes every point of a block in the bucket, and holds its bytes against the hash in its name, as a download does.
func (l *Labour) VerifyCopy(copied catalog.Copy) error {
	err := l.ScanCopy(copied, 0, func(*point.Series) error { return nil })
	if err != nil || copied.Name == "" { // The tail of a backup has no name.
		return err
	}
	return l.VerifyHash(copied)
}

// VerifyHash checks that a copy has the very bytes of the file that it is named after. It decodes nothing.
func (l *Labour) VerifyHash(copied catalog.Copy) error {
	hash := xxhash.New()
	if err := FileOfCopy(copied).CopyTo(hash, labourReader{l.Bucket, l}); err != nil {
		return err
	}
	if !disk.Matches(copied.Name, hash) {
		return fmt.Errorf("%w: %s does not match the hash in its name", ErrDamaged, copied.Object)
	}
	return nil
}

// HistoryOfCopy visits the changes that the copy of an annex has.
func (l *Labour) HistoryOfCopy(copied catalog.Copy, visit func(*trail.Change) error) error {
	changes, err := FileOfCopy(copied).openHistory(l.ReaderOf(catalog.Segment{Source: copied.Source}), copied.HistoryBytes)
	if err != nil {
		return err
	}
	return BlameBucket(changes.Scan(point.Selector{}).Each(visit))
}

// ScanCopy visits the points of a copy, in order of meter. Each piece has so many fields or, given 0, all the columns of the file.
func (l *Labour) ScanCopy(copied catalog.Copy, fields int, visit func(*point.Series) error) error {
	f := FileOfCopy(copied)
	r, err := block.Open[point.Series](stripeReader{l.ReaderOf(catalog.Segment{Source: copied.Source}), f}, f.Size-copied.HistoryBytes, f.Name, block.NewCache(readBackCacheBytes))
	if err == nil {
		err = r.CheckTotals()
	}
	if err != nil {
		return BlameBucket(err)
	}
	cursor := r.WithReadAhead(l.ReadAhead(ScanBytes / 2)).Scan(point.Selector{From: math.MinInt64, To: math.MaxInt64, Fields: fields})
	defer cursor.Close()
	for {
		series, err := cursor.Next()
		if series == nil {
			return BlameBucket(err)
		}
		if err := visit(series); err != nil {
			return err
		}
		l.Job.Yield()
	}
}
