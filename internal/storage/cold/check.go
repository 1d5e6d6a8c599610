package cold

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// GroupReport is what a check found in one group's folder.
type GroupReport struct {
	Folder string `json:"folder"`
	// Manifest is the newest one, or empty if the group has none.
	Manifest string `json:"manifest"`
	catalog.Usage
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
		folders[path.Dir(o.name)] = true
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
	problem       error
}

func (t *Tier) survey(folder string, catalogOf func(string) (*catalog.Catalog, error)) (s survey, err error) {
	if catalogOf != nil {
		if s.before, err = catalogOf(folder); err != nil {
			return s, err
		}
	}
	err = t.list(folder+"/", func(o object) error {
		s.add(o)
		return nil
	})
	switch {
	case err != nil:
	case catalogOf != nil:
		s.after, err = catalogOf(folder)
	case len(s.manifests) > 0:
		if s.before, err = t.readManifest(s.manifests[len(s.manifests)-1]); errors.Is(err, ErrDamaged) {
			s.before, s.problem, err = &catalog.Catalog{}, err, nil
		}
		s.after = s.before
	default:
		s.before, s.after = &catalog.Catalog{}, &catalog.Catalog{}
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
		if !s.before.NamesSegment(owner) {
			report.Unlisted += size
		}
	}
	switch {
	case s.problem != nil:
		report.Problems = append(report.Problems, s.problem.Error())
	case report.Manifest == "" && (report.Segments > 0 || len(s.manifests) == 0 && len(s.bytes) > 0):
		report.Problems = append(report.Problems, fmt.Sprintf("%v: %s has data, and no manifest of it", ErrDamaged, folder))
	}
	for _, segment := range s.before.Segments {
		err := s.lacks(segment)
		if err == nil && deep {
			err = (&labour{Tier: t}).verify(segment)
		}
		if errors.Is(err, ErrDamaged) {
			report.Problems = append(report.Problems, err.Error())
		} else if err != nil {
			return report, err
		}
	}
	return report, nil
}
