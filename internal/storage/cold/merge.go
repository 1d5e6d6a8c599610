package cold

import (
	"errors"
	"io"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

// merge joins the segments of the oldest complete window, at the lowest level that has one.
func (k *Keeper) merge() (bool, error) {
	inputs := k.mergeable()
	if inputs == nil {
		return false, nil
	}
	merged := segment{From: inputs[0].From, To: inputs[len(inputs)-1].To}
	for _, s := range inputs {
		merged.Points, merged.Rows = merged.Points+s.Points, merged.Rows+s.Rows
	}
	return k.withUploadTurn(func() (bool, error) {
		err := k.addSegment(merged, func(s *segment) (err error) {
			s.SummaryBytes, err = uploadMerged[point.Summaries](k, *s, inputs)
			if err == nil && inputs[0].RawBytes > 0 {
				s.RawBytes, err = uploadMerged[point.Series](k, *s, inputs)
			}
			return err
		})
		if errors.Is(err, ErrDamaged) && !errors.Is(err, errOvertaken) {
			for _, s := range inputs {
				k.noteDamage(s, k.tier.verify(s))
			}
		}
		return true, err
	})
}

// noteDamage keeps a damaged segment out of merges, so that it does not hold up the sound ones.
func (k *Keeper) noteDamage(s segment, err error) {
	if errors.Is(err, ErrDamaged) {
		k.damaged[s.Name] = true
	}
}

// mergeable returns two or more neighbouring segments that lie in one window, or nil. A window that is still
// filling, or has begun to expire, is left alone, so each row is rewritten once a level.
func (k *Keeper) mergeable() []segment {
	segments := k.catalog.state.Segments
	for _, width := range k.ages.widths[1:] {
		for first := range segments {
			start := point.AlignDown(segments[first].From, width)
			if start < k.catalog.RetainedFrom() || start+width > k.catalog.Below() {
				continue
			}
			end, limit := first, min(len(segments), first+2*fanIn)
			for end < limit && segments[end].To <= start+width && !k.damaged[segments[end].Name] {
				end++
			}
			if end-first >= 2 {
				return segments[first:end]
			}
		}
	}
	return nil
}

func uploadMerged[T block.Piece](k *Keeper, merged segment, inputs []segment) (size int64, err error) {
	readers := make([]*block.Reader[T], len(inputs))
	for i, s := range inputs {
		r, err := openFile[T](k.tier.bucket, s, k.tier.pages)
		if err != nil {
			return 0, err
		}
		readers[i] = r.WithReadAhead(k.tier.readAhead(scanBytes / len(inputs)))
	}
	info, err := upload[T](k, merged, func(out io.Writer) (block.Info, error) {
		return block.Compact(out, readers)
	})
	return info.Size, blameBucket(err)
}
