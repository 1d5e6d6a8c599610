package cold

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
	"github.com/veltra-grid/wattshed/internal/storage/summary"
	"github.com/veltra-grid/wattshed/internal/storage/trail"
)

// handOverInTurn hands over the widths that are due, for as long as the other chores have had since its last turn. A backlog therefore gets
// half of the Keeper's time. With one width for each turn, long merges and sweeps could keep the disks from ever catching up.
func (k *Keeper) handOverInTurn() (worked bool, _ error) {
	rt := k.tier.Runtime
	turn := sched.After(rt, min(rt.Elapsed()-k.handoverEnded, k.ages.grace))
	defer func() { k.handoverEnded = rt.Elapsed() }()
	for ; !worked || turn.Left() > 0 && k.editor.Leading(); worked = true {
		if did, err := k.handOver(); !did || err != nil {
			return worked, err
		}
		k.renew()
	}
	return true, nil
}

// handOver makes the oldest sealed and aged width of hot time cold.
func (k *Keeper) handOver() (bool, error) {
	k.handoverLeft() // The backlog tells a jump from slow work only if it looks often.
	if _, due := k.nextHandover(); !due {
		return false, nil
	}
	return k.withUploadTurn(func() (bool, error) {
		hot, err := k.group.SealedSnapshot()
		if err != nil {
			return false, err
		}
		defer hot.Release()
		k.catalog = hot.Catalog()
		edit, due := k.nextHandover()
		if due && edit.Segment != nil && len(edit.Inputs) == 0 {
			edit, err = k.skipEmpty(edit, hot)
		}
		switch {
		case !due || err != nil:
			return false, err
		case k.catalog.MayLackLate(&edit):
			// The next snapshot will have all the late points that this time can ever get.
			return true, k.edit(catalog.Edit{Kind: catalog.Shut, To: edit.To})
		case edit.Segment == nil:
			return true, k.edit(edit)
		}
		return true, k.addSegment(&edit, func(l *objstore.Labour, s *segment) (err error) {
			if err := hot.Prove(s.From, s.To, l.Job); err != nil {
				return err
			}
			if edit.Late, err = hot.CountLate(s.From, s.To, l.Job); err != nil {
				return err
			}
			if edit.Hidden, err = hot.CountHidden(s.From, s.To, l.Job); err != nil {
				return err
			}
			return k.uploadHot(l, s, hot)
		})
	})
}

// nextHandover plans the edit for the oldest width that has points, or for all the time that is due if none has.
func (k *Keeper) nextHandover() (edit catalog.Edit, due bool) {
	c, width := k.catalog, k.ages.widths[0]
	edit = catalog.Edit{Kind: catalog.HandOver, From: c.Below, Shut: c.Shut, Reopened: c.Reopened, To: k.dueBelow()}
	if edit.To <= c.Below || k.leavesOpen(edit.To) {
		return edit, false
	}
	if first := c.HotFrom(); first < edit.To {
		start := point.AlignDown(first, width)
		edit.To = k.endOfPiece(start, first)
		edit.Segment = &segment{From: max(start, c.Below), To: edit.To, Erased: c.Erased}
		edit.Inputs = catalog.Names(c.BlocksBelow(edit.To))
	}
	return edit, true
}

// leavesOpen reports whether a group that has no cold time yet has no cause to make the time below a bound cold. That cannot be undone, and
// a longer retention may still want the time for writes and imports.
func (k *Keeper) leavesOpen(bound int64) bool {
	c := k.catalog
	toPurge := slices.ContainsFunc(c.Erasures.Terms(), func(e catalog.Erasure) bool { return e.To <= bound })
	return c.Below == 0 && c.HotFrom() >= bound && !k.coldWanted.Load() && !toPurge && k.neverHadTimeBelow(bound)
}

// WantCold has the time that is due go cold even if it is empty, so that an import can store summaries there. Any task may call it.
func (k *Keeper) WantCold() { k.coldWanted.Store(true) }

// reopen opens the time that was shut for a handover which a longer retention has put off.
func (k *Keeper) reopen() (bool, error) {
	if c := k.catalog; c.Shut <= c.Below || !k.retainsHot(c.Shut) {
		return false, nil
	}
	return true, k.edit(catalog.Edit{Kind: catalog.Reopen, To: max(0, DueBelow(k.settings, k.group.Aged()))})
}

// retainsHot reports whether the present hot retention keeps some of the time below a bound.
func (k *Keeper) retainsHot(bound int64) bool {
	return bound > DueBelow(k.group.Settings(), k.group.Aged())
}

// dueBelow returns the end of the whole widths that may go cold now.
func (k *Keeper) dueBelow() int64 {
	c := k.catalog
	due := min(DueBelow(k.settings, k.group.Aged()), c.Sealed, k.group.AwaitedFrom())
	return point.AlignDown(min(due, c.StrandedFrom()), k.ages.widths[0])
}

// skipEmpty returns the planned handover if the snapshot has a point in its width. Otherwise it returns a handover with no segment, for
// all the widths before the next point. The catalog alone cannot show that those are empty, since it has only the bounds of each annex.
func (k *Keeper) skipEmpty(planned catalog.Edit, hot objstore.Snapshot) (catalog.Edit, error) {
	width := k.ages.widths[0]
	start := point.AlignDown(planned.Segment.From, width)
	var failure error
	hasPoints := func(lastWidth int) bool {
		cursor := hot.Scan(point.Selector{From: planned.From, To: start + int64(lastWidth+1)*width, Fields: hot.Fields()})
		defer cursor.Close()
		series, err := cursor.Next()
		failure = cmp.Or(failure, err)
		return series != nil || failure != nil
	}
	if !hasPoints(0) {
		until := k.dueBelow()
		if blocks := k.catalog.Blocks; len(blocks) > 0 {
			until = min(until, blocks[0].From) // A handover must count a block's points, even if all are erased.
		}
		planned.To, planned.Segment = max(planned.To, start+width*int64(sort.Search(int((until-start)/width), hasPoints))), nil
	}
	return planned, failure
}

// endOfPiece returns where the next handover ends, within the width that begins at start and has its first hot point at first. That is
// normally the width's end. If an earlier leader did not finish its handover, this one takes a quarter of that, and then twice as much
// each time. So even leaders that do not last make progress.
func (k *Keeper) endOfPiece(start, first int64) int64 {
	c, bucket, length := k.catalog, int64(k.settings.ColdBucket), k.ages.widths[0]
	first = point.AlignDown(first, bucket)
	if begun := c.Handover; begun.Writer != k.editor.Writer && begun.Until > first {
		length = (begun.Until - first) / 4
	} else if n := len(c.Segments); n > 0 && c.Segments[n-1].From >= start {
		length = 2 * (c.Segments[n-1].To - c.Segments[n-1].From)
	}
	return min(start+k.ages.widths[0], first+max(bucket, point.AlignDown(length, bucket)))
}

func (k *Keeper) uploadHot(l *objstore.Labour, s *segment, hot objstore.Snapshot) error {
	sel := point.Selector{From: s.From, To: s.To, Fields: hot.Fields()}
	err := k.uploadSummaries(l, s, func(w *summary.Writer) error {
		return w.AddPoints(objstore.Yielding(hot.ScanColumns(sel), l.Job))
	}, func(out io.Writer) (int64, error) {
		return trail.NewWriter(out, keptIn(l, hot.History(sel), sel, hot.Catalog())).Close()
	})
	if err == nil && k.settings.KeepRaw {
		err = k.uploadRaw(l, s, objstore.WriteAll(hot.Scan(sel), sel.Fields))
	}
	return err
}

// saltOf returns the Salt of a new segment.
func saltOf(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// uploadSummaries stores the rows that fill adds as the segment's summaries, then their history, and notes what they are.
func (k *Keeper) uploadSummaries(l *objstore.Labour, s *segment, fill func(*summary.Writer) error, addHistory func(io.Writer) (int64, error)) error {
	s.Salt = saltOf(s.Name)
	return k.upload(l, objstore.FileOf[point.Summaries](*s), func(out io.Writer) (int64, error) {
		w := summary.NewWriter(out, summary.Window{From: s.From, To: s.To, Bucket: int64(k.settings.ColdBucket)})
		w.Kinds, w.Bare, w.Changed, w.Unstamped = k.fieldKinds(), k.makesBareFlows(), k.changedKinds(), k.tier.unstamped
		if err := fill(w); err != nil {
			return 0, err
		}
		info, err := w.Close()
		if s.HistoryBytes = 0; err == nil && info.Rows > 0 {
			s.HistoryBytes, err = addHistory(out)
		}
		s.Tiled, s.Points, s.Rows, s.SummaryBytes, k.copied = true, info.Points, info.Rows, info.Size+s.HistoryBytes, info.Copied
		return info.Rows, err
	})
}

func (k *Keeper) uploadRaw(l *objstore.Labour, s *segment, write func(io.Writer) (block.Info, error)) error {
	return k.upload(l, objstore.FileOf[point.Series](*s), func(out io.Writer) (int64, error) {
		info, err := write(out)
		s.RawBytes = info.Size
		return info.Rows, err
	})
}

// addSegment lets fill upload the edit's segment, reads that back, and then proposes the edit.
func (k *Keeper) addSegment(edit *catalog.Edit, fill func(*objstore.Labour, *segment) error) error {
	s := edit.Segment
	return k.withIntent(edit, s.To, func(l *objstore.Labour, name string) error {
		s.Name = name
		err := fill(l, s)
		if s.Rows == 0 && s.LabelVersion == 0 {
			edit.Segment = nil
		}
		return err
	})
}

// withIntent commits an intent, and calls upload with the name for an object whose time ends at until. It then reads the edit's new
// segments back, and proposes the edit.
func (k *Keeper) withIntent(edit *catalog.Edit, until int64, upload func(l *objstore.Labour, name string) error) (err error) {
	if k.firstLook == nil {
		if err := k.claim(); err != nil {
			return err
		}
	}
	if len(k.fallen()) >= mostUnsettled {
		return errUnsettled
	}
	if k.Health().outdated != nil { // The upload would fail only after much work.
		if _, err := k.checkDeletes(); err != nil {
			return err
		}
	}
	if edit.Intent, err = k.commit(k.intend(edit, until)); err != nil {
		return err
	}
	k.settleMeanwhile() // A new leader's intent is what makes its predecessor's fall.
	k.uploading, k.notice = edit.Intent, k.noticeFor(edit, until)
	defer func() { k.uploading = 0 }()
	if k.firstLook != nil { // That listing would be stale by the time of the first upload.
		if err := k.beforePut(); err != nil {
			return err
		}
	}
	names := new(objstore.NewNames)
	err = k.labour(k.uploadPatience(), func(l *objstore.Labour) error {
		l.New = names
		k.ease(l, edit)
		return upload(l, k.nameOf(edit.Intent, until))
	})
	if names.Settled() {
		k.answered = edit.Intent
	}
	// Once the intent has fallen, the new leader may have swept the upload away.
	if err := errors.Join(err, k.intentStands()); err != nil {
		return err
	}
	// Another bucket may have taken the place of the cluster's during the upload.
	if err := k.claim(); err != nil {
		return err
	}
	// Another bucket may also have come and gone, taking some of the objects with it, so they are read back only now.
	for _, s := range edit.NewSegments() {
		err = k.labour(time.Duration(k.ages.widths[0]), func(l *objstore.Labour) error {
			k.ease(l, edit)
			return k.readBack(l, edit.Kind, s)
		})
		if err := errors.Join(err, k.intentStands()); err != nil {
			return err
		}
	}
	if edit.Kind == catalog.HandOver && k.retainsHot(edit.To) {
		return catalog.ErrOvertaken // The retention was lengthened during the upload.
	}
	return k.edit(*edit)
}

// ease spreads a handover or a join over its time, unless an import or a further handover waits for it.
func (k *Keeper) ease(l *objstore.Labour, edit *catalog.Edit) {
	routine := edit.Kind == catalog.HandOver || edit.Kind == catalog.Join
	if routine && k.uploadPatience() >= time.Minute {
		l.Job.TakeItsTime(func() bool { return !k.importer.Importing() && max(edit.To, k.catalog.HotFrom()) >= k.dueBelow() })
	}
}

// nameOf returns the name of an object of some time that is uploaded under an intent.
func (k *Keeper) nameOf(intent uint64, until int64) string {
	return objstore.SegmentName(k.folder, catalog.Stamp{Revision: intent, Writer: k.editor.Writer}, until)
}

// readBack fails unless a segment that has just been uploaded yields as many points as went into it. The catalog compares that count with
// the count of the segment's sources.
func (k *Keeper) readBack(l *objstore.Labour, kind catalog.Kind, s segment) error {
	if kind == catalog.BringHome {
		return l.VerifyPages(s)
	}
	if !k.copied {
		return l.Verify(s)
	}
	points, _, err := l.Count(s, "", math.MaxInt64) // A join decodes what it copies.
	return cmp.Or(err, objstore.SamePoints(s, points, s.Points))
}

// uploadPatience returns how long an upload may yield to other work.
func (k *Keeper) uploadPatience() time.Duration {
	if k.task == catalog.MirroringLate {
		return k.ages.late
	}
	return time.Duration(k.ages.widths[0])
}

// intentStands renews k.catalog, and fails once the upload under way can no longer be committed.
func (k *Keeper) intentStands() error {
	k.catalog = k.editor.Catalog()
	return k.editor.Pursues(k.task, k.uploading)
}

// beforePut is called before each object of an upload. It fails if the intent has fallen, and puts any manifest that is due, so that
// manifests keep coming and the first precedes any data.
func (k *Keeper) beforePut() error {
	if err := k.intentStands(); err != nil {
		return err
	}
	if k.tier.Runtime.Elapsed() < k.published.restUntil {
		return k.clearUpload()
	}
	return k.clearUpload(func() error { _, err := k.publish(); return err })
}

// upload stores the file that write produces, unless it has no rows.
func (k *Keeper) upload(l *objstore.Labour, f objstore.File, write func(io.Writer) (rows int64, _ error)) error {
	err := l.PutFile(f, k.beforePut, func(w io.Writer) error {
		rows, err := write(w)
		if err == nil && rows == 0 {
			return objstore.ErrNoRows
		}
		return err
	})
	if errors.Is(err, objstore.ErrNoRows) {
		return nil
	}
	return err
}
