package objstore

import (
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
)

// OpenLabels reads the index of the file of labels that a segment stands for.
func OpenLabels(b bucket.Bucket, s catalog.Segment) (*labels.File, error) {
	f := FileOf[point.Summaries](s)
	opened, err := labels.Open(f.ReaderIn(b), f.Size, f.Name)
	return opened, BlameBucket(err)
}

// checkLabels reads back a whole file of labels.
func (l *Labour) checkLabels(s catalog.Segment) error {
	f, err := OpenLabels(l.ReaderOf(s), s)
	if err != nil {
		return err
	}
	return BlameBucket(f.Check(l.ReadAhead(0).Run))
}
