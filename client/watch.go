package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
)

var (
	errSilent  = errors.New("the router has stopped answering")
	errUnready = errors.New("the router is not ready, and another is")
	errOverdue = errors.New("the router has sent nothing for longer than the read's timeout")
)

// A watch ends a request whose router has fallen silent, or is cut off from its cluster. It runs only while the client waits for that router.
type watch struct {
	routers *routers
	to      *router
	cancel  context.CancelCauseFunc
	// patience bounds each wait, even for a router that answers checks, unless it is 0.
	patience time.Duration

	timer   *time.Timer
	since   atomic.Int64 // when the wait began, in Unix nanoseconds, or 0 between waits
	begun   atomic.Bool  // the answer has begun, so no other router can take over
	unready atomic.Bool  // a check has found the router running, but not ready
}

func (w *watch) startWait(suspectIn time.Duration) {
	w.since.Store(time.Now().UnixNano())
	w.timer.Reset(suspectIn)
}

func (w *watch) endWait() {
	w.since.Store(0)
	w.timer.Stop()
}

// look judges the present wait, and comes back later if that is to go on.
func (w *watch) look() {
	since := w.since.Load()
	if since == 0 {
		return
	}
	waited := time.Since(time.Unix(0, since))
	switch cause := w.verdict(waited); {
	case w.since.Load() != since:
	case cause != nil:
		w.cancel(cause)
	case waited < 2*suspectAfter-lookAgain/2:
		w.timer.Reset(lookAgain)
	case waited < closeWatch:
		w.timer.Reset(suspectAfter)
	default:
		w.timer.Reset(min(2*waited, attemptTimeout))
	}
}

func (w *watch) verdict(waited time.Duration) error {
	if w.patience > 0 && waited >= w.patience {
		return errOverdue
	}
	if len(w.routers.list) > 1 && !w.begun.Load() {
		otherWithin := promptly
		if waited >= farAfter {
			otherWithin = checkTimeout * 3 / 4
		}
		switch w.routers.check(w.to) {
		case ready, unknown:
			return nil
		case unready:
			// The request would likely be refused, but only after the router has tried for some seconds.
			if w.unready.Store(true); w.routers.anotherIs(ready, w.to, otherWithin) {
				return errUnready
			}
			return nil
		case silent:
			if w.routers.anotherIs(unready, w.to, otherWithin) {
				return errSilent
			}
		}
	}
	if waited >= attemptTimeout {
		if _, timedOut := w.routers.ask(w.to, attemptTimeout); timedOut {
			return errSilent
		}
	}
	return nil
}

// do sends a request to a router under a watch, which lasts until the answer's body is closed.
func (r *routers) do(to *router, req *http.Request, patience time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(req.Context())
	w, start := &watch{routers: r, to: to, cancel: cancel, patience: patience}, time.Now()
	w.timer = time.AfterFunc(time.Hour, w.look)
	w.startWait(min(max(suspectAfter, time.Duration(slowFactor*float64(r.lastWait.Load()))), attemptTimeout))
	resp, err := r.http.Do(req.WithContext(ctx))
	w.begun.Store(true)
	w.endWait()
	if lacksSockets(err) {
		cancel(nil)
		r.http.CloseIdleConnections()
		return nil, err
	}
	to.failed.Store(err != nil || resp.Header.Get(stoppingHeader) != "" ||
		resp.StatusCode >= http.StatusInternalServerError && (w.unready.Load() || resp.Header.Get(unreadyHeader) != ""))
	if err != nil {
		cancel(nil)
		return nil, r.blame(to, err)
	}
	to.reached.Store(true)
	if plight := resp.Header.Get(timeHeader); plight != "" {
		r.notePlight(to, plight)
	}
	if (resp.StatusCode/100 == 2 || blamesGroups(resp)) && resp.Header.Get(stoppingHeader) == "" && resp.Header.Get(unreadyHeader) == "" {
		to.readyAt.Store(time.Now().UnixNano())
	}
	// A question for room is answered sooner than any write. If it counted, the write that follows would always seem late.
	if !strings.HasSuffix(req.URL.Path, admitPath) {
		r.lastWait.Store(int64(time.Since(start)))
	}
	resp.Body = watchedBody{resp.Body, w}
	return resp, nil
}

// watchedBody also releases its request's context when it is closed.
type watchedBody struct {
	io.ReadCloser
	watch *watch
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.watch.startWait(attemptTimeout)
	defer b.watch.endWait()
	return b.ReadCloser.Read(p)
}

func (b watchedBody) Close() error {
	defer b.watch.cancel(nil)
	return b.ReadCloser.Close()
}
