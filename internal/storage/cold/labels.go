package cold

import (
	"fmt"
	"io"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// Labels returns the open file of a version, as queries read it.
func (t *Tier) Labels(v labels.Version) (*labels.File, error) {
	s := segment{Name: v.Object, SummaryBytes: v.Bytes, Salt: v.Salt, Source: v.Source, LabelVersion: max(1, v.Number), Exchanges: v.Exchanges}
	return cached[point.Summaries](t, s, func(b bucket.Bucket) (*labels.File, error) { return objstore.OpenLabels(impatient{b, t}, s) })
}

// impatient is a bucket whose reads fail at once while it is known to hang.
type impatient struct {
	bucket.Bucket
	tier *Tier
}

func (b impatient) ReadAt(name string, p []byte, offset int64) error {
	if b.tier.Hangs() {
		return ErrHangs
	}
	return b.Bucket.ReadAt(name, p, offset)
}

// Relabel uploads the next version of the labels or the exchanges, reads it back and commits it. The new version is the present one plus the import's
// batches, or only those batches if replace is set.
func (t *Tier) Relabel(g Group, editor *catalog.Editor, scheduler *admit.Scheduler, work labels.Import, replace bool) (version uint64, tally labels.Tally, err error) {
	t.relabelling.Acquire(1, sched.Forever)
	defer t.relabelling.Release(1)
	k := t.newKeeper(g, editor, nil, catalog.Labelling)
	k.renew()
	// A version that was made from an outdated one would hide that the group has forgotten an import.
	if _, err := k.lookAround(); err != nil {
		return 0, tally, err
	}
	if err := k.publishEmpty(); err != nil {
		return 0, tally, err
	}
	old := catalog.TableOf(k.catalog, work.Exchanges)
	next := &segment{To: catalog.LabelsUntil, LabelVersion: catalog.LastLabelled(k.catalog).LabelVersion + 1, Exchanges: work.Exchanges}
	if work.Version != 0 && work.Version != next.LabelVersion {
		return 0, tally, labels.ErrOvertaken
	}
	err = k.withIntent(&catalog.Edit{Kind: catalog.Relabel, Segment: next}, next.To, func(l *objstore.Labour, name string) (err error) {
		// Someone waits for it, so it takes turns with large queries, and does not queue behind hours of upkeep.
		l.Job = scheduler.BeginScan(0)
		defer l.Job.End()
		next.Name, work.Bucket, work.Run = name, int64(k.settings.ColdBucket), l.ReadAhead(0).Run
		next.Salt = saltOf(name)
		work.Pause = func() error {
			l.Job.Yield()
			return k.intentStands()
		}
		if old.Name != "" && !replace {
			if work.Old, err = objstore.OpenLabels(l.ReaderOf(old), old); err != nil {
				return err
			}
		}
		return l.PutFile(objstore.FileOf[point.Summaries](*next), k.beforePut, func(out io.Writer) error {
			outcome, err := work.Write(out)
			tally, next.SummaryBytes = outcome.Tally, outcome.Bytes
			next.Facts, next.LongestInterval = len(outcome.Facts) > 0, int64(outcome.LongestInterval)
			return objstore.BlameBucket(err)
		})
	})
	if err != nil {
		_ = editor.Tidy(k.task) // Failing that, the intent falls with the next import or leader.
		return 0, tally, err
	}
	return next.LabelVersion, tally, k.publishLabels()
}

// publishLabels puts a manifest that names the new labels, since a rebuilt group gets them back in no other way.
func (k *Keeper) publishLabels() (err error) {
	const attempts = 5
	for attempt := range attempts {
		if attempt > 0 {
			sched.Sleep(k.tier.Runtime, k.Pause())
		}
		k.catalog = k.editor.Catalog()
		if _, err = k.lookAround(); err == nil {
			err = k.putManifest(k.tier.Runtime.Elapsed())
		}
		if err == nil {
			return nil
		}
	}
	return err
}

// resumeLabels serves a rebuilt group that resumes no manifest. It gives the edit the files with which the group was restored.
func (k *Keeper) resumeLabels(edit *catalog.Edit, survived catalog.Stamp, foundManifests bool) (err error) {
	first, err := k.group.FirstLabels()
	choose := func(restored segment, exchanges bool) (file *segment) {
		switch {
		case restored.Name != "":
			file = &restored
		case err == nil && !foundManifests:
			file, err = k.lostTable(survived, exchanges)
		}
		return file
	}
	edit.Segment, edit.Exchanges = choose(first.Segment, false), choose(first.OfExchanges, true)
	return err
}

// missingTable returns a damaged file of labels or of exchanges that names no object.
func missingTable(folder string, c *catalog.Catalog, exchanges bool, version uint64) segment {
	file := segment{To: catalog.LabelsUntil, LabelVersion: version, Exchanges: exchanges, Damaged: true}
	var stamp catalog.Stamp
	if exchanges {
		stamp.Writer = 1
	} else {
		file.Facts = c.Format >= cluster.FormatFacts // It may have had some.
	}
	file.Name = objstore.SegmentName(folder, stamp, catalog.LabelsUntil)
	return file
}

// LostTables returns the edit that marks as missing each table of which a later version is known than a catalog has. It reports
// false if there is none.
func LostTables(folder string, c *catalog.Catalog, known cluster.Tables) (edit catalog.Edit, found bool) {
	missing := func(exchanges bool, version uint64) *segment {
		if catalog.TableOf(c, exchanges).LabelVersion >= version {
			return nil
		}
		return new(missingTable(folder, c, exchanges, version))
	}
	edit = catalog.Edit{Kind: catalog.LoseTables, Segment: missing(false, known.Labels), Exchanges: missing(true, known.Exchanges)}
	return edit, edit.Segment != nil || edit.Exchanges != nil
}

// lostTable serves a rebuilt group that finds no manifest later than its own catalog. If it has no labels, or no exchanges, but the lost
// history uploaded some, it returns a damaged file that names no object. Only a manifest could tell which upload, if any, was committed last.
func (k *Keeper) lostTable(survived catalog.Stamp, exchanges bool) (lost *segment, _ error) {
	if k.folder != objstore.Folder(k.clusterID, uint32(labels.Group)) || catalog.TableOf(k.catalog, exchanges).Name != "" {
		return nil, nil
	}
	file, suffix := missingTable(k.folder, k.catalog, exchanges, 1), objstore.LabelsSuffix
	if exchanges {
		suffix = objstore.ExchangesSuffix
	}
	err := k.tier.ListAfter(k.folder+"/", fmt.Sprintf("%s/%012d", k.folder, survived.Revision+1), func(o objstore.Object) error {
		if strings.HasPrefix(o.Name, o.Owner+suffix) {
			file.SummaryBytes, lost = o.Size, &file
		}
		return nil
	})
	return lost, err
}
