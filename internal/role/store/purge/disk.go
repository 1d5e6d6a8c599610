package purge

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
)

// diskProof shows that the values of some deletes have left the store's disk. It begins once no checkpoint names a block or an annex
// that has them. Files and log entries made after that moment cannot have them, so it ends once the other files and entries that existed then are gone.
type diskProof struct {
	*Prover
	deletes []uint64
	began   time.Duration
	indexes []uint64 // of the replicas' checkpoints
	files   []string
	// logBelow is above the segments of the log that had those entries. It is 0 while a replica may still write them again.
	logBelow uint64
}

func (p *Prover) beginDiskProof(replicas []*consensus.Replica, deletes []uint64) (*diskProof, error) {
	files, err := p.looseFiles(slices.DeleteFunc(slices.Clone(replicas), func(r *consensus.Replica) bool {
		return len(p.concerning(r, deletes)) == 0
	}))
	if err != nil {
		return nil, err
	}
	var until int64
	for edit := range p.agent.View().Edits.Deletes(0) {
		if _, own := slices.BinarySearch(deletes, edit.Number); own {
			until = max(until, edit.To)
		}
	}
	// A run of points from far ahead may stay for years.
	files = slices.DeleteFunc(files, func(file string) bool { return hot.IsRunFrom(p.host.FS, file, until) })
	d := &diskProof{Prover: p, deletes: deletes, began: p.agent.Runtime.Elapsed(), files: files}
	for _, r := range replicas {
		saved, _ := r.Saved()
		d.indexes = append(d.indexes, saved.Index)
	}
	return d, nil
}

// looseFiles returns the files with points in the replicas' folders that no catalog names: runs, replaced files and unfinished ones.
func (p *Prover) looseFiles(replicas []*consensus.Replica) (files []string, _ error) {
	named := map[string]bool{}
	for _, state := range slices.Sorted(maps.Keys(p.catalogs)) {
		for _, name := range slices.Concat(catalog.Names(p.catalogs[state].Blocks), catalog.Names(p.catalogs[state].Annexes)) {
			named[name] = true
		}
	}
	for _, r := range replicas {
		names, err := p.host.FS.List(durable.GroupDir(r.Group))
		if err != nil {
			return nil, err
		}
		for _, name := range names {
			if name = strings.TrimPrefix(name, durable.StrayPrefix); hot.HasPoints(name) && !named[name] {
				files = append(files, path.Join(durable.GroupDir(r.Group), name))
			}
		}
	}
	return files, nil
}

// advance returns what the proof still waits for, or "".
func (d *diskProof) advance(replicas []*consensus.Replica) (residue string, _ error) {
	logged, logErr := d.logged(replicas)
	files, filesErr := d.looseFiles(replicas)
	folders, foldersErr := d.otherFolders(replicas)
	if err := errors.Join(logErr, filesErr, foldersErr); err != nil {
		return "", err
	}
	d.files = slices.DeleteFunc(d.files, func(name string) bool { return !slices.Contains(files, name) })
	switch {
	case len(folders) > 0:
		return "a copy that it has set aside, " + folders[0], nil
	case len(d.files) > 0:
		return "the older file " + d.files[0] + ", which stays until all its points are in other files", nil
	case logged:
		return "its log", nil
	case d.store.HoldsStaged(d.began):
		return "rows that an import has staged", nil
	}
	return "", nil
}

// logged reports whether the log's files may have an entry that the checkpoints covered when the proof began.
func (d *diskProof) logged(replicas []*consensus.Replica) (bool, error) {
	for i, r := range replicas {
		if _, dropped := r.Saved(); dropped < d.indexes[i] {
			return true, nil
		}
	}
	d.logBelow = cmp.Or(d.logBelow, d.host.NextLogSegment())
	forgotten, err := d.host.ForgetLog(d.logBelow)
	return !forgotten, err
}

// otherFolders returns the folders of replicas that the store does not run.
func (d *diskProof) otherFolders(replicas []*consensus.Replica) ([]string, error) {
	folders, asideErr := d.host.Quarantine.Folders()
	names, err := d.host.FS.List(durable.GroupsDir)
	for _, name := range names {
		folder := path.Join(durable.GroupsDir, name)
		runs := slices.ContainsFunc(replicas, func(r *consensus.Replica) bool { return durable.GroupDir(r.Group) == folder })
		if !runs && folder != durable.GroupDir(cluster.ControlGroup) {
			folders = append(folders, folder)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return folders, errors.Join(asideErr, err)
}
