package member

import (
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An attempt is cut short so that a call can outlive a leader that falls silent. On slow disks no write is stored in that
// time, however often it is sent. So a member that a write comes back to, and that is silent again, gets all the time of later ones.

const (
	// A write takes one sync at least and four at most, so its attempt may take paceSlack times as long as the group's last.
	paceSlack = 5
	// Beyond its usual time, that holds only while the member says within vouchTime, again and again, that it would take a write.
	vouchTime = 200 * time.Millisecond
)

type pace struct {
	slow string        // the member that gets all the time
	took time.Duration // by the last attempt that succeeded
}

type patience struct {
	mu    sync.Mutex
	paces map[timeline.GroupID]pace
}

func (p *patience) get(group timeline.GroupID) pace {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.paces[group]
}

func (p *patience) change(group timeline.GroupID, edit func(pace) pace) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.paces == nil {
		p.paces = map[timeline.GroupID]pace{}
	}
	p.paces[group] = edit(p.paces[group])
}

// patiently wraps the attempts of one write, which has a timeout. A quick answer ends the patience.
func (a *Agent) patiently(group timeline.GroupID, timeout time.Duration, try func(string, time.Duration, func() time.Duration) error) attemptFunc {
	deadline, silent := sched.After(a.Runtime, timeout), ""
	return func(addr string, allowed time.Duration) error {
		last, began := a.leaders.patience.get(group), a.Runtime.Elapsed()
		longest := sched.After(a.Runtime, min(paceSlack*last.took, deadline.Left()))
		if addr == last.slow {
			allowed = deadline.Left()
		}
		err := try(addr, allowed, func() time.Duration {
			if longest.Left() <= 0 {
				return 0
			}
			if _, err := a.Endpoint.Call(addr, rpc.KindProbe, min(vouchTime, longest.Left()), a.appendHead(nil, group)); err != nil {
				return 0
			}
			return min(vouchTime, longest.Left())
		})
		switch took := a.Runtime.Elapsed() - began; {
		case err == nil && took < minAttempt/2:
			a.leaders.patience.change(group, func(pace) pace { return pace{took: took} })
		case err == nil:
			a.leaders.patience.change(group, func(p pace) pace { return pace{p.slow, took} })
		case rpc.CodeOf(err) != rpc.Unavailable || took < allowed:
		case addr == silent:
			a.leaders.patience.change(group, func(p pace) pace { return pace{addr, p.took} })
		default:
			silent = addr
		}
		return err
	}
}

// warily wraps the attempts of one read, which are long, in a group that can do without two members. Once one has been
// silent, any other must answer a ping before it gets an attempt. A shorter attempt would also end a slow page.
func (a *Agent) warily(attempt attemptFunc) attemptFunc {
	silent := ""
	return func(addr string, timeout time.Duration) error {
		allowed := sched.After(a.Runtime, timeout)
		if silent != "" && addr != silent {
			if _, err := a.Endpoint.Call(addr, rpc.KindProbe, min(timeout, minAttempt/2), ping()); rpc.CodeOf(err) == rpc.Unavailable {
				return err
			}
		}
		err := attempt(addr, allowed.Left())
		if rpc.CodeOf(err) == rpc.Unavailable && allowed.Left() <= 0 {
			silent = addr
		}
		return err
	}
}

// attemptFunc tries a call at one member.
type attemptFunc func(addr string, timeout time.Duration) error
