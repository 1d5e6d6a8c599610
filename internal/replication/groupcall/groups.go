package groupcall

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
)

// group is what this node remembers of its calls to one group.
type group struct {
	leader string // the address to try first
	// confirmed is the member that was last shown to lead, at confirmedAt.
	confirmed   string
	confirmedAt time.Duration
	// members are the candidates by the view of a moment. Each waiting attempt needs them 50 times a second.
	members   []string
	membersAt cluster.Moment
	questions map[string]questions // by member
	refusedAt time.Duration        // when an attempt last found no leader
	// stamp names the last acknowledged write, and acceptedAt is when a loss had last been accepted in the group by
	// then.
	stamp      cluster.Stamp
	acceptedAt int64
}

// ledByAnother reports whether another member than the one at addr has been shown to lead since some time.
func (g group) ledByAnother(addr string, since time.Duration) bool {
	return g.confirmedAt > since && g.confirmed != addr
}

type groups struct {
	mu   sync.Mutex
	byID map[timeline.GroupID]group
}

func (g *groups) get(id timeline.GroupID) group {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byID[id]
}

func (g *groups) change(id timeline.GroupID, edit func(group) group) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.byID == nil {
		g.byID = map[timeline.GroupID]group{}
	}
	g.byID[id] = edit(g.byID[id])
}

func (g *groups) tryFirst(id timeline.GroupID, addr string) {
	g.change(id, func(known group) group {
		known.leader = addr
		return known
	})
}

// confirm notes that a call which began at some time has shown a member to lead. That does not count if another has been shown
// to lead since, because a former leader's answers may be long on their way.
func (g *groups) confirm(id timeline.GroupID, addr string, began, now time.Duration) {
	g.change(id, func(known group) group {
		if !known.ledByAnother(addr, began) {
			known.leader, known.confirmed, known.confirmedAt = addr, addr, now
		}
		return known
	})
}

func (g *groups) noteMembers(id timeline.GroupID, addrs []string, at cluster.Moment) {
	g.change(id, func(known group) group {
		known.members, known.membersAt = addrs, at
		return known
	})
}

func (g *groups) noteRefusal(id timeline.GroupID, now time.Duration) {
	g.change(id, func(known group) group {
		known.refusedAt = now
		return known
	})
}

// question edits the record of the questions to one member.
func (g *groups) question(id timeline.GroupID, addr string, edit func(*questions)) {
	g.change(id, func(known group) group {
		if known.questions == nil {
			known.questions = map[string]questions{}
		}
		q := known.questions[addr]
		edit(&q)
		known.questions[addr] = q
		return known
	})
}

// lastAcknowledgment returns the stamp to repeat to a group's leader. It leaves
// out one from before an operator accepted a loss.
func (g *groups) lastAcknowledgment(id timeline.GroupID, view *cluster.View) cluster.LastAck {
	lastAck := cluster.LastAck{LossChangedAt: view.LossChangedAt(id)}
	if last := g.get(id); last.acceptedAt == view.AcceptedAt(id) {
		lastAck.Stamp = last.stamp
	}
	return lastAck
}

// remember keeps a stamp, unless it is empty or a later one of the same leadership has overtaken it.
func (g *groups) remember(id timeline.GroupID, stamp cluster.Stamp, view *cluster.View) {
	g.change(id, func(known group) group {
		if stamp.Index != 0 && (stamp.Leadership != known.stamp.Leadership || stamp.Index >= known.stamp.Index) {
			known.stamp, known.acceptedAt = stamp, view.AcceptedAt(id)
		}
		return known
	})
}
