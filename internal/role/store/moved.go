package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// A crowded store keeps some room for the meters of ranges that move to it. Their new group knows them no better than invented ids, which
// would soon fill that room. So the leader asks the groups that had the range which meters they know.

// askWait is how long a write may wait for those groups. One that does not answer is taken to know every meter.
const askWait = 700 * time.Millisecond

// toAnyMember and a group's id take the place of a call's header in a question that is not for the group's leader alone.
const toAnyMember, anyMemberHead = 0, 5

// An askee is a group's leader or, with an address, one of its members.
type askee struct {
	group timeline.GroupID
	addr  string
}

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
	if c := w.crowding(); c == uncrowded || c == full {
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
		var records []byte
		places := questions[group]
		for _, i := range places {
			records = w.points.AppendRecord(records, i)
		}
		for n, stranger := range s.askGroup(group, sheet.AppendCall(nil, records), len(places), deadline) {
			w.denials[places[n]] += int(stranger)
			w.known[places[n]] = w.known[places[n]] || stranger == 0
		}
	}
}

// askGroup returns a group's answer about so many points, or nil. With no word from its leader, which may be gone,
// it takes that of the members that can answer. One may be behind, so a meter is known if any knows it.
func (s *Store) askGroup(group timeline.GroupID, question []byte, points int, deadline sched.Deadline) (strangers []byte) {
	view := s.agent.View()
	if answer := s.askUnlessSilent(askee{group: group}, question, deadline.Left()); len(answer) == points {
		return answer
	}
	for _, m := range view.Groups[group].Members {
		node := view.Node(m.Node)
		if node.Down || deadline.Left() <= 0 {
			continue
		}
		if answer := s.askUnlessSilent(askee{group, node.Addr}, question, deadline.Left()); len(answer) == points {
			answer = slices.Clone(answer)
			for n := range strangers {
				answer[n] &= strangers[n]
			}
			strangers = answer
		}
	}
	return strangers
}

func (s *Store) askStrangers(who askee, question []byte, wait time.Duration) ([]byte, error) {
	if who.addr == "" {
		return s.agent.CallGroup(who.group, rpc.KindStrangers, wait, question)
	}
	return s.agent.Endpoint.Call(who.addr, rpc.KindStrangers, wait, binary.LittleEndian.AppendUint32([]byte{toAnyMember}, uint32(who.group)), question)
}

// askUnlessSilent returns an askee's answer, or nil. It does not wait for one that left its last question unanswered, since this leader
// would then seem slow. Such an askee gets one question at a time in the background, until it answers again.
func (s *Store) askUnlessSilent(who askee, question []byte, wait time.Duration) []byte {
	ask := func(wait time.Duration) []byte {
		answer, err := s.askStrangers(who, question, wait)
		if err != nil {
			s.silent.LoadOrStore(who, new(atomic.Bool))
			return nil
		}
		s.silent.Delete(who)
		return answer
	}
	entry, silent := s.silent.Load(who)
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
	w := &write{request: req, points: decoded.Get().(*sheet.Call)}
	defer decoded.Put(w.points)
	decode := s.decode
	if len(req.Body) >= anyMemberHead && req.Body[0] == toAnyMember {
		decode = s.decodeAsMember
	}
	if err := decode(w); err != nil {
		req.Reply(nil, err)
		return
	}
	answer := make([]byte, w.points.Len())
	for _, i := range w.machine.engine.Strangers(w.points) {
		answer[i] = 1
	}
	req.Reply(answer, nil)
}

func (s *Store) decodeAsMember(w *write) error {
	w.machine = s.machine(timeline.GroupID(binary.LittleEndian.Uint32(w.request.Body[1:])))
	if w.machine == nil || !w.machine.engine.KnowsMeters() {
		return rpc.Errorf(rpc.Unavailable, "this store has no table of that group's meters")
	}
	return w.read(w.request.Body[anyMemberHead:])
}
