// Package labelling imports labels and exchanges, and reads them back. A router sorts a table in batches, and sends those to the leader of
// labels.Group. That store keeps them on its disk, and then merges them with the present version into the next.
package labelling

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/labels"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const (
	// A store takes part in maxImports at once. Each has at most maxBatches, and is forgotten once its router has been silent for patience.
	maxImports, maxBatches = 8, 512
	patience               = 10 * time.Minute
	// commitWait is how long a call waits for the new version before it is answered as pending.
	commitWait = time.Second
	// scratchFile holds an import's batches. It is removed as soon as it is open.
	scratchFile = "labels.partial"
)

// Leader is the replica that leads labels.Group.
type Leader interface {
	// Catalog returns the group's, with all that is committed.
	Catalog() (*catalog.Catalog, error)
	// Relabel is cold.Tier.Relabel for its group.
	Relabel(work labels.Import, replace bool) (version uint64, _ labels.Tally, _ error)
}

// Service is a store's part in imports and in reading labels back.
type Service struct {
	rt   sched.Runtime
	fs   disk.FS
	open func(labels.Version) (*labels.File, error)
	// busy guards imports and their fields.
	busy    *sched.Semaphore
	imports map[uint64]*staging
	recent  recent
}

// NewService returns a Service that keeps batches in a store's folder, and reads the versions that open gives it.
func NewService(rt sched.Runtime, fs disk.FS, open func(labels.Version) (*labels.File, error)) *Service {
	return &Service{rt, fs, open, sched.NewSemaphore(rt, 1), map[uint64]*staging{}, recent{byLast: map[uint64]recentVersion{}}}
}

// step is the first line of a call of rpc.KindRelabel. Unless it commits, a batch follows. Each may be repeated.
type step struct {
	Import uint64 `json:"import,string"`
	// Batches is how many came before.
	Batches int  `json:"batches"`
	Commit  bool `json:"commit,omitempty"`
	Replace bool `json:"replace,omitempty"`
	// Exchanges says that the table is of those, and not of labels.
	Exchanges bool `json:"exchanges,omitempty"`
	// Version, if set, is the only one that the commit may make. After rpc.Stale, the commit may be repeated with another.
	Version uint64 `json:"version,omitempty"`
	// Forget ends the import, unless its version is being made.
	Forget bool `json:"forget,omitempty"`
}

func tableName(exchanges bool) string {
	if exchanges {
		return "exchanges"
	}
	return "labels"
}

// refuse returns the error of a table that is at fault.
func (s step) refuse(cause error) error {
	return rpc.Errorf(rpc.Invalid, "the %s were not imported: %v", tableName(s.Exchanges), cause)
}

// Result describes the version that an import made. Its Version is 0 while that is pending.
type Result struct {
	Version uint64 `json:"version"`
	labels.Tally
}

// staging is what a store has of one import.
type staging struct {
	file    disk.File
	size    int64
	batches []*labels.File
	lease   sched.Deadline
	// making is set once the import is committed, and is held until result and err are known.
	making  *sched.Semaphore
	version uint64 // as in the last commit
	result  Result
	err     error
}

// ErrStale refuses an import whose ticket is for another version.
var ErrStale = rpc.Errorf(rpc.Stale, "nothing was done, because labels or exchanges have been imported since this request's ticket was taken")

var errLost = rpc.Errorf(rpc.Failed, "the store that had the first rows has restarted, given up or lost the lead; send the file again")

// Relabel serves a call of rpc.KindRelabel.
func (s *Service) Relabel(leader Leader, body []byte) ([]byte, error) {
	var next step
	line, batch, _ := bytes.Cut(body, []byte("\n"))
	if err := json.Unmarshal(line, &next); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "the step of an import is malformed: %v", err)
	}
	staged, err := s.advance(leader, next, batch)
	switch {
	case err != nil:
		return nil, err
	case !next.Commit || !staged.making.Acquire(1, commitWait):
		return json.Marshal(Result{})
	}
	defer staged.making.Release(1)
	if staged.err != nil {
		return nil, staged.err
	}
	return json.Marshal(staged.result)
}

func (s *Service) advance(leader Leader, next step, batch []byte) (staged *staging, err error) {
	if !s.busy.Acquire(1, stepTimeout/2) {
		return nil, rpc.Errorf(rpc.Failed, "the store's disk does not answer")
	}
	defer s.busy.Release(1)
	if staged = s.imports[next.Import]; staged == nil && next.Batches == 0 && len(batch) > 0 {
		if staged, err = s.begin(next.Import); err != nil {
			return nil, rpc.Errorf(rpc.Failed, "the store cannot begin the import: %v", err)
		}
	}
	if staged == nil || next.Batches > len(staged.batches) {
		return nil, errLost
	}
	switch staged.lease = sched.After(s.rt, patience); {
	case next.Commit && next.Batches != len(staged.batches):
		return nil, errLost
	case next.Commit && staged.making == nil:
		staged.making, staged.version = sched.NewSemaphore(s.rt, 0), next.Version
		s.rt.Go(func() { s.make(leader, staged, next) })
	case next.Commit && next.Version > staged.version:
		if !staged.making.Acquire(1, 0) {
			return nil, rpc.Errorf(rpc.Unavailable, "the import is still being committed")
		}
		if rpc.CodeOf(staged.err) != rpc.Stale {
			staged.making.Release(1)
			break
		}
		staged.version, staged.err = next.Version, nil
		s.rt.Go(func() { s.make(leader, staged, next) })
	case next.Forget:
		s.forget(next.Import)
	case staged.making == nil && next.Batches == len(staged.batches):
		err = s.keep(staged, batch)
	}
	return staged, err
}

// begin makes room for an import, until its lease ends.
func (s *Service) begin(id uint64) (*staging, error) {
	if len(s.imports) >= maxImports {
		return nil, fmt.Errorf("%d others are under way", len(s.imports))
	}
	file, err := s.fs.Create(scratchFile)
	if err != nil {
		return nil, err
	}
	if err := s.fs.Remove(scratchFile); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	staged := &staging{file: file}
	s.imports[id] = staged
	s.rt.Go(func() {
		for known := true; known; s.busy.Release(1) {
			sched.Sleep(s.rt, patience/10)
			s.busy.Acquire(1, sched.Forever)
			if known = s.imports[id] == staged; known && staged.lease.Left() <= 0 {
				s.forget(id)
			}
		}
	})
	return staged, nil
}

// forget frees an import's file, unless its version is being made.
func (s *Service) forget(id uint64) {
	staged := s.imports[id]
	if staged.making != nil {
		if !staged.making.Acquire(1, 0) {
			return
		}
		staged.making.Release(1)
	}
	_ = staged.file.Close() // It has no name, and nothing in it is needed.
	delete(s.imports, id)
}

// keep writes a batch to the disk.
func (s *Service) keep(staged *staging, batch []byte) error {
	if len(staged.batches) == maxBatches {
		return rpc.Errorf(rpc.Invalid, "the table is over the limit of %d GiB; import it in parts", maxBatches*batchBytes>>30)
	}
	free, total, err := s.fs.Space()
	if usage := (cluster.Usage{DiskTotal: total}); err == nil && free-int64(len(batch)) < usage.Reserve() {
		err = errors.New("its disk is full")
	}
	if err == nil {
		_, err = staged.file.WriteAt(batch, staged.size)
	}
	var opened *labels.File
	if err == nil {
		opened, err = labels.Open(io.NewSectionReader(staged.file, staged.size, int64(len(batch))), int64(len(batch)), scratchFile)
	}
	if err != nil {
		return rpc.Errorf(rpc.Failed, "the store cannot keep the rows: %v", err)
	}
	staged.batches, staged.size = append(staged.batches, opened), staged.size+int64(len(batch))
	return nil
}

func (s *Service) make(leader Leader, staged *staging, commit step) {
	version, tally, err := leader.Relabel(labels.Import{Exchanges: commit.Exchanges, Batches: staged.batches, Version: staged.version}, commit.Replace)
	switch {
	case errors.Is(err, labels.ErrOvertaken):
		staged.err = ErrStale
	case errors.As(err, new(labels.Refusal)):
		staged.err = commit.refuse(err)
	case errors.Is(err, objstore.ErrDamaged):
		staged.err = rpc.Errorf(rpc.Failed, "%.400v; if that lasts, import all the %s again with --replace", err, tableName(commit.Exchanges))
	case err != nil:
		staged.err = rpc.Errorf(rpc.Failed, "the new version may not have been made: %.400v; send the file again", err)
	}
	staged.result = Result{version, tally}
	staged.making.Release(1)
}
