package groupcall

import (
	"encoding/binary"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// There are two ways to ask who leads. A question for news is held by the member until it has some, so a search costs next to nothing.
// A poll is answered at once. It serves only to tell a leader that is slow from one that callers cannot reach, and may be left out.

const (
	// HoldFor is how long a member holds a question for news.
	HoldFor = 4 * time.Second
	// askTimeout is how long an answer may take beyond that.
	askTimeout = time.Second
	// A member is polled once in pollPause, whether it has answered or not. So a leader that is merely far away gets polls as steadily
	// as its followers do, and does not take itself for unreachable.
	pollPause = 100 * time.Millisecond
	// A question for news that got none at once is repeated after askPause.
	askPause = 50 * time.Millisecond
	// While its answers name no leader, either pause grows to that time divided by askBackoff, up to longestAskPause.
	askBackoff, longestAskPause = 8, time.Second
)

// A Question is the request of rpc.KindLeader. docs/formats/consensus.md draws it.
type Question struct {
	Group timeline.GroupID
	// Seeks is set in a poll of a follower whose leader has just been polled too. The follower tells its leader of that.
	Seeks bool
	// Waits is set in a question for news. That the member at Doubted leads is news only from that member, or after an election.
	Waits   bool
	Doubted string
}

const (
	groupBytes         = 4
	plainPoll, forNews = 1, 2
)

func (q Question) encode() []byte {
	body := binary.LittleEndian.AppendUint32(nil, uint32(q.Group))
	switch {
	case q.Waits:
		return append(append(body, forNews), q.Doubted...)
	case q.Seeks:
		return body
	}
	return append(body, plainPoll)
}

// ReadQuestion reports false for a request that is too short.
func ReadQuestion(body []byte) (q Question, ok bool) {
	if len(body) < groupBytes {
		return q, false
	}
	rest := body[groupBytes:]
	q.Group, q.Seeks = timeline.GroupID(binary.LittleEndian.Uint32(body)), len(rest) == 0
	if q.Waits = len(rest) > 0 && rest[0] == forNews; q.Waits {
		q.Doubted = string(rest[1:])
	}
	return q, true
}

// questions is what a caller has asked one member about one group.
type questions struct {
	polls, news       pace
	polledAt, askedAt time.Duration // when the last of each went
	// open is set while the member has a question for news.
	open bool
}

// pace spaces the questions of one kind.
type pace struct {
	nextAt   time.Duration
	usefulAt time.Duration // when an answer last named a leader, or else when the present run of questions began
}

// take reports whether a question is due, and then counts it as asked.
func (p *pace) take(least, now time.Duration) bool {
	if now < p.nextAt {
		return false
	}
	if p.isIdle(now) {
		p.usefulAt = now
	}
	p.nextAt = now + min(max(least, (now-p.usefulAt)/askBackoff), longestAskPause)
	return true
}

// isIdle reports whether the next question would begin a new run.
func (p *pace) isIdle(now time.Duration) bool { return p.nextAt == 0 || now > p.nextAt+longestAskPause }

// awaitLeader returns once some member is shown to lead a group, or after a timeout. failed has just refused a call, or not answered.
func (c *Caller) awaitLeader(group timeline.GroupID, failed string, timeout time.Duration) {
	began := c.rt.Elapsed()
	for c.groups.get(group).confirmedAt <= began && c.rt.Elapsed()+reviewPause < began+timeout {
		c.askForNews(group, failed, true)
		sched.Sleep(c.rt, reviewPause)
	}
}

// awaitControl is awaitLeader for a node among many, which all look for control at once. It asks only the member that it will try
// next. News of the member that has just failed does not end the wait, since a new leader refuses some requests for a while.
func (c *Caller) awaitControl(next, failed string, failure error, timeout time.Duration) {
	const group = cluster.ControlGroup
	began, end := c.rt.Elapsed(), sched.After(c.rt, timeout/2+time.Duration(c.rt.Rand()%uint64(max(timeout/2, 1))))
	for c.leaveQuestion(group, next, failed); end.Left() > 0; sched.Sleep(c.rt, min(reviewPause, end.Left())) {
		if known := c.groups.get(group); known.confirmedAt > began && (known.confirmed != failed || rpc.CodeOf(failure) == rpc.NotLeader) {
			return
		}
	}
}

// askForNews leaves a question with each member. It leaves out the doubted one, unless that is to be asked too.
func (c *Caller) askForNews(group timeline.GroupID, doubted string, askDoubted bool) {
	for _, member := range c.candidates(group) {
		if member != doubted || askDoubted {
			c.leaveQuestion(group, member, doubted)
		}
	}
}

// leaveQuestion asks a member for news, in the background, unless it has such a question or has just had one.
func (c *Caller) leaveQuestion(group timeline.GroupID, member, doubted string) {
	var due bool
	view, now := c.view.View(), c.rt.Elapsed()
	c.groups.question(group, member, func(q *questions) {
		// One in a second is free, and any more count as polls.
		isFree := q.news.nextAt == 0 || now >= q.askedAt+longestAskPause
		due = !q.open && (isFree || now >= q.news.nextAt && c.mayPoll(view, group, member, now)) && q.news.take(askPause, now)
		if due {
			q.open, q.askedAt = true, now
		}
	})
	if due {
		c.rt.Go(func() { c.ask(member, Question{Group: group, Waits: true, Doubted: doubted}) })
	}
}

// poll asks a member who leads, in the background, unless it has just been asked or the node can spare no more polls.
func (c *Caller) poll(group timeline.GroupID, member, doubted string) {
	var due bool
	view, now := c.view.View(), c.rt.Elapsed()
	c.groups.question(group, member, func(q *questions) {
		if due = q.polls.take(pollPause, now) && c.mayPoll(view, group, member, now); due {
			q.polledAt = now
		}
	})
	if !due {
		return
	}
	// A leader takes itself for unreachable if its followers are sought and it is not called.
	question := Question{Group: group, Doubted: doubted}
	c.groups.question(group, doubted, func(q *questions) { question.Seeks = now <= q.polledAt+pollPause })
	c.rt.Go(func() { c.ask(member, question) })
}

// mayPoll reports whether both this node and the member can bear another poll, and then counts it.
func (c *Caller) mayPoll(view *cluster.View, group timeline.GroupID, member string, now time.Duration) bool {
	return controlPause(view, group) == 0 && c.restraint.allows(view, member, question, now) && c.restraint.affords(ownPolls, 1, now)
}

// ask puts a question. An answer that names the doubted member or an unheard one counts only if it is news, since followers go on
// naming a leader for some time after it has failed.
func (c *Caller) ask(member string, question Question) {
	began, timeout := c.rt.Elapsed(), askTimeout
	if question.Waits {
		timeout += HoldFor
	}
	news, err := c.endpoint.Call(member, rpc.KindLeader, timeout, question.encode())
	now, named := c.rt.Elapsed(), rpc.LeaderOf(err)
	c.groups.question(question.Group, member, func(q *questions) {
		asked := &q.polls
		if question.Waits {
			asked, q.open = &q.news, false
		}
		if err == nil || named != "" {
			asked.usefulAt = now
		}
	})
	switch {
	case err == nil && len(news) == 0:
		c.groups.confirm(question.Group, member, began, now)
	case err == nil && (string(news) == member || !c.unheard(string(news))):
		c.groups.confirm(question.Group, string(news), now, now)
	case named != "" && named != question.Doubted && !c.unheard(named):
		c.groups.confirm(question.Group, named, began, now)
	}
}
