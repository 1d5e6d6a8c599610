// Package load plays a cluster's clients and records every exchange. It knows only the routers' URLs
// and the public HTTP interface, and shares no code with the system.
package load

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/tools/faultrun/record"
)

const (
	callTimeout  = record.CallTimeout
	pollInterval = 200 * time.Millisecond
	// patience is how long the cluster may take to heal once the faults have stopped.
	patience = 2 * time.Minute
)

// Config describes the load.
type Config struct {
	Routers  []string
	Settings record.Settings
	Seed     uint64
	// Feeders each have metersPerFeeder meters and one collector.
	Feeders int
	// Spread, if set, is how many partitions the meters begin in.
	Spread int
	// Restful leaves out the regular audits, which keep replicas from resting.
	Restful bool
	// Fleet is how many meters the benchmark drives beside this load. The audits of replicas are then left to it.
	Fleet int
	// Flood is how many connections send as much as the cluster takes, beside this load. There are then no audits of replicas either.
	Flood int
	// Upgrading leaves out what the last release lacks: JSON, and the energy of a counter.
	Upgrading bool
	// Ruinous says that there will be disasters: majorities that are rolled back or damaged, restored control, clones and older buckets.
	Ruinous bool
	// Edits adds meters whose points are imported, corrected and erased. Lake, if set, is the URL of a bucket to export them to.
	Edits bool
	Lake  string
	// Carriers take some of the batches to the routers.
	Carriers []Carrier
}

// Carrier takes a body to the routers by way of a proxy or a program, and returns what that said of it.
type Carrier func(random *rand.Rand, body string) record.Write

// Clients is the load on one cluster.
type Clients struct {
	Config
	web   *http.Client
	began time.Time

	mu     sync.Mutex
	record record.Record
}

// New prepares a load whose meters no earlier load has used.
func New(config Config) *Clients {
	began := time.Now()
	return &Clients{
		Config: config,
		web:    &http.Client{Timeout: callTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}},
		began:  began,
		record: record.Record{Settings: config.Settings, Prefix: fmt.Sprintf("run%d/", began.UnixMilli())},
	}
}

// Run makes load until the context ends and, since the faults are then over, lets the cluster
// heal and reads everything back.
func (c *Clients) Run(ctx context.Context) *record.Record {
	defer c.noteStalls()()
	var clients sync.WaitGroup
	seeds := rand.New(rand.NewPCG(c.Seed, 1))
	start := func(every time.Duration, step func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 1))
		clients.Go(func() {
			for Sleep(ctx, every) {
				step(random)
			}
		})
	}
	for feeder := range c.Feeders {
		start(c.reportInterval(), (&collector{Clients: c, feeder: feeder, sending: &clients}).report)
	}
	for range c.Routers {
		start(150*time.Millisecond, c.readSomething)
		start(300*time.Millisecond, func(random *rand.Rand) { _ = c.copySchemes(c.anyRouter(random)) })
		if !c.Restful {
			start(time.Second, c.auditSomething)
		}
	}
	start(1500*time.Millisecond, c.changeScheme)
	for range c.Routers {
		start(150*time.Millisecond, c.askSomething)
	}
	for _, router := range c.Routers {
		start(time.Second, func(*rand.Rand) { _ = c.healthy(router) })
	}
	start(oddInterval, (&oddSender{Clients: c}).send)
	start(oddInterval, c.readOdd)
	start(500*time.Millisecond, (&follower{c, c.began.UnixNano()}).next)
	start(time.Second, (&monitor{Clients: c}).scrape)
	finishEditing := func(time.Time) {}
	if c.Edits {
		finishEditing = c.startEditing(start)
	}
	finishFlood := func(time.Time) {}
	if c.Flood > 0 {
		finishFlood = c.startFlood(ctx, start)
	}
	clients.Wait()
	deadline := time.Now().Add(patience)
	c.finish(deadline)
	finishEditing(deadline)
	finishFlood(deadline)
	return &c.record
}

// finish requires the cluster to settle, take a point from every meter, and answer for everything.
func (c *Clients) finish(deadline time.Time) {
	c.require(deadline, "the cluster settles", c.Settled)
	for _, router := range c.Routers {
		c.require(deadline, "the health is ok at "+router, func() error { return c.healthy(router) })
		c.require(deadline, "every meter is written through "+router, func() error { return c.writeAllMeters(router) })
	}
	c.require(deadline, "every replica is read", c.auditAll)
	for _, router := range c.Routers {
		c.require(deadline, "everything is read through "+router, func() error { return c.ReadAll(router) })
		c.require(deadline, "the schemes are read from "+router, func() error { return c.copySchemes(router) })
	}
}

// require makes an attempt, and repeats it until the deadline.
func (c *Clients) require(deadline time.Time, what string, attempt func() error) {
	err := attempt()
	for ; err != nil && time.Now().Before(deadline); err = attempt() {
		time.Sleep(pollInterval)
	}
	if err != nil {
		c.Note(func(r *record.Record) {
			r.Troubles = append(r.Troubles, fmt.Sprintf("not within %v of the last fault: %s: %v", patience, what, err))
		})
	}
}

// Sleep reports whether the whole time passed before the context ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// Note adds to the record.
func (c *Clients) Note(add func(*record.Record)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	add(&c.record)
}

// Pick draws one of the choices.
func Pick[T any](random *rand.Rand, choices []T) T { return choices[random.IntN(len(choices))] }

func (c *Clients) anyRouter(random *rand.Rand) string { return Pick(random, c.Routers) }

// call makes a GET, or a POST if there is a body, and decodes any JSON answer. The error says why the call was no success.
func (c *Clients) call(base, path, body string, answer any) (record.Call, error) {
	return callWith(c.web, base, path, body, answer)
}

func callWith(web *http.Client, base, path, body string, answer any) (record.Call, error) {
	call := record.Call{URL: base, Start: time.Now().UnixNano()}
	watch, ctx := startStopwatch()
	status, text, err := exchange(ctx, web, base+path, body)
	if err == nil {
		call.Own = int64(watch.own())
	}
	call.End = time.Now().UnixNano()
	if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, answer)
	}
	if err == nil {
		if call.Status = status; status >= http.StatusMultipleChoices {
			err = fmt.Errorf("%d %.300s", status, text)
		}
	}
	if err != nil {
		call.Error = err.Error()
	}
	return call, err
}

func exchange(ctx context.Context, web *http.Client, url, body string) (status int, text []byte, err error) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	response, err := web.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	text, err = io.ReadAll(response.Body)
	return response.StatusCode, text, err
}
