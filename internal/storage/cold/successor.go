package cold

import (
	"io"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// A restored group can leave no loan in a source that its key may only read. If the source's cluster runs again, it may merge a
// window that is still borrowed, and delete it. The group then cuts the window's time out of the merged one.

// successorsOf returns the wider window that has taken the place of a damaged, borrowed one in its source, or nil.
func (t *Tier) successorsOf(window []segment) ([]segment, error) {
	i := slices.IndexFunc(window, func(s segment) bool { return s.Damaged && s.Source != "" })
	if i < 0 {
		return nil, nil
	}
	lost := window[i]
	b, err := t.OpenOther(lost.Source)
	if err != nil {
		return nil, err
	}
	source := objstore.New(t.Runtime, b)
	held, err := source.InventoryOf(path.Dir(lost.Name))
	if err != nil {
		return nil, err
	}
	made, _ := objstore.ParseName(lost.Name)
	heads, _, err := source.Heads(held.Manifests, func(*catalog.Manifest) bool { return false })
	for _, h := range heads {
		wider := slices.DeleteFunc(slices.Clone(h.Segments), func(s segment) bool { return s.From > lost.From || s.To < lost.To })
		if h.Backup == nil && !h.Committed(made.Stamp) && !h.Forgot(made.Stamp) ||
			slices.ContainsFunc(wider, func(s segment) bool { return s.Name == lost.Name || s.Source != "" || held.Lacks(s) != nil }) {
			continue
		}
		for i := range wider {
			wider[i].Source = lost.Source
		}
		if len(wider) > 0 {
			return wider, nil
		}
	}
	return nil, err
}

// cutOut replaces a window by one segment with the rows that its successors have in its time.
func (k *Keeper) cutOut(r remake) error {
	cut := segment{From: r.window[0].From, To: r.window[0].To}
	return k.addSegment(catalog.Edit{Kind: catalog.Join, Inputs: catalog.Names(r.window), Segment: &cut}, func(l *objstore.Labour, s *segment) error {
		info, err := uploadCut[point.Summaries](k, l, *s, r.sources)
		s.Points, s.Rows, s.SummaryBytes = catalog.UsageOf(r.window).Points, info.Rows, info.Size
		if err == nil && r.window[0].RawBytes > 0 {
			info, err = uploadCut[point.Series](k, l, *s, r.sources)
			s.RawBytes = info.Size
		}
		if err == nil && info.Rows == 0 {
			err = objstore.SamePoints(*s, 0, s.Points)
		}
		if err != nil {
			return err
		}
		return l.Verify(*s)
	})
}

func uploadCut[T block.Piece](k *Keeper, l *objstore.Labour, cut segment, wider []segment) (block.Info, error) {
	info, err := upload[T](k, l, cut, func(out io.Writer) (block.Info, error) {
		w := block.NewWriter[T](out, len(k.settings.Fields))
		for _, s := range wider {
			r, err := objstore.OpenFile[T](l.ReaderOf(s), s, k.tier.pages)
			if err == nil {
				err = w.AddAll(r.WithReadAhead(l.ReadAhead(objstore.ScanBytes / 2)).Scan(point.Selector{From: cut.From, To: cut.To}))
			}
			if err != nil {
				return block.Info{}, err
			}
		}
		return w.Close()
	})
	return info, objstore.BlameBucket(err)
}
