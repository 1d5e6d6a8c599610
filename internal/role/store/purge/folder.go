package purge

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// listingRest is the pause between two listings of a group's folder, as a multiple of the time that the first took. A full folder has a million objects.
const listingRest = 20

// folderProof is a replica's proof for its group's folder of the bucket. It waits until the store no longer uploads what it read before
// a delete, and then lists the folder in the background. A leader answers for all objects. Any other replica answers for those
// that it put while it led, since they may have arrived after the leader's listing.
type folderProof struct {
	mu     sync.Mutex
	proved []uint64
	// No checkpoint named a file with values of the pending deletes at the elapsed time began. By rested, which is 0 before, the chores
	// of that time had ended. Their objects have revisions up to revision.
	pending       []uint64
	began, rested time.Duration
	revision      uint64
	residue       string        // that the last listing has found
	kept          []string      // likewise
	due           time.Duration // of the next listing; sched.Forever during one
}

// subject is the replica that a folderProof is for.
type subject struct {
	group timeline.GroupID
	saved *catalog.Catalog
	// current gives its applied catalog, and is nil unless it leads.
	current func() *catalog.Catalog
}

// advance is given deletes whose values are in no file of a checkpoint. It holds back those whose values may still be in the folder.
func (f *folderProof) advance(p *Prover, s subject, deletes []uint64, report *cluster.PurgeReport) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.proved = intersection(f.proved, deletes)
	rest := difference(deletes, f.proved)
	if f.pending = intersection(f.pending, rest); len(rest) == 0 {
		return
	}
	if len(f.pending) == 0 && f.due != sched.Forever {
		f.pending, f.began, f.rested = rest, p.agent.Runtime.Elapsed(), 0
		f.residue = fmt.Sprintf("the folder of group %d", s.group)
	}
	residue := f.step(p, s)
	report.Hold("the cold store may have values in "+residue, difference(rest, f.proved)...)
	report.Kept = append(report.Kept, f.kept...)
}

// step does what is due for the pending deletes, and returns what they wait for.
func (f *folderProof) step(p *Prover, s subject) string {
	rt, view := p.agent.Runtime, p.agent.View()
	folder := objstore.Folder(view.Cluster, s.group)
	if view.Format < cluster.FormatNamedUploads {
		return "an upload that is on its way, which can be ruled out only once all nodes have been upgraded"
	}
	if f.rested == 0 {
		if p.tier.Busy(folder, f.began) {
			return fmt.Sprintf("what store %s is uploading", p.host.Name)
		}
		if f.rested, f.revision = rt.Elapsed(), p.tier.LastIntent(folder); s.current != nil {
			// Those chores may have committed files with the values, which no checkpoint shows yet.
			c := s.current()
			f.revision, f.pending = c.Revision, difference(f.pending, heldBy(c, f.pending))
		}
	}
	switch revision := f.revision; {
	case s.current == nil && revision == 0:
		f.prove()
	case rt.Elapsed() >= f.due && len(f.pending) > 0:
		f.due = sched.Forever
		rt.Go(func() { f.list(p, s, folder, revision) })
	}
	return f.residue
}

// heldBy returns those of some deletes whose values may be in a file of a catalog.
func heldBy(c *catalog.Catalog, deletes []uint64) []uint64 {
	return slices.Sorted(maps.Keys(c.Residues(deletes)))
}

func (f *folderProof) list(p *Prover, s subject, folder string, revision uint64) {
	var residue string
	var kept []string
	var err error
	rt := p.agent.Runtime
	began := rt.Elapsed()
	if s.current != nil {
		residue, kept, err = p.tier.Leftover(folder, revision, s.current)
	} else {
		residue, err = p.tier.OwnLeftover(folder, revision, s.saved)
	}
	if err != nil {
		residue = fmt.Sprintf("a folder that cannot be listed: %v", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.residue, f.kept, f.due = residue, kept, rt.Elapsed()+listingRest*(rt.Elapsed()-began); residue == "" {
		f.prove()
	}
}

func (f *folderProof) prove() {
	f.proved, f.pending = slices.Sorted(slices.Values(slices.Concat(f.proved, f.pending))), nil
}
