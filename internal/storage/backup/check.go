package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// GroupReport is what a check found in one group's folder.
type GroupReport struct {
	Folder string `json:"folder"`
	// Manifest names the newest manifest, or is empty if the group has none. In a backup's bucket it belongs to the newest whole backup, and
	// Began is when that began. Unfinished is when a later, unfinished backup began. Outranked is the time of a backup that comes earlier in
	// the bucket's order, and yet bears a later time.
	Manifest   string `json:"manifest"`
	Began      int64  `json:"backup_began,omitempty"`
	Unfinished int64  `json:"unfinished_backup_began,omitempty"`
	Outranked  int64  `json:"outranked_backup_began,omitempty"`
	catalog.Usage
	// HotBytes are those of the copies of hot blocks and annexes.
	HotBytes int64 `json:"hot_bytes"`
	// Unlisted counts the bytes that the manifest does not name: uploads in progress, objects that wait to be swept, and a rival's objects.
	Unlisted int64 `json:"unlisted_bytes"`
	// Rival is the newest manifest that a copy of the cluster has written.
	Rival    string   `json:"rival,omitempty"`
	Problems []string `json:"problems,omitempty"`
}

// ErrNoCluster is the outcome of checking a bucket that holds nothing of a cluster, or of the one asked for.
var ErrNoCluster = errors.New("the bucket holds no cluster")

var errNotCold = errors.New("that bucket holds a backup, which cannot be held against the running cluster; leave out --url")

// checkAttempts bounds how often a folder is checked again because it changed meanwhile.
const checkAttempts = 3

// Check compares each group's objects with the manifest that a restore would take, whether or not the cluster runs. It compares sizes
// and, if deep is set, reads everything back. Damage goes into the reports. An error means that the bucket could not be read, is empty,
// or has no whole backup.
func (t *Archive) Check(deep bool) ([]GroupReport, error) { return t.CheckAsOf(math.MaxInt64, deep) }

// CheckAsOf is Check for what PlanRestore would take by a time.
func (t *Archive) CheckAsOf(asOf int64, deep bool) ([]GroupReport, error) {
	all, err := t.listHoldings("")
	if err == nil && len(all) == 0 {
		err = t.checkEmpty()
	}
	reports := []GroupReport{}
	for i := 0; i < len(all) && err == nil; i++ {
		var more []GroupReport
		if more, err = t.checkHoldings(all[i], asOf, deep); err == nil {
			more, err = t.checkVolumes(all[i].clusterID, more, deep)
		}
		reports = append(reports, more...)
	}
	return reports, err
}

// checkEmpty judges a bucket with no folders. It accepts only that of a cluster that has no cold data yet.
func (t *Archive) checkEmpty() error {
	occupant, err := objstore.Occupant(t.Bucket, "")
	if err == nil && occupant == "" {
		return ErrNoCluster
	}
	return cmp.Or(err, objstore.Refuse(t.Bucket, objstore.BackupPrefix+occupant, errUnfinished))
}

func (t *Archive) checkHoldings(h *holdings, asOf int64, deep bool) ([]GroupReport, error) {
	backup, err := t.isBackup(h)
	if err != nil {
		return nil, err
	}
	if backup {
		return t.checkBackup(h, asOf, deep)
	}
	line, err := t.descentOf(h, asOf)
	if err != nil {
		return nil, err
	}
	var folders []string
	groups := map[string]timeline.GroupID{}
	for _, group := range h.groups() {
		folder := objstore.Folder(h.clusterID, group)
		folders, groups[folder] = append(folders, folder), group
	}
	return t.checkFolders(folders, func(folder string) (survey, error) { return t.surveyByHead(folder, line, groups[folder]) }, deep)
}

func (t *Archive) checkBackup(h *holdings, asOf int64, deep bool) (reports []GroupReport, err error) {
	err = t.withBackup(h, asOf, func(chosen choice) (sound bool, err error) {
		reports, err = t.checkParts(h, chosen, deep)
		return !slices.ContainsFunc(reports, func(r GroupReport) bool { return len(r.Problems) > 0 }), err
	})
	return reports, err
}

func (t *Archive) checkParts(h *holdings, chosen choice, deep bool) (reports []GroupReport, err error) {
	var shelved []cluster.VolumeName
	for _, group := range slices.Sorted(maps.Keys(chosen.Parts)) {
		name := chosen.Parts[group].Manifest
		m, err := t.namedManifest(h.folder(group), name)
		s := survey{Inventory: *h.folder(group)}
		if err == nil && m.Timeline != nil {
			_, err = t.ReadTimeline(m.Timeline)
		}
		if err == nil {
			_, err = madeTooSoon(group, m)
		} else if !errors.Is(err, objstore.ErrDamaged) {
			return nil, err
		}
		if err != nil {
			s.problems = []string{err.Error()}
		}
		if s.goBy(m); m != nil && m.Cluster != nil {
			shelved = slices.Compact(slices.Sorted(slices.Values(append(shelved, m.Cluster.Edits.Volumes()...))))
		}
		report, err := t.checkFolder(objstore.Folder(h.clusterID, group), &s, deep)
		if err != nil {
			return nil, err
		}
		report.Manifest, report.Rival, report.Began, report.Unfinished, report.Outranked = name, "", chosen.Began, chosen.unfinished, chosen.outranked
		reports = append(reports, report)
	}
	damage, err := t.lostVolumes(shelved)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(damage)) {
		chosen.damaged = append(chosen.damaged, damage[name].Error())
	}
	// Only the record shows that the last volumes are gone.
	volumes, lost, err := listVolumes(t.Bucket, h.clusterID)
	if !lost && len(volumes) < chosen.Volumes {
		chosen.damaged = append(chosen.damaged, lossAfter(h.clusterID, volumes))
	}
	if doubt := chosen.doubt(); doubt != nil {
		chosen.damaged = append(chosen.damaged, "A restore would refuse, since "+doubt.Error())
	}
	if len(chosen.damaged) > 0 {
		reports = append(reports, GroupReport{Folder: h.clusterID, Problems: chosen.damaged})
	}
	return reports, err
}

// CheckAgainst is like Check, but compares the bucket with the catalogs of a running cluster. It calls catalogOf for the current catalog
// of each folder.
func (t *Archive) CheckAgainst(clusterID string, folders []string, catalogOf func(folder string) (*catalog.Catalog, error), deep bool) ([]GroupReport, error) {
	marked, err := objstore.IsMarked(t.Bucket, clusterID)
	if err == nil && !marked {
		err = objstore.Refuse(t.Bucket, objstore.BackupPrefix+clusterID, errNotCold)
	}
	if err != nil {
		return nil, err
	}
	reports, err := t.checkFolders(folders, func(folder string) (survey, error) { return t.surveyByCatalog(folder, catalogOf) }, deep)
	if err == nil {
		reports, err = t.checkVolumes(clusterID, reports, deep)
	}
	if err == nil && !marked {
		problem := fmt.Sprintf("%v: it lacks the object %s", objstore.ErrWrongBucket, objstore.MarkPrefix+clusterID)
		reports = append(reports, GroupReport{Folder: clusterID, Problems: []string{problem}})
	}
	return reports, err
}

func (t *Archive) checkFolders(folders []string, look func(folder string) (survey, error), deep bool) ([]GroupReport, error) {
	reports, failures := make([]GroupReport, len(folders)), make([]error, len(folders))
	_ = sched.Parallel(t.Runtime, len(folders), foldersAtOnce, func(i int) error {
		reports[i], failures[i] = t.checkSettled(folders[i], look, deep)
		return nil
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(reports, func(r GroupReport) bool { return r.Manifest == "" && r.Unlisted == 0 && len(r.Problems) == 0 }), nil
}

// survey is a folder's listing, and the catalogs to compare it with.
type survey struct {
	objstore.Inventory
	// before and after are the catalogs from before and after the listing. The folder must hold the segments of the first, and the second has
	// committed every listed manifest that is the cluster's own.
	before, after *catalog.Catalog
	copies        []catalog.Copy
	problems      []string
	ambiguity     error // as in head
	orphaned      bool  // also as in head
}

// goBy takes the catalogs from a manifest, which may be nil.
func (s *survey) goBy(m *catalog.Manifest) {
	m = cmp.Or(m, new(catalog.Manifest))
	s.before, s.after, s.copies = &m.Catalog, &m.Catalog, slices.Concat(m.AllCopies(), m.Stranded)
}

func (t *Archive) surveyByCatalog(folder string, catalogOf func(string) (*catalog.Catalog, error)) (s survey, err error) {
	if s.before, err = catalogOf(folder); err != nil {
		return s, err
	}
	if s.Inventory, err = t.InventoryOf(folder); err != nil {
		return s, err
	}
	s.copies = slices.Concat(s.before.OwnCopies(), s.before.Stranded)
	s.after, err = catalogOf(folder)
	return s, err
}

func (t *Archive) surveyByHead(folder string, line *descent, group timeline.GroupID) (s survey, err error) {
	if s.Inventory, err = t.InventoryOf(folder); err != nil {
		return s, err
	}
	last, err := t.headOf(line, group, s.Manifests)
	s.problems, s.ambiguity, s.orphaned = last.damaged, last.ambiguity, last.orphaned
	s.goBy(last.Manifest)
	return s, err
}

// checkSettled checks a folder with problems again for as long as it changes, up to checkAttempts times. A merge or an expiry during a
// check looks like a loss.
func (t *Archive) checkSettled(folder string, look func(string) (survey, error), deep bool) (report GroupReport, err error) {
	var last survey
	for attempt := range checkAttempts {
		s, err := look(folder)
		if err != nil || attempt > 0 && s.before.Edition == last.before.Edition && maps.Equal(s.Bytes, last.Bytes) {
			return report, err
		}
		report, err = t.checkFolder(folder, &s, deep)
		if err != nil || len(report.Problems) == 0 {
			return report, err
		}
		last = s
	}
	return report, nil
}

func (t *Archive) checkFolder(folder string, s *survey, deep bool) (GroupReport, error) {
	report := GroupReport{Folder: folder, Usage: s.before.Usage()}
	for _, o := range s.Manifests {
		if s.after.Committed(o.Stamp) {
			report.Manifest = o.Name
		} else if len(s.problems) == 0 {
			report.Rival = o.Name
		}
	}
	for owner, size := range s.Bytes {
		if !s.before.InBucket(owner) && !slices.ContainsFunc(s.copies, func(c catalog.Copy) bool { return c.Object == owner }) {
			report.Unlisted += size
		}
	}
	switch {
	case len(s.problems) > 0:
		report.Problems = s.problems
	case s.orphaned || report.Manifest == "" && (report.Segments > 0 || len(s.Manifests) == 0) && s.Segments:
		report.Problems = append(report.Problems, fmt.Sprintf("%v: %s has data, and no manifest of it", objstore.ErrDamaged, folder))
	}
	if s.ambiguity != nil {
		report.Problems = append(report.Problems, "A restore would refuse, since "+s.ambiguity.Error())
	}
	for _, copied := range s.copies {
		if copied.Source == "" {
			report.HotBytes += copied.Bytes
		}
	}
	problems, err := t.checkFiles(folder, s, deep)
	report.Problems = append(report.Problems, problems...)
	return report, err
}

// checkFiles returns the damage to a folder's segments and copies. It stops at the first failure to read a bucket.
func (t *Archive) checkFiles(folder string, s *survey, deep bool) (problems []string, _ error) {
	type file struct {
		object  string
		outcome error
		verify  func(*objstore.Labour) error
	}
	isFailure := func(err error) bool { return err != nil && !errors.Is(err, objstore.ErrDamaged) }
	var files []file
	sources := lenders{}
	for _, segment := range catalog.FilesOf(s.before) {
		lack := sources.lacks(t, &s.Inventory, segment)
		if isFailure(lack) {
			return nil, lack
		}
		files = append(files, file{segment.Name, lack, func(l *objstore.Labour) error { return inSource(segment, l.Verify(segment)) }})
	}
	for _, copied := range s.copies {
		if copied.Source == "" {
			files = append(files, file{copied.Object, s.LacksCopy(copied), func(l *objstore.Labour) error { return l.VerifyCopy(copied) }})
		}
	}
	var failed atomic.Bool
	_ = sched.Parallel(t.Runtime, len(files), readBacksAtOnce, func(i int) error {
		if f := &files[i]; deep && f.outcome == nil && !failed.Load() {
			if f.outcome = t.readBack(folder, f.object, f.verify); isFailure(f.outcome) {
				failed.Store(true)
			}
		}
		return nil
	})
	for _, f := range files {
		if isFailure(f.outcome) {
			return nil, f.outcome
		} else if f.outcome != nil {
			problems = append(problems, f.outcome.Error())
		}
	}
	return problems, nil
}
