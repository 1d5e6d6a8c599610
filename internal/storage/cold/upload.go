package cold

import (
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// handOver makes the oldest closed and aged width of hot time cold.
func (k *Keeper) handOver() (bool, error) {
	if k.ripe(k.settings.HotRetention, k.group.AwaitedFrom()) <= k.catalog.Below() {
		return false, nil
	}
	return k.withUploadTurn(func() (bool, error) {
		hot, err := k.group.Snapshot()
		if err != nil {
			return false, err
		}
		defer hot.Release()
		k.catalog = hot.Catalog
		below, bound, width := k.catalog.Below(), k.ripe(k.settings.HotRetention, hot.Floor), k.ages.widths[0]
		bound = min(bound, point.AlignDown(k.group.AwaitedFrom(), width))
		switch {
		case bound <= below:
			return false, nil
		case hot.Oldest >= bound:
			return true, k.commit(op{Below: bound})
		}
		start := point.AlignDown(max(hot.Oldest, below), width)
		return true, k.addSegment(segment{From: max(start, below), To: start + width}, func(s *segment) error {
			if err := k.uploadHot(s, hot); err != nil || s.Points == 0 {
				return err
			}
			return k.tier.verify(*s)
		})
	})
}

func (k *Keeper) uploadHot(s *segment, hot Snapshot) error {
	sel, fields := point.Selector{From: s.From, To: s.To}, len(k.settings.Fields)
	points := &countedPoints{Cursor: hot.Scan(sel)}
	summaries := block.Summarize(points, int64(k.settings.ColdBucket))
	info, err := upload[point.Summaries](k, *s, writeAll(summaries, fields))
	s.Points, s.Rows, s.SummaryBytes = points.count, info.Rows, info.Size
	if err == nil && k.settings.KeepRaw {
		info, err = upload[point.Series](k, *s, writeAll(hot.Scan(sel), fields))
		s.RawBytes = info.Size
	}
	return err
}

type countedPoints struct {
	point.Cursor[point.Series]
	count int64
}

func (c *countedPoints) Next() (*point.Series, error) {
	piece, err := c.Cursor.Next()
	if piece != nil {
		c.count += int64(len(piece.Times))
	}
	return piece, err
}

func writeAll[T block.Piece](cursor point.Cursor[T], fields int) func(io.Writer) (block.Info, error) {
	return func(out io.Writer) (block.Info, error) {
		w := block.NewWriter[T](out, fields)
		if err := w.AddAll(cursor); err != nil {
			return block.Info{}, err
		}
		return w.Close()
	}
}

// addSegment is the fenced protocol: commit an intent, let fill upload and verify the segment, and commit it if the
// intent still stands.
func (k *Keeper) addSegment(s segment, fill func(*segment) error) error {
	s.Name = segmentName(k.folder, k.catalog.state.Revision+1, k.writer, s.To)
	if err := k.claim(); err != nil {
		return err
	}
	if err := k.commit(op{Intent: s.Name}); err != nil {
		return err
	}
	k.uploading = s.Name
	defer func() { k.uploading = "" }()
	if err := k.intentStands(); err != nil {
		return err
	}
	// Once the intent has fallen, the new leader may have swept the upload away.
	if err := errors.Join(fill(&s), k.intentStands()); err != nil {
		return err
	}
	if s.Points == 0 {
		return k.propose(op{Below: s.To})
	}
	// Another bucket may have taken the place of the cluster's during the upload.
	if err := k.claim(); err != nil {
		return err
	}
	return k.propose(op{Below: s.To, Add: &s})
}

// intentStands renews k.catalog, and fails once the upload under way can no longer be committed.
func (k *Keeper) intentStands() error {
	k.catalog = k.group.Catalog()
	if !k.group.Leading() || k.catalog.state.Intent != k.uploading {
		return errOvertaken
	}
	return nil
}

// beforePut keeps the manifests coming through an upload of any length, and puts the first ahead of any data.
func (k *Keeper) beforePut() error {
	if err := k.intentStands(); err != nil {
		return err
	}
	_, err := k.publish()
	return err
}

// upload stores the file that write produces as the segment's file of Ts, unless it has no rows.
func upload[T block.Piece](k *Keeper, s segment, write func(io.Writer) (block.Info, error)) (block.Info, error) {
	out := &stripeWriter{bucket: k.tier.bucket, file: fileOf[T](s), proceed: k.beforePut}
	info, err := write(out)
	if err != nil || info.Rows == 0 {
		return info, err
	}
	return info, out.flush()
}
