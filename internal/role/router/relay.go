package router

import (
	"bytes"
	"errors"
	"hash/crc32"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/sheet"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/replication/groupcall"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// With scattered ids and many groups, a request has only a few points for each group. The routers then form teams,
// and each team shares out the groups among its members. A router sends its points for a group to its team's relay for
// that group, in one message with those for the relay's other groups. The relay joins the team's points into one call.
//
// A relay is only a shortcut. It holds nothing that its sender does not, and if it is slow the sender makes
// the calls itself, since a point that arrives twice is stored once.

const (
	// A router relays while a request, or beat after beat, has points for at least this many groups, and for crowdedFor afterwards.
	crowdedGroups = 64
	crowdedFor    = 5 * time.Second
	// relayPhase is when in the beat a router sends to its relays, in time for their own calls.
	relayPhase = rpc.BeatLength - 10*time.Millisecond
	// smallCall is the size below which a call costs more as a message than for its points.
	smallCall = 40 << 10
	// relayCredit is what a relay grants. Its own lanes hold the points to their leaders' credit.
	relayCredit = 1 << 20
	// A relay that has not answered within relayPatience is left out for shunFor. It waits for its slowest group, so
	// less patience would turn the relays off just when the stores are busy.
	relayPatience = 800 * time.Millisecond
	shunFor       = 10 * time.Second
	// A relay is pinged once a call has waited for pingAfter. If that gets no answer within pingTimeout either, the call ends early.
	pingAfter, pingTimeout = 200 * time.Millisecond, 250 * time.Millisecond

	relayVersion = 3
)

// A relay is another router, as a destination for points.
type relay struct {
	*lane
	shunnedUntil atomic.Int64
	pinging      atomic.Bool
	silentAt     atomic.Int64 // when a ping last failed
}

// relays is what a router knows of the others.
type relays struct {
	endpoint     *rpc.Endpoint
	crowdedUntil atomic.Int64
	usualCrowd   float64 // the lanes that have lately waited for each beat; only the router's task uses it

	mu       sync.Mutex
	revision uint64
	team     []*relay // the same on each of its members, with nil for this one
	byAddr   map[string]*relay
}

// JoinRelays lets the router pass points through the cluster's other routers, and pass on theirs. It must be
// called before the first write.
func (r *Router) JoinRelays(endpoint *rpc.Endpoint) {
	r.relays.endpoint, r.relays.byAddr = endpoint, map[string]*relay{}
	endpoint.Handle(rpc.KindRelay, func(req *rpc.Request) {
		r.rt.Go(func() {
			bundles, ok := bytes.CutPrefix(req.Body, relayHeader(r.agent.View()))
			if ok {
				req.Reply(r.forward(bundles, AnswerWithin, senderOf(req.From)))
			} else {
				req.Reply(nil, rpc.Errorf(rpc.Unavailable, "the relay is in another cluster, or runs another version"))
			}
		})
	})
}

func relayHeader(view *cluster.View) []byte { return append([]byte{relayVersion}, view.Cluster...) }

// senderOf returns the sender that another router's points count for.
func senderOf(addr string) uint64 { return uint64(crc32.ChecksumIEEE([]byte(addr))) }

func (s *relays) inUse(now time.Duration) bool {
	return s.endpoint != nil && int64(now) < s.crowdedUntil.Load()
}

// noteCrowd records that the router is about to call the given number of groups.
func (s *relays) noteCrowd(groups int, now time.Duration) {
	if groups >= crowdedGroups {
		s.crowdedUntil.Store(int64(now + crowdedFor))
	}
}

// noteBeat records how many lanes have parcels to send in a beat. It turns the relays on only if the moving average of
// that number is well above the messages that relaying would take, which are 2*sqrt(2*groups); see teamOf.
func (s *relays) noteBeat(waiting, lanes int, now time.Duration) {
	const beats = 8
	if s.inUse(now) {
		return // the relays hide the crowd
	}
	s.usualCrowd += (float64(waiting) - s.usualCrowd) / beats
	if s.usualCrowd > 3*math.Sqrt(2*float64(lanes)) {
		s.noteCrowd(int(s.usualCrowd), now)
	}
}

// usableRelays returns the relays among which the groups are dealt, or nil if calls should go straight to the groups.
func (r *Router) usableRelays(view *cluster.View, groups int, now time.Duration) []*relay {
	s := &r.relays
	if !s.inUse(now) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if view.Revision > s.revision {
		s.revision, s.team = view.Revision, nil
		for _, node := range teamOf(s.endpoint.Addr(), view, groups) {
			if !node.Down { // the others share its groups, or every member would call them all
				s.team = append(s.team, r.relayOnLocked(node))
			}
		}
	}
	return s.team
}

// teamOf returns the routers of one router's team. In a team of n a router makes n calls, answers n, and calls
// one nth of the groups, which comes to the fewest messages when n is the square root of half the groups.
func teamOf(addr string, view *cluster.View, groups int) (team []*cluster.Node) {
	routers := view.Routers()
	own := max(0, slices.IndexFunc(routers, func(node *cluster.Node) bool { return node.Addr == addr }))
	teams := max(1, len(routers)/int(math.Ceil(math.Sqrt(float64(max(groups, 1))/2))))
	for i := own % teams; i < len(routers); i += teams {
		team = append(team, routers[i])
	}
	return team
}

func (r *Router) relayOnLocked(node *cluster.Node) *relay {
	s, addr := &r.relays, node.Addr
	if addr == s.endpoint.Addr() {
		return nil
	}
	if s.byAddr[addr] == nil {
		via := &relay{}
		via.lane = r.newLane(func(timeout time.Duration, bundles [][]byte) ([]byte, error) {
			start := r.rt.Elapsed()
			if !via.usable(start) {
				return nil, errBypassed
			}
			body := append([][]byte{relayHeader(r.agent.View())}, bundles...)
			reply, err := s.endpoint.CallWhile(addr, rpc.KindRelay, min(timeout, relayPatience), r.whileHeard(via, addr), body...)
			if err == nil && reached(reply) {
				return reply, nil
			}
			via.shunnedUntil.Store(int64(start + shunFor))
			return nil, errRelayFailed
		}, relayLane)
		s.byAddr[addr] = via
	}
	return s.byAddr[addr]
}

// whileHeard returns a review that withdraws a call once its relay has failed to answer a ping, which is a call with no points.
func (r *Router) whileHeard(via *relay, addr string) rpc.Review {
	const reviewPause = 50 * time.Millisecond
	return func(waited time.Duration) time.Duration {
		if waited < pingAfter {
			return pingAfter - waited
		}
		if via.silentAt.Load() > int64(r.rt.Elapsed()-waited) {
			return 0
		}
		if via.pinging.CompareAndSwap(false, true) {
			r.rt.Go(func() {
				if _, err := r.relays.endpoint.Call(addr, rpc.KindRelay, pingTimeout, relayHeader(r.agent.View())); rpc.CodeOf(err) == rpc.Unavailable {
					via.silentAt.Store(int64(r.rt.Elapsed()))
				}
				sched.Sleep(r.rt, pingAfter)
				via.pinging.Store(false)
			})
		}
		return reviewPause
	}
}

// What a relay's lane gets in place of an answer: the relay was not called, or it may have stored some of the points.
var errBypassed, errRelayFailed = errors.New("the relay is left out"), errors.New("the relay failed")

// bypass sends the parcels of a call to a relay straight to their groups. Each gets a call of its own, since one that
// has a point for a dead group must not hold up the rest.
func (l *lane) bypass(joint *call, doubted bool) {
	singles := make([]*call, len(joint.parcels))
	for i, p := range joint.parcels {
		singles[i] = calls.Get().(*call)
		singles[i].start, singles[i].deadline = joint.start, joint.deadline
		singles[i].add(p)
	}
	l.mu.Lock()
	l.calls = append(slices.DeleteFunc(l.calls, func(c *call) bool { return c == joint }), singles...)
	l.mu.Unlock()
	joint.recycle()
	r := l.router
	for _, c := range singles {
		r.rt.Go(func() {
			reply, err := r.forward(bytes.Join(c.body(), nil), c.deadline-r.rt.Elapsed(), 0)
			if doubted {
				reply, err = groupcall.Doubted(reply, err)
			}
			l.conclude(c, reply, err)
		})
	}
}

// reached reports whether a relay's reply shows that it reached the leaders. One that is cut off from them refuses
// at once, and the sender may well do better.
func reached(reply []byte) bool {
	answer, readable := batch.ReadAnswer(reply)
	return readable && !slices.Contains(answer.Outcomes, byte(point.Unavailable))
}

func (via *relay) usable(now time.Duration) bool {
	return via != nil && int64(now) >= via.shunnedUntil.Load()
}

// bundle joins the small chains whose groups have the same relay, and sends them there. It returns the others.
func (p *pass) bundle(chains []chain, relays []*relay, now time.Duration) []chain {
	direct, bundles := chains[:0], make([]chain, len(relays))
	for _, c := range chains {
		i := int(c.route.group()) % len(relays)
		switch into := &bundles[i]; {
		case c.route.kind() == lateLane || !relays[i].usable(now) || c.first.next != nil || len(c.first.records) >= smallCall:
			direct = append(direct, c)
		case into.first == nil:
			*into = c
		case len(into.first.records) >= parcelLimit:
			direct = append(direct, c)
		default:
			into.first.absorb(c.first)
			into.newest = max(into.newest, c.newest)
		}
	}
	for i, c := range bundles {
		if c.first != nil {
			p.send(relays[i].lane, c, now)
		}
	}
	return direct
}

var decoded = sync.Pool{New: func() any { return new(sheet.Call) }}

// forward sends points that are already placed to their groups, and answers as a group does.
func (r *Router) forward(bundles []byte, timeout time.Duration, sender uint64) (_ []byte, err error) {
	var points int
	result := r.await(func(done func(Result)) {
		q := r.newRequest(timeout, sender, done)
		q.relayed = true
		err = q.sendPlaced(bundles)
		points = q.points
		q.release()
	})
	if err != nil {
		return nil, err
	}
	answer := batch.Answer{Points: result.Accepted, Credit: relayCredit}
	if len(result.Refused) > 0 {
		answer.Outcomes = make([]byte, points)
	}
	for _, refusal := range result.Refused {
		answer.Points += len(refusal.Lines)
		for _, i := range refusal.Lines {
			answer.Outcomes[i] = byte(refusal.Reason)
		}
	}
	return answer.Append(nil), nil
}

// sendPlaced sends the points of a call, with their indexes for line numbers.
func (q *request) sendPlaced(bundles []byte) error {
	if q.router.parcelBytes.Load() > maxParcelBytes {
		return rpc.Errorf(rpc.Overloaded, "the relay holds as many points as it may")
	}
	points, p := decoded.Get().(*sheet.Call), q.newPass()
	defer decoded.Put(points)
	defer p.finish()
	if err := points.Read(bundles); err != nil {
		return rpc.Errorf(rpc.Invalid, "the batch is malformed: %v", err)
	}
	schemes := p.view.Timeline
	for i := range points.Len() {
		if id := timeline.PartitionID(points.Partitions[i]); schemes.Partition(id) == nil {
			return rpc.Errorf(rpc.Unsure, "the relay does not know partition %d yet", id)
		}
	}
	var record batch.Record
	for _, parcel := range points.Parcels {
		for i := parcel.From; i < parcel.To; i++ {
			if record = points.AppendRecord(record[:0], i); i == parcel.From {
				record.OpenParcel()
			}
			c := p.sorter.chainFor(liveRoute(schemes.Partition(timeline.PartitionID(points.Partitions[i])).Group))
			c.open().add(record, uint32(i))
			c.newest = max(c.newest, points.Times[i])
		}
	}
	q.points = points.Len()
	return nil
}
