package store

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// sourcePatience is how long a replica's reads of its source may fail before that is a problem.
const sourcePatience = 5 * time.Second

// sourceTroubles are the failures of a store's replicas to read the bucket that they are restored from.
type sourceTroubles struct {
	mu      sync.Mutex
	byGroup map[timeline.GroupID]sourceTrouble
}

type sourceTrouble struct {
	err   error
	since time.Duration
}

// noteSource records how a replica's last use of its source went.
func (s *Store) noteSource(group timeline.GroupID, err error) {
	t := &s.sourceTroubles
	t.mu.Lock()
	defer t.mu.Unlock()
	old, failing := t.byGroup[group]
	switch {
	case err == nil:
		delete(t.byGroup, group)
	case failing:
		t.byGroup[group] = sourceTrouble{err, old.since}
	default:
		t.byGroup[group] = sourceTrouble{err, s.rt.Elapsed()}
	}
}

// describeSource adds the problems of a replica that needs its source. Its machine may be closed.
func (s *Store) describeSource(report *cluster.Report, group timeline.GroupID) {
	add := func(p cluster.Problem) {
		if !slices.Contains(report.Problems, p) {
			report.Problems = append(report.Problems, p)
		}
	}
	m := s.machine(group)
	// The catalog of a replica that rests may be a minute old.
	if m != nil && m.Borrows() && (m.borrower.owes() || !m.replica.Resting()) {
		add(cluster.Problemf("restoring", "The cluster still reads from the bucket that it was restored from. Keep that until this ends."))
	}
	s.sourceTroubles.mu.Lock()
	trouble, failing := s.sourceTroubles.byGroup[group]
	s.sourceTroubles.mu.Unlock()
	switch {
	case !failing || s.rt.Elapsed()-trouble.since < sourcePatience:
	case m != nil && !s.agent.View().Formed(): // Control would end the restore, which this replica does not hold up.
	case m != nil && !m.closed.Load() && !m.borrower.owes(): // Its blocks have gone cold, or were merged.
	case errors.Is(trouble.err, syscall.ENOSPC):
		add(cluster.Problemf("disk_full", "Store %s has no room for the blocks that it has yet to restore, and reads them from the source. "+
			"Enlarge its disk, or shorten the hot retention.", s.host.Name))
	case errors.Is(trouble.err, objstore.ErrDamaged):
		add(cluster.Problemf("cold_damaged", "The source of the restore is damaged (%v). Put a sound copy of that object in its place, or restore another backup.", trouble.err))
	default:
		add(cluster.Problemf("cold_unreadable", "The source of the restore cannot be read, so reads of what is not copied yet fail. The stores' logs have its answer."))
	}
}

// damage has the replica mend the file that an error blames, unless that is only in the source.
func (m *machine) damage(err error) { m.replica.Files.Damage(m.borrower.blame(err)) }

// blame returns an error as it is, unless it reports damage in a borrowed block. It then reports that block's object as damaged instead.
func (b *borrower) blame(err error) error {
	corrupt, ok := errors.AsType[*disk.CorruptError](err)
	if !ok {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if block := b.absent(path.Base(corrupt.Path)); block != nil {
		return fmt.Errorf("%w: %s: %s", objstore.ErrDamaged, block.Object, corrupt.Reason)
	}
	return err
}
