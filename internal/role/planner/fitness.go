package planner

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// A group's members see for themselves that their leader is slow or short of time, and choose another. They cannot see that it is cut
// off from routers that send nothing just now, or from the cold store. Control hears of those two, and names other leaders.
// It also follows a choice that the members made for lack of time, once that lasts, since the former leader can then rest.
// See journal/spare-time.md.

const (
	// A store is unreachable once routers have had no answer in silentStrikes different seconds, each within blameFor of the one before,
	// though control has heard from it within heardWithin.
	silentStrikes, blameFor, heardWithin = 2, 3500 * time.Millisecond, 1500 * time.Millisecond
	// Just after a store has left or returned, that takes shakenStrikes.
	shakenStrikes = 6
	// trialTime is how long routers take to try every group, and to report on it.
	trialTime = 6 * time.Second
	// bucketPatience is how long a store must have been without the cold store. By then the others have tried it too.
	bucketPatience = 10 * time.Second
	// A store gets a leadership back once it has had time to spare for firstReturn. Nothing shows that a link works until it leads again,
	// so that wait is blindReturn. Each time that a wait proves too short it doubles, up to lastReturn.
	firstReturn, blindReturn, lastReturn = 15 * time.Second, 2 * time.Minute, time.Hour
)

// A handicap is why a store that runs should lead nothing.
type handicap int

const (
	noHandicap handicap = iota
	unreachable
	bucketless // it cannot use the cold store, though most stores can
	outworked  // it has given way, and is still short of CPU
)

var handicapReasons = [...]string{
	unreachable: "does not answer the routers", bucketless: "cannot use the cold store", outworked: "has given way, and is still short of CPU",
}

// fitness is how well a store does as a leader.
type fitness struct {
	handicap handicap
	fit      spell // how long it has had no handicap, or since it last got a leadership back
	shunned  bool  // it is unreachable for most routers
	// doubtedAt is when it was last silent to a router, or had no group in which one could try it; 0 for never.
	doubtedAt time.Duration
	coldless  spell // how long it has had trouble with the cold store
	// deposed is how long another member has led a group that this store is to lead.
	deposed spell

	yielded    int      // the leaderships that control has taken from it
	yieldedFor handicap // why it last lost one
	returnWait time.Duration
}

func (f *fitness) yield() {
	if f.yielded == 0 {
		f.returnWait = min(max(firstReturn, 2*f.returnWait), lastReturn)
	}
	if f.handicap != outworked {
		f.returnWait = max(f.returnWait, blindReturn)
	}
	f.yielded, f.yieldedFor = f.yielded+1, f.handicap
}

// regain lets a store take back its leaderships one at a time.
func (f *fitness) regain(now time.Duration, atEase bool) {
	f.fit.note(now, f.handicap == noHandicap && (atEase || f.yieldedFor != outworked))
	switch {
	case f.yielded > 0 && f.fit.lasted(f.returnWait):
		f.yielded, f.fit.first = f.yielded-1, now
	case f.yielded == 0 && f.fit.lasted(lastReturn):
		f.returnWait = 0
	}
}

// blame counts the seconds in which routers have lately had no answer from a store.
type blame struct {
	strikes    int
	last       time.Duration
	unanswered map[string]time.Duration // when each router last called it silent
}

func (b *blame) note(now time.Duration, router string) {
	const aboutASecond = 800 * time.Millisecond
	if b.unanswered == nil {
		b.unanswered = map[string]time.Duration{}
	}
	b.unanswered[router] = now
	if b.strikes == 0 || now-b.last >= aboutASecond {
		b.strikes, b.last = b.strikes+1, now
	}
}

// blameOf returns what routers hold against a node, and forgets what is old or is about one that is down.
func (p *Planner) blameOf(view *cluster.View, node *cluster.Node) *blame {
	if view.LostItsAddress(node) {
		return new(blame)
	}
	if p.now-peek(p.blamed, node.Addr).last > blameFor || node.Down {
		delete(p.blamed, node.Addr)
	}
	return peek(p.blamed, node.Addr)
}

// watchFitness finds the stores that have a handicap, or have given way.
func (p *Planner) watchFitness(view *cluster.View) {
	p.excuseHeldUpStores(view)
	sound, offered := p.soundRouters(view), p.offeredLeaders(view)
	bucketWorks, seated, deposed := p.mostReachBucket(view), seatedStores(view), p.deposedStores(view)
	routers := len(slices.DeleteFunc(view.Routers(), func(n *cluster.Node) bool { return n.Down }))
	for i := range view.Nodes {
		node := &view.Nodes[i]
		s, kept := p.nodes[node.Name], p.blameOf(view, node)
		blamed := kept
		byMost := 2*len(blamed.unanswered) > routers
		if !byMost && !slices.ContainsFunc(slices.Collect(maps.Keys(blamed.unanswered)), sound) {
			blamed = new(blame) // only routers that are themselves at fault call it silent
		}
		// A store that is full, or has stood still, answers late. Among many routers that always passes for silence with some.
		// But if most say so and no point reaches it, something else has filled it. The groups of one that has stopped choose for themselves.
		bypassed := byMost && !offered[node.Name]
		lately := func(at time.Duration) bool { return at != 0 && p.now-at <= blameFor }
		if p.now-s.pressed.last > heardWithin || lately(s.behindAt) || lately(s.fullAt) && !bypassed {
			kept.strikes = 0
		}
		// A call to the cold store that was made during a cut may hang for a good while after it.
		lacksBucket := bucketWorks && !node.Down && s.coldless.lasted(bucketPatience) && !p.lately(s.returned)
		switch {
		case p.provesSilence(blamed.strikes, s.choked.on && !bypassed):
			s.handicap = unreachable
		case lacksBucket:
			s.handicap = bucketless
		case s.deposed.lasted(effectTime) && s.pressed.on && s.short == "CPU":
			s.handicap = outworked
		default:
			s.handicap = noHandicap
		}
		s.shunned = s.handicap == unreachable && byMost
		if len(blamed.unanswered) > 0 || !seated[node.Name] {
			s.doubtedAt = p.now
		}
		s.deposed.note(p.now, deposed[node.Name])
		s.regain(p.now, s.cpu < cpuLow && (s.shed == 0 || s.short != "CPU"))
		p.reportFitness(node.Name, s)
	}
}

// offeredLeaders returns the stores that lead a group which has just been offered points.
func (p *Planner) offeredLeaders(view *cluster.View) map[string]bool {
	offered := map[string]bool{}
	for _, g := range dataGroups(view) {
		if state := p.groups[g.ID]; state.offeredAt != 0 && p.now-state.offeredAt <= blameFor {
			offered[state.leader] = true
		}
	}
	return offered
}

// excuseHeldUpStores finds the groups in which most members stand still. The rest can answer no write either, and will have a backlog.
func (p *Planner) excuseHeldUpStores(view *cluster.View) {
	for _, g := range dataGroups(view) {
		unheard := 0
		for _, m := range g.Members {
			unheard += oneIf(p.now-p.nodes[m.Node].pressed.last > heardWithin)
		}
		if 2*unheard <= len(g.Members) {
			continue
		}
		for _, m := range g.Members {
			p.nodes[m.Node].behindAt = p.now
		}
	}
}

// provesSilence reports whether so many seconds with no answer show that routers cannot reach a store. One that has a backlog
// answers late, and that may pass for silence.
func (p *Planner) provesSilence(strikes int, choked bool) bool {
	if shaken := p.disturbances.shakenAt != 0 && p.now-p.disturbances.shakenAt < effectTime; shaken {
		return strikes >= shakenStrikes && !choked
	}
	return strikes >= silentStrikes
}

// reportFitness adds the problem of a store that does not lead as it should. One that cannot use the cold store reports that itself.
func (p *Planner) reportFitness(name string, s *nodeState) {
	wasUnreachable := s.yielded > 0 && s.yieldedFor == unreachable && p.lately(s.relieved)
	switch {
	case s.handicap == unreachable || wasUnreachable:
		message := fmt.Sprintf("Store %s has not answered the routers, so it is to lead fewer groups.", name)
		p.problems = append(p.problems, cluster.Problem{Kind: "slow_store", Message: message})
	case s.deposed.lasted(effectTime) || s.yielded > 0 && s.yieldedFor == outworked && p.lately(s.relieved):
		message := fmt.Sprintf("Store %s has been slow or short of CPU, so another store leads in its place.", name)
		p.problems = append(p.problems, cluster.Problem{Kind: "slow_store", Message: message})
	}
}

// deposedStores returns the stores that are up, and have left a group of theirs to another member. One that is catching up in any
// group takes no lead meanwhile, and does not count unless it is pressed.
func (p *Planner) deposedStores(view *cluster.View) map[string]bool {
	deposed, behind := map[string]bool{}, map[string]bool{}
	for _, g := range dataGroups(view) {
		for _, m := range g.Members {
			behind[m.Node] = behind[m.Node] || !p.groups[g.ID].copies[m.Node].caughtUp
		}
	}
	for _, g := range dataGroups(view) {
		state, named := p.groups[g.ID], view.Node(g.Leader)
		ledByOther := state.leader != g.Leader && p.now-state.led < leaderSilence
		returning := behind[g.Leader] && !peek(p.nodes, g.Leader).pressed.on
		if ledByOther && named != nil && named.Serves() && !returning {
			deposed[g.Leader] = true
		}
	}
	return deposed
}

// soundRouters forgets the silences that are over, and returns a function that reports whether a
// router reaches half of the stores.
func (p *Planner) soundRouters(view *cluster.View) func(router string) bool {
	stores, silent := 0, map[string]int{}
	for _, n := range view.Nodes {
		unanswered := peek(p.blamed, n.Addr).unanswered
		maps.DeleteFunc(unanswered, func(_ string, at time.Duration) bool { return p.now-at > blameFor })
		if n.Has(cluster.Store) && !n.Down {
			stores++
			for router := range unanswered {
				silent[router]++
			}
		}
	}
	return func(router string) bool { return 2*silent[router] <= stores }
}

// seatedStores returns the stores that are members of a live group.
func seatedStores(view *cluster.View) map[string]bool {
	seated := map[string]bool{}
	for _, g := range dataGroups(view) {
		for _, m := range g.Members {
			seated[m.Node] = seated[m.Node] || g.Live
		}
	}
	return seated
}

// untried reports whether the routers have yet to show that they reach a store.
func (p *Planner) untried(name string) bool {
	at := peek(p.nodes, name).doubtedAt
	return at != 0 && p.now-at < trialTime
}

// beyondRouters reports whether no member of a group could lead it within the routers' reach.
func (p *Planner) beyondRouters(view *cluster.View, g *cluster.Group) bool {
	return !slices.ContainsFunc(g.Members, func(m cluster.Member) bool { return alive(view, m) && !peek(p.nodes, m.Node).shunned })
}

func (p *Planner) mostReachBucket(view *cluster.View) bool {
	lead := 0
	for _, n := range view.Nodes {
		if n.Has(cluster.Store) && !n.Down {
			lead += 1 - 2*oneIf(p.nodes[n.Name].coldless.on)
		}
	}
	return lead > 0
}
