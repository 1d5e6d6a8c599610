package purge

import (
	"fmt"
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

// folderProof is a leader's proof for its group's folder of the bucket. It lists the folder in the background.
type folderProof struct {
	mu     sync.Mutex
	proved []uint64
	// The catalog named no file with values of the deletes that are pending at this revision.
	pending  []uint64
	revision uint64
	residue  string        // that the last listing has found
	kept     []string      // likewise
	due      time.Duration // of the next listing; sched.Forever during one
}

// advance is given deletes whose values are in no file of the catalog. It holds back those whose values may still be in other objects of the folder.
func (f *folderProof) advance(p *Prover, group timeline.GroupID, current func() *catalog.Catalog, deletes []uint64, report *cluster.PurgeReport) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.proved = intersection(f.proved, deletes)
	rest := difference(deletes, f.proved)
	if len(rest) == 0 {
		return
	}
	if len(f.pending) == 0 {
		f.pending, f.revision, f.residue = rest, current().Revision, fmt.Sprintf("the folder of group %d", group)
	}
	report.Hold("the cold store may have values in "+f.residue, rest...)
	report.Kept = append(report.Kept, f.kept...)
	if rt := p.agent.Runtime; rt.Elapsed() >= f.due {
		f.due = sched.Forever
		folder, revision := objstore.Folder(p.agent.View().Cluster, group), f.revision
		rt.Go(func() {
			began := rt.Elapsed()
			residue, kept, err := p.tier.Leftover(folder, revision, current)
			if err != nil {
				residue = fmt.Sprintf("a folder that cannot be listed: %v", err)
			}
			f.conclude(residue, kept, rt.Elapsed()+listingRest*(rt.Elapsed()-began))
		})
	}
}

func (f *folderProof) conclude(residue string, kept []string, next time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.residue, f.kept, f.due = residue, kept, next; residue == "" {
		f.proved, f.pending = slices.Sorted(slices.Values(slices.Concat(f.proved, f.pending))), nil
	}
}
