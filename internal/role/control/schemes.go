package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	maxRequestID = 256
	// Requests that begin more than fewPartitions may fill the timeline up to maxTimelineBytes.
	fewPartitions, maxTimelineBytes = 64, 256 << 20
	// A split that is to halve the load waits up to loadWait for the stores to report points that have just come.
	loadWait, loadPoll = 1500 * time.Millisecond, 100 * time.Millisecond
	// The autopilot plans at most once in steerGap times the number of nodes, since a plan costs more
	// in a larger cluster.
	steerGap = time.Millisecond
)

var errNotFormed = rpc.Errorf(rpc.Failed, "the cluster is not formed yet; run `wattshed init`")

// change makes one scheme of an operator's request, or finds the one that the request made before.
func (l *leader) change(ticket cluster.Ticket, req cluster.ChangeRequest) (result cluster.ChangeResult, err error) {
	if len(req.RequestID) > maxRequestID {
		return result, rpc.Errorf(rpc.Invalid, "request_id is longer than %d bytes", maxRequestID)
	}
	hold := *cmp.Or(req.Hold, new(cluster.DefaultHold))
	if hold < 0 {
		return result, rpc.Errorf(rpc.Invalid, "hold must not be negative")
	}
	for limit := sched.After(l.rt, loadWait); l.blind(req.Changes) && limit.Left() > 0; {
		sched.Sleep(l.rt, loadPoll)
	}
	asked := digest(req.Changes)
	legacy, err := l.legacyAnswers()
	if err != nil {
		return result, err
	}
	err = l.amend(func(d *draft) error {
		if !d.view.Formed() {
			return errNotFormed
		}
		earlier, found := d.view.Timeline.Answer(req.RequestID)
		if !found {
			earlier, found = legacy.Find(req.RequestID)
		}
		if found {
			result, err = repeatAnswer(earlier, asked)
			return err
		}
		if ticket.ID != 0 && d.view.Orders.MayBeWithdrawn(ticket) {
			return errWithdrawn
		}
		l.mu.Lock()
		scheme, err := l.planner.Resolve(d.view, req.Changes)
		l.mu.Unlock()
		if err != nil {
			return err
		}
		scheme.RequestID, scheme.Request, scheme.Hold = req.RequestID, asked, &hold
		if err := checkRoom(d.view.Timeline, &scheme); err != nil {
			return err
		}
		if err := l.cutOver(d, scheme); err != nil {
			return err
		}
		result = cluster.ChangeResult{Version: d.Schemes[0].Version, Effective: d.Schemes[0].Effective}
		return nil
	})
	return result, err
}

// repeatAnswer returns the result of a request whose id has been answered before.
func repeatAnswer(earlier timeline.Answer, asked uint64) (cluster.ChangeResult, error) {
	if earlier.Request != 0 && earlier.Request != asked {
		return cluster.ChangeResult{}, rpc.Errorf(rpc.Conflict, "that request id was used for another request, which made scheme %d; choose a new one", earlier.Version)
	}
	return cluster.ChangeResult{Version: earlier.Version, Effective: earlier.Effective}, nil
}

// digest returns a hash of the changes, which is never 0. The order of a change's cuts and partitions does not count.
func digest(changes []cluster.Change) uint64 {
	hash := xxhash.New()
	for _, c := range changes {
		_, _ = fmt.Fprintf(hash, "%d %q %d %d %q\n", c.Split, slices.Sorted(slices.Values(c.At)), slices.Sorted(slices.Values(c.Merge)), c.Move, c.To)
	}
	return hash.Sum64() | 1
}

// checkRoom refuses a request for many partitions that would take the timeline, which every node holds, past its bound.
func checkRoom(line *timeline.Timeline, scheme *timeline.Scheme) error {
	if len(scheme.Begins) <= fewPartitions {
		return nil
	}
	size := scheme.Bytes()
	for _, earlier := range line.Schemes() {
		size += earlier.Bytes()
	}
	if size > maxTimelineBytes {
		return rpc.Errorf(rpc.Conflict, "this request would take the timeline to %d MiB on every node, and the limit is %d; until old schemes are folded, a request may begin at most %d partitions",
			size>>20, maxTimelineBytes>>20, fewPartitions)
	}
	return nil
}

func (l *leader) blind(changes []cluster.Change) bool {
	view := l.view()
	l.mu.Lock()
	defer l.mu.Unlock()
	return view.Formed() && l.planner.Blind(view, changes)
}

// steer commits the autopilot's next scheme.
func (l *leader) steer() error {
	if _, due := l.steerTurns.Book(l.rt.Elapsed(), steerGap*time.Duration(len(l.view().Nodes)), 1); !due {
		return nil
	}
	return l.amend(func(d *draft) error {
		if !d.view.Settings.Autopilot {
			return nil
		}
		if scheme := l.nextScheme(d.view); scheme != nil {
			return l.cutOver(d, *scheme)
		}
		return nil
	})
}

func (l *leader) plan(none) (*timeline.Scheme, error) { return l.nextScheme(l.view()), nil }

func (l *leader) nextScheme(view *cluster.View) *timeline.Scheme {
	if !view.Formed() {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.planner.Next(view, l.rt.Elapsed())
}

// cutOver gives the scheme the earliest threshold that no one can have written past, and drafts it.
func (l *leader) cutOver(d *draft, scheme timeline.Scheme) (err error) {
	// If the jump comes from a stop of all nodes, some of them may have used a later horizon than
	// control remembers.
	if c := d.view.Clock; c.State() == cluster.ClocksJumped && !l.outvoted() {
		return rpc.Errorf(rpc.Failed, "the clocks have just jumped %v ahead of cluster time; ask again in a few seconds", c.Jump.Round(time.Second))
	}
	scheme.Effective, err = l.fence(d.view, scheme.Ends, earliestThreshold(d.view))
	if err != nil {
		// The attempt has delayed the horizon, and more attempts may be queued ahead of the next pulse,
		// so the horizon is renewed now.
		return cmp.Or(l.editInTurn(func(*draft) error { return nil }), err)
	}
	l.log.Info("changing the scheme", "version", d.view.Timeline.Version()+1, "ends", len(scheme.Ends), "begins", len(scheme.Begins), "reason", scheme.Reason)
	return d.addScheme(scheme)
}

func earliestThreshold(view *cluster.View) int64 {
	return max(view.Clock.Horizon, view.Timeline.LastThreshold()+int64(time.Millisecond))
}
