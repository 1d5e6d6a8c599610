package backup

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// copySegment sees that the target has a sound copy of a segment, or notes that the segment is lost.
func (b *Job) copySegment(s, copied catalog.Segment) (err error) {
	var there, sound, lost bool
	b.locked(func() { there, sound, lost = b.held.Lacks(copied) == nil, b.sound[copied.Name], b.lost[copied.Name] })
	proceed, done := b.counting(s.SummaryBytes + s.RawBytes)
	if (!there || !sound) && !lost {
		err = b.labour(func(l *objstore.Labour) error {
			if there && l.VerifyPages(copied) == nil {
				return nil
			}
			if s.Source != "" && s.Damaged { // The bucket that the cluster was restored from could not give it, and may no longer exist.
				lost = true
				return nil
			}
			if there && !failsAgain(l, copied) { // The copy may be sound after all, so only a sound original may replace it.
				if err := l.In(b.Own).Verify(s); err != nil {
					return err
				}
			}
			if err := l.CopySegment(readTwice{b.Own.HomeOf(s)}, s, copied, proceed); err != nil {
				return err
			}
			return l.VerifyPages(copied)
		})
	}
	if errors.Is(err, objstore.ErrDamaged) && b.isLost(s, copied) {
		lost, err = true, nil
	}
	if err != nil {
		return err
	}
	b.locked(func() {
		if b.lost[copied.Name] = lost; !lost {
			b.held.Bytes[copied.Name], b.sound[copied.Name] = s.SummaryBytes+s.RawBytes, true
		}
	})
	done()
	return nil
}

// readTwice is a bucket whose reads fail unless they give the same bytes twice. Every attempt at a backup uploads a segment under the same
// name, so an upload of garbled bytes that arrived late would overwrite a copy that has been read back.
type readTwice struct{ bucket.Bucket }

func (b readTwice) ReadAt(name string, p []byte, offset int64) error {
	if err := b.Bucket.ReadAt(name, p, offset); err != nil {
		return err
	}
	first := xxhash.Sum64(p)
	if err := b.Bucket.ReadAt(name, p, offset); err != nil || xxhash.Sum64(p) == first {
		return err
	}
	return fmt.Errorf("two reads of %s gave different bytes", name)
}

// isLost reports whether the cluster itself cannot read a live segment, and if so marks it as damaged in the catalog. A segment is not
// lost if it was merged away meanwhile, or if another bucket has taken the place of the cluster's.
func (b *Job) isLost(s, copied catalog.Segment) bool {
	// The right bucket may come back at any moment, so its mark must be there both before and after the read that fails.
	isOwn := func() bool { return objstore.Recognize(b.Own.Bucket, b.clusterID, b.Group.BucketNonce()) == nil }
	if !isOwn() {
		return false
	}
	outcome := b.Own.Labour(b.Scheduler, overdueAfter, func(l *objstore.Labour) error {
		// Bytes may also be garbled on their way, but the copy and a second read would then differ.
		second, err := digestOf(l.ReaderOf(s), s)
		if err != nil {
			return err
		}
		if first, _ := digestOf(l.In(b.to.Store).ReaderOf(copied), copied); first != second {
			return nil
		}
		return l.Verify(s)
	})
	if !errors.Is(outcome, objstore.ErrDamaged) || !isOwn() {
		return false
	}
	_, err := b.Editor.Propose(catalog.Edit{Kind: catalog.Damaged, Inputs: []string{s.Name}})
	return err == nil && b.Editor.Catalog().InBucket(s.Name)
}

// failsAgain reports whether a segment gives the same bytes twice, and still does not read back.
func failsAgain(l *objstore.Labour, s catalog.Segment) bool {
	first, err := digestOf(l.ReaderOf(s), s)
	second, failure := digestOf(l.ReaderOf(s), s)
	return cmp.Or(err, failure) == nil && first == second && errors.Is(l.Verify(s), objstore.ErrDamaged)
}

func digestOf(home bucket.Bucket, s catalog.Segment) (uint64, error) {
	hash := xxhash.New()
	err := cmp.Or(objstore.FileOf[point.Summaries](s).CopyTo(hash, home), objstore.FileOf[point.Series](s).CopyTo(hash, home))
	return hash.Sum64(), err
}
