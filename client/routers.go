package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request that has waited for suspectAfter has its router checked, and again after pauses that double.
	// That is longer than an overloaded router takes to refuse, so checks add little to its load.
	suspectAfter = 500 * time.Millisecond
	// checkTimeout is how long a running router may take to say anything at all.
	checkTimeout = time.Second
	// A router's silence stands out only if another answers within promptly.
	promptly = 150 * time.Millisecond
	// A request is suspect only after slowFactor times the last one's wait, so a slow cluster is seldom checked.
	slowFactor = 4
	// A router that has failed is asked at most this often whether it is back.
	recheckEvery = time.Second
	// witnesses is how many other routers are checked at once, since a whole zone of them may be silent.
	witnesses = 5
	// maxCheckBytes is more than a router's answer to a check.
	maxCheckBytes = 4 << 10
	// stoppingHeader is on the answers of a router that is about to close its port.
	stoppingHeader = "Wattshed-Stopping"
)

var errSilent = errors.New("the router has stopped answering, and another answers")

// A router is one of a Config's URLs.
type router struct {
	base string
	// failed keeps requests away until a check finds the router ready, or it answers one that had nowhere else to go.
	failed    atomic.Bool
	recheckAt atomic.Int64

	// checking is held during a check, whose outcome then serves all who wait for it.
	checking sync.Mutex
	checked  time.Time
	health   health
}

// health is what a check finds.
type health int

const (
	silent  health = iota
	unready        // it runs, but is starting, stopping or cut off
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
	// lastWait is how long the last answer took to begin.
	lastWait atomic.Int64
}

func newRouters(client *http.Client, bases []string, inOrder bool) *routers {
	r := &routers{http: client, inOrder: inOrder}
	for _, base := range bases {
		r.list = append(r.list, &router{base: base})
	}
	if !inOrder {
		r.turn.Store(rand.Uint64N(uint64(len(bases))))
	}
	return r
}

func (r *routers) pick() *router {
	if len(r.list) == 1 {
		return r.list[0]
	}
	for i := range r.list {
		candidate := r.list[(int(r.home.Load())+i)%len(r.list)]
		if !r.inOrder {
			candidate = r.next()
		}
		if !candidate.failed.Load() {
			return candidate
		}
		r.recheck(candidate)
	}
	return r.next()
}

func (r *routers) next() *router { return r.list[r.turn.Add(1)%uint64(len(r.list))] }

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
	to.checking.Lock()
	defer to.checking.Unlock()
	if time.Since(to.checked) < suspectAfter {
		return to.health
	}
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	to.health = silent
	if req, err := http.NewRequestWithContext(ctx, http.MethodGet, to.base+"/ready", nil); err == nil {
		if resp, err := r.http.Do(req); err == nil {
			_, _ = io.CopyN(io.Discard, resp.Body, maxCheckBytes) // so that the connection can be used again
			resp.Body.Close()
			to.health = unready
			if resp.StatusCode/100 == 2 {
				to.health = ready
			}
		}
	}
	to.checked = time.Now()
	return to.health
}

// silentAlone reports whether a router does not answer while another does so promptly. If none does, the cause is more
// likely an overload or the client's own network, and sending the request again would make either worse.
func (r *routers) silentAlone(suspect *router) bool {
	if r.check(suspect) != silent {
		return false
	}
	answers, asked := make(chan bool, witnesses), 0
	for _, i := range rand.Perm(len(r.list)) {
		if other := r.list[i]; asked < witnesses && other != suspect && !other.failed.Load() {
			asked++
			go func() { answers <- r.check(other) != silent }()
		}
	}
	for late := time.After(promptly); asked > 0; asked-- {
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

// do sends a request to a router, and gives it up if that router falls silent before its answer begins.
func (r *routers) do(to *router, req *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	var begun atomic.Bool
	start := time.Now()
	watch := time.AfterFunc(max(suspectAfter, slowFactor*time.Duration(r.lastWait.Load())), func() {
		for pause := 2 * suspectAfter; len(r.list) > 1 && !begun.Load(); pause = min(2*pause, attemptTimeout) {
			if r.silentAlone(to) && !begun.Load() {
				cancel(errSilent)
			}
			time.Sleep(pause)
		}
	})
	resp, err := r.http.Do(req.WithContext(ctx))
	begun.Store(true)
	watch.Stop()
	to.failed.Store(err != nil || resp.Header.Get(stoppingHeader) != "")
	if err != nil {
		cancel(nil)
		return nil, err
	}
	r.lastWait.Store(int64(time.Since(start)))
	resp.Body = cancelingBody{resp.Body, cancel}
	return resp, nil
}

// cancelingBody releases its request's context when it is closed.
type cancelingBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b cancelingBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
