package groupcall

import (
	"encoding/binary"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// No timeout can tell a slow leader from a lost one, and a call that is sent again to a slow one only adds to its work. So an attempt
// waits for as long as its call may, while the caller asks the group who leads it. The attempt is withdrawn as soon as there is a
// better place to send it: another leader, or another route. The questions also tell the followers that their leader is missed.

const (
	// Once a group has answered nothing for askLeaderAfter while an attempt waits, that attempt's member is asked whether it leads.
	// Unless it says so by askOthersAfter, all members are asked.
	askLeaderAfter, askOthersAfter = 150 * time.Millisecond, 250 * time.Millisecond
	// A member is asked about a group once in askPause, whether it has answered or not. So a leader that is merely far away gets
	// questions as steadily as its followers do, and does not take itself for unreachable.
	askPause = 50 * time.Millisecond
	// While its answers name no leader, the pause grows to that time divided by askBackoff, up to longestAskPause.
	askBackoff, longestAskPause = 8, time.Second
	askTimeout                  = time.Second
	// A leader behind a choked link goes on answering after it has given way. So once a write has waited for lookAroundAfter,
	// the other members are asked once in lookAroundPause, even if the group is not quiet.
	lookAroundAfter, lookAroundPause = 450 * time.Millisecond, 150 * time.Millisecond
	// reviewPause is how soon an attempt at a quiet group acts on an answer.
	reviewPause = 20 * time.Millisecond
)

// watch monitors one attempt at a call while it waits for its answer.
type watch struct {
	c       *Caller
	group   timeline.GroupID
	addr    string // of the member that has the attempt
	began   time.Duration
	kind    rpc.Kind
	via     string // the router that it goes through, or ""
	doubted bool   // the connection of a read has been checked
}

func (c *Caller) watch(group timeline.GroupID, addr string, kind rpc.Kind) watch {
	return watch{c: c, group: group, addr: addr, kind: kind, began: c.rt.Elapsed()}
}

// review is the attempt's rpc.Review. It returns the time until the next review, or 0 to withdraw the attempt.
func (w *watch) review(waited time.Duration) time.Duration {
	c := w.c
	unheard := c.health.unheard(w.addr)
	if waited == 0 && !unheard {
		return askLeaderAfter
	}
	known, now := c.groups.get(w.group), c.rt.Elapsed()
	if known.ledByAnother(w.addr, w.began) || w.rerouted(now) {
		return 0
	}
	if w.kind == rpc.KindQuery && waited >= askOthersAfter && !w.doubted {
		w.doubted = true
		c.seekDetour(w.addr) // the questions travel on the main connection, and so say nothing of a read's
	}
	if waited >= lookAroundAfter && w.kind == rpc.KindWrite {
		w.lookAround(now)
	}
	quiet := now - max(w.began, known.confirmedAt)
	if quiet < askLeaderAfter && !unheard {
		return min(askLeaderAfter-quiet, 3*reviewPause)
	}
	c.silence.missedAt.Store(int64(now))
	c.ask(w.group, w.addr, w.addr)
	if quiet >= askOthersAfter || unheard {
		w.askOthers()
	}
	return reviewPause
}

// rerouted reports whether the attempt would now take another route.
func (w *watch) rerouted(now time.Duration) bool {
	if _, passable := detourOf(w.kind); !passable {
		return false
	}
	way, via := w.c.health.take(w.addr, now)
	return via != w.via || way == narrow && w.kind == rpc.KindQuery
}

// end asks the other members if the attempt failed as Unavailable, since a link that refuses calls at once leaves no
// time for reviews.
func (w *watch) end(err error) {
	if rpc.CodeOf(err) == rpc.Unavailable {
		w.c.silence.missedAt.Store(int64(w.c.rt.Elapsed()))
		w.askOthers()
	}
}

// askOthers looks for another leader than the attempt's member, and for another route to that member.
func (w *watch) askOthers() {
	w.askPeers()
	if _, passable := detourOf(w.kind); passable {
		w.c.seekDetour(w.addr)
	}
}

func (w *watch) askPeers() {
	for _, member := range w.c.candidates(w.group) {
		if member != w.addr {
			w.c.ask(w.group, member, w.addr)
		}
	}
}

// lookAround asks the other members who leads, unless some attempt at the group has just done so.
func (w *watch) lookAround(now time.Duration) {
	var due bool
	w.c.groups.change(w.group, func(known group) group {
		if due = now >= known.lookAt; due {
			known.lookAt = now + lookAroundPause
		}
		return known
	})
	if due {
		w.askPeers()
	}
}

// awaitLeader returns once some member is shown to lead a group, or after a timeout. refuser has just refused a call.
func (c *Caller) awaitLeader(group timeline.GroupID, refuser string, timeout time.Duration) {
	began := c.rt.Elapsed()
	for c.groups.get(group).confirmedAt <= began && c.rt.Elapsed()+reviewPause < began+timeout {
		for _, member := range c.candidates(group) {
			c.ask(group, member, refuser)
		}
		sched.Sleep(c.rt, reviewPause)
	}
}

// questions paces the questions about one group to one member.
type questions struct {
	nextAt, sentAt time.Duration
	usefulAt       time.Duration // when an answer last named a leader, or else when the present run of questions began
}

// take reports whether a question is due, and then counts it as asked.
func (q *questions) take(now time.Duration) bool {
	if now < q.nextAt {
		return false
	}
	if now > q.nextAt+longestAskPause {
		q.usefulAt = now
	}
	q.nextAt = now + min(max(askPause, (now-q.usefulAt)/askBackoff), longestAskPause)
	return true
}

// ask asks a member who leads, in the background, unless it has just been asked. An answer that names the doubted
// member or an unheard one counts only if it comes from that member itself, since followers go on naming a leader for
// some time after it has failed.
func (c *Caller) ask(group timeline.GroupID, member, doubted string) {
	var due bool
	view, now := c.view.View(), c.rt.Elapsed()
	crowded := c.restraint.routersIn(view) > manyRouters
	c.groups.question(group, member, func(q *questions) {
		if due = q.take(now); due && crowded {
			q.nextAt += askPause
		}
	})
	if !due || !c.restraint.allows(view, member, question, now) {
		return
	}
	c.groups.question(group, member, func(q *questions) { q.sentAt = now })
	// A leader takes itself for unreachable if its followers are asked and it is not. So unless it has just been asked too,
	// a further byte tells the follower not to pass the question on.
	body := binary.LittleEndian.AppendUint32(nil, uint32(group))
	c.groups.question(group, doubted, func(q *questions) {
		if now > q.sentAt+askPause {
			body = append(body, 1)
		}
	})
	c.rt.Go(func() {
		began := c.rt.Elapsed()
		_, err := c.endpoint.Call(member, rpc.KindLeader, askTimeout, body)
		named := rpc.LeaderOf(err)
		if err == nil || named != "" {
			c.groups.question(group, member, func(q *questions) { q.usefulAt = c.rt.Elapsed() })
		}
		if err == nil {
			c.groups.confirm(group, member, began, c.rt.Elapsed())
		} else if named != "" && named != doubted && !c.health.unheard(named) {
			c.groups.confirm(group, named, began, c.rt.Elapsed())
		}
	})
}
