package cold

import (
	"cmp"
	"io"
	"math"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// minMergeRows is how many summaries a segment of a merge holds at least, unless it is the last: about 600 MB.
const minMergeRows = 1 << 26

// merge adds one segment to the window that is being merged. Each is about as large as one of the windows that
// it joins, so a failure or a new leader loses no more work than that, and handovers go on in between.
func (k *Keeper) merge() (bool, error) {
	merged, sources := k.nextMerge()
	replaced := sources
	if k.remake.stands(k.catalog) {
		merged, sources, replaced = k.remake.next(k.catalog), k.remake.sources, k.remake.window
	}
	mustPurge := func(s segment) bool { return catalog.MustPurge(k.catalog, s) }
	if i := slices.IndexFunc(replaced, mustPurge); i >= 0 && !k.remake.stands(k.catalog) {
		return k.withUploadTurn(func() (bool, error) { return true, k.purgeSegment(replaced[i]) })
	}
	merged.Erased = k.catalog.ErasedOfJoined(replaced)
	inputs, _ := holding(sources, merged.Start)
	rewrite := len(inputs) == 1 && !k.remake.stands(k.catalog)
	if inputs == nil || rewrite && k.tier.Runtime.Elapsed() < k.rewriteDue {
		return false, nil
	}
	rows := max(k.tier.minMergeRows, catalog.UsageOf(sources).Rows/int64(len(inputs)))
	return k.withUploadTurn(func() (bool, error) {
		if rewrite {
			defer k.restAfterRewrite(k.tier.Runtime.Elapsed())
		}
		edit := catalog.Edit{Kind: catalog.Join, Inputs: catalog.Names(replaced), Segment: &merged}
		err := k.addSegment(&edit, func(l *objstore.Labour, s *segment) error {
			// Imports and purges leave ranges of ids in which no source has a row. The segment then goes on into the next.
			for next := s.Start; ; next = s.End {
				inputs, s.End = holding(sources, next)
				if err := k.uploadMerged(l, s, inputs, rows); err != nil || s.Rows > 0 || s.End == "" {
					return err
				}
			}
		})
		return true, k.blame(k.dropBadRemake(err), inputs...)
	})
}

// holding returns the segments whose ids include one, and the first id at which any of them ends.
func holding(segments []segment, id string) (found []segment, end string) {
	for _, s := range segments {
		if s.Keys().Contains([]byte(id)) {
			found = append(found, s)
			if s.End != "" && (end == "" || s.End < end) {
				end = s.End
			}
		}
	}
	return found, end
}

// nextMerge returns where the next merged segment begins, and all the segments that its window will replace.
func (k *Keeper) nextMerge() (next segment, sources []segment) {
	state := k.catalog
	if n := len(state.Merging); n > 0 {
		last := state.Merging[n-1]
		sources = state.SegmentsWithin(last)
		if catalog.UsageOf(sources).Damaged == 0 {
			return segment{From: last.From, To: last.To, Start: last.End}, sources
		}
	}
	if sources = k.mergeable(); sources == nil {
		sources = rewritable(state)
	}
	if sources == nil {
		return segment{}, nil
	}
	return segment{From: sources[0].From, To: sources[len(sources)-1].To}, sources
}

// mergeable returns the segments of two or more neighbouring windows that lie within one width, the oldest at the
// lowest level, or nil. A width that is still filling, or has begun to expire, is left alone, so each row is
// rewritten once a level. An import may still be filling one that it changed within the grace period.
func (k *Keeper) mergeable() []segment {
	windows := windowsOf(k.catalog.Segments)
	for _, width := range k.ages.widths[1:] {
		for first := range windows {
			start := point.AlignDown(windows[first][0].From, width)
			if start < k.catalog.RetainedFrom || start+width > k.catalog.Below {
				continue
			}
			end, limit := first, min(len(windows), first+2*fanIn)
			for end < limit && windows[end][0].To <= start+width && catalog.UsageOf(windows[end]).Damaged == 0 {
				end++
			}
			if end-first >= 2 && k.catalog.LastRewrite(start, start+width).Imported+int64(k.ages.grace) <= k.group.Time() {
				return slices.Concat(windows[first:end]...)
			}
		}
	}
	return nil
}

// windowsOf cuts a list of segments wherever their time changes.
func windowsOf(segments []segment) (windows [][]segment) {
	first := 0
	for i := range segments {
		if i+1 == len(segments) || segments[i+1].From != segments[i].From {
			windows, first = append(windows, segments[first:i+1]), i+1
		}
	}
	return windows
}

// uploadMerged fills s from the inputs, and ends it early at the first meter after so many summaries.
func (k *Keeper) uploadMerged(l *objstore.Labour, s *segment, inputs []segment, rows int64) error {
	join := k.joinTiled
	if slices.ContainsFunc(inputs, untiled) {
		join = k.joinAny
	}
	err := k.uploadSummaries(l, s, func(w *summary.Writer) error {
		rest, err := join(l, w, inputs, s.Keys(), rows)
		s.End = cmp.Or(rest, s.End)
		return err
	})
	if err == nil && inputs[0].RawBytes > 0 {
		err = k.joinRaw(l, s, inputs)
	}
	return objstore.BlameBucket(err)
}

// joinTiled adds a range of the inputs' meters to w. After so many rows it stops at a new meter, and returns its id.
func (k *Keeper) joinTiled(l *objstore.Labour, w *summary.Writer, inputs []segment, keys point.KeyRange, rows int64) (rest string, _ error) {
	return w.Join(k.sourcesOf(l, inputs), keys, rows, summary.OnDemand(l.ReadAhead(2*objstore.ScanBytes)), l.Job.Yield)
}

func (k *Keeper) sourcesOf(l *objstore.Labour, segments []segment) []summary.Source {
	sources := make([]summary.Source, len(segments))
	for i, s := range segments {
		sources[i] = func() (*summary.File, error) { return objstore.OpenTiled(l.ReaderOf(s), s, summary.NewCache(0)) }
	}
	return sources
}

func (k *Keeper) joinRaw(l *objstore.Labour, merged *segment, inputs []segment) error {
	readers := make([]*block.Reader[point.Series], len(inputs))
	for i, s := range inputs {
		r, err := objstore.OpenFile[point.Series](l.ReaderOf(s), s, k.tier.pages)
		if err != nil {
			return err
		}
		readers[i] = r.WithReadAhead(l.ReadAhead(objstore.ScanBytes / len(inputs)))
	}
	return k.uploadRaw(l, merged, func(out io.Writer) (block.Info, error) {
		info, _, err := block.Compact(out, readers, merged.Keys(), math.MaxInt64)
		return info, err
	})
}
