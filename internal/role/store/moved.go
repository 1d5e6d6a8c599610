package store

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A crowded store keeps some room for the meters of ranges that move to it. They are strangers to their new group, as
// invented ids are, which would soon fill that room. So the leader asks the groups that had the range which is which.

// askWait is how long a write may wait for those groups. One that does not answer is taken to know every meter.
const askWait = 700 * time.Millisecond

func (w *write) crowding() consensus.Crowding {
	return max(w.machine.Crowding(), w.replica.FollowersCrowding())
}

// formerGroups returns the other groups that had a point's meter in the late window before it.
func (w *write) formerGroups(view *cluster.View, i int) (groups []timeline.GroupID) {
	since := w.points.Times[i] - int64(view.Settings.LateWindow)
	for p := view.Timeline.Partition(timeline.PartitionID(w.points.Partitions[i])); p != nil && p.From > since; {
		p = view.Timeline.Rewind(p, w.points.Meter(i), p.From-1)
		if p != nil && p.Group != w.replica.Group && !slices.Contains(groups, p.Group) {
			groups = append(groups, p.Group)
		}
	}
	return groups
}

// mayHaveMoved reports whether some other group may know a point's meter.
func (w *write) mayHaveMoved(view *cluster.View, i int) bool {
	return len(w.formerGroups(view, i)) > w.denials[i]
}

// questions returns the places of the points that each group should be asked about.
func (w *write) questions(view *cluster.View) map[timeline.GroupID][]int {
	if c := w.crowding(); c == uncrowded || c == full || view.Format < cluster.Format2 {
		return nil
	}
	places := map[timeline.GroupID][]int{}
	for _, i := range w.machine.engine.Strangers(w.points) {
		for _, group := range w.formerGroups(view, i) {
			places[group] = append(places[group], i)
		}
	}
	return places
}

// askFormerGroups notes, for each point, what the groups say of its meter.
func (s *Store) askFormerGroups(w *write, questions map[timeline.GroupID][]int) {
	deadline := sched.After(s.rt, askWait)
	w.denials, w.known = map[int]int{}, map[int]bool{}
	for _, group := range slices.Sorted(maps.Keys(questions)) {
		var asked batch.Encoder
		places := questions[group]
		for _, i := range places {
			asked.Add(w.points.Partitions[i], w.points.Meter(i), w.points.Times[i], w.points.ValuesOf(i))
		}
		answer := s.askUnlessSilent(group, asked.Bytes(), deadline.Left())
		if len(answer) != len(places) {
			continue
		}
		for n, i := range places {
			w.denials[i] += int(answer[n])
			w.known[i] = w.known[i] || answer[n] == 0
		}
	}
}

// askUnlessSilent returns a group's answer, or nil. No write waits for a group that left its last question unanswered, or
// this leader would pass for slow. Such a group gets one question at a time in the background, until it answers again.
func (s *Store) askUnlessSilent(group timeline.GroupID, question []byte, wait time.Duration) []byte {
	ask := func(wait time.Duration) []byte {
		answer, err := s.agent.CallGroup(group, rpc.KindStrangers, wait, question)
		if err != nil {
			s.silent.LoadOrStore(group, new(atomic.Bool))
			return nil
		}
		s.silent.Delete(group)
		return answer
	}
	entry, silent := s.silent.Load(group)
	if !silent {
		return ask(wait)
	}
	if asking := entry.(*atomic.Bool); !asking.Swap(true) {
		s.rt.Go(func() {
			defer asking.Store(false)
			ask(askWait)
		})
	}
	return nil
}

// serveStrangers answers with a byte for each point of a batch, which is 1 if the group does not know its meter.
func (s *Store) serveStrangers(req *rpc.Request) {
	w := &write{request: req, points: decoded.Get().(*batch.Points)}
	defer decoded.Put(w.points)
	if err := s.decode(w); err != nil {
		req.Reply(nil, err)
		return
	}
	answer := make([]byte, w.points.Len())
	for _, i := range w.machine.engine.Strangers(w.points) {
		answer[i] = 1
	}
	req.Reply(answer, nil)
}
