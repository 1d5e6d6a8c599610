package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

const forgedCluster = "00000000000000d1"

// forge writes the backup of an old cluster with the database's own writers, and has real processes restore it. That takes
// minutes for a history that build would need days for. The disk needs room for the data twice over meanwhile.
func forge(ctx context.Context, o options) error {
	f := &o.forgery
	f.Meters, f.Partitions = o.shape.Meters, max(f.Partitions, f.Groups)
	if f.Groups < 1 || f.Segments < 1 || f.Meters < f.Partitions {
		return errors.New("there must be a group, a segment in each window, and a meter for each partition")
	}
	now := time.Now().UnixNano()
	f.endAt(now)
	if err := errors.Join(f.drawPatterns(), os.MkdirAll(o.dir, 0o700)); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(o.dir, "backup")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	objects, err := coldstore.Open(context.Background(), coldstore.Config{Dir: dir, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return err
	}
	defer objects.Close()
	server := httptest.NewServer(objects)
	defer server.Close()
	if err := f.writeBackup(server.URL+"/forged", now); err != nil {
		return err
	}
	began := time.Now()
	s, err := start(ctx, local.Config{Binary: o.binary, Dir: o.dir, Stores: f.Stores, Routers: f.Routers, RestoreFrom: server.URL + "/forged"})
	if err != nil {
		return err
	}
	defer s.cluster.Close()
	if err := errors.Join(s.awaitRestore(ctx), f.save(o.dir)); err != nil {
		return err
	}
	fmt.Printf("The restore took %.0f s.\n", (time.Since(began) - steady).Seconds())
	return nil
}

// steady is how long a restored cluster must have been healthy.
const steady = 5 * time.Second

// awaitRestore returns once the cluster has been healthy for some seconds, and so no longer needs the backup.
func (s *served) awaitRestore(ctx context.Context) error {
	troubled := time.Now()
	return await("the restore", func() (bool, error) {
		status, err := s.api.Status(ctx)
		if err != nil || status.Health != "ok" || !status.Settled || strings.Contains(fmt.Sprint(status.Problems), "restoring") {
			troubled, err = time.Now(), errors.Join(err, fmt.Errorf("its problems are %v", status.Problems))
		}
		return time.Since(troubled) > steady, err
	})
}

func (f *forgery) writeBackup(url string, now int64) error {
	objects, err := bucket.OpenS3(url, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(objects.Create(), objects.PutNew(objstore.BackupPrefix+forgedCluster, nil)); err != nil {
		return err
	}
	schemes, stays := f.history()
	settings := cluster.DefaultSettings()
	settings.ColdURL, settings.Autopilot = url+"-cold", false
	if f.Kinds {
		settings.FieldKinds = cluster.FieldKinds{fieldNames[load]: {Quantity: point.Power}}
	}
	shared := catalog.Manifest{
		Catalog: catalog.Catalog{Revision: 1, Below: f.Below, Sealed: f.Sealed, Mirrored: f.Sealed},
		Cluster: &cluster.Portrait{Revision: 1, Settings: settings, Schemes: schemes, Groups: f.Groups + 1, Time: now, Horizon: point.AlignDown(now, reportGap)},
		Backup:  &catalog.Backup{Began: now},
	}
	for g := range f.Groups {
		shared.Backup.Groups = append(shared.Backup.Groups, timeline.GroupID(g+1))
	}
	store, columns, writers := objstore.New(sched.Real{}, objects), f.columns(), make([]groupWriter, f.Groups)
	err = sched.Parallel(sched.Real{}, f.Groups, runtime.NumCPU(), func(g int) error {
		group := shared.Backup.Groups[g]
		writers[g] = groupWriter{
			forgery: f, columns: columns, labour: &objstore.Labour{Store: store}, folder: objstore.Folder(forgedCluster, group), manifest: shared,
			stays: slices.DeleteFunc(slices.Clone(stays), func(s stay) bool { return s.Group != group }),
		}
		return writers[g].write()
	})
	var segments []catalog.Segment
	var points, bytes int64
	for i := range writers {
		segments = append(segments, writers[i].manifest.Segments...)
		for _, b := range writers[i].manifest.Blocks {
			points, bytes = points+b.Points, bytes+b.Bytes
		}
	}
	cold := catalog.UsageOf(segments)
	fmt.Printf("hot: %d points in %d bytes; cold: %d summaries in %d segments of %d bytes\n", points, bytes, cold.Rows, cold.Segments, cold.SummaryBytes)
	return err
}

// stay is a partition, with the numbers of its meters.
type stay struct {
	timeline.Partition
	first, end int
}

// history returns a scheme for each day, which moves random ranges of meters to random groups. The stays are in order of
// meter and then of time.
func (f *forgery) history() ([]timeline.Scheme, []stay) {
	rng, byRange, id := rand.New(rand.NewPCG(1, 2)), make([][]stay, f.Partitions), timeline.PartitionID(0)
	place := func(s *timeline.Scheme, r, group int) {
		id++
		next := stay{timeline.Partition{ID: id, Group: timeline.GroupID(group + 1)}, r * f.Meters / f.Partitions, (r + 1) * f.Meters / f.Partitions}
		if next.first > 0 {
			next.Keys.Start = f.id(next.first)
		}
		if next.end < f.Meters {
			next.Keys.End = f.id(next.end)
		}
		s.Begins = append(s.Begins, next.Partition)
		if n := len(byRange[r]); n > 0 {
			byRange[r][n-1].Until, s.Ends = s.Effective, append(s.Ends, byRange[r][n-1].ID)
		}
		next.From, next.Until = s.Effective, timeline.Open
		byRange[r] = append(byRange[r], next)
	}
	schemes := []timeline.Scheme{{Version: 1, Reason: "the cluster formed"}}
	for r := range byRange {
		place(&schemes[0], r, r%f.Groups)
	}
	due := 0.0
	for midnight := f.Start; midnight+dayWidth < f.Sealed; midnight += dayWidth {
		if due += min(1, f.Moved) * float64(f.Partitions); due < 1 {
			continue
		}
		s := timeline.Scheme{Version: timeline.Version(len(schemes) + 1), Effective: midnight + point.AlignDown(rng.Int64N(dayWidth), bucketWidth), Reason: "forged"}
		for _, r := range slices.Sorted(slices.Values(rng.Perm(f.Partitions)[:int(due)])) {
			place(&s, r, rng.IntN(f.Groups))
			due--
		}
		schemes = append(schemes, s)
	}
	return schemes, slices.Concat(byRange...)
}
