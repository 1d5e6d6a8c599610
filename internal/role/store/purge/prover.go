// Package purge proves that erased values are gone from a store's disk, and from the bucket.
//
// It removes nothing. Handovers, rewrites, sweeps and checkpoints do that in their own time, and a Prover looks at what they have left.
// It keeps its progress only in memory, so a store that restarts proves everything again. docs/formats/edits.md has the rules.
package purge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

// Store is what a Prover needs of the store that it serves.
type Store interface {
	// CatalogOf returns the catalog in the state of a replica's checkpoint.
	CatalogOf(state []byte, dir string) (*catalog.Catalog, error)
	// Leader returns the source of a replica's applied catalog, or nil unless it leads and has found the cluster's own bucket.
	Leader(*consensus.Replica) func() *catalog.Catalog
	// HoldsStaged reports whether the disk has rows that an import staged before an elapsed time.
	HoldsStaged(before time.Duration) bool
}

// Prover answers control's questions about the deletes that are purging.
type Prover struct {
	store Store
	agent *member.Agent
	host  *consensus.Host
	tier  *cold.Tier

	// turn guards the rest.
	turn     *sched.Semaphore
	catalogs map[string]*catalog.Catalog // of the replicas' checkpoints, by the name of their state
	disk     *diskProof                  // the one under way, or nil
	offDisk  []uint64                    // the deletes for which one has ended
	replicas []*consensus.Replica        // for which those two hold
	coldURL  string                      // for which the folders' proofs hold
	folders  map[*consensus.Replica]*folderProofs
	held     map[uint64]string // in each of the last so many rounds
	rounds   int
}

// folderProofs are those of one replica in either role, with the catalog of its checkpoint in this round.
type folderProofs struct {
	leading, following folderProof
	saved              *catalog.Catalog
}

// Start serves a store's proofs.
func Start(store Store, agent *member.Agent, host *consensus.Host, tier *cold.Tier) {
	p := &Prover{store: store, agent: agent, host: host, tier: tier, turn: sched.NewSemaphore(agent.Runtime, 1)}
	rpc.HandleJSON(agent.Endpoint, rpc.KindPurged, p.serve)
}

func (p *Prover) serve(_ string, deletes []uint64) (report cluster.PurgeReport, _ error) {
	if len(deletes) == 0 || p.agent.View().Edits.LastDelete < slices.Max(deletes) || !p.host.Started() || !p.turn.Acquire(1, 0) {
		return report, rpc.Errorf(rpc.Unavailable, "the store is not ready to answer")
	}
	defer p.turn.Release(1)
	replicas := slices.DeleteFunc(slices.Clone(p.host.Replicas()), func(r *consensus.Replica) bool { return r.Group == cluster.ControlGroup })
	p.follow(replicas)
	if err := p.checkCatalogs(replicas, deletes, &report); err != nil {
		return report, err
	}
	clean := report.Unheld(deletes)
	for _, r := range replicas {
		s := subject{r.Group, p.folders[r].saved, p.store.Leader(r)}
		proof := &p.folders[r].following
		if s.current != nil {
			report.Leads, proof = append(report.Leads, r.Group), &p.folders[r].leading
		}
		proof.advance(p, s, p.concerning(r, clean), &report)
	}
	err := p.checkDisk(replicas, clean, &report)
	p.hasten(report.Held)
	return report, err
}

// hasten asks for checkpoints during a few rounds after each step of progress. Each step would otherwise wait minutes for an idle replica.
func (p *Prover) hasten(held map[uint64]string) {
	const hastyRounds = 8
	if !maps.Equal(held, p.held) {
		p.held, p.rounds = held, 0
	}
	if p.rounds++; len(held) > 0 && p.rounds <= hastyRounds {
		for _, r := range p.host.Replicas() {
			r.SaveIfIdle()
		}
	}
}

// follow starts all proofs again if the store's replicas or its bucket have changed, since a new one may have copied old files.
func (p *Prover) follow(replicas []*consensus.Replica) {
	if url := p.agent.View().Settings.ColdURL; !slices.Equal(replicas, p.replicas) || url != p.coldURL {
		p.coldURL = url
		p.replicas, p.disk, p.offDisk, p.folders = replicas, nil, nil, map[*consensus.Replica]*folderProofs{}
		for _, r := range replicas {
			p.folders[r] = new(folderProofs)
		}
	}
}

// checkCatalogs holds back the deletes whose values may be in a file that some replica's checkpoint names.
func (p *Prover) checkCatalogs(replicas []*consensus.Replica, deletes []uint64, report *cluster.PurgeReport) error {
	known := p.catalogs
	p.catalogs = map[string]*catalog.Catalog{"": {}}
	for _, r := range replicas {
		saved, _ := r.Saved()
		c := cmp.Or(known[saved.State], p.catalogs[saved.State])
		if c == nil {
			state, err := saved.ReadState(p.host.FS, durable.GroupDir(r.Group))
			if err == nil {
				c, err = p.store.CatalogOf(state, durable.GroupDir(r.Group))
			}
			if err != nil {
				return err
			}
		}
		p.catalogs[saved.State], p.folders[r].saved = c, c
		taken, _ := slices.BinarySearch(deletes, c.Erased+1)
		report.Hold(fmt.Sprintf("store %s has yet to save the delete for group %d", p.host.Name, r.Group), deletes[taken:]...)
		for edit, residue := range c.Residues(report.Unheld(deletes)) {
			report.Hold(fmt.Sprintf("group %d may have values in %s", r.Group, residue), edit)
		}
		for _, e := range c.Erasures.Terms() {
			if _, asked := slices.BinarySearch(deletes, e.Edit); asked && e.Cut && report.Held[e.Edit] == "" {
				report.Cut = append(report.Cut, e.Edit)
			}
		}
	}
	return nil
}

// checkDisk is given deletes whose values are in no checkpoint. It holds back those whose values may still be in older files.
func (p *Prover) checkDisk(replicas []*consensus.Replica, deletes []uint64, report *cluster.PurgeReport) (err error) {
	p.offDisk = intersection(p.offDisk, deletes)
	rest := difference(deletes, p.offDisk)
	if p.disk != nil {
		p.disk.deletes = intersection(p.disk.deletes, rest)
	}
	if len(rest) == 0 {
		return nil
	}
	if p.disk == nil || len(p.disk.deletes) == 0 {
		if p.disk, err = p.beginDiskProof(replicas, rest); err != nil {
			return err
		}
	}
	residue, err := p.disk.advance(replicas)
	if residue == "" && err == nil {
		p.offDisk = slices.Sorted(slices.Values(slices.Concat(p.offDisk, p.disk.deletes)))
		p.disk, residue = nil, "files that it has yet to check"
	}
	report.Hold(fmt.Sprintf("store %s may have values in %s", p.host.Name, residue), difference(rest, p.offDisk)...)
	return err
}

// concerning narrows a list of deletes to those that cover points which the replica's group may ever have held.
func (p *Prover) concerning(r *consensus.Replica, deletes []uint64) []uint64 {
	view := p.agent.View()
	return slices.DeleteFunc(slices.Clone(deletes), func(number uint64) bool {
		edit := view.Edits.Find(number)
		return edit != nil && !slices.ContainsFunc(view.Timeline.Touching(edit.Selector()), func(p *timeline.Partition) bool { return p.Group == r.Group })
	})
}

// intersection and difference take sorted lists, and return a new one.
func intersection(a, b []uint64) []uint64 { return difference(a, difference(a, b)) }

func difference(a, b []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(a), func(n uint64) bool {
		_, found := slices.BinarySearch(b, n)
		return found
	})
}
