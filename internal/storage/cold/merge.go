package cold

import (
	"cmp"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
)

// minMergeRows is how many summaries a segment of a merge holds at least, unless it is the last: about 600 MB.
const minMergeRows = 1 << 26

// merger joins a group's windows into wider ones. It also makes a damaged window again from the segments that it once replaced.
type merger struct {
	keeper *Keeper

	// rewriteDue is when the next segment of an earlier release may be rewritten.
	rewriteDue time.Duration
	remake     remake
	search     search
	standIns   atomic.Pointer[[]standIn]
}

// merge adds one segment to the window that is being merged. Each is about as large as one of the windows that
// it joins, so a failure or a new leader loses no more work than that, and handovers go on in between.
func (m *merger) merge() (bool, error) {
	k := m.keeper
	merged, sources := m.nextMerge()
	replaced := sources
	if m.remake.stands(k.catalog) {
		merged, sources, replaced = m.remake.next(k.catalog), m.remake.sources, m.remake.window
	}
	inputs, _ := holding(sources, merged.Start)
	rewrite := len(inputs) == 1 && !m.remake.stands(k.catalog)
	if inputs == nil || rewrite && k.tier.Runtime.Elapsed() < m.rewriteDue {
		return false, nil
	}
	rows := max(k.tier.minMergeRows, catalog.UsageOf(sources).Rows/int64(len(inputs)))
	return k.withUploadTurn(func() (bool, error) {
		if rewrite {
			defer m.restAfterRewrite(k.tier.Runtime.Elapsed())
		}
		edit := catalog.Edit{Kind: catalog.Join, Inputs: catalog.Names(replaced), Segment: &merged}
		edit.Hidden = catalog.UsageOf(sources).Points - catalog.UsageOf(replaced).Points
		err := k.addSegment(&edit, func(l *objstore.Labour, s *segment) error {
			// Imports and deletes leave ranges of ids in which no source has a row. The segment then goes on into the next.
			for start, c := s.Start, k.catalog; ; s.Start = s.End {
				inputs, s.End = holding(sources, s.Start)
				if err := k.uploadUnerased(l, s, c, inputs, rows); err != nil || s.Rows > 0 {
					s.Start = start
					return err
				} else if s.End == "" {
					return errAllErased
				}
			}
		})
		if i := slices.IndexFunc(inputs, k.catalog.Unpurged); errors.Is(err, errAllErased) && i >= 0 && !m.remake.stands(k.catalog) {
			return true, k.purgeSegment(inputs[i])
		}
		return true, k.blame(m.dropBadRemake(err), inputs...)
	})
}

// errAllErased ends a join that has no row for its last segment. A purge of its inputs lets it begin again without those.
var errAllErased = errors.New("all the rows that are left to merge are erased")

// uploadUnerased fills s with the rows that the inputs have within its bounds, less those that a catalog hides. It has to filter them,
// because the inputs may have been purged of different erasures and s has only one Erased. Unless rows is 0, s ends at the first meter
// after that many summaries.
func (k *Keeper) uploadUnerased(l *objstore.Labour, s *segment, c *catalog.Catalog, inputs []segment, rows int64) error {
	r := &revision{keeper: k, catalog: c, old: inputs, piece: new(Piece), enoughRows: rows}
	var found outcome
	err := k.uploadSummaries(l, s, func(w *summary.Writer) error { return r.reviseSummaries(l, w, selectorOf(*s), &found) }, func(out io.Writer) (int64, error) {
		sel := selectorOf(*s)
		sel.Keys.End = cmp.Or(found.Rest, s.End)
		return r.writeHistory(l, out, sel)
	})
	s.End, s.Erased, s.Purged = cmp.Or(found.Rest, s.End), c.Erased, s.Purged-found.Gained
	switch {
	case err != nil || inputs[0].RawBytes == 0:
	case found.Changed || len(windowsOf(inputs)) == 1:
		err = k.uploadRaw(l, s, objstore.WriteAll(r.revisedPoints(l, selectorOf(*s), new(outcome)), len(k.settings.Fields)))
	default:
		err = k.joinRaw(l, s, inputs)
	}
	return objstore.BlameBucket(err)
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
func (m *merger) nextMerge() (next segment, sources []segment) {
	state := m.keeper.catalog
	if n := len(state.Merging); n > 0 {
		last := state.Merging[n-1]
		sources = state.SegmentsWithin(last)
		if catalog.UsageOf(sources).Damaged == 0 {
			return segment{From: last.From, To: last.To, Start: last.End}, sources
		}
	}
	if sources = m.mergeable(); sources == nil {
		sources = m.keeper.rewritable()
	}
	if sources == nil {
		return segment{}, nil
	}
	return segment{From: sources[0].From, To: sources[len(sources)-1].To}, sources
}

// mergeable returns the segments of two or more neighbouring windows that lie within one width, the oldest at the
// lowest level, or nil. A width that is still filling, or has begun to expire, is left alone, so each row is
// rewritten once a level. An import may still be filling one that it changed within the grace period.
func (m *merger) mergeable() []segment {
	k := m.keeper
	windows := windowsOf(k.catalog.Segments)
	for _, width := range k.ages.widths[1:] {
		for first := range windows {
			start := point.AlignDown(windows[first][0].From, width)
			if start < k.catalog.RetainedFrom || start+width > k.catalog.Below || k.importer.needsApart(start, start+width) {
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
