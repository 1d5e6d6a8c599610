package cold

import (
	"io"
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// ErasedCause is why an import's points are refused in time that a delete has erased.
const ErasedCause = "a delete has erased that time of the meter; only a later replace can restore it"

// A revision makes one segment from the rows of others, less the erased ones, plus some staged points. It serves imports, corrections,
// purges and merges.
type revision struct {
	keeper *Keeper
	// catalog has the erasures that filter both old and new rows. The output takes its Erased.
	catalog *catalog.Catalog
	// old has the segments that are replaced, if any. window has the bounds of the output.
	old    []segment
	window segment
	// The new points are those of the piece that lie within staged. The piece of a purge is empty.
	piece  *Piece
	staged strip.Bounds
	// narrowed is the segment that gives up the output's ids, with the bounds that it keeps. It is nil if there is none.
	narrowed *segment
	// evicted selects old rows that are left out though they are not erased.
	evicted point.Selector
	// enoughRows is as in summary.Revision.
	enoughRows int64
}

// outcome is what one pass over a revision's rows has found.
type outcome struct {
	summary.Tally
	refusals strip.Tally
	changes  changes
	// record, if set, is told in order of each point or bucket that changes.
	record func(*trail.Change)
}

func (k *Keeper) newRevision(old segment, p *Piece) *revision {
	return &revision{keeper: k, catalog: k.catalog, old: []segment{old}, window: boundsOf(old), piece: p}
}

// boundsOf returns a segment with the ids and the time of another, and nothing else.
func boundsOf(s segment) segment { return segment{From: s.From, To: s.To, Start: s.Start, End: s.End} }

func selectorOf(s segment) point.Selector {
	return point.Selector{Keys: s.Keys(), From: s.From, To: s.To}
}

// compare reads the selected old rows up to the first that would change, and uploads nothing. The outcome's counts are complete only if
// none would change.
func (r *revision) compare(sel point.Selector) (found outcome, err error) {
	if len(r.old)+len(r.piece.vetoed) == 0 && !r.catalog.Erasures.Touch(r.staged.Selector()) {
		return outcome{Tally: summary.Tally{Changed: true}}, nil
	}
	k := r.keeper
	err = k.labour(k.uploadPatience(), func(l *objstore.Labour) (err error) {
		found, err = r.compareIn(l, sel)
		return err
	})
	return found, k.blame(objstore.BlameBucket(err), r.old...)
}

func (r *revision) compareIn(l *objstore.Labour, sel point.Selector) (found outcome, err error) {
	if !r.keeper.settings.KeepRaw {
		err = r.reviseSummaries(l, nil, sel, &found)
		return found, err
	}
	points := r.revisedPoints(l, sel, &found)
	defer points.Close()
	for piece := new(block.Columns); piece != nil && !found.Changed; {
		piece, err = points.Next()
	}
	return found, err
}

// commit uploads the new segment, and puts it in the catalog.
func (r *revision) commit() (found outcome, err error) {
	k, out := r.keeper, r.window
	if err := k.publishEmpty(); err != nil {
		return found, err
	}
	out.Erased = r.catalog.Erased
	edit := catalog.Edit{Inputs: catalog.Names(r.old), Number: r.piece.Replace, Rewriting: &catalog.Rewriting{Outputs: []segment{out}}}
	if b := r.staged; b.Points > 0 {
		buckets := k.wholeBuckets(b)
		edit.Rewriting.Imported = &catalog.Notice{Start: b.Keys.Start, End: b.Keys.End, From: buckets.From, To: buckets.To}
	}
	if r.narrowed != nil {
		edit.Inputs, edit.Rewriting.Narrowed = []string{r.narrowed.Name}, new(r.narrowed.Keys())
	}
	err = k.rewrite(edit, func(l *objstore.Labour, s *segment) error {
		found.changes.bucket = int64(k.settings.ColdBucket)
		err := r.upload(l, s, &found)
		if edit.Rewriting.Gained = found.Gained; r.staged.Points > 0 {
			edit.Rewriting.Changed = found.changes.all()
		}
		return err
	})
	return found, k.blame(err, r.old...)
}

// wholeBuckets selects the buckets that some points lie in.
func (k *Keeper) wholeBuckets(b strip.Bounds) point.Selector {
	bucket := int64(k.settings.ColdBucket)
	return point.Selector{Keys: b.Keys, From: point.AlignDown(b.From, bucket), To: point.AlignDown(b.To-1, bucket) + bucket}
}

// rewrite lets fill upload each output of an edit, reads those back, and then proposes the edit. No two may end at the same time.
func (k *Keeper) rewrite(edit catalog.Edit, fill func(*objstore.Labour, *segment) error) error {
	r := edit.Rewriting
	edit.Kind = catalog.Rewrite
	return k.withIntent(&edit, 0, func(l *objstore.Labour, _ string) error {
		copied := true
		for i := range r.Outputs {
			r.Outputs[i].Name = k.nameOf(edit.Intent, r.Outputs[i].To)
			if err := fill(l, &r.Outputs[i]); err != nil {
				return objstore.BlameBucket(err)
			}
			copied = copied && k.copied
		}
		r.Outputs = slices.DeleteFunc(r.Outputs, func(s segment) bool { return s.Rows == 0 })
		k.copied, edit.Now = copied, k.group.Time()
		return nil
	})
}

func (r *revision) upload(l *objstore.Labour, s *segment, found *outcome) error {
	k, sel := r.keeper, selectorOf(*s)
	addHistory := func(out io.Writer) (int64, error) { return r.writeHistory(l, out, sel) }
	if !k.settings.KeepRaw {
		return k.uploadSummaries(l, s, func(w *summary.Writer) error { return r.reviseSummaries(l, w, sel, found) }, addHistory)
	}
	err := k.uploadSummaries(l, s, func(w *summary.Writer) error { return w.AddPoints(r.revisedPoints(l, sel, found)) }, addHistory)
	if err != nil {
		return err
	}
	return k.uploadRaw(l, s, objstore.WriteAll(r.revisedPoints(l, sel, new(outcome)), len(k.settings.Fields)))
}

func (k *Keeper) fieldKinds() []point.FieldKind { return k.settings.FieldKinds.Of(k.settings.Fields) }

func (k *Keeper) makesBareFlows() bool { return k.editor.Format() < cluster.FormatSteps }

// changedKinds returns the fields that have had another kind.
func (k *Keeper) changedKinds() (changed point.FieldSet) {
	for field, first := range k.settings.FirstKinds.Of(k.settings.Fields) {
		if first.Quantity != 0 {
			changed = changed.With(field)
		}
	}
	return changed
}

// reviseSummaries adds the result to w, which may be nil.
func (r *revision) reviseSummaries(l *objstore.Labour, w *summary.Writer, sel point.Selector, found *outcome) error {
	rules := r.rules(l, func(meter []byte, bucket point.Span, times []int64, cause string) {
		r.refuseBucket(found, meter, bucket, times, cause)
	})
	rules.Note, rules.Record = found.changes.note, found.record
	return rules.Apply(w, r.keeper.storedIn(l, r.old, sel), r.newPoints(l, found), &found.Tally)
}

func (r *revision) rules(l *objstore.Labour, refuse func(meter []byte, bucket point.Span, times []int64, cause string)) *summary.Revision {
	k := r.keeper
	return &summary.Revision{
		Bucket: int64(k.settings.ColdBucket), Kinds: k.fieldKinds(), Bare: k.makesBareFlows(), Replace: r.piece.Replace != 0, Erased: r.erased, Pause: l.Job.Yield,
		EnoughRows: r.enoughRows, Posted: r.piece.rejoined.all.within, Refuse: refuse,
		Forgetful: r.piece.rejoined.forgetful || r.piece.MayLackPosted, AssumeRepeats: r.piece.AssumeRepeats,
	}
}

// storedIn returns the selected summaries of some segments, erased ones included.
func (k *Keeper) storedIn(l *objstore.Labour, segments []segment, sel point.Selector) summary.Stored {
	if slices.ContainsFunc(segments, untiled) {
		return summary.StoredAs(scanWindows(l, segments, sel, k.scanAny))
	}
	var windows [][]summary.Source
	for _, window := range windowsOf(segments) {
		windows = append(windows, k.sourcesOf(l, window))
	}
	return summary.StoredIn(windows, sel, summary.OnDemand(l.ReadAhead(2*objstore.ScanBytes)))
}

// scanWindows merges a scan of each window. They share no time, so their pieces come whole.
func scanWindows[T block.Piece](
	l *objstore.Labour, segments []segment, sel point.Selector, scan func(*objstore.Labour, []segment, point.Selector, block.ReadAhead) point.Cursor[T],
) point.Cursor[T] {
	windows := windowsOf(segments)
	cursors := make([]point.Cursor[T], len(windows))
	for i, window := range windows {
		cursors[i] = scan(l, window, sel, l.ReadAhead(objstore.ScanBytes/len(windows)))
	}
	return block.Merge(cursors...)
}

// erased returns the time in which a meter's old rows are hidden.
func (r *revision) erased(meter []byte) (spans []point.Span) {
	if e := &r.evicted; e.From < e.To && e.Keys.Contains(meter) {
		spans = []point.Span{{From: e.From, To: e.To}}
	}
	if len(r.catalog.Erasures.Of(meter)) == 0 {
		return spans
	}
	for _, s := range r.old {
		for _, span := range r.catalog.Hidden(meter, s.Erased) {
			if s.Keys().Contains(meter) {
				spans = append(spans, span.Within(s.From, s.To))
			}
		}
	}
	return point.WholeBuckets(point.JoinSpans(spans), int64(r.keeper.settings.ColdBucket))
}

// newPoints returns the staged points that no erasure hides, and no other group has vetoed.
func (r *revision) newPoints(l *objstore.Labour, found *outcome) point.Cursor[block.Columns] {
	points := strip.Merge(r.piece.Parts, r.staged.Selector(), func(meter []byte, time int64) {
		found.refusals.RefuseAt(meter, []int64{time}, point.Conflict, strip.Clash)
	})
	refuseFor := func(cause string, spared timestamps) func([]byte, []int64) {
		return func(meter []byte, times []int64) {
			found.refuseAt(meter, times, spared, point.Conflict, cause)
		}
	}
	points = &sieve{
		source: objstore.Yielding(points, l.Job),
		holes:  func(meter []byte) []point.Span { return r.catalog.Hidden(meter, r.piece.Replace) },
		drop:   refuseFor(ErasedCause, r.piece.rejoined.added),
	}
	return &sieve{
		source: points,
		holes:  func(meter []byte) []point.Span { return r.piece.vetoed[string(meter)] },
		drop:   refuseFor(vetoedCause, r.piece.rejoined.standing),
	}
}
