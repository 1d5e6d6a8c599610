package query

import (
	"strconv"
	"sync"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// Queries for a group that is dead or far behind would soon hold all of a share of memory, and fill its queue. So before a query
// asks for memory it takes as much of the share's openings, which are divided fairly among groups. It has them until its first pages
// have come.

// askee is a group, with whether a query needs the cold store. Only those fall silent when the cold store hangs.
type askee struct {
	id   timeline.GroupID
	cold bool
}

// standing counts a router's calls to an askee.
type standing struct {
	open     int
	queued   int // those of them that the group has put in a queue. It is then busy, and not dead.
	answered int64
}

type standings struct {
	mu sync.Mutex
	of map[askee]standing
}

func (s *standings) add(group askee, change standing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was := s.of[group]
	s.of[group] = standing{was.open + change.open, was.queued + change.queued, was.answered + change.answered}
}

func (s *standings) get(group askee) standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.of[group]
}

// slowest returns the one of some groups that has the most calls open.
func (s *standings) slowest(groups []timeline.GroupID, cold bool) askee {
	s.mu.Lock()
	defer s.mu.Unlock()
	slowest := askee{groups[0], cold}
	for _, id := range groups[1:] {
		if group := (askee{id, cold}); s.of[group].open > s.of[slowest].open {
			slowest = group
		}
	}
	return slowest
}

// An opening is the right to take memory for first pages.
type opening struct {
	from  *admit.Budget
	owner admit.Owner
	bytes int64
}

func (o opening) giveBack() {
	if o.from != nil {
		o.from.Give(o.owner, o.bytes)
	}
}

// awaitOpening waits, with no memory in hand, until the query may take so much of a share for its groups' first pages.
func (a *Answer) awaitOpening(in *share, bytes int, groups []timeline.GroupID) error {
	if !a.queues() {
		return nil
	}
	r := a.reader
	group := r.standings.slowest(groups, a.needsBucket())
	o := opening{in.openings, ownerOf(a.ctx) + admit.Owner(" "+strconv.Itoa(int(group.id))), min(int64(bytes), in.openings.Ceiling())}
	request := o.from.Ask(o.owner, o.bytes)
	forShare, forGroup, last := in.inTurn(r.rt), sched.After(r.rt, admissionTimeout), standing{}
	for !request.Wait(min(pollInterval, forShare.by.Left())) {
		now := r.standings.get(group)
		if now.open == 0 || now.queued > 0 || now.answered != last.answered {
			forGroup, last = sched.After(r.rt, admissionTimeout), now
		}
		err := forShare.bear(a.ctx, a.deadline)
		if silence := admissionTimeout - forGroup.Left(); silence >= admissionTimeout || err != nil && silence >= admissionTimeout/2 {
			err = groupAwayError{rpc.Errorf(rpc.Unavailable, "replica group %d cannot be read: it has stopped answering; ask again", group.id)}
		}
		if err != nil && !request.Withdraw() {
			return err
		}
	}
	a.opening = o
	return nil
}
