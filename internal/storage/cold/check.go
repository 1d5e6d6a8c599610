package cold

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
)

// GroupReport is what Check found in one group's folder.
type GroupReport struct {
	Folder string `json:"folder"`
	// Manifest is the newest one, or empty if the group has none.
	Manifest string `json:"manifest"`
	Usage
	// Unlisted counts the bytes of uploads in progress, and of objects that wait to be swept.
	Unlisted int64    `json:"unlisted_bytes"`
	Problems []string `json:"problems,omitempty"`
}

// folder is the listing of one group's objects.
type folder struct {
	manifest     string
	manifestSize int64
	bytes        map[string]int64 // by segment
}

// Check holds each group's objects against its newest manifest, while the cluster runs or not. It compares
// sizes and, if deep, reads everything back. Damage goes into the reports; an error means that the bucket
// could not be read.
func (t *Tier) Check(deep bool) ([]GroupReport, error) {
	folders, err := t.listFolders("")
	if err != nil {
		return nil, err
	}
	reports := []GroupReport{}
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		report, err := t.checkSettled(name, folders[name], deep)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}

func (t *Tier) listFolders(prefix string) (map[string]*folder, error) {
	folders := map[string]*folder{}
	return folders, t.bucket.List(prefix, func(object string, size int64) error {
		owner, _, ok := parseName(object)
		if !ok {
			return nil
		}
		f := folders[path.Dir(object)]
		if f == nil {
			f = &folder{bytes: map[string]int64{}}
			folders[path.Dir(object)] = f
		}
		if isManifest(object) {
			f.manifest, f.manifestSize = object, size
		} else {
			f.bytes[owner] += size
		}
		return nil
	})
}

// checkAttempts bounds how often a folder is checked again because its manifest changed meanwhile.
const checkAttempts = 3

// checkSettled looks twice at a folder with problems, since a merge or an expiry during the check looks like loss.
func (t *Tier) checkSettled(name string, f *folder, deep bool) (GroupReport, error) {
	for attempt := 1; ; attempt++ {
		report, err := t.checkFolder(name, f, deep)
		if err != nil || len(report.Problems) == 0 || attempt == checkAttempts {
			return report, err
		}
		folders, err := t.listFolders(name + "/")
		if err != nil || folders[name] == nil {
			return GroupReport{Folder: name}, err
		}
		if folders[name].manifest == f.manifest && maps.Equal(folders[name].bytes, f.bytes) {
			return report, nil
		}
		f = folders[name]
	}
}

func (t *Tier) checkFolder(name string, f *folder, deep bool) (GroupReport, error) {
	report := GroupReport{Folder: name, Manifest: f.manifest}
	note := func(err error) error {
		if errors.Is(err, ErrDamaged) {
			report.Problems, err = append(report.Problems, err.Error()), nil
		}
		return err
	}
	catalog, err := readManifest(t.bucket, f)
	if err != nil {
		err = note(err)
		return report, err
	}
	report.Usage = catalog.Usage()
	for owner, size := range f.bytes {
		if !catalog.names(owner) {
			report.Unlisted += size
		}
	}
	for _, s := range catalog.state.Segments {
		if want := s.SummaryBytes + s.RawBytes; f.bytes[s.Name] != want {
			err = note(fmt.Errorf("%w: %s has %d of its %d bytes", ErrDamaged, s.Name, f.bytes[s.Name], want))
		} else if deep {
			err = note(t.verify(s))
		}
		if err != nil {
			break
		}
	}
	return report, err
}
