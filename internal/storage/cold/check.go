package cold

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// GroupReport is what a check found in one group's folder.
type GroupReport struct {
	Folder string `json:"folder"`
	// Manifest is the newest one, or empty if the group has none.
	Manifest string `json:"manifest"`
	catalog.Usage
	// HotBytes are those of the copies of hot blocks.
	HotBytes int64 `json:"hot_bytes"`
	// Unlisted counts the bytes of uploads in progress, of objects that wait to be swept, and of a rival's.
	Unlisted int64 `json:"unlisted_bytes"`
	// Rival is the newest manifest that a copy of the cluster has written.
	Rival    string   `json:"rival,omitempty"`
	Problems []string `json:"problems,omitempty"`
}

// ErrNoCluster is the outcome of checking a bucket that holds nothing of a cluster, or of the one asked for.
var ErrNoCluster = errors.New("the bucket holds no cluster")

// checkAttempts bounds how often a folder is checked again because it changed meanwhile.
const checkAttempts = 3

// Check holds each group's objects against its newest manifest, while the cluster runs or not. It compares
// sizes and, if deep, reads everything back. Damage goes into the reports; an error means that the bucket
// could not be read, or is empty.
func (t *Tier) Check(deep bool) ([]GroupReport, error) {
	folders := map[string]bool{}
	err := t.list("", func(o object) error {
		// Deeper folders are under the prefix of another cluster.
		if strings.Count(o.name, "/") == 2 {
			folders[path.Dir(o.name)] = true
		}
		return nil
	})
	if err == nil && len(folders) == 0 {
		var occupant string
		if occupant, err = Occupant(t.bucket, ""); err == nil && occupant == "" {
			err = ErrNoCluster
		}
	}
	if err != nil {
		return nil, err
	}
	return t.checkFolders(slices.Sorted(maps.Keys(folders)), nil, deep)
}

// CheckAgainst is like Check, but holds the bucket against what a running cluster knows that it holds. It calls
// catalogOf for the current catalog of each folder.
func (t *Tier) CheckAgainst(clusterID string, folders []string, catalogOf func(folder string) (*catalog.Catalog, error), deep bool) ([]GroupReport, error) {
	marked, err := isMarked(t.bucket, clusterID)
	if err != nil {
		return nil, err
	}
	reports, err := t.checkFolders(folders, catalogOf, deep)
	if err == nil && !marked {
		problem := fmt.Sprintf("%v: it lacks the object %s", errWrongBucket, markPrefix+clusterID)
		reports = append(reports, GroupReport{Folder: clusterID, Problems: []string{problem}})
	}
	return reports, err
}

func (t *Tier) checkFolders(folders []string, catalogOf func(string) (*catalog.Catalog, error), deep bool) ([]GroupReport, error) {
	reports := []GroupReport{}
	for _, folder := range folders {
		report, err := t.checkSettled(folder, catalogOf, deep)
		if err != nil {
			return nil, err
		}
		if report.Manifest != "" || report.Unlisted > 0 || len(report.Problems) > 0 {
			reports = append(reports, report)
		}
	}
	return reports, nil
}

// survey is a folder's listing, and the catalogs to hold it against.
type survey struct {
	inventory
	// The folder must hold the segments of before, and every manifest of the cluster's is committed in after.
	before, after *catalog.Catalog
	copies        []catalog.Copy
	problem       error
}

func (t *Tier) survey(folder string, catalogOf func(string) (*catalog.Catalog, error)) (s survey, err error) {
	if catalogOf != nil {
		if s.before, err = catalogOf(folder); err != nil {
			return s, err
		}
	}
	s.inventory, err = t.inventoryOf(folder)
	switch {
	case err != nil:
	case catalogOf != nil:
		s.copies = s.before.Copies
		s.after, err = catalogOf(folder)
	default:
		m := new(catalog.Manifest)
		if len(s.manifests) > 0 {
			m, err = t.readManifest(s.manifests[len(s.manifests)-1])
		}
		if err != nil {
			m, s.problem = new(catalog.Manifest), err
		}
		if errors.Is(err, ErrDamaged) {
			err = nil
		}
		s.before, s.after, s.copies = &m.Catalog, &m.Catalog, m.AllCopies()
	}
	return s, err
}

// checkSettled looks twice at a folder with problems, since a merge or an expiry during the check looks like loss.
func (t *Tier) checkSettled(folder string, catalogOf func(string) (*catalog.Catalog, error), deep bool) (report GroupReport, err error) {
	var last survey
	for attempt := range checkAttempts {
		s, err := t.survey(folder, catalogOf)
		if err != nil || attempt > 0 && s.before.Edition == last.before.Edition && maps.Equal(s.bytes, last.bytes) {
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

func (t *Tier) checkFolder(folder string, s *survey, deep bool) (GroupReport, error) {
	report := GroupReport{Folder: folder, Usage: s.before.Usage()}
	for _, o := range s.manifests {
		if s.after.Committed(o.Stamp) {
			report.Manifest = o.name
		} else if s.problem == nil {
			report.Rival = o.name
		}
	}
	for owner, size := range s.bytes {
		if !s.before.InBucket(owner) && !slices.ContainsFunc(s.copies, func(c catalog.Copy) bool { return c.Object == owner }) {
			report.Unlisted += size
		}
	}
	switch {
	case s.problem != nil:
		report.Problems = append(report.Problems, s.problem.Error())
	case report.Manifest == "" && (report.Segments > 0 || len(s.manifests) == 0) && s.segments:
		report.Problems = append(report.Problems, fmt.Sprintf("%v: %s has data, and no manifest of it", ErrDamaged, folder))
	}
	l := &labour{Tier: t}
	var failure error
	note := func(lack error, verify func() error) {
		if lack == nil && deep && failure == nil {
			lack = verify()
		}
		if errors.Is(lack, ErrDamaged) {
			report.Problems = append(report.Problems, lack.Error())
		} else {
			failure = cmp.Or(failure, lack)
		}
	}
	for _, segment := range s.before.Segments {
		if segment.Source == "" {
			note(s.lacks(segment), func() error { return l.verify(segment) })
		}
	}
	for _, copied := range s.copies {
		report.HotBytes += copied.Bytes
		note(s.lacksCopy(copied), func() error { return l.verifyCopy(copied) })
	}
	return report, failure
}
