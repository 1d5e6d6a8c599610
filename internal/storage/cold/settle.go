package cold

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// intend returns the edit that announces the uploads for another. A segment or a copy whose time ends at until is named by that.
func (k *Keeper) intend(e *catalog.Edit, until int64) catalog.Edit {
	intent := catalog.Edit{Kind: catalog.Intend, Task: k.task, To: e.To}
	if k.editor.Format() >= cluster.FormatNamedUploads {
		intent.Uploads = k.uploadsFor(e, until)
	}
	return intent
}

// uploadsFor returns the files with points that may be uploaded for an edit.
func (k *Keeper) uploadsFor(e *catalog.Edit, until int64) (uploads []catalog.Upload) {
	addSegment := func(until, summaryBytes, rawBytes int64) {
		uploads = append(uploads, catalog.Upload{Until: until, Suffix: objstore.SummarySuffix, Bytes: summaryBytes})
		if k.settings.KeepRaw {
			uploads = append(uploads, catalog.Upload{Until: until, Suffix: objstore.RawSuffix, Bytes: rawBytes})
		}
	}
	switch e.Kind {
	case catalog.Mirror:
		uploads = append(uploads, catalog.Upload{Until: until, Suffix: objstore.CopySuffix})
	case catalog.MirrorAnnexes:
		for _, copied := range e.AnnexCopies {
			uploads = append(uploads, catalog.Upload{Until: copied.PostedTo, Suffix: objstore.CopySuffix})
		}
	case catalog.Rewrite:
		for _, s := range e.Rewriting.Outputs {
			addSegment(s.To, 0, 0)
		}
	case catalog.HandOver, catalog.Join:
		addSegment(until, 0, 0)
	case catalog.BringHome:
		if e.Segment.LabelVersion == 0 {
			addSegment(until, e.Segment.SummaryBytes, e.Segment.RawBytes)
		}
	}
	return uploads
}

// mostUnsettled bounds the fallen intents of one task, which would pile up while the bucket takes no uploads.
const mostUnsettled = 16

// settler closes the names of fallen intents in a task of its own. A new leader that did that before its first upload might
// never get to one.
type settler struct {
	running atomic.Bool
	// notBefore is the elapsed time until which it rests after a failure. Only the task that has set running uses it.
	notBefore time.Duration
	// revision is that of its last edit.
	revision atomic.Uint64
}

// tidy ends the intent that a failed chore has left, and begins to settle those of the Keeper's task that have fallen.
func (k *Keeper) tidy() (bool, error) {
	if k.catalog.Intent(k.task) != nil {
		if _, err := k.editor.Propose(catalog.Edit{Kind: catalog.Abandon, Task: k.task, Settled: k.answered}); err != nil {
			return false, err
		}
		k.catalog = k.editor.Catalog()
	}
	k.settleMeanwhile()
	return false, nil
}

// fallen returns the intents of the Keeper's task that are not settled.
func (k *Keeper) fallen() []catalog.Unsettled {
	return slices.DeleteFunc(slices.Clone(k.catalog.Unsettled), func(u catalog.Unsettled) bool { return u.Task != k.task })
}

// settleMeanwhile starts the settler, if it has work and does not run.
func (k *Keeper) settleMeanwhile() {
	s, rt, fallen, rest := &k.settler, k.tier.Runtime, k.fallen(), k.ages.retry
	if len(fallen) == 0 || k.catalog.SurvivedAt(k.editor.RebuiltAt()) != nil || !s.running.CompareAndSwap(false, true) {
		return
	}
	if rt.Elapsed() < s.notBefore {
		s.running.Store(false)
		return
	}
	k.tier.enrol(k.editor.Writer)
	rt.Go(func() {
		defer s.running.Store(false)
		err := sched.Parallel(rt, len(fallen), mostUnsettled, func(i int) error { return k.settle(fallen[i]) })
		if err != nil {
			s.notBefore = rt.Elapsed() + rest
		}
		k.health.update(func(h *Health) { h.blankRefused = errors.Is(err, objstore.ErrNotPut) })
	})
}

// settle closes the names of a fallen intent to late requests. A sweep deletes its objects only after that. Any task may call it.
func (k *Keeper) settle(fallen catalog.Unsettled) error {
	if err := objstore.Recognize(k.tier.Bucket.Bucket, k.clusterID, k.group.BucketNonce()); err != nil {
		return err
	}
	for _, u := range fallen.Uploads {
		name := objstore.SegmentName(k.folder, fallen.Stamp, u.Until) + u.Suffix
		if err := k.tier.Settle(objstore.File{Name: name, Size: u.Bytes}); err != nil {
			return err
		}
	}
	// An Abandon with no task changes nothing else.
	revision, err := k.editor.Propose(catalog.Edit{Kind: catalog.Abandon, Settled: fallen.Revision})
	k.settler.revision.Store(revision)
	return err
}

var errUnsettled = fmt.Errorf("%w: the names of %d earlier uploads have yet to be closed", objstore.ErrNotPut, mostUnsettled)
