package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/transfer"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot"
	"github.com/veltra-grid/wattshed/internal/storage/hot/window"
)

// A restored group's log begins as any other's does. Only its first state is not empty: each founding replica makes
// the same one from the group's Origin, and opens once it has the points of open time. It borrows the rest.

const (
	// A block's download is tried downloadAttempts times, since a replica that fails to open starts afresh.
	downloadAttempts, downloadRetry = 60, time.Second
	tailBatchPoints                 = 4096
)

// restoredState fills a replica's folder from the bucket, and returns the state to open it with.
func (s *Store) restoredState(r *consensus.Replica, dir string, origin *cluster.Origin) (saved state, err error) {
	image, err := backup.OpenImage(s.tier.Store, origin)
	if err != nil {
		return saved, err
	}
	if err := s.shelf.Inherit(origin.URL); err != nil {
		return saved, err
	}
	saved.Version = stateVersion
	saved.Borrowed.URL = origin.URL
	saved.Doubts.Disputes = image.Disputes
	for _, copied := range image.Files {
		if copied.To <= image.First.Sealed || catalog.IsAnnex(copied.Name) {
			saved.Borrowed.Copies = append(saved.Borrowed.Copies, copied)
			continue
		}
		// Apply reads it, and must not wait for a bucket.
		err = s.download(r, func() error {
			return s.host.Fetcher(dir).Fetch(copied.Name, transfer.Terms{Priority: transfer.Urgent}, s.tier.Source(origin.URL).Download(copied))
		})
		if err != nil {
			return saved, err
		}
	}
	borrower := s.newBorrower(saved.Borrowed)
	saved.Hot, err = s.withTail(image, borrower, dir)
	if err != nil {
		return saved, borrower.blame(err)
	}
	saved.Extents, err = extentsOf(image, r.Group)
	return saved, err
}

// withoutSource returns the error of a replica that could not open for want of its source. A peer may have all that it needs.
func (s *Store) withoutSource(r *consensus.Replica, cause error) error {
	s.noteSource(r.Group, cause)
	return fmt.Errorf("%w: %w", consensus.ErrBorrowed, cause)
}

func (s *Store) download(r *consensus.Replica, attempt func() error) (err error) {
	for range downloadAttempts {
		members := s.agent.View().Groups[r.Group].Members
		if !slices.ContainsFunc(members, func(m cluster.Member) bool { return m.Replica == r.ID }) {
			return errors.New("the replica has left its group")
		}
		if err = attempt(); err == nil {
			return nil
		}
		sched.Sleep(s.rt, downloadRetry)
	}
	return err
}

// withTail returns the state of an engine with the image's files, and its tail in the open window.
func (s *Store) withTail(image *backup.Image, files disk.FS, dir string) (saved []byte, err error) {
	saved, err = hot.StateOf(image.First)
	if err != nil {
		return nil, err
	}
	settings := &s.agent.View().Settings
	engine, err := hot.Open(hot.Config{
		Runtime: s.rt, FS: files, Dir: dir, Fields: len(settings.Fields), Shared: s.shared,
		LateWindow: settings.LateWindow, HotRetention: settings.HotRetention,
	}, saved)
	if err != nil {
		return nil, err
	}
	defer engine.Close()
	engine.RaiseFloor(image.First.Sealed)
	loader := tailLoader{engine: engine}
	if err = image.ScanTail(loader.add); err == nil && loader.points.Len() > 0 {
		err = loader.apply()
	}
	if err != nil {
		return nil, err
	}
	engine.RaiseFloor(image.Floor())
	return loader.flush()
}

type tailLoader struct {
	engine *hot.Engine
	points batch.Points
	values []point.Value
}

func (l *tailLoader) add(series *point.Series) error {
	if l.values == nil {
		l.values = make([]point.Value, len(series.Values))
		l.points.Reset(len(l.values))
	}
	for i, stamp := range series.Times {
		for field := range l.values {
			l.values[field] = series.Values[field][i]
		}
		// A point that came while the tail was being copied may have only fields that are newer than the backup.
		if !slices.ContainsFunc(l.values, func(v point.Value) bool { return v != point.Missing }) {
			continue
		}
		l.points.Add(series.Partition, series.Meter, stamp, l.values)
		if l.points.Len() < tailBatchPoints {
			continue
		}
		if err := l.apply(); err != nil {
			return err
		}
	}
	return nil
}

func (l *tailLoader) apply() error {
	outcomes := make([]point.Outcome, l.points.Len())
	err := l.engine.Load(&l.points, outcomes)
	if i := slices.IndexFunc(outcomes, func(o point.Outcome) bool { return o != point.Stored }); err == nil && i >= 0 {
		err = fmt.Errorf("a point of the backup was not stored: %v", outcomes[i])
	}
	l.points.Reset(len(l.values))
	if err == nil && l.engine.Urgency() != window.Content {
		_, err = l.flush()
	}
	return err
}

func (l *tailLoader) flush() ([]byte, error) {
	checkpoint := l.engine.Freeze()
	saved, _, err := checkpoint.Write()
	checkpoint.Commit()
	return saved, err
}

// extentsOf gives each of a group's partitions its own bounds, since no record is left of where its points really lie.
func extentsOf(image *backup.Image, group timeline.GroupID) (all []extent, err error) {
	if image.Cluster == nil {
		return nil, nil
	}
	line, err := image.Cluster.Timeline()
	if err != nil {
		return nil, err
	}
	end := image.First.Sealed
	for _, copied := range image.AllCopies() {
		end = max(end, copied.To)
	}
	for _, p := range line.Partitions() {
		if p.Group == group && p.Until > image.Below {
			last := cmp.Or(p.Keys.End, strings.Repeat(string(utf8.MaxRune), point.MaxMeterLen/utf8.UTFMax+1))
			all = append(all, extent{Partition: uint32(p.ID), Lowest: p.Keys.Start, Highest: last, Oldest: max(p.From, image.Below), Newest: min(p.Until, end)})
		}
	}
	return all, nil
}
