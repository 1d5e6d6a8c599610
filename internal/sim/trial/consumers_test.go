package trial

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

// A gateway lets the Go client read from a simulated router through its HTTP handlers. The simulation stands still while the client works.
type gateway struct {
	*site
	client *client.Client
	mux    *http.ServeMux
	calls  chan func()
	// breaks is the share of answers that break off.
	breaks float64
}

func openGateway(s *site, router *host) (_ *gateway, shut func()) {
	g := &gateway{site: s, mux: http.NewServeMux(), calls: make(chan func())}
	for _, route := range api.ReadRoutes(router.reader) {
		g.mux.Handle(route.Pattern, route.Handler)
	}
	closed := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answers := make(chan *httptest.ResponseRecorder, 1)
		select {
		case g.calls <- func() { answers <- g.answer(router, r) }:
		case <-closed:
		}
		select {
		case answer := <-answers:
			w.WriteHeader(answer.Code)
			_, _ = answer.Body.WriteTo(w)
		case <-closed:
		}
	}))
	var err error
	if g.client, err = client.New(client.Config{URLs: []string{server.URL}, RetryFor: time.Nanosecond}); err != nil {
		s.Fail(err)
	}
	return g, func() {
		close(closed)
		g.client.Close()
		server.Close()
	}
}

func (g *gateway) answer(router *host, r *http.Request) *httptest.ResponseRecorder {
	answer, done := httptest.NewRecorder(), g.NewSignal()
	g.Sleep(g.Between(0, 20*time.Millisecond))
	router.spawn(func() {
		g.mux.ServeHTTP(answer, r.WithContext(context.Background()))
		done.Notify()
	})
	if done.Wait(time.Hour); answer.Code == http.StatusOK && g.Random.Float64() < g.breaks {
		answer.Body.Truncate(1 + g.Random.IntN(answer.Body.Len()-2))
	}
	return answer
}

// serve answers the calls of a job until it ends.
func (g *gateway) serve(job func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- job() }()
	for {
		select {
		case call := <-g.calls:
			call()
		case err := <-ended:
			return err
		}
	}
}

type rowKey struct {
	meter string
	time  int64
}

// A rowTable keeps rows by meter and time, as the manual tells a consumer to.
type rowTable map[rowKey]client.Row

func (t rowTable) put(row *client.Row) {
	kept := *row
	kept.Fields = slices.Clone(row.Fields)
	t[rowKey{row.Meter, row.Time.UnixNano()}] = kept
}

// readAll returns what a read of all time gives.
func (g *gateway) readAll() rowTable {
	all, to := rowTable{}, time.Unix(0, g.Now())
	g.await("a read", time.Minute, func() error {
		return g.serve(func() error {
			clear(all)
			rows, err := g.client.Readings(context.Background(), client.Query{From: time.Unix(0, 0), To: to})
			if err != nil {
				return err
			}
			for rows.Next() {
				all.put(rows.Row())
			}
			return rows.Err()
		})
	})
	return all
}

// A tableConsumer follows the feed into a table that others may share.
type tableConsumer struct {
	client.Feed
	table rowTable
	at    client.Cursor
	// given has the rows of the batches that it has committed.
	given []client.Row
	// mayDrop, if set, says whether a range may have the consumer drop one of its own rows.
	mayDrop func(client.Range, rowKey) bool
}

func (c *tableConsumer) owns(meter string) bool {
	return slices.Contains(c.Meters, meter) || len(c.Meters) == 0 && strings.HasPrefix(meter, c.Prefix)
}

func (c *tableConsumer) forget(r client.Range) error {
	for key, row := range c.table {
		if !r.Contains(&client.Row{Meter: key.meter, Time: row.Time}) {
			continue
		}
		if !c.owns(key.meter) || c.mayDrop != nil && !c.mayDrop(r, key) {
			return fmt.Errorf("%+v has a consumer drop the row of %s at %s", r, key.meter, clock(key.time))
		}
		delete(c.table, key)
	}
	return nil
}

// follow runs Follow until the consumer has committed all that was posted before some time. It restarts after each rollback.
func (g *gateway) follow(c *tableConsumer, until int64) {
	errStop, deadline := errors.New("the consumer stops"), g.Now()+int64(2*time.Minute)
	var batch []client.Row
	committed := maps.Clone(c.table)
	c.Every, c.Forget = time.Microsecond, c.forget
	c.Store = func(row *client.Row) error {
		c.table.put(row)
		batch = append(batch, c.table[rowKey{row.Meter, row.Time.UnixNano()}])
		return nil
	}
	c.Commit = func(next client.Cursor) error {
		if c.at, c.given, batch, committed = next, append(c.given, batch...), nil, maps.Clone(c.table); next.From.UnixNano() >= until {
			return errStop
		}
		return nil
	}
	for c.at.From.UnixNano() < until {
		ctx, stop := context.WithCancelCause(context.Background())
		c.Rollback = func(cause error) error {
			batch = nil
			clear(c.table)
			if maps.Copy(c.table, committed); g.Now() < deadline {
				cause = errStop
			}
			stop(cause)
			return nil
		}
		err := g.serve(func() error { return g.client.Follow(ctx, c.at, c.Feed) })
		if stop(nil); !errors.Is(err, errStop) {
			g.Fail(fmt.Errorf("following from %s at %s: %w", clock(c.at.From.UnixNano()), clock(g.Now()), err))
		}
	}
}
