package rpc

import (
	"encoding/json"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// maxBlockingTasks bounds the requests of one kind that run at once. It leaves room for every node of the largest
// cluster to wait on one node.
const maxBlockingTasks = 4096

// CallJSON is Call with a request and a reply in JSON.
func CallJSON[Reply any](e *Endpoint, addr string, kind Kind, timeout time.Duration, request any) (Reply, error) {
	return OrderJSON[Reply](e, addr, kind, timeout, request, "")
}

// OrderJSON is CallJSON for a kind that needs an admin's token.
func OrderJSON[Reply any](e *Endpoint, addr string, kind Kind, timeout time.Duration, request any, token string) (Reply, error) {
	return exchangeJSON[Reply](addr, request, func(body []byte) ([]byte, error) {
		return e.Call(addr, kind, timeout, append(body, Signature(token)...))
	})
}

// AskJSON is CallJSON for a question that only one node may answer.
func AskJSON[Reply any](e *Endpoint, to Callee, kind Kind, timeout time.Duration, request any) (Reply, error) {
	return exchangeJSON[Reply](to.Addr, request, func(body []byte) ([]byte, error) { return e.ask(to, kind, timeout, nil, [][]byte{body}) })
}

func exchangeJSON[Reply any](addr string, request any, call func([]byte) ([]byte, error)) (Reply, error) {
	var reply Reply
	body, err := json.Marshal(request)
	if err != nil {
		return reply, Errorf(Invalid, "cannot encode the request: %v", err)
	}
	if body, err = call(body); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(body, &reply); err != nil {
		return reply, Errorf(Unavailable, "cannot decode the reply of %s: %v", addr, err)
	}
	return reply, nil
}

// HandleJSON serves a kind whose request and reply are JSON, in the way of HandleBlocking.
func HandleJSON[Req, Reply any](e *Endpoint, kind Kind, handler func(from string, req Req) (Reply, error)) {
	e.HandleBlocking(kind, func(r *Request) ([]byte, error) {
		var req Req
		if err := json.Unmarshal(r.Body, &req); err != nil {
			return nil, Errorf(Invalid, "cannot decode the request: %v", err)
		}
		reply, err := handler(r.From, req)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}

// HandleBlocking gives each request of a kind a task of its own, so serve may block.
func (e *Endpoint) HandleBlocking(kind Kind, serve func(*Request) ([]byte, error)) {
	tasks := sched.NewSemaphore(e.rt, maxBlockingTasks)
	handler := func(r *Request) {
		if !tasks.Acquire(1, 0) {
			r.Reply(nil, Errorf(Overloaded, "%s has too many requests in progress", e.Addr()))
			return
		}
		e.rt.Go(func() {
			if err := e.admit(r); err != nil {
				r.Reply(nil, err)
			} else {
				r.Reply(serve(r))
			}
			tasks.Release(1)
		})
	}
	e.handlers[kind].Store(&handler)
}
