package edits

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/doubt"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// MaxListed is how many disputes one listing has, and one call settles.
	MaxListed = 10_000
	// A group's list may take megabytes, so few are asked at a time.
	listsAtOnce = 16
	// settlingPrefix begins the request id of a replace that stores the other values of disputes.
	settlingPrefix = "disputes-"
)

// Dispute is a doubt.Dispute with a name that holds in the whole cluster.
type Dispute struct {
	doubt.Dispute
	Name string
}

func nameOf(group timeline.GroupID, id string) string { return fmt.Sprintf("%d-%s", group, id) }

// Disputes returns the first open disputes of some meters, or of all if none is given, and how many there are. It also returns the
// names of the fields.
func (s *Service) Disputes(meters []string) (first []Dispute, count int, fields []string, err error) {
	view := s.agent.View()
	if view.Format < cluster.FormatDoubts {
		return nil, 0, nil, nil
	}
	live := slices.DeleteFunc(slices.Clone(view.Groups), func(g cluster.Group) bool { return g.ID == cluster.ControlGroup || !g.Live })
	for groups := range slices.Chunk(live, listsAtOnce) {
		lists := make([][]doubt.Dispute, len(groups))
		err = sched.Parallel(s.agent.Runtime, len(groups), listsAtOnce, func(i int) (err error) {
			lists[i], err = s.disputesOf(groups[i].ID)
			return err
		})
		if err != nil {
			return nil, 0, nil, err
		}
		for i, list := range lists {
			for _, d := range list {
				if len(meters) == 0 || slices.Contains(meters, d.Meter) {
					first, count = append(first, Dispute{d, nameOf(groups[i].ID, d.ID())}), count+1
				}
			}
		}
		slices.SortStableFunc(first, func(a, b Dispute) int { return cmp.Or(cmp.Compare(a.Meter, b.Meter), cmp.Compare(a.Time, b.Time)) })
		first = first[:min(len(first), MaxListed)]
	}
	return first, count, s.agent.View().Settings.Fields, nil
}

func (s *Service) disputesOf(group timeline.GroupID) (disputes []doubt.Dispute, _ error) {
	reply, err := s.agent.CallGroup(group, rpc.KindDisputes, eraseTimeout)
	if err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "replica group %d cannot be asked: %v", group, err)
	}
	return disputes, json.Unmarshal(reply, &disputes)
}

// Settle ends the named disputes. If takeOthers is set, a replace on record under a token's name stores their other values. A name of no
// open dispute is passed over, so a repeat of the call does no harm.
func (s *Service) Settle(names []string, takeOthers bool, tokenName string) (all doubt.Settled, err error) {
	open, err := s.openAmong(names, takeOthers)
	if err != nil || len(open) == 0 {
		return all, err
	}
	var replace uint64
	if takeOthers {
		if replace, err = s.beginSettling(tokenName); err != nil {
			return all, err
		}
	}
	for _, group := range slices.Sorted(maps.Keys(open)) {
		var settled doubt.Settled
		body, _ := json.Marshal(doubt.Settlement{IDs: open[group], Replace: replace}) // It holds only numbers and strings.
		reply, err := s.agent.CallGroup(group, rpc.KindSettle, eraseTimeout, body, rpc.Signature(s.token))
		if err = cmp.Or(err, json.Unmarshal(reply, &settled)); err != nil {
			return all, err
		}
		for _, id := range settled.Ended {
			all.Ended = append(all.Ended, nameOf(group, id))
		}
		for _, id := range settled.Cold {
			all.Cold = append(all.Cold, nameOf(group, id))
		}
	}
	if takeOthers {
		err = s.Finish(replace)
	}
	return all, err
}

// openAmong returns the sorted ids of the named disputes that are open, by group. If takeOthers is set, no two may be of one point.
func (s *Service) openAmong(names []string, takeOthers bool) (map[timeline.GroupID][]string, error) {
	view, named := s.agent.View(), map[timeline.GroupID]map[string]bool{}
	for _, name := range names {
		number, id, _ := strings.Cut(name, "-")
		group, err := strconv.Atoi(number)
		if err != nil || group < 1 || group >= len(view.Groups) || len(id) != len(new(doubt.Dispute).ID()) {
			return nil, rpc.Errorf(rpc.Invalid, "%.40q is not the id of a dispute; `wattshed disputes` lists them", name)
		}
		if named[timeline.GroupID(group)] == nil {
			named[timeline.GroupID(group)] = map[string]bool{}
		}
		named[timeline.GroupID(group)][id] = true
	}
	if view.Format < cluster.FormatDoubts {
		return nil, nil
	}
	open := map[timeline.GroupID][]string{}
	for _, group := range slices.Sorted(maps.Keys(named)) {
		disputes, err := s.disputesOf(group)
		if err != nil {
			return nil, err
		}
		disputes = slices.DeleteFunc(disputes, func(d doubt.Dispute) bool { return !named[group][d.ID()] })
		for i, d := range disputes {
			if takeOthers && d.LacksOther() {
				return nil, rpc.Errorf(rpc.Conflict, "the other value of %s was lost in a restore from the cold store; nothing was settled. "+
					"Keep what is stored, and correct the point if need be", nameOf(group, d.ID()))
			}
			if takeOthers && i > 0 && disputes[i-1].Meter == d.Meter && disputes[i-1].Time == d.Time {
				return nil, rpc.Errorf(rpc.Conflict, "%s and %s are other values of one point, so choose one of them; nothing was settled",
					nameOf(group, disputes[i-1].ID()), nameOf(group, d.ID()))
			}
			open[group] = append(open[group], d.ID())
		}
		slices.Sort(open[group])
	}
	return open, nil
}

// beginSettling begins a replace. That would end any other, so it refuses while an import runs one.
func (s *Service) beginSettling(tokenName string) (uint64, error) {
	view, err := s.agent.Fresh(viewTimeout)
	if err != nil {
		return 0, err
	}
	for _, e := range view.Edits.Records {
		if e.Kind == cluster.EditReplace && e.State == cluster.EditRunning && !strings.HasPrefix(e.RequestID, settlingPrefix) {
			return 0, rpc.Errorf(rpc.Conflict, "edit %d is a replace that is still running, and this would end it; nothing was settled", e.Number)
		}
	}
	return s.Begin(cluster.EditRequest{RequestID: fmt.Sprintf("%s%016x", settlingPrefix, s.agent.Runtime.Rand()), Kind: cluster.EditReplace, Token: tokenName})
}
