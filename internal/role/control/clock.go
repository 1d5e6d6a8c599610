package control

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const (
	// maxFoundingDoubt is how far apart the members' clocks may be when ages start to count.
	maxFoundingDoubt = 10 * time.Second
	// reckoningFor is how long a new leader takes the nodes' word for the time that has passed without one.
	reckoningFor = 4 * time.Second
	// maxOverruling is how far the other nodes' clocks may take the horizon past those of the members, unless these are plainly wrong.
	maxOverruling = time.Minute
	// A jump is still the same one while it varies by less than jumpNoise, or one part in cluster.JumpNoiseShare.
	jumpNoise = time.Second
)

// clocks is what the nodes' clocks read now, as far as they have freshly reported.
type clocks struct {
	readings []int64 // the wall clocks of control's members, in order
	members  int
	// reckoned is the latest cluster time by any node's monotonic clock, and carried is set if a node has counted it
	// on from a control that was at work.
	reckoned int64
	carried  bool
	// crowd has the wall clocks of all nodes, and stores those of the stores, in order.
	crowd, stores []int64
	// nodes is the electorate, if the horizon is to need most of their clocks for a jump ahead, and otherwise 0.
	nodes int
}

// among returns the clocks of a set of nodes that have all reported.
func among(readings []int64) clocks { return clocks{readings: readings, members: len(readings)} }

// nearest returns the time closest to t that the middle of the clocks may show.
func (c clocks) nearest(t int64) int64 {
	agreed, _ := c.majority()
	return min(max(t, agreed), c.present())
}

// poll reports whether half of the nodes are known to have passed a time, or most known not to have.
func (c clocks) poll(t int64) (passed, denied bool) {
	before, _ := slices.BinarySearch(c.crowd, t)
	return c.nodes == 0 || 2*(len(c.crowd)-before) >= c.nodes, c.nodes != 0 && 2*before > c.nodes
}

// contradict reports whether the clocks of the nodes at large are not known to have made a large jump ahead from a time, or a
// step back from where the horizon has followed them. Even a small one of those would leave live points ahead of the horizon.
func (c clocks) contradict(t int64, jump, followed time.Duration) bool {
	passed, _ := c.poll(t + int64(jump)/2)
	_, denied := c.poll(t + int64(followed+jump)/2)
	return c.nodes != 0 && (jump > cluster.SmallJump && !passed || jump < followed-jumpNoise && !denied)
}

// majority returns the highest time that a majority of all members have reached.
func (c clocks) majority() (int64, bool) {
	needed := c.members/2 + 1
	if len(c.readings) < needed {
		return 0, false
	}
	return c.readings[len(c.readings)-needed], true
}

// present returns the lowest time that a majority of all members are known not to have passed.
func (c clocks) present() int64 {
	needed := c.members/2 + 1
	if len(c.readings) < needed {
		return math.MaxInt64 / 2
	}
	return c.readings[needed-1]
}

// memberClocks leaves out a silent member that does not vote yet, so a control that can commit can also tell the time.
func (l *leader) memberClocks(view *cluster.View) clocks {
	voters := l.replica.Voters()
	l.mu.Lock()
	defer l.mu.Unlock()
	members := view.Groups[cluster.ControlGroup].Staying()
	c, now := clocks{members: len(members)}, l.rt.Elapsed()
	for _, m := range members {
		if m.Node == l.host.Name {
			c.readings = append(c.readings, l.rt.Now())
		} else if h, ok := l.reports[m.Node]; ok && now-h.at < downAfter {
			c.readings = append(c.readings, h.Clock+int64(now-h.at))
		} else if !slices.Contains(voters, m.Replica) {
			c.members--
		}
	}
	slices.Sort(c.readings)
	if l.clock.reckons(now) {
		c.reckoned, c.carried = l.agent.Reckon(), l.agent.Following()
		for _, h := range l.reports {
			c.reckoned, c.carried = max(c.reckoned, h.Reckoned+int64(now-h.at)), c.carried || h.Reckoned != 0
		}
	}
	return c
}

// advanceClock moves a draft's clock on, by the settings that will hold with it.
func (l *leader) advanceClock(d *draft) {
	settings, members := &d.view.Settings, l.memberClocks(d.view)
	if d.Settings != nil {
		settings = d.Settings
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	now, served := l.rt.Elapsed(), slices.ContainsFunc(d.view.Nodes, func(n cluster.Node) bool { return !n.Down && placesPoints(n.Identity) })
	for _, h := range l.reports {
		if now-h.at >= downAfter {
			continue
		}
		members.crowd, served = append(members.crowd, h.Clock+int64(now-h.at)), served || placesPoints(h.Identity)
		if h.Has(cluster.Store) {
			members.stores = append(members.stores, h.Clock+int64(now-h.at))
		}
	}
	// A control that has lost every store and router, and a member, may have been given up. A node that took its horizon would
	// stop as forked, so that stands still until there has been time to meet the other control.
	if !served && slices.ContainsFunc(d.view.Nodes, func(n cluster.Node) bool { return n.Down && !n.Retiring && n.Has(cluster.Control) }) {
		l.clock.stillUntil = now + downAfter
	}
	if now < l.clock.stillUntil {
		return
	}
	members.nodes = electorate(d.view)
	slices.Sort(members.crowd)
	slices.Sort(members.stores)
	d.Clock = l.clock.advance(d.Clock, settings, members, now)
}

// electorate counts the nodes whose clocks have a say. Silent ones count, or a control that is cut off would believe its own.
// But those that the cluster has gone on without do not, since no one need retire them: they hold no replica, while some router
// and most stores are up.
func electorate(view *cluster.View) (count int) {
	routed := slices.ContainsFunc(view.Routers(), func(n *cluster.Node) bool { return !n.Down })
	lead := 0 // of the stores that are up over those that are missed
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

// nextHorizon returns where the horizon would be now if it had followed the clocks at once. No one clock can move it.
func (l *leader) nextHorizon() int64 {
	view := l.view()
	l.mu.Lock()
	defer l.mu.Unlock()
	return floorMilli(l.clock.timeAt(l.rt.Elapsed()) + int64(max(view.Clock.Followed, view.Clock.Jump)+view.Settings.Reach()))
}

// present returns a time that live points have not passed. The members' clocks alone could put it too early: they
// may have jumped back, and reports that waited out a pause of the leader look fresh.
func (l *leader) present(view *cluster.View) int64 {
	members := l.memberClocks(view)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.present(view.Clock, members, l.rt.Elapsed())
}

func (l *leader) outvoted() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.clock.outvoted
}

// timekeeper keeps cluster time for one term. Its moments are read from the leader's monotonic clock.
type timekeeper struct {
	origin    int64         // cluster time at moment 0
	began, at time.Duration // its first reading of the clocks, and its last
	running   bool          // it has had one
	stopped   bool          // no node had then carried the time
	// outvoted is set if the members' clocks have long been ahead, and most nodes' have not passed crowdOrigin at moment 0.
	outvoted    bool
	crowdOrigin int64
	stillUntil  time.Duration // the clock is not advanced before this
	// live is the time that live points bore at moment 0. It follows the clocks back only once they have been
	// behind it for long, as they have for behindFor.
	live      int64
	behindFor time.Duration
}

func newTimekeeper(c cluster.Clock, now time.Duration) timekeeper {
	return timekeeper{origin: c.Time - int64(now), at: now, live: c.Now() - int64(now)}
}

// reckons reports whether the nodes' word on the time still counts. A leader may wait long before it hears any.
func (k *timekeeper) reckons(now time.Duration) bool {
	return !k.running || now-k.began < reckoningFor
}

func (k *timekeeper) timeAt(now time.Duration) int64 { return k.origin + int64(now) }

func (k *timekeeper) present(c cluster.Clock, members clocks, now time.Duration) int64 {
	if c.Adrift {
		return math.MaxInt64 / 2
	}
	counted := max(max(k.timeAt(now), members.reckoned)+int64(c.Followed), k.live+int64(now))
	if k.outvoted {
		return max(counted, k.crowdOrigin+int64(now))
	}
	return max(members.present(), counted)
}

// followLive takes a new reading of live, after the clocks have been watched for a further while.
func (k *timekeeper) followLive(read int64, watched time.Duration) {
	k.behindFor += watched
	switch {
	case time.Duration(k.live-read) < jumpNoise:
		k.live, k.behindFor = max(read, k.live-int64(time.Millisecond)), 0 // a late report, or drift
	case k.behindFor >= cluster.HorizonPatience:
		k.live, k.behindFor = read, 0
	}
}

// advance returns the clock that follows c, or c if too few members' clocks are known.
func (k *timekeeper) advance(c cluster.Clock, settings *cluster.Settings, members clocks, now time.Duration) cluster.Clock {
	agreed, ok := members.majority()
	if !ok {
		return c
	}
	present, origin := members.present(), k.origin
	if c.Aged == 0 {
		k.origin = agreed - int64(now)
	} else {
		k.origin = max(k.origin, members.reckoned-int64(now))
	}
	// While a member is missing, any time between two readings may be the majority's. The other nodes' clocks then
	// decide, and otherwise what has held so far.
	steady, crowd := k.timeAt(now), among(members.crowd)
	jump := time.Duration(members.nearest(max(steady, crowd.nearest(steady+int64(c.Followed)))) - steady)
	if !k.running {
		k.running, k.began, k.stopped = true, now, c.Aged != 0 && !members.carried
		if k.stopped {
			c.Resumed, c.Jump, c.JumpFor = true, jump, 0
		}
	} else if jump >= 0 {
		// Time that a node has only now accounted for was part of the jump, and must not count twice.
		c.Followed = max(min(c.Followed, jump), c.Followed-time.Duration(max(0, k.origin-origin)))
	}
	// The members' clocks are slow if they are behind cluster time, or so far behind most nodes' that live points would seem early.
	// Routers alone cannot show the latter, however many they are.
	crowdAhead := time.Duration(crowd.nearest(steady) - steady)
	if jump >= -jumpNoise {
		crowdAhead = min(crowdAhead, time.Duration(among(members.stores).nearest(steady)-steady))
	}
	slow := jump < -jumpNoise || crowdAhead-max(jump, 0) > settings.FutureLimit()
	if slow && !c.Adrift && k.stopped && k.reckons(now) {
		c.Adrift, c.JumpFor = true, 0
	}
	c.Adrift = c.Adrift && (slow || k.reckons(now)) // a new leader has yet to hear most nodes
	// A step back that is too small for status to name must not keep cluster time from making up for a stop, so the nodes overrule it.
	if passed, _ := members.poll(steady + int64(c.Followed+jump)/2); c.Resumed && passed && jump < c.Followed-jumpNoise && !c.FallsShort(jump) {
		jump = c.Followed
	}
	// Time in which no clock was read does not show that a jump has lasted.
	watched := min(now-k.at, 2*settings.Pulse())
	k.at = now
	// Cluster time waits for as long as the other nodes do not show the jump, unless an operator accepts it.
	if c.JumpFor < cluster.HorizonPatience || !members.contradict(steady, jump, c.Followed) {
		c.JumpFor += watched
	}
	c.Jump, c.JumpFor = lasting(c.Jump, c.JumpFor, jump)

	c.Followed = k.follow(c, members, jump, crowdAhead, steady)
	if c.JumpFor >= settings.AgePatience() {
		k.origin += int64(c.Jump)
		c.Followed, c.Jump, c.JumpFor, c.Adrift, c.Resumed = max(jump-c.Jump, 0), 0, 0, false, false
	}
	k.followLive(k.origin+int64(c.Followed), watched)
	c.Time = floorMilli(k.timeAt(now))
	if c.Aged != 0 || present-agreed <= int64(maxFoundingDoubt) {
		c.Aged = min(c.Time, floorMilli(agreed))
	}
	c.Horizon = max(c.Horizon+int64(time.Millisecond), floorMilli(c.Now()+int64(settings.Reach())))
	return c
}

// follow returns how far ahead of cluster time, which is steady, the horizon is now to take the present.
func (k *timekeeper) follow(c cluster.Clock, members clocks, jump, crowdAhead time.Duration, steady int64) time.Duration {
	// With no stop to account for it, a jump ahead needs other nodes' clocks too.
	shared, denied := members.poll(steady + int64(c.Followed+jump)/2)
	k.outvoted = denied && !c.Resumed && jump-c.Followed > cluster.SmallJump && c.JumpFor >= cluster.HorizonPatience
	if k.outvoted {
		k.crowdOrigin = members.crowd[members.nodes/2] - int64(k.at)
	}
	// Clocks that return to cluster time have been mended. Any other step back is a jump of its own, and live points go on as they were.
	// After a stop cluster time is itself behind, so that holds for a return to it too, and for a small step.
	back := c.Resumed && jump < c.Followed-jumpNoise
	followable := jump > c.Followed && (shared || c.Resumed) || jump.Abs() <= jumpNoise && !back
	small := (jump-c.Followed).Abs() <= cluster.SmallJump && !back && (!c.Adrift || jump > c.Followed)
	if c.JumpFor >= cluster.HorizonPatience && followable || small {
		c.Followed = max(jump, 0)
	}
	// Clocks behind cluster time are wrong. Otherwise it may be the other nodes' that are, and a horizon cannot be taken back.
	if c.Adrift && c.JumpFor >= cluster.HorizonPatience && (jump < -jumpNoise || crowdAhead-jump <= maxOverruling) {
		c.Followed = max(c.Followed, crowdAhead)
	}
	return c.Followed
}

// lasting returns the jump that has held throughout, and for how long, given the one so far and a new reading.
func lasting(old, lasted, read time.Duration) (jump, held time.Duration) {
	switch {
	case (read - old).Abs() > max(jumpNoise, old.Abs()/cluster.JumpNoiseShare):
		return read, 0
	case read.Abs() < old.Abs():
		return read, lasted
	}
	return old, lasted
}

func floorMilli(t int64) int64 { return t - t%int64(time.Millisecond) }
