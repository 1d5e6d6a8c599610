package trial

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// succession is what a site has seen of one group's elections. It tells, without asking the lineage, whether a tail can be in doubt.
type succession struct {
	leader  *host
	elected tenure
	members map[*host]tenure // when each was last seen to keep up
	// exposed has the members at an election that may have replaced committed entries, with its term, until they are rid of any tail.
	exposed map[*host]uint64
}

type tenure struct {
	process *sim.Process
	term    uint64
}

// noteSuccession takes an election as safe if the former leader is the only member that is missing, and all the others have kept up
// with it and run ever since.
func (s *site) noteSuccession(winner *host, group, term string) {
	if s.successions[group] == nil {
		s.successions[group] = &succession{members: map[*host]tenure{}, exposed: map[*host]uint64{}}
	}
	g, safe := s.successions[group], true
	for h, seen := range g.members {
		if h == g.leader {
			safe = safe && h.process == g.elected.process
		} else {
			safe = safe && h.up() && seen == tenure{h.process, g.elected.term}
		}
	}
	number, _ := strconv.ParseUint(term, 10, 64)
	g.leader, g.elected = winner, tenure{winner.process, number}
	for h := range g.members {
		if !safe {
			g.exposed[h] = number
		}
	}
}

func (s *site) observeMembers() {
	for _, h := range s.where(func(h *host) bool { return h.Has(cluster.Store) && h.up() }) {
		for _, group := range h.node.Agent.View().Groups {
			for _, gap := range group.Gaps {
				s.declared[declaration{group.ID, gap.From, gap.Until}] = true
			}
			g, r := s.successions[fmt.Sprint(group.ID)], h.node.Host.Replica(group.ID)
			named := slices.ContainsFunc(group.Members, func(m cluster.Member) bool { return m.Node == h.Name })
			if g == nil || r == nil && named && (!h.node.Host.Started() || h.hasFilesIn(fmt.Sprintf("groups/%d/", group.ID))) {
				continue // A store that is starting runs no replica yet, and has its tail all the same.
			}
			var report cluster.ReplicaReport
			if r != nil {
				report = r.Report()
			}
			switch _, known := g.members[h]; {
			case r == nil:
				delete(g.members, h)
			case report.CaughtUp:
				g.members[h] = tenure{h.process, report.LastTerm}
			case !known:
				g.members[h] = tenure{}
			}
			if term, ok := g.exposed[h]; ok && (r == nil || report.LastTerm >= term) && !h.hasFilesIn(fmt.Sprintf("aside/%d-", group.ID)) {
				delete(g.exposed, h)
			}
		}
	}
}

func (h *host) hasFilesIn(folder string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(h.machine.Disk.Files())), func(name string) bool { return strings.HasPrefix(name, folder) })
}

// mayDoubt reports whether a store may hold a tail of the group that an unsafe election has replaced.
func (s *site) mayDoubt(group timeline.GroupID) bool {
	g := s.successions[fmt.Sprint(group)]
	return g != nil && len(g.exposed) > 0
}

// declaration is the time of a gap in a group.
type declaration struct {
	group       timeline.GroupID
	from, until int64
}

// gapsOnlyOf fails if a cluster that was restored from this one has a gap that no store here was seen to know of.
func (s *site) gapsOnlyOf(heir *site) error {
	for _, h := range heir.where((*host).up) {
		for _, group := range h.node.Agent.View().Groups {
			for _, gap := range group.Gaps {
				if !gap.CutOff && !s.declared[declaration{group.ID, gap.From, gap.Until}] {
					return fmt.Errorf("lost: group %d declares %s to %s, which its original never did", group.ID, clock(gap.From), clock(gap.Until))
				}
			}
		}
	}
	return nil
}
