package groupcall

import (
	"time"

	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// An attempt is cut short so that a call can outlive a leader that falls silent. On slow disks no
// write is stored in that time, however often it is sent. So if one write times out twice at the
// same member, later attempts at that member get all the time that their calls have.

const (
	// A write takes one sync at least and four at most, so its attempt may take paceSlack times as long as the group's last.
	paceSlack = 5
	// An attempt is extended beyond its usual time only while the member keeps answering probes within
	// vouchTime.
	vouchTime = 200 * time.Millisecond
)

// patiently wraps the attempts of one write, which has a timeout.
func (c *Caller) patiently(group timeline.GroupID, timeout time.Duration, try func(string, time.Duration, func() time.Duration) error) Attempt {
	deadline, silent := sched.After(c.rt, timeout), ""
	return func(addr string, allowed time.Duration) error {
		last, began := c.groups.get(group), c.rt.Elapsed()
		longest := sched.After(c.rt, min(paceSlack*last.took, deadline.Left()))
		if addr == last.slow {
			allowed = deadline.Left()
		}
		err := try(addr, allowed, func() time.Duration {
			if longest.Left() <= 0 {
				return 0
			}
			if _, err := c.endpoint.Call(addr, rpc.KindProbe, min(vouchTime, longest.Left()), c.appendHead(nil, group)); err != nil {
				return 0
			}
			return min(vouchTime, longest.Left())
		})
		switch took := c.rt.Elapsed() - began; {
		case err == nil:
			c.groups.noteWrite(group, took)
		case rpc.CodeOf(err) != rpc.Unavailable || took < allowed:
		case addr == silent:
			c.groups.noteSlow(group, addr)
		default:
			silent = addr
		}
		return err
	}
}

// warily wraps the attempts of one read, which are long, in a group that can do without two members. Once one has been
// silent, any other must answer a ping before it gets an attempt. A shorter attempt would also end a slow page.
func (c *Caller) warily(attempt Attempt) Attempt {
	silent := ""
	return func(addr string, timeout time.Duration) error {
		allowed := sched.After(c.rt, timeout)
		if silent != "" && addr != silent {
			if _, err := c.endpoint.Call(addr, rpc.KindProbe, min(timeout, minAttempt/2), ping()); rpc.CodeOf(err) == rpc.Unavailable {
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

// Attempt tries a call at one member.
type Attempt func(addr string, timeout time.Duration) error
