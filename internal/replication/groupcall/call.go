// Package groupcall finds the leader of a group and gets an answer from it, across elections, slow disks and broken links.
package groupcall

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// An attempt gets a third of a call's time, but no less than minAttempt, so that a leader which has
	// fallen silent does not use it all.
	minAttempt = time.Second
	// shunFor is how long a redirect to a node is ignored after an attempt at that node
	// got no answer.
	shunFor            = 400 * time.Millisecond
	minRetry, maxRetry = 2 * time.Millisecond, 50 * time.Millisecond

	groupCallVersion = 2
	groupCallHead    = 5 + cluster.LastAckBytes
)

var errNoLeader = errors.New("it has no leader")

// A Viewer is the node's link to its cluster.
type Viewer interface {
	View() *cluster.View
	// Overdue reports whether control has fallen silent.
	Overdue() bool
	// ControlAddrs returns the addresses of the control members.
	ControlAddrs() []string
}

// Caller makes one node's calls to the leaders of groups.
type Caller struct {
	rt       sched.Runtime
	endpoint *rpc.Endpoint
	view     Viewer
	groups   groups
	health   PeerHealth

	scoutTurn atomic.Int64     // the place among the other routers of the last that was asked to scout
	spare     *sched.Semaphore // bytes of the writes that this node passes on for others
	pages     *sched.Semaphore // the pages that it passes on
}

// New returns a Caller, which also makes attempts for other routers.
func New(rt sched.Runtime, endpoint *rpc.Endpoint, view Viewer) *Caller {
	c := &Caller{rt: rt, endpoint: endpoint, view: view}
	c.serveDetours()
	return c
}

// LeaderAddr returns the address that the next call to a group tries first, or "".
func (c *Caller) LeaderAddr(group timeline.GroupID) string { return c.groups.get(group).leader }

// SlowStores returns the addresses of the stores that have been slow since the last call, in order, and those of them that gave no answer.
func (c *Caller) SlowStores() (slow, silent []string) {
	c.health.keepOnly(c.view.View())
	return c.health.takeSlow()
}

// CallGroup sends a request to the leader of a data group, and retries across changes of leader until the
// timeout. The request may take effect more than once. The body is the caller's again afterwards.
//
// The reply to a write ends in a Stamp, which CallGroup takes off and repeats in its later calls.
func (c *Caller) CallGroup(group timeline.GroupID, kind rpc.Kind, timeout time.Duration, body ...[]byte) ([]byte, error) {
	if int(group) >= len(c.view.View().Groups) {
		return nil, rpc.Errorf(rpc.Unavailable, "this node has not heard of group %d yet", group)
	}
	request := append([][]byte{make([]byte, groupCallHead)}, body...)
	var reply []byte
	doubt := false
	try := func(addr string, timeout time.Duration, more func() time.Duration) (err error) {
		request[0] = c.appendHead(request[0][:0], group)
		reply, err = c.callStore(addr, kind, timeout, more, request)
		doubt = doubt || rpc.CodeOf(err) == rpc.Unavailable
		return err
	}
	attempt := func(addr string, timeout time.Duration) error { return try(addr, timeout, nil) }
	if kind == rpc.KindWrite {
		attempt = c.patiently(group, timeout, try)
	} else if kind == rpc.KindQuery && c.view.View().Settings.Replicas >= 5 {
		attempt = c.warily(attempt)
	}
	err := c.CallLeader(group, timeout, attempt)
	if end := len(reply) - cluster.StampBytes; err == nil && kind == rpc.KindWrite && end >= 0 {
		c.groups.remember(group, cluster.ReadStamp(reply[end:]), c.view.View())
		reply = reply[:end]
	}
	if doubt && kind == rpc.KindWrite {
		return Doubted(reply, err)
	}
	return reply, err
}

func (c *Caller) appendHead(to []byte, group timeline.GroupID) []byte {
	return c.groups.lastAcknowledgment(group, c.view.View()).Append(binary.LittleEndian.AppendUint32(append(to, groupCallVersion), uint32(group)))
}

// Doubted corrects the answer to a write of which an earlier attempt went unanswered. That attempt may have
// stored the points, so no refusal may say that it did not. Even one that conflicts here may be in a log that a rollback brings back.
func Doubted(reply []byte, err error) ([]byte, error) {
	if code := rpc.CodeOf(err); code == rpc.Overloaded || code == rpc.Unsure {
		return nil, rpc.Errorf(rpc.Failed, "one attempt went unanswered, and the next was refused: %v", err)
	}
	reply = slices.Clone(reply)
	answer, _ := batch.ReadAnswer(reply)
	for i, outcome := range answer.Outcomes {
		if o := point.Outcome(outcome); !o.Accepted() {
			answer.Outcomes[i] = byte(point.Unavailable)
		}
	}
	return reply, err
}

// Open returns the parts of a request that CallGroup sent.
func Open(request []byte) (group timeline.GroupID, lastAck cluster.LastAck, body []byte, err error) {
	if len(request) < groupCallHead || request[0] != groupCallVersion {
		return 0, lastAck, nil, rpc.Errorf(rpc.Unavailable, "the store runs another version than the caller")
	}
	return timeline.GroupID(binary.LittleEndian.Uint32(request[1:])), cluster.ReadLastAck(request[5:]), request[groupCallHead:], nil
}

// CallLeader tries the group's members, and follows their redirects, until the timeout, or until an
// attempt ends in something other than rpc.Unavailable or rpc.NotLeader.
func (c *Caller) CallLeader(group timeline.GroupID, timeout time.Duration, attempt Attempt) error {
	deadline, attemptTime := sched.After(c.rt, timeout), max(minAttempt, timeout/3)
	addr, silent, shunned := c.LeaderAddr(group), "", deadline
	failure := errNoLeader
	if addr == "" {
		addr = c.candidateAfter(group, "")
	}
	if up := c.unlessDown(group, addr); up != addr {
		addr = up
		c.groups.setLeader(group, up)
	}
	for tries, pause := 0, minRetry; deadline.Left() > 0; tries++ {
		allowed := sched.After(c.rt, min(attemptTime, deadline.Left()))
		err := attempt(addr, allowed.Left())
		switch code := rpc.CodeOf(err); {
		case code != rpc.Unavailable && code != rpc.NotLeader:
			// An error may be this node's own, as when a call that hung is withdrawn, and says nothing of who leads.
			if err == nil {
				c.groups.setLeader(group, addr)
			}
			return err
		case code == rpc.Unavailable:
			failure = err
			if allowed.Left() <= 0 {
				silent, shunned = addr, sched.After(c.rt, shunFor)
			}
		}
		redirect := rpc.LeaderOf(err)
		next := cmp.Or(redirect, c.candidateAfter(group, addr))
		if next == silent && shunned.Left() > 0 {
			next = c.insteadOf(group, silent, addr)
		}
		// Calls share the search, so the next call goes on from where this one ran out of time on silent
		// members.
		if first := c.LeaderAddr(group); first == addr || first == "" {
			c.groups.setLeader(group, next)
		}
		if redirect == "" || tries > 2 {
			sched.Sleep(c.rt, min(pause, deadline.Left()))
			pause = min(2*pause, maxRetry)
		}
		addr = next
	}
	return rpc.Errorf(rpc.Unavailable, "%s cannot serve: %v", groupName(group), failure)
}

// insteadOf returns the member to ask while a silent one is shunned. The member that is asked tells
// the leader that a caller cannot reach it. This node's own replica would use the same broken link,
// so it is not asked twice in a row.
func (c *Caller) insteadOf(group timeline.GroupID, silent, asked string) string {
	next := c.candidateAfter(group, silent)
	if other := c.candidateAfter(group, next); next == asked && next == c.endpoint.Addr() && other != silent {
		return other
	}
	return next
}

// unlessDown returns addr or, if control has lost touch with that member of the group, a member
// that is up. Otherwise each caller would wait out an attempt for each group that the node led,
// however long ago it fell silent. If the node does still lead, the others redirect to it. Members
// of a silent control are not skipped, since the one that is marked down may be the only one left.
func (c *Caller) unlessDown(group timeline.GroupID, addr string) string {
	view := c.view.View()
	if int(group) >= len(view.Groups) || group == cluster.ControlGroup && c.view.Overdue() {
		return addr
	}
	down, other := false, addr
	for _, m := range view.Groups[group].Members {
		if node := view.Node(m.Node); node.Addr == addr {
			down = node.Down
		} else if !node.Down && (other == addr || m.Node == view.Groups[group].Leader) {
			other = node.Addr
		}
	}
	if down {
		return other
	}
	return addr
}

// candidateAfter returns the address of the member to try after addr, or of the first if addr is none of them.
func (c *Caller) candidateAfter(group timeline.GroupID, addr string) string {
	addrs := c.candidates(group)
	return addrs[(slices.Index(addrs, addr)+1)%len(addrs)]
}

// candidates returns the addresses of a group's members, starting with the preferred leader. It leaves out those that are down
// if they are a minority: each may cost a whole attempt, and any majority has another member, which knows the leader.
func (c *Caller) candidates(group timeline.GroupID) (addrs []string) {
	view := c.view.View()
	if group == cluster.ControlGroup {
		return c.view.ControlAddrs()
	}
	members := view.Groups[group].Members
	up := slices.DeleteFunc(slices.Clone(members), func(m cluster.Member) bool { return view.Node(m.Node).Down })
	if 2*(len(members)-len(up)) < view.Settings.Replicas && len(up) > 0 {
		members = up
	}
	for _, m := range members {
		if node := view.Node(m.Node); m.Node == view.Groups[group].Leader && !node.Down {
			addrs = slices.Insert(addrs, 0, node.Addr)
		} else if !slices.Contains(addrs, node.Addr) {
			addrs = append(addrs, node.Addr)
		}
	}
	return slices.Compact(addrs)
}

func groupName(group timeline.GroupID) string {
	if group == cluster.ControlGroup {
		return "the control group"
	}
	return "replica group " + strconv.Itoa(int(group))
}
