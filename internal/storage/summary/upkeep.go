package summary

import (
	"fmt"
	"math"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

// everything selects all that a file has of some meters.
func everything(keys point.KeyRange) point.Selector {
	return point.Selector{Keys: keys, From: math.MinInt64, To: math.MaxInt64, Flows: true}
}

// eachChunk decodes the scan's chunks for visit. Once enough reports true, it stops at a new meter and returns its id.
func (s *chunkScan) eachChunk(enough func() bool, visit func(*record, *File, *table) error) (rest string, _ error) {
	c := codecs.Get().(*codec)
	defer codecs.Put(c)
	defer s.close()
	for last := []byte(nil); ; {
		r, l, err := s.next()
		if r == nil {
			return "", err
		}
		if string(r.meter) != string(last) && enough() {
			return string(r.meter), nil
		}
		last = append(last[:0], r.meter...)
		if s.sel.Skip = 0; s.shallow && r.use != besideBuckets {
			s.sel.Skip = ^s.sel.Skip
		}
		t, err := l.decode(c, r)
		if err == nil {
			err = visit(r, l.file, t)
		}
		if err != nil {
			return "", err
		}
	}
}

// canCopyFrom reports whether the chunks of a file are those that w would make.
func (w *Writer) canCopyFrom(f *File) bool { return f.Slab == w.footer.Slab && f.To-f.From >= f.Slab }

// Check says how much of a file to read back, and how closely.
type Check struct {
	// It begins at the meter Start. After Points it stops at a new meter. The totals are read with the first meter.
	Start  string
	Points int64
	// Shallow is for buckets whose figures have been decoded before. They are only held against their pages' checksums.
	Shallow bool
	// Pause is called after each chunk.
	Pause func()
}

// Check reads back all that the file has for some meters, and requires its levels to agree on their points. It returns how many
// those are, and the meter at which it stopped, or "".
func (f *File) Check(check Check, ahead ReadAhead) (points int64, rest string, err error) {
	sel := everything(point.KeyRange{Start: check.Start})
	s := newChunkScan([][]Source{{func() (*File, error) { return f, nil }}}, sel, ahead)
	if s.checking, s.shallow = true, check.Shallow; check.Start == "" {
		if err := f.checkTotals(&s.fetcher, check.Pause); err != nil {
			return 0, "", err
		}
	}
	var byUse [besideBuckets + 1]int64
	rest, err = s.eachChunk(func() bool { return points >= check.Points }, func(r *record, _ *File, t *table) error {
		byUse[r.use] += addUp(t.counts)
		points = byUse[plainly] + byUse[besideHours]
		check.Pause()
		return nil
	})
	if err == nil && byUse[besideHours] != byUse[besideBuckets] {
		err = f.damaged(f.size, fmt.Errorf("its hours have %d points, and their buckets %d", byUse[besideBuckets], byUse[besideHours]))
	}
	return points, rest, err
}

// checkTotals decodes every node, and requires the root to have all the file's points.
func (f *File) checkTotals(fetcher *fetcher, pause func()) error {
	sel := everything(point.KeyRange{})
	top := &list{view: &view{file: f, sel: &sel}, entries: f.root}
	var root, others []*load
	err := fetcher.descend([]*list{top}, &sel, func(l *list, _ *entry, p *pages) bool {
		if wanted, _ := l.slabs(p); l == top {
			root = fetcher.join(root, load{view: l.view, pages: wanted})
		} else {
			others = fetcher.join(others, load{view: l.view, pages: wanted})
		}
		return true
	})
	c, points := codecs.Get().(*codec), int64(0)
	defer codecs.Put(c)
	for _, loads := range [][]*load{others, root} {
		if points = 0; err == nil {
			err = fetcher.eachTable(loads, c, func(_ []byte, t *table) error {
				points += addUp(t.counts)
				pause()
				return nil
			})
		}
	}
	if err == nil && len(root) > 0 && points != f.Points {
		return f.damaged(f.size, fmt.Errorf("its totals have %d points, and it has %d", points, f.Points))
	}
	return err
}
