// Package member is every node's link to its cluster. It keeps the node's copy of the view fresh, passes it
// on to whoever asks, and brings reports and orders to control.
package member

import (
	"encoding/json"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const (
	// pollSlack is how much longer than the agreed wait a poll may take.
	pollSlack = 500 * time.Millisecond
	// pullTimeout allows for the records of all nodes and groups.
	pullTimeout  = 10 * time.Second
	failurePause = 100 * time.Millisecond
)

// Config is what an Agent runs on.
type Config struct {
	Identity cluster.Identity
	Runtime  sched.Runtime
	FS       disk.FS
	Endpoint *rpc.Endpoint
	Log      *slog.Logger
	Control  []string    // the addresses of the control members, as given to the node
	Fatal    func(error) // ends the process
	// These grant the process's processor time and memory to all of its roles.
	Scheduler *admit.Scheduler
	Memory    *admit.Memory
}

// Agent holds one node's copy of the view.
type Agent struct {
	Config
	// Admin gives orders with no token. See As.
	Admin
	*groupcall.Caller
	view    atomic.Pointer[cluster.View]
	changed sched.Watch
	saved   atomic.Uint64 // the revision in the view file

	// adoptMu is held while the view is replaced, and guards the fields below. Moments are Elapsed times.
	adoptMu   sync.Mutex
	renewed   time.Duration // when control was last seen to raise its horizon
	extended  time.Duration // when the view's own horizon last rose, by pledges or not; 0 until it has
	pulses    int           // how many renewals came at least half a pulse after the one before
	pulsed    bool          // its last rise came from control at work, and not from some node's disk
	current   bool          // the horizon has been seen ahead of the present
	reckoning reckoning
	pledges   map[string]cluster.Pledge

	transferTurn *sched.Semaphore
	transfer     transfer // guarded by transferTurn
	pager        pager

	bequestTurn *sched.Semaphore
	pullTurn    *sched.Semaphore
	answers     answerCache
	pulling     atomic.Bool
	offers      offers
	sites       sites
	deputies    deputies
	pledgeCache pledgeCache
	shutOut     shutOut
	fresh       rounds
	fromStores  rounds
	present     atomic.Int64 // control's Present, from the last round of Fresh
	borne       atomic.Int64 // see Bear
}

// viewRequest asks for what a view has beyond a position and a horizon, and lets the answer wait for that.
type viewRequest struct {
	Have    cluster.Position
	Horizon int64
	Wait    time.Duration
	From    introduction
}

// Start loads the node's stored copy of the view, and keeps it fresh from then on.
func Start(cfg Config) (*Agent, error) {
	a := &Agent{Config: cfg, renewed: cfg.Runtime.Elapsed(), pledges: map[string]cluster.Pledge{}}
	a.Admin = a.As("")
	a.deputies.graceUntil = cfg.Runtime.Elapsed() + startGrace
	a.pledgeCache = pledgeCache{share: map[string]cluster.Pledge{}, arrived: map[string]cluster.Pledge{}, asking: map[string]bool{}}
	view, err := readView(cfg.FS)
	if err != nil {
		return nil, err
	}
	a.transferTurn, a.pullTurn = sched.NewSemaphore(cfg.Runtime, 1), sched.NewSemaphore(cfg.Runtime, 1)
	a.bequestTurn = sched.NewSemaphore(cfg.Runtime, 1)
	if view.Cluster == "" {
		view.Bequests = readBequests(cfg.FS)
	}
	a.findSite(view)
	a.join(view)
	if err := a.refuseOlderPeers(view); err != nil {
		return nil, err
	}
	a.view.Store(view)
	a.Caller = groupcall.New(cfg.Runtime, cfg.Endpoint, a)
	rpc.HandleJSON(cfg.Endpoint, rpc.KindSite, a.serveSite)
	cfg.Endpoint.HandleBlocking(rpc.KindTimeline, a.servePage)
	cfg.Endpoint.HandleBlocking(rpc.KindView, a.serveView)
	rpc.HandleJSON(cfg.Endpoint, rpc.KindPledges, a.pledgeCache.serveShare)
	cfg.Endpoint.Handle(rpc.KindPassReport, a.servePassReport)
	cfg.Runtime.Go(a.followLoop)
	cfg.Runtime.Go(a.saveLoop)
	cfg.Runtime.Go(a.pledgeLoop)
	if cfg.Identity.Has(cluster.Router) {
		cfg.Runtime.Go(a.awaitPresent)
	}
	return a, nil
}

// View returns the newest copy.
func (a *Agent) View() *cluster.View { return a.view.Load() }

// Beat returns the node's copy of the cluster's beat.
func (a *Agent) Beat() *rpc.Beat { return a.Endpoint.Beat() }

// Congested returns for how long so far large messages have been reaching this node slowly.
func (a *Agent) Congested() time.Duration { return a.Endpoint.Congested() }

// SpareTime returns the share of the node's cores that more live work could lately have had.
func (a *Agent) SpareTime() float64 { return a.Scheduler.Spare() }

// Await waits until the view meets a condition or the timeout passes, and returns the newest view either way.
func (a *Agent) Await(timeout time.Duration, done func(*cluster.View) bool) *cluster.View {
	a.changed.Await(a.Runtime, timeout, func() bool { return done(a.View()) })
	return a.View()
}

// Adopt takes whatever is new in an update, from any source.
func (a *Agent) Adopt(u *cluster.Update) error { return a.adopt(u, true) }

// adopt takes what is new in an update. A later horizon counts as a sign that control is at work
// only if followed is set, since a horizon that was pulled from a peer may come from that peer's
// disk.
func (a *Agent) adopt(u *cluster.Update, followed bool) error {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	old := a.View()
	next, err := old.With(u)
	if errors.Is(err, cluster.ErrSuperseded) && !a.Identity.Has(cluster.Store) && !a.Identity.Has(cluster.Router) {
		// This node has placed no point by its horizon, so it may drop it. Any node that
		// has placed one stops by itself.
		unused := *old
		unused.Clock.Horizon = 0
		next, err = unused.With(u)
	}
	if err == nil && next != old {
		if now := a.Runtime.Elapsed(); next.Clock.Horizon > old.Clock.Horizon {
			if followed && now-a.renewed >= next.Settings.Pulse()/2 {
				a.pulses++
			}
			if a.pulsed = followed; followed {
				a.renewed = now
			}
			a.reckoning.hear(next.Clock, now)
		}
		if version := next.Timeline.Version(); version > old.Timeline.Version() && a.Identity.Has(cluster.Router) {
			a.Log.Info("learned a scheme", "version", version)
		}
		a.join(next)
		a.install(next)
	}
	return err
}

// ShareTimeline has the view use line in place of its own, if they are the same, so that the node holds only one.
func (a *Agent) ShareTimeline(line *timeline.Timeline) {
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	view := *a.View()
	if own := view.Timeline; own != line && own.Hash() == line.Hash() && own.Past().Version == line.Past().Version {
		view.Timeline = line
		a.view.Store(&view)
	}
}

// Following reports whether this process has seen control at work, and not merely replayed its log.
func (a *Agent) Following() bool {
	const pulsesOfReplay = 3 // at the start, at the first election, and one to spare
	a.adoptMu.Lock()
	defer a.adoptMu.Unlock()
	return a.pulses > pulsesOfReplay
}

// install publishes a view, extended by the pledges held.
func (a *Agent) install(view *cluster.View) {
	view = view.WithPledges(a.pledges)
	if view.Horizon() > a.View().Horizon() {
		a.extended = max(1, a.Runtime.Elapsed())
	}
	a.view.Store(view)
	a.changed.Changed()
}

// Pull brings the view up to that of another node.
func (a *Agent) Pull(addr string, timeout time.Duration) error { return a.poll(addr, 0, timeout) }

// Consult is Pull from one certain node, on any disk. It also reports whether that node is Following.
func (a *Agent) Consult(node rpc.Callee, timeout time.Duration) (firstHand bool, _ error) {
	view := a.View()
	d, err := a.askView(view, node.OnAnyDisk(), 0, timeout)
	if err != nil {
		return false, err
	}
	return d.Following, a.takeView(view, node.Addr, d, 0, timeout)
}

func (a *Agent) poll(addr string, wait, timeout time.Duration) error {
	view := a.View()
	d, err := a.askView(view, rpc.Callee{Addr: addr}, wait, timeout)
	if err != nil {
		return err
	}
	return a.takeView(view, addr, d, wait, timeout)
}

func (a *Agent) askView(view *cluster.View, node rpc.Callee, wait, timeout time.Duration) (Delivery, error) {
	request := viewRequest{view.Position(), view.Clock.Horizon, wait, a.introduce(view, node.Addr)}
	return rpc.AskJSON[Delivery](a.Endpoint, node, rpc.KindView, timeout, request)
}

func (a *Agent) takeView(view *cluster.View, addr string, d Delivery, wait, timeout time.Duration) error {
	if d.fromOlderCluster() {
		a.Fatal(errOlderCluster(addr))
		return errOlderCluster(addr)
	}
	if view.Cluster == "" && d.Cluster != "" && !d.Expected {
		if err := a.checkOffer(addr, d.Cluster); err != nil {
			return err
		}
	}
	if view.Cluster == "" && d.Cluster != "" && d.Site != a.site() {
		a.enterSite(d.Site)
	}
	err := a.receive(addr, d, timeout, wait > 0 && !d.Stored)
	a.stopIfOutcast(err)
	return err
}

// serveView answers a poll. A node that has lost its disk also learns the view from those who poll
// it, since the control members that it was given may have lost their disks too, or have been
// replaced.
func (a *Agent) serveView(r *rpc.Request) ([]byte, error) {
	var req viewRequest
	if err := json.Unmarshal(r.Body, &req); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "a request for the view is malformed: %v", err)
	}
	if req.Have.Cluster != "" && a.View().Cluster == "" && a.isExpectedBy(req.From) && a.pulling.CompareAndSwap(false, true) {
		_ = a.Pull(r.From, pullTimeout) // the next poll tries again
		a.pulling.Store(false)
	}
	a.learnFromPoller(r.From, req.Have)
	view := a.Await(req.Wait, func(v *cluster.View) bool {
		return v.Revision > req.Have.Revision || v.Revision == req.Have.Revision && v.Clock.Horizon > req.Horizon
	})
	a.adoptMu.Lock()
	stored := !a.pulsed
	a.adoptMu.Unlock()
	return a.answers.encode(view, answerKey{req.Have, a.site(), req.Have.Cluster == "" && a.expects(view, r.From, req.From), stored, a.Following()})
}

// learnFromPoller pulls a poller's newer view while control is silent. A node that was away, or is on an old disk, may never have
// heard of the only members that are left to ask, and they can elect no leader without it.
func (a *Agent) learnFromPoller(addr string, has cluster.Position) {
	view := a.View()
	newer := view.Formed() && has.Cluster == view.Cluster && has.Incarnation == view.Incarnation && has.Revision > view.Revision
	if newer && a.Overdue() && a.pulling.CompareAndSwap(false, true) {
		a.Runtime.Go(func() {
			defer a.pulling.Store(false)
			_ = a.Pull(addr, freshTimeout) // the next poll tries again
		})
	}
}

// followLoop keeps the view fresh. It polls the node's deputy, or else one control member for as
// long as that has news, and then the next. Nodes start at random members. The leader is busy with
// reports, so a node moves on from it the first time, and stays only if the other members had no
// news.
func (a *Agent) followLoop() {
	complaints := map[string]string{}
	var spared string
	for turn := a.Runtime.Rand() >> 1; ; {
		before := a.View()
		wait := 2 * before.Settings.Pulse()
		if deputy := a.viewDeputy(); deputy != "" {
			if a.poll(deputy, wait, wait+pollSlack) != nil {
				a.trust(deputy, false)
				a.followPeer("")
				if a.justStarted() {
					sched.Sleep(a.Runtime, failurePause)
				}
			}
			continue
		}
		sources := slices.DeleteFunc(a.controlAddrs(before), func(addr string) bool { return addr == a.Endpoint.Addr() })
		if len(sources) == 0 {
			sched.Sleep(a.Runtime, wait)
			continue
		}
		addr, timeout := sources[turn%uint64(len(sources))], wait+pollSlack
		if before.Revision == 0 {
			timeout = pullTimeout
		}
		err := a.poll(addr, wait, timeout)
		if after := a.View(); after.Revision == before.Revision && after.Clock == before.Clock {
			turn++
		} else if addr != spared && addr == a.LeaderAddr(cluster.ControlGroup) {
			spared = addr
			turn++
		}
		if rpc.FromStranger(err) && slices.Contains(a.Control, addr) {
			a.askSite(addr)
		}
		if errors.Is(err, cluster.ErrForked) {
			_, _ = a.Fresh(freshTimeout) // only control's leader can say whose history counts
		}
		if err != nil {
			// A member that is merely away is control's to report, unless this node has never heard from control.
			if _, away := errors.AsType[*rpc.Error](err); complaints[addr] != err.Error() && (!away || !a.Following()) {
				a.Log.Warn("cannot follow a control member", "member", addr, "error", err)
				complaints[addr] = err.Error()
			}
			sched.Sleep(a.Runtime, min(wait, failurePause))
		}
	}
}

// ControlAddrs returns the addresses of the control members, both given and learned.
func (a *Agent) ControlAddrs() []string { return a.controlAddrs(a.View()) }

func (a *Agent) controlAddrs(view *cluster.View) []string {
	addrs := slices.Concat(a.Control, controlAddrsOf(view))
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

func controlAddrsOf(view *cluster.View) (addrs []string) {
	if len(view.Groups) > 0 {
		for _, m := range view.Groups[cluster.ControlGroup].Members {
			addrs = append(addrs, view.Node(m.Node).Addr)
		}
	}
	return addrs
}
