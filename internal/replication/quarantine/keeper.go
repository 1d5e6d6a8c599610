// Package quarantine keeps the copies of replicas that were set aside, until their groups are known to hold all their
// data.
//
// A replica that may be stale, damaged or of another history never runs again. A folder of its own keeps its files, the
// node's log and a Record. The files are hard links, so nothing is copied, and the replica's successor
// finds them where they were. The Keeper compares each copy with its group's leader, salvages what the group lacks, and
// then removes the copy.
package quarantine

import (
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Config is what a Keeper runs on.
type Config struct {
	Runtime  sched.Runtime
	FS       disk.FS
	Endpoint *rpc.Endpoint
	Log      *slog.Logger
	// View returns the newest view that the node has.
	View func() *cluster.View
	// Full reports whether the disk is down to its reserve.
	Full func() bool
	// Roster is held while the node's replicas or copies are added or removed. The Keeper takes it for the changes that it makes by itself.
	Roster *sched.Semaphore
}

// Keeper manages all the copies of one node.
type Keeper struct {
	Config
	// Salvage writes the surplus of a data group's copy to the cluster. After an error it is called
	// again. It is nil on a node that is not a store.
	Salvage func(Surplus) (Leftover, error)
	// NewRefusals returns an empty Refusals for a data group's log. It is nil on a node that is not a
	// store.
	NewRefusals func() Refusals

	aside    atomic.Pointer[[]*Copy]
	copyKept sched.Signal
	// unreadCopy says that Open found a copy whose record it could not read. A later start may be able to.
	unreadCopy  bool
	salvageTurn *sched.Semaphore
}

// Open finds the copies that earlier boots set aside, and serves their entries to other nodes. None is reviewed until Run.
func Open(cfg Config) (*Keeper, error) {
	k := &Keeper{Config: cfg, copyKept: cfg.Runtime.NewSignal(), salvageTurn: sched.NewSemaphore(cfg.Runtime, 1)}
	if err := cfg.FS.MakeDir(asideDir); err != nil {
		return nil, err
	}
	if err := k.loadCopies(); err != nil {
		return nil, err
	}
	rpc.HandleJSON(cfg.Endpoint, rpc.KindHole, k.serveHole)
	return k, nil
}

func (k *Keeper) copies() []*Copy { return *k.aside.Load() }

// SharesSegments reports whether a copy may have links to the log's segments, which must then not be written again.
func (k *Keeper) SharesSegments() bool { return k.unreadCopy || len(k.copies()) > 0 }

// HasReplica reports whether the replica with an id has been set aside here.
func (k *Keeper) HasReplica(id uint64) bool {
	return slices.ContainsFunc(k.copies(), func(c *Copy) bool { return c.Replica.ID == id })
}

// HasUnusable reports whether the replica with an id has been set aside here because its state cannot be opened.
func (k *Keeper) HasUnusable(id uint64) bool {
	return slices.ContainsFunc(k.copies(), func(c *Copy) bool { return c.Replica.ID == id && c.Unusable })
}

// HasTail reports whether a tail that ends in an entry is kept here.
func (k *Keeper) HasTail(last cluster.Stamp) bool {
	return slices.ContainsFunc(k.copies(), func(c *Copy) bool { return c.Tail != nil && c.last() == last })
}

// Bytes returns the size of the files of all the copies' checkpoints.
func (k *Keeper) Bytes() (total int64) {
	for _, c := range k.copies() {
		total += durable.SizeOf(k.FS, c.dir, c.Replica.Checkpoint.Files)
	}
	return total
}

// group returns the newest known record of a group, or nil.
func (k *Keeper) group(id timeline.GroupID) *cluster.Group {
	if view := k.View(); int(id) < len(view.Groups) {
		return &view.Groups[id]
	}
	return nil
}

// loadCopies finds the copies that earlier boots set aside. One whose record is unreadable is left alone.
func (k *Keeper) loadCopies() error {
	if err := k.FS.RemoveAll(unfinishedDir); err != nil {
		return err
	}
	names, err := k.FS.List(asideDir)
	var copies []*Copy
	for _, name := range names {
		c := &Copy{keeper: k, dir: path.Join(asideDir, name)}
		if strings.HasPrefix(name, durable.StrayPrefix) {
			err = errors.Join(err, k.FS.RemoveAll(c.dir))
			continue
		}
		records, failure := durable.ReadLabelled[Record](k.FS, c.dir, recordLabel)
		if len(records) == 0 {
			k.Log.Error("a copy that was set aside has no readable record; remove it by hand if it is not needed", "folder", c.dir, "error", failure)
			k.unreadCopy = true
			continue
		}
		c.Record = records[0]
		copies = append(copies, c)
	}
	k.aside.Store(&copies)
	return err
}

// Reports describes the copies that the node has set aside, except for tails that have no bearing
// on a known loss.
func (k *Keeper) Reports() (reports []cluster.AsideReport) {
	for _, c := range k.copies() {
		c.mu.Lock()
		if c.Tail == nil || c.report().Differs() || len(c.verdict.Closes) > 0 {
			reports = append(reports, *c.report())
		}
		c.mu.Unlock()
	}
	return reports
}

// Inherited returns the copy that a member of a rebuilt group inherits, or nil.
func (k *Keeper) Inherited(m *cluster.Member) (inherited *Copy) {
	for _, c := range k.copies() {
		if c.ID == m.Inherits {
			return c
		}
		if m.Inherits != 0 && c.Replica.ID == m.Inherits {
			inherited = c
		}
	}
	return inherited
}
