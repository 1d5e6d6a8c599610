package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/planner"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// A lost majority never heals by itself, since the missing members may hold acknowledged points. Only an
// operator's request runs the code in this file.

const (
	// electionPatience is how long control may be without a leader before its majority counts as lost.
	electionPatience = 3 * time.Second
)

func (s *Service) serveRecover(_ string, req cluster.RecoverRequest) ([]cluster.Loss, error) {
	if _, err := s.agent.Fresh(electionPatience); err != nil {
		loss, err := s.recoverControl(slices.Contains(req.Groups, cluster.ControlGroup))
		return []cluster.Loss{loss}, err
	}
	l, err := s.leading()
	if err != nil {
		return nil, err
	}
	if l.listened() < downAfter {
		return nil, rpc.Errorf(rpc.Unavailable, "the new control leader has not heard from every node yet")
	}
	var losses []cluster.Loss
	err = l.amend(func(d *draft) (err error) {
		losses, err = l.recoverGroups(d, req.Groups)
		return err
	})
	return losses, err
}

// recoverGroups describes every data group that has lost its majority, and drafts the recovery of the chosen.
func (l *leader) recoverGroups(d *draft, chosen []timeline.GroupID) (losses []cluster.Loss, err error) {
	reports := l.fresh(downAfter)
	leaders := leadersOf(reports)
	var moves []cluster.Change
	for _, g := range d.view.Groups[1:] {
		loss, heir, lost := assess(d.view, g, reports)
		if !lost || leaders[g.ID].Leads {
			continue
		}
		loss.Recovered = slices.Contains(chosen, g.ID)
		losses = append(losses, loss)
		switch {
		case loss.Recovered && loss.Survivor != "":
			d.setGroup(l.rebuilt(d.view, g, heir))
		case loss.Recovered:
			for _, p := range d.view.Timeline.Current() {
				if p.Group == g.ID {
					moves = append(moves, cluster.Change{Move: p.ID})
				}
			}
		}
	}
	for _, id := range chosen {
		if !slices.ContainsFunc(losses, func(loss cluster.Loss) bool { return loss.Group == id }) {
			return nil, rpc.Errorf(rpc.Conflict, "group %d has not lost its majority, so nothing was recovered", id)
		}
	}
	if len(moves) > 0 {
		err = l.abandon(d, moves)
	}
	return losses, err
}

// assess finds the member with the most up-to-date log, and what the others may have had beyond it.
func assess(view *cluster.View, g cluster.Group, reports map[string]*cluster.Report) (loss cluster.Loss, heir cluster.Member, lost bool) {
	var best cluster.ReplicaReport
	loss.Group = g.ID
	for _, m := range g.Members {
		r := replicaOf(reports[m.Node], m)
		switch {
		case r.LastIndex == 0:
			loss.Missing = append(loss.Missing, m.Node)
		case cmp.Or(cmp.Compare(r.LastTerm, best.LastTerm), cmp.Compare(r.LastIndex, best.LastIndex)) > 0:
			best, heir, loss.Survivor = r, m, m.Node
		}
	}
	for _, p := range view.Timeline.Partitions() {
		if p.Group == g.ID && p.Until > best.Floor {
			loss.Partitions = append(loss.Partitions, p.ID)
		}
	}
	loss.Effect = "No copy is left. The future of its ranges moves to other groups, and reads of its past keep failing."
	if loss.Survivor != "" {
		loss.Effect = fmt.Sprintf("The copy on %s goes on. Points stamped from %s on that only the missing nodes had are lost; earlier ones are all there.",
			loss.Survivor, time.Unix(0, best.Floor).UTC().Format(time.RFC3339))
	}
	return loss, heir, 2*len(loss.Missing) >= len(g.Members)
}

// rebuilt returns the group as one member that takes over the heir's log. Its id is new, so the old members
// are strangers to it if they come back. The planner then adds members as to any group that is short of them.
func (l *leader) rebuilt(view *cluster.View, g cluster.Group, heir cluster.Member) cluster.Group {
	l.log.Warn("rebuilding a group from one copy", "group", g.ID, "survivor", heir.Node)
	g = l.changed(view, cluster.Group{ID: g.ID, Live: g.Live}, planner.GroupChange{Add: []string{heir.Node}, Leader: heir.Node})
	g.Members[0].Inherits, g.Members[0].WitnessFrom = heir.Replica, floorMilli(l.agent.NextHorizon())
	return g
}

// abandon ends partitions that have no witness left. No pledge outlives its store by more than a lead.
func (l *leader) abandon(d *draft, moves []cluster.Change) error {
	l.mu.Lock()
	scheme, err := l.planner.Resolve(d.view, moves)
	l.mu.Unlock()
	if err != nil {
		return err
	}
	scheme.Reason, scheme.Effective = "recovered: the group has no copy left", earliestThreshold(d.view)
	return d.addScheme(scheme)
}
