package trial

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/plan"
	"github.com/veltra-grid/wattshed/internal/role/router"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

// busyMeters is how many meters report to each group, at least.
const busyMeters = 2000

// sentRequest is one request of a busySite's load.
type sentRequest struct {
	due    time.Duration
	points int
	// took is 0 until the request has been stored.
	took time.Duration
	// resent counts its further attempts, and refused those that followed a router's answer.
	resent, refused int
	refusedBy       []*host
}

// busySender is a client. It leaves a router as the Go client does.
type busySender struct {
	router int
	// connection is how the process of that router knows the sender.
	connection *router.Sender
	process    *sim.Process
	// turn is held by the request that a patient sender has open.
	turn *sched.Semaphore
}

// busyWrite is the router.Source of an attempt. It charges the router's core for parsing.
type busyWrite struct {
	process *sim.Process
	parsing time.Duration
	done    func(router.Result)
}

func (w busyWrite) Unpack(bool) bool {
	w.process.Charge(w.parsing)
	return true
}

func (busyWrite) Release() {}

func (w busyWrite) Done(result router.Result) { w.done(result) }

func (b *busySite) startLoad() {
	var starts []string // of the partitions that get points
	seen := map[timeline.GroupID]bool{}
	for _, p := range b.routerHosts[0].node.Agent.View().Timeline.Current() {
		if b.fleet || !seen[p.Group] {
			seen[p.Group], starts = true, append(starts, cmp.Or(p.Keys.Start, "m00000"))
		}
	}
	b.Go(func() { b.keepSending(starts) })
	if b.queries > 0 {
		b.Go(func() { b.keepAskingForMeters(starts) })
	}
}

// awaitNext waits for the next of some events that come at random, at a rate for each second.
func (b *busySite) awaitNext(rate float64) {
	b.Sleep(time.Duration(b.Random.ExpFloat64() * float64(time.Second) / rate))
}

// keepSending is an open loop: a request falls due whatever has become of the earlier ones.
func (b *busySite) keepSending(starts []string) {
	senders := make([]busySender, b.senders)
	for i := range senders {
		senders[i] = busySender{router: i % len(b.routerHosts), turn: sched.NewSemaphore(b.World, 1)}
	}
	points, turns := cmp.Or(b.points, len(starts)), make([]int, len(starts))
	meters := max(busyMeters, 10*points)
	if b.fleet {
		meters = points
	}
	for n := 0; !b.quiet; n++ {
		body, group := make([]byte, 0, 80*points), b.Random.IntN(len(starts))
		for i := range points {
			if b.scattered && b.fleet {
				group = b.Random.IntN(len(starts))
			} else if b.scattered {
				group = i % len(starts)
			}
			turns[group]++
			body = appendBusyLine(body, starts[group], turns[group]%meters, b.Now())
		}
		request := &sentRequest{due: b.Elapsed(), points: points}
		b.sent = append(b.sent, request)
		b.Go(func() { b.deliver(&senders[n%len(senders)], request, body) })
		b.awaitNext(b.surge * b.requests * float64(len(b.routerHosts)))
	}
}

func appendBusyLine(body []byte, prefix string, meter int, now int64) []byte {
	body = append(append(body, "r,meter="...), prefix...)
	body = strconv.AppendInt(body, int64(1e6+meter), 10)
	body = strconv.AppendInt(append(body, " voltage=23"...), int64(meter*7%10), 10)
	body = strconv.AppendInt(append(body, ".1,load=1."...), int64(meter*meter%997), 10)
	body = strconv.AppendInt(append(body, ",temperature=2"...), int64(meter*3%10), 10)
	return append(strconv.AppendInt(append(body, ".5 "...), now/int64(time.Millisecond), 10), '\n')
}

// deliver sends a request until it is stored.
func (b *busySite) deliver(s *busySender, request *sentRequest, body []byte) {
	if b.patient {
		s.turn.Acquire(1, sched.Forever)
		defer s.turn.Release(1)
	}
	for pause := 50 * time.Millisecond; ; request.resent++ {
		at := s.router
		result, better := b.submitTo(at, s, body)
		switch {
		case better >= 0:
			s.router = better
			continue
		case result != nil && !result.Retryable():
			request.took = b.Elapsed() - request.due
			return
		case result != nil:
			request.refused, request.refusedBy = request.refused+1, append(request.refusedBy, b.routerHosts[at])
		}
		if result == nil || !b.stock && !result.GroupsFull {
			s.router = (at + 1) % len(b.routerHosts)
		}
		b.Sleep(b.Between(pause/2, pause))
		pause = min(2*pause, time.Second)
	}
}

// submitTo returns a router's answer, if it gives one. If it is late and not ready, better is another that is, and otherwise -1.
func (b *busySite) submitTo(at int, s *busySender, body []byte) (result *router.Result, better int) {
	const suspectAfter, lookAgain, othersAsked = 500 * time.Millisecond, 170 * time.Millisecond, 5
	h, done := b.routerHosts[at], b.NewSignal()
	if !h.up() {
		return nil, -1
	}
	process := h.process
	if s.process != process {
		s.process, s.connection = process, new(router.Sender)
	}
	receiving, parsing := b.requestCost(len(body))
	w := &router.Write{Lines: body, Unit: time.Millisecond, Memory: int64(len(body)), Cost: int64(len(body)), Sender: s.connection}
	w.Source = busyWrite{process, parsing, func(r router.Result) {
		result = &r
		b.answers = append(b.answers, &sentRequest{due: b.Elapsed(), points: r.Accepted})
		done.Notify()
	}}
	h.spawn(func() {
		process.Charge(receiving)
		h.router.Offer(w)
	})
	isReady := func(i int) bool { return b.routerHosts[i].up() && b.routerHosts[i].node.Ready() == nil }
	for wait := suspectAfter; !done.Wait(wait) && process.Alive(); wait = lookAgain {
		if isReady(at) {
			continue
		}
		others := b.Random.Perm(len(b.routerHosts))[:min(othersAsked, len(b.routerHosts))]
		if i := slices.IndexFunc(others, isReady); i >= 0 {
			return nil, others[i]
		}
	}
	return result, -1
}

// requestCost is what a router spends on receiving and parsing a body: for 5,000 points, about eight packets and 2 ms.
// The weight of points does not count, so that a few routers can fill the stores.
func (b *busySite) requestCost(size int) (receiving, parsing time.Duration) {
	const packetBytes, perByte = 60_000, 5 * time.Nanosecond
	return time.Duration(2+size/packetBytes) * b.packet, time.Duration(size) * perByte
}

func (b *busySite) keepAskingForMeters(starts []string) {
	for !b.quiet {
		b.awaitNext(b.queries)
		h, meter := pick(b.World, b.routerHosts...), pick(b.World, starts...)+"1000001"
		read := &sentRequest{due: b.Elapsed()}
		b.reads = append(b.reads, read)
		h.spawn(func() {
			defer func() { read.took = b.Elapsed() - read.due }()
			selector := point.Selector{Meters: []string{meter}, From: b.Now() - int64(time.Minute), To: b.Now()}
			answer, err := h.reader.Run(context.Background(), plan.Plan{Scan: selector, Terms: plan.Terms{Timeout: readTimeout}})
			if err == nil {
				defer answer.Close()
			}
			for rows := new(query.Rows); err == nil && rows != nil; {
				rows, err = answer.Next()
			}
		})
	}
}
