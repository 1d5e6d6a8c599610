package query

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// silentAfter is how long a group may leave every call unanswered before it counts as silent.
const silentAfter = 250 * time.Millisecond

// askee is a group, with whether a query needs the cold store. Only those fall silent when the cold store hangs.
type askee struct {
	id   timeline.GroupID
	cold bool
}

// silences keeps the queries that wait for a dead group from taking the memory that queries of other groups need.
type silences struct {
	mu sync.Mutex
	// since has, for each group that was called after its last answer, the time of the first such call.
	since map[askee]time.Duration
	// open counts each group's calls. Only an answer ends a silence, so a group with no call open may always be called.
	open map[askee]int
	// queued counts those of them that the group has put in a queue. It is then busy, and not dead.
	queued map[askee]int
	// held is the memory of the queries that wait for their first pages. Past most, no more may join a silent group's.
	held, most int
}

func newSilences(most int) *silences {
	return &silences{since: map[askee]time.Duration{}, open: map[askee]int{}, queued: map[askee]int{}, most: most}
}

func (s *silences) called(group askee, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[group]++
	if _, unanswered := s.since[group]; !unanswered {
		s.since[group] = now
	}
}

func (s *silences) returned(group askee, answered bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[group]--
	if answered {
		delete(s.since, group)
	}
}

func (s *silences) countQueued(group askee, calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued[group] += calls
}

func (s *silences) isBusy(group askee) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queued[group] > 0
}

// hold adds to the memory of waiting queries, and reports whether that is still under the most.
func (s *silences) hold(bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held += bytes
	return s.held < s.most
}

// blocking returns the index of a group for which no further query may wait with memory in hand, or -1.
func (s *silences) blocking(groups []timeline.GroupID, cold bool, now time.Duration) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held < s.most {
		return -1
	}
	return slices.IndexFunc(groups, func(id timeline.GroupID) bool {
		group := askee{id, cold}
		since, unanswered := s.since[group]
		return unanswered && s.open[group] > 0 && now-since > silentAfter
	})
}

// awaitGroups waits, with no memory in hand, until the query may call its groups.
func (a *Answer) awaitGroups(groups []timeline.GroupID) error {
	rt := a.reader.rt
	for patience := sched.After(rt, admissionTimeout); ; sched.Sleep(rt, pollInterval) {
		i := a.reader.silences.blocking(groups, a.needsBucket(), rt.Elapsed())
		if i < 0 {
			return nil
		}
		if a.reader.silences.isBusy(askee{groups[i], a.needsBucket()}) {
			patience = sched.After(rt, admissionTimeout)
		}
		if patience.Left() <= 0 {
			return groupAwayError{rpc.Errorf(rpc.Unavailable, "replica group %d cannot be read: it has stopped answering; ask again", groups[i])}
		}
		if err := a.interrupted(); err != nil {
			return err
		}
	}
}
