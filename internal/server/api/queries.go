package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const (
	// stopGrace is how long the client of a stopped query has to read how its answer ends.
	stopGrace      = time.Second
	queriesTimeout = 2 * time.Second
	// A listing shows so many values of each parameter, and so many bytes in all.
	shownValues, shownBytes = 3, 500
)

// Clients repeat a query after a 503, so these are final.
var (
	errStopped = rpc.Errorf(rpc.Conflict, "an admin stopped the query")
	errRevoked = rpc.Errorf(rpc.Denied, "the query's token has expired or been revoked")
)

// RunningQuery describes a query that has not ended.
type RunningQuery struct {
	ID     string    `json:"id"`
	Node   string    `json:"node"`
	Token  string    `json:"token"`
	Client string    `json:"client"`
	Began  time.Time `json:"began"`
	Query  string    `json:"query"`
}

// QueryList holds the queries of all routers, oldest first, but for those of the Silent ones.
type QueryList struct {
	Queries []RunningQuery `json:"queries"`
	Silent  []string       `json:"silent"`
}

// Queries keeps track of the queries that a node runs.
type Queries struct {
	mu      sync.Mutex
	running map[*running]struct{}
}

type running struct {
	request *http.Request
	answer  http.ResponseWriter
	began   time.Time
	cancel  context.CancelCauseFunc

	mu        sync.Mutex
	id        string // drawn when it is first listed
	form      url.Values
	stoppedAt time.Time
}

type runningKey struct{}

// Track makes the routes' requests known, and gives each token its share of the memory for queries.
func (q *Queries) Track(routes []Route) []Route {
	for i, route := range routes {
		routes[i].Handler = func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancelCause(r.Context())
			defer cancel(nil)
			if name := callerOf(r).Name; name != "" {
				ctx = query.WithOwner(ctx, name)
			}
			run := &running{request: r, answer: w, began: time.Now(), cancel: cancel}
			q.mu.Lock()
			if q.running == nil {
				q.running = map[*running]struct{}{}
			}
			q.running[run] = struct{}{}
			q.mu.Unlock()
			defer func() {
				q.mu.Lock()
				defer q.mu.Unlock()
				delete(q.running, run)
			}()
			route.Handler(w, r.WithContext(context.WithValue(ctx, runningKey{}, run)))
		}
	}
	return routes
}

// noteForm keeps the start of a query's parameters, once they have been read.
func noteForm(r *http.Request) {
	run, tracked := r.Context().Value(runningKey{}).(*running)
	if !tracked {
		return
	}
	form := maps.Clone(r.Form)
	delete(form, "p") // a token
	run.mu.Lock()
	defer run.mu.Unlock()
	run.form = form
}

func (run *running) describe(node string) RunningQuery {
	run.mu.Lock()
	defer run.mu.Unlock()
	run.id = cmp.Or(run.id, strings.ToLower(rand.Text()[:10]))
	shown := url.Values{}
	for name, values := range run.form {
		shown[name] = values[:min(len(values), shownValues)]
	}
	text := run.request.URL.EscapedPath() + "?" + strings.ReplaceAll(shown.Encode(), "%3A", ":")
	return RunningQuery{run.id, node, callerOf(run.request).Name, run.request.RemoteAddr, run.began.UTC(), text[:min(len(text), shownBytes)]}
}

func (run *running) stop(cause error) {
	run.cancel(cause)
	if run.stoppedAt.IsZero() {
		run.stoppedAt = time.Now()
	}
}

// Review stops the queries whose tokens are no longer valid, and cuts off the clients of stopped ones that do not read.
// It should be called several times a second.
func (q *Queries) Review(valid func(auth.Caller) bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for run := range q.running {
		if !valid(callerOf(run.request)) {
			run.stop(errRevoked)
		}
		if !run.stoppedAt.IsZero() && time.Since(run.stoppedAt) > stopGrace {
			_ = http.NewResponseController(run.answer).SetWriteDeadline(time.Now()) // it fails only if the connection is closed
		}
	}
}

// Serve answers other nodes: it lists all queries, or stops and lists the one whose id is given.
func (q *Queries) Serve(agent *member.Agent) {
	rpc.HandleJSON(agent.Endpoint, rpc.KindQueries, func(_, stop string) (list []RunningQuery, _ error) {
		q.mu.Lock()
		defer q.mu.Unlock()
		for run := range q.running {
			described := run.describe(agent.Identity.Name)
			if stop == described.ID {
				run.stop(errStopped)
			}
			if stop == described.ID || stop == "" {
				list = append(list, described)
			}
		}
		return list, nil
	})
}

// QueryRoutes list and stop the queries of all routers.
func QueryRoutes(agent *member.Agent) []Route {
	list := func(*http.Request) (any, error) { return askRouters(agent, ""), nil }
	stop := func(r *http.Request) (any, error) {
		switch stopped := askRouters(agent, r.PathValue("id")); {
		case len(stopped.Queries) > 0:
			return stopped.Queries[0], nil
		case len(stopped.Silent) > 0:
			return nil, errors.New("the query may run on a router that does not answer: " + strings.Join(stopped.Silent, ", "))
		}
		return nil, rpc.Errorf(rpc.NotFound, "no query with that id is running")
	}
	return []Route{
		{"GET /v1/queries", auth.Admin, answerJSON(http.StatusOK, list)},
		{"DELETE /v1/queries/{id}", auth.Admin, answerJSON(http.StatusOK, stop)},
	}
}

func askRouters(agent *member.Agent, stop string) QueryList {
	routers := agent.View().Routers()
	parts, failures := make([][]RunningQuery, len(routers)), make([]error, len(routers))
	_ = sched.Parallel(sched.Real{}, len(routers), groupsAtOnce, func(i int) error {
		parts[i], failures[i] = rpc.CallJSON[[]RunningQuery](agent.Endpoint, routers[i].Addr, rpc.KindQueries, queriesTimeout, stop)
		return nil
	})
	list := QueryList{Queries: append([]RunningQuery{}, slices.Concat(parts...)...), Silent: []string{}}
	slices.SortFunc(list.Queries, func(a, b RunningQuery) int { return a.Began.Compare(b.Began) })
	for i, router := range routers {
		if failures[i] != nil {
			list.Silent = append(list.Silent, router.Name)
		}
	}
	return list
}
