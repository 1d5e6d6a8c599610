package control

import (
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/control/clock"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

// timekeeper is the leader's clock.Keeper. It is guarded by the leader's mutex.
type timekeeper struct {
	clock.Keeper
	stillUntil time.Duration // the clock is not advanced before this
	borne      int64         // see clock.Readings
}

func newTimekeeper(last cluster.Clock, now time.Duration) timekeeper {
	return timekeeper{Keeper: clock.NewKeeper(last, now)}
}

// readControl returns the clocks of control's members and, for a new leader, the nodes' count of cluster time. It leaves out a
// silent member that does not vote yet, so a control that can commit can also tell the time. It is called with l.mu held.
func (l *leader) readControl(view *cluster.View, voters []uint64, now time.Duration) (r clock.Readings) {
	for _, m := range view.Groups[cluster.ControlGroup].Staying() {
		if m.Node == l.host.Name {
			r.Control.Shown = append(r.Control.Shown, l.rt.Now())
		} else if h, ok := l.reports[m.Node]; ok && now-h.at < downAfter {
			r.Control.Shown = append(r.Control.Shown, h.Clock+int64(now-h.at))
		} else if !slices.Contains(voters, m.Replica) {
			continue
		}
		r.Control.Count++
	}
	if l.clock.Counting(now) {
		r.Counted, r.Carried, r.Unstopped = l.agent.Reckon(), l.agent.Following(), l.stopwatch.read(now)
		for _, h := range l.reports {
			if h.Reckoned != 0 {
				r.Counted, r.Carried = max(r.Counted, h.Reckoned+int64(now-h.at)), true
			}
		}
	}
	return r
}

// readClocks is readControl with the clocks of all nodes that have lately reported.
func (l *leader) readClocks(view *cluster.View, voters []uint64, now time.Duration) clock.Readings {
	r := l.readControl(view, voters, now)
	r.Nodes.Count, r.Borne = electorate(view), l.clock.borne
	for _, h := range l.reports {
		if now-h.at >= downAfter {
			continue
		}
		r.Nodes.Shown = append(r.Nodes.Shown, h.Clock+int64(now-h.at))
		if h.Has(cluster.Store) {
			r.Stores = append(r.Stores, h.Clock+int64(now-h.at))
		}
		if h.Has(cluster.Router) {
			r.Routers = append(r.Routers, h.Clock+int64(now-h.at))
		}
		if uptime := h.Uptime + now - h.at; h.Has(cluster.Control) && (r.Uptime == 0 || uptime < r.Uptime) {
			r.Uptime = uptime
		}
	}
	return r
}

// tellsTime reports whether the clocks of most of control's members are known.
func (l *leader) tellsTime(view *cluster.View) bool {
	voters := l.replica.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.readControl(view, voters, l.rt.Elapsed()).Control.Quorate()
}

// advanceClock moves a draft's clock on, by the settings that will hold with it.
func (l *leader) advanceClock(d *draft) {
	settings, voters := &d.view.Settings, l.replica.Voters()
	if d.Settings != nil {
		settings = d.Settings
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Elapsed()
	// If a recovery has replaced this control, a node that accepted a new horizon from it would have to
	// stop as forked. So the horizon stands still until there has been time to meet the replacement.
	if l.mayBeGivenUp(d.view, now) {
		l.clock.stillUntil = now + downAfter
	}
	if now >= l.clock.stillUntil {
		d.Clock = l.clock.Advance(d.Clock, settings, l.readClocks(d.view, voters, now), now)
	}
}

// mayBeGivenUp reports whether a recovery elsewhere may have replaced this control: it has lost
// contact with one of its members, and with every store and router. It is called with l.mu held.
func (l *leader) mayBeGivenUp(view *cluster.View, now time.Duration) bool {
	for _, h := range l.reports {
		if now-h.at < downAfter && placesPoints(h.Identity) {
			return false
		}
	}
	return !slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return !n.Down && placesPoints(n.Identity) }) &&
		slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.Down && !n.Retiring && n.Has(cluster.Control) })
}

// acceptClocks takes an operator's word that control's clocks are right, if they still show the jump that the ticket has.
func (l *leader) acceptClocks(ticket cluster.Ticket, _ none) (none, error) {
	const sameJump = 2 * time.Second // Late reports make two readings differ.
	return none{}, l.obey(ticket, &none{}, func(d *draft) error {
		voters := l.replica.Voters()
		l.mu.Lock()
		defer l.mu.Unlock()
		now := l.rt.Elapsed()
		readings := l.readClocks(d.view, voters, now)
		if !d.view.Formed() || !readings.Control.Quorate() {
			return rpc.Errorf(rpc.Unavailable, "control cannot tell the time yet")
		}
		if ticket.ID != 0 && ticket.Live == 0 {
			return stale("control has learned the time")
		}
		if moved := l.clock.Jump(readings, now) - ticket.Jump; ticket.ID != 0 && moved.Abs() > sameJump {
			return rpc.Errorf(rpc.Conflict, "control's clocks have moved by %v meanwhile, so they were not accepted; check them in `wattshed status`", moved.Round(time.Second))
		}
		d.revise()
		l.log.Warn("an operator accepts the clocks", "jump", l.clock.Accept(readings, now))
		return nil
	})
}

// electorate returns how many nodes count when a majority of clocks is needed. Silent nodes count,
// or a control that is cut off would believe its own clocks. The exception is a silent node that
// holds no replica, while some router and most stores are up: the cluster runs without it, so it
// may never be retired.
func electorate(view *cluster.View) (count int) {
	routed := slices.ContainsFunc(view.Routers(), func(n *cluster.Node) bool { return !n.Down })
	lead := 0 // the stores that are up, less those that are down and hold a replica
	for _, n := range view.Nodes {
		if n.Has(cluster.Store) && !n.Down {
			lead++
		} else if n.Has(cluster.Store) && view.HoldsReplica(n.Name) {
			lead--
		}
	}
	for _, n := range view.Nodes {
		if !n.Retiring && (!n.Down || !routed || lead <= 0 || view.HoldsReplica(n.Name)) {
			count++
		}
	}
	return count
}

func placesPoints(id cluster.Identity) bool { return id.Has(cluster.Store) || id.Has(cluster.Router) }

// liveTime returns the estimated timestamp of a reading taken now. It is called with l.mu held.
func (l *leader) liveTime() int64 { return l.clock.Live(l.rt.Elapsed()) }

// nextHorizon returns where the horizon would be now if it had followed the clocks at once. No one clock can move it.
func (l *leader) nextHorizon() int64 {
	reach := l.view().Settings.Reach()
	l.mu.Lock()
	defer l.mu.Unlock()
	return floorMilli(l.clock.Eager(l.rt.Elapsed()) + int64(reach))
}

// reachedHorizon is nextHorizon for a time that goes on record. A jump that has been mended counts only as far as control or a store
// has acted on it, since a group would otherwise wait for a time that no point has borne.
func (l *leader) reachedHorizon() int64 {
	view := l.view()
	reached := max(view.Clock.Horizon, floorMilli(l.shownTime()+int64(view.Settings.Reach())))
	l.mu.Lock()
	for _, h := range l.reports {
		reached = max(reached, h.Horizon, h.Pledge.Below)
	}
	l.mu.Unlock()
	return min(reached, l.nextHorizon())
}

// shownTime returns the present by the clocks. A jump that has been mended does not count, though the horizon keeps it.
func (l *leader) shownTime() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.Shown(l.rt.Elapsed())
}

// bear takes a router's word that a point waits for the horizon to pass its timestamp.
func (l *leader) bear(stamp int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.clock.borne = max(l.clock.borne, stamp)
}

// present returns a time that live points have not passed.
func (l *leader) present(view *cluster.View) int64 {
	voters := l.replica.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Elapsed()
	return l.clock.Present(l.readControl(view, voters, now), now)
}

// readTime returns the timestamp of a reading taken now, even if the horizon has yet to follow, and the jump of control's clocks.
// Both are 0 if the leader cannot tell yet.
func (l *leader) readTime(view *cluster.View) (live int64, jump time.Duration) {
	voters := l.replica.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.clock.Started() {
		return 0, 0
	}
	now := l.rt.Elapsed()
	return l.clock.Eager(now), l.clock.Jump(l.readClocks(view, voters, now), now)
}

// disputeProblems returns a problem if most nodes' clocks are well ahead of control's.
func disputeProblems(view *cluster.View, reports map[string]*cluster.Report) []cluster.Problem {
	var control, all []int64
	for _, report := range reports {
		if all = append(all, report.Clock); view.Groups[cluster.ControlGroup].Has(report.Name) {
			control = append(control, report.Clock)
		}
	}
	slices.Sort(control)
	slices.Sort(all)
	if len(control) == 0 || time.Duration(all[(len(all)-1)/2]-control[len(control)/2]) <= cluster.SmallJump {
		return nil
	}
	return []cluster.Problem{cluster.Problemf("clock", "Control's clocks show %s, and most nodes' show %s. Mend those that are wrong.",
		time.Unix(0, control[len(control)/2]).UTC().Format(time.RFC3339), time.Unix(0, all[(len(all)-1)/2]).UTC().Format(time.RFC3339))}
}

// doubtsPresent reports whether the time that readTime returns may be far from the true one.
func (l *leader) doubtsPresent(view *cluster.View) bool {
	limit := l.nextHorizon() + int64(cluster.DeleteReach)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, h := range l.reports {
		if view.Clock.Guessed && h.Pledge.Below > limit {
			return true // The stores went on without control, and saw a later time before all machines were off.
		}
	}
	return l.clock.MayBeAhead() || l.clock.MayBeBehind()
}

func (l *leader) outvoted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.Outvoted()
}

func floorMilli(t int64) int64 { return point.AlignDown(t, int64(time.Millisecond)) }
