package cold

import (
	"slices"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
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

// tidy ends the intent that a failed chore has left, and settles those of the Keeper's task that have fallen.
func (k *Keeper) tidy() (bool, error) {
	if k.catalog.Intent(k.task) != nil {
		if _, err := k.editor.Propose(catalog.Edit{Kind: catalog.Abandon, Task: k.task, Settled: k.answered}); err != nil {
			return false, err
		}
		k.catalog = k.editor.Catalog()
	}
	return false, k.settleFallen()
}

// settleFallen closes the names of the task's fallen intents to late requests. A sweep deletes their objects only after that.
// No upload begins before it has succeeded, so the catalog's list stays short while the bucket is away.
func (k *Keeper) settleFallen() error {
	for _, fallen := range slices.Clone(k.catalog.Unsettled) {
		if fallen.Task != k.task {
			continue
		}
		if err := k.claim(); err != nil {
			return err
		}
		for _, u := range fallen.Uploads {
			name := objstore.SegmentName(k.folder, fallen.Stamp, u.Until) + u.Suffix
			if err := k.tier.Settle(objstore.File{Name: name, Size: u.Bytes}); err != nil {
				return err
			}
		}
		// An Abandon with no task changes nothing else.
		if err := k.edit(catalog.Edit{Kind: catalog.Abandon, Settled: fallen.Revision}); err != nil {
			return err
		}
	}
	return nil
}
