package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A request that has waited for suspectAfter has its router checked, and as often again until closeWatch. The pauses then double.
	// One check serves all the requests that wait, so checks add little to the load.
	suspectAfter, closeWatch = 500 * time.Millisecond, 4 * time.Second
	// A router may learn that it is cut off only just after the first check, so the next three follow at intervals of lookAgain.
	// That is also how long a check that finds it ready serves.
	lookAgain = suspectAfter / 3
	// checkTimeout is how long a running router may take to say anything at all.
	checkTimeout = time.Second
	// A router's silence stands out only if another answers within promptly. Once a request has waited for farAfter, a
	// slower answer counts too, since the routers may be far away.
	promptly, farAfter = 150 * time.Millisecond, 2 * time.Second
	// A request is suspect only after slowFactor times the last one's wait, so a slow cluster is seldom checked. A larger factor
	// would let the wait for one election hide a router that the same fault has cut off.
	slowFactor = 1.5
	// A router that has failed is asked at most this often whether it is back.
	recheckEvery = time.Second
	// secondOpinions is how many other routers are checked at once, since a whole zone of them may be silent.
	secondOpinions = 5
	// maxCheckBytes is more than a router's answer to a check.
	maxCheckBytes = 4 << 10
	// stoppingHeader is on the answers of a router that is about to close its port.
	stoppingHeader = "Wattshed-Stopping"
	// unreadyHeader is on the answers of one that would fail a check.
	unreadyHeader = "Wattshed-Unready"
	// groupsFullHeader is on a refusal for which the stores are to blame. Going to another router would only add new connections to the load.
	groupsFullHeader = "Wattshed-Groups-Full"
	// timeHeader says that a router is "robbed" of its time by its host, or is "busy". Such a spell lasts for about avoidFor.
	timeHeader = "Wattshed-Time"
	avoidFor   = 15 * time.Second
)

// A router is one of a Config's URLs.
type router struct {
	base string
	// failed keeps requests away until a check finds the router ready, or it answers one that had nowhere else to go.
	failed    atomic.Bool
	recheckAt atomic.Int64
	readyAt   atomic.Int64 // when a check or an answer last showed it ready, in Unix nanoseconds
	// avoidedUntil is when a robbed router is next tried, in Unix nanoseconds.
	avoidedUntil atomic.Int64
	// reached is set once the URL has given an answer, and unfit if it has failed the checks of TLS.
	reached, unfit atomic.Bool

	// checking is held during a check, whose outcome then serves all who wait for it.
	checking chan struct{}
	checked  time.Time
	health   health
}

// health is what a check finds.
type health int

const (
	unknown health = iota - 1 // the client could not ask
	silent
	unready // it runs, but is starting, stopping or cut off
	ready
)

// routers deals requests among the routers that answer.
type routers struct {
	http    *http.Client
	list    []*router
	inOrder bool
	turn    atomic.Uint64
	// home is where requests in order go whenever they can. If they did not return to it, a restart of each router in
	// turn would herd them all onto the last.
	home atomic.Int64
	// crowdedUntil is when the routers may again have room for the requests of one that is robbed, in Unix nanoseconds.
	crowdedUntil atomic.Int64
	// lastWait is how long the last answer took to begin.
	lastWait atomic.Int64
}

func newRouters(client *http.Client, bases []string, inOrder bool) *routers {
	r := &routers{http: client, inOrder: inOrder}
	for _, base := range bases {
		r.list = append(r.list, &router{base: base, checking: make(chan struct{}, 1)})
	}
	if !inOrder {
		r.turn.Store(rand.Uint64N(uint64(len(bases))))
	}
	return r
}

// A tour lists the routers that have failed one call, so that its attempts reach them all, whatever other calls do.
type tour []*router

func (t *tour) add(to *router) {
	if !slices.Contains(*t, to) {
		*t = append(*t, to)
	}
}

func (r *routers) pick(tried *tour) *router {
	if len(r.list) == 1 {
		return r.list[0]
	}
	// The next in turn may be beyond the same cut, so a retry goes to a router that has just been found ready, if there is one.
	if len(*tried) > 0 {
		since := time.Now().Add(-suspectAfter).UnixNano()
		vouched := slices.DeleteFunc(slices.Clone(r.list), func(to *router) bool {
			return to.readyAt.Load() <= since || to.failed.Load() || slices.Contains(*tried, to)
		})
		if len(vouched) > 0 {
			return vouched[rand.IntN(len(vouched))]
		}
	}
	first := int(r.home.Load())
	if !r.inOrder {
		first = int(r.turn.Add(1) % uint64(len(r.list)))
	}
	for i := range r.list {
		switch candidate := r.list[(first+i)%len(r.list)]; {
		case candidate.failed.Load():
			r.recheck(candidate)
			fallthrough
		case r.avoids(candidate):
			if !r.inOrder {
				r.turn.Add(1) // or the next router would get this one's share too
			}
		case !slices.Contains(*tried, candidate):
			return candidate
		}
	}
	// A failed router may be back without a check showing it, as behind a proxy that passes only writes.
	if untried := slices.DeleteFunc(slices.Clone(r.list), func(to *router) bool { return slices.Contains(*tried, to) }); len(untried) > 0 {
		return untried[rand.IntN(len(untried))]
	}
	*tried = nil
	return r.pick(tried)
}

func (r *routers) avoids(to *router) bool {
	now := time.Now().UnixNano()
	return now < to.avoidedUntil.Load() && now >= r.crowdedUntil.Load()
}

// notePlight takes what a router has said of its time. Requests keep off one that is robbed, but only while the others have room
// for them: none may be busy, and at most a third are avoided.
func (r *routers) notePlight(from *router, plight string) {
	until := time.Now().Add(avoidFor).UnixNano()
	switch plight {
	case "busy":
		r.crowdedUntil.Store(until)
	case "robbed":
		avoided := 0
		for _, to := range r.list {
			if time.Now().UnixNano() < to.avoidedUntil.Load() {
				avoided++
			}
		}
		if avoided < (len(r.list)+1)/3 {
			from.avoidedUntil.Store(until)
		}
	}
}

// moveOn makes a home of the router after one that has refused. Going back would only add to that one's load.
func (r *routers) moveOn(from *router) { r.home.Store(int64(slices.Index(r.list, from) + 1)) }

// recheck finds out in the background whether a failed router is back, so that no request has to.
func (r *routers) recheck(to *router) {
	now, due := time.Now(), to.recheckAt.Load()
	if now.UnixNano() >= due && to.recheckAt.CompareAndSwap(due, now.Add(recheckEvery).UnixNano()) {
		go func() {
			if r.check(to) == ready {
				to.failed.Store(false)
			}
		}()
	}
}

func (r *routers) check(to *router) health {
	// In an overload all requests are late. The answers to others then show as much as a check, which would add to the load.
	if time.Since(time.Unix(0, to.readyAt.Load())) < lookAgain && !to.failed.Load() {
		return ready
	}
	to.checking <- struct{}{}
	defer func() { <-to.checking }()
	if age := time.Since(to.checked); age < lookAgain || age < suspectAfter && to.health != ready {
		return to.health
	}
	to.health, _ = r.ask(to, checkTimeout)
	if to.checked = time.Now(); to.health == ready {
		to.readyAt.Store(to.checked.UnixNano())
	}
	return to.health
}

// ask also reports whether the question got no reaction at all. A proxy that passes only writes may close its connection.
func (r *routers) ask(to *router, timeout time.Duration) (_ health, timedOut bool) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, to.base+"/ready", http.NoBody)
	if err != nil {
		return silent, false
	}
	resp, err := r.http.Do(req)
	if lacksSockets(err) {
		r.http.CloseIdleConnections()
		return unknown, false
	} else if err != nil {
		return silent, os.IsTimeout(err)
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, maxCheckBytes) // so that the connection can be used again
	if resp.StatusCode/100 == 2 {
		return ready, false
	}
	return unready, false
}

// lacksSockets reports whether the client's own process or machine could open no more files. That says nothing of the router.
// If it passed for silence, every slow request would be given up and sent again, just when the cluster is full. See journal/the-fall.md.
func lacksSockets(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// anotherIs checks some other routers, and reports whether one shows at least some health in time. If none answers, the suspect's silence
// more likely comes from an overload or the client's own network, and sending the request again would make either worse.
func (r *routers) anotherIs(least health, suspect *router, within time.Duration) bool {
	var sound, failed []*router
	for _, i := range rand.Perm(len(r.list)) {
		if other := r.list[i]; other != suspect && other.failed.Load() {
			failed = append(failed, other)
		} else if other != suspect {
			sound = append(sound, other)
		}
	}
	asked := slices.Concat(sound, failed)[:min(len(r.list)-1, secondOpinions)]
	answers := make(chan bool, len(asked))
	for _, other := range asked {
		go func() {
			found := r.check(other)
			if found > silent {
				other.failed.Store(found == unready)
			}
			answers <- found >= least
		}()
	}
	late := time.After(within)
	for range asked {
		select {
		case answered := <-answers:
			if answered {
				return true
			}
		case <-late:
			return false
		}
	}
	return false
}
