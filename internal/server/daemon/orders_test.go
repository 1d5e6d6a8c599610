package daemon

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

// harmlessWhenLate says why a copy of each of the other admin's requests needs no ticket.
var harmlessWhenLate = map[string]string{
	"POST /v1/schemes":              "it names partitions, which any later change of them ends",
	"POST /v1/init":                 "a cluster is formed once",
	"POST /v1/init/begin":           "a cluster is formed once",
	"POST /v1/histories":            "it names the history, and a group takes up only one",
	"POST /v1/backup":               "it has a test of its own",
	"DELETE /v1/backup/{id}":        "it names the backup",
	"POST /v1/export":               "it has a test of its own",
	"DELETE /v1/queries/{id}":       "it names the query",
	"POST /v1/disputes/settle":      "it names disputes by their values, and passes over those that have ended",
	"POST /v1/edits/{edit}/points":  "it names an edit, which takes nothing once it has ended",
	"POST /v1/edits/{edit}/prepare": "it names an edit, which takes nothing once it has ended",
	"POST /v1/edits/{edit}/commit":  "it names an edit, which takes nothing once it has ended",
}

// lateProxy stands between the Go client and a router, and keeps a copy of the last request that was no GET.
type lateProxy struct {
	mu   sync.Mutex
	hold bool // the request is not passed on
	last func() answer
}

func (p *lateProxy) start(t *testing.T, c *local.Cluster) *client.Client {
	router, err := url.Parse(c.RouterURLs()[0])
	must(t, err)
	pass := httputil.NewSingleHostReverseProxy(router)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if r.Method != http.MethodGet {
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			p.last = func() answer {
				return send(t, c, r.Method, router.String()+r.RequestURI, string(body), "Wattshed-Ticket", r.Header.Get("Wattshed-Ticket"))
			}
			if p.hold {
				w.WriteHeader(http.StatusTeapot)
				return
			}
		}
		pass.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	through, err := client.New(client.Config{URLs: []string{server.URL}})
	must(t, err)
	return through
}

// record runs an order, and returns what delivers it again.
func (p *lateProxy) record(t *testing.T, hold bool, order func() error) func() answer {
	p.mu.Lock()
	p.hold = hold
	p.mu.Unlock()
	if err := order(); !hold {
		must(t, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hold = false
	return p.last
}

// A lateCase is an order, a later one that goes against it, and a listing that would show the first one's return.
type lateCase struct {
	first, contrary func() error
	listing         string
}

func lateCases(t *testing.T, admin *client.Client) map[string]lateCase {
	type object = map[string]any
	call := func(method, path string, body any) func() error {
		return func() error { return admin.Call(t.Context(), method, path, body, nil) }
	}
	both := func(first, second func() error) func() error {
		return func() error { _ = first(); return second() }
	}
	grant := func(name string) func() error {
		return func() error {
			return call("PUT", "/v1/tokens/"+name, api.TokenGrant{Scope: auth.Read, SHA256: auth.HashToken(auth.NewToken())})()
		}
	}
	revoke := func(name string) func() error { return call("DELETE", "/v1/tokens/"+name, nil) }
	label := func(feeder string) func() error {
		return func() error {
			table := strings.NewReader("meter,feeder\nm," + feeder)
			_, err := admin.ImportLabels(t.Context(), table, table.Size(), client.LabelOptions{})
			return err
		}
	}
	exchange := func(readings string) func() error {
		return func() error {
			table := strings.NewReader("meter,field,at,final,initial\nm,load,2027-01-05T10:00:00Z," + readings)
			_, err := admin.ImportExchanges(t.Context(), table, table.Size(), client.LabelOptions{})
			return err
		}
	}
	keep := func(d time.Duration) func() error {
		return call("PATCH", "/v1/settings", object{"hot_retention": d, "allow_loss": true})
	}
	maintain := func(d time.Duration) func() error {
		return call("POST", "/v1/maintenance", object{"nodes": []string{"r2"}, "for": d})
	}
	retire, reinstate := call("POST", "/v1/nodes/r2/retire", nil), call("POST", "/v1/nodes/r2/reinstate", nil)
	erase := call("POST", "/v1/edits", object{"kind": "delete", "meters": []string{"m"}, "to": time.Now().Add(-time.Minute)})
	return map[string]lateCase{
		"PATCH /v1/settings":              {keep(24 * time.Hour), keep(168 * time.Hour), "/v1/settings"},
		"PUT /v1/tokens/{name}":           {grant("a"), both(revoke("a"), func() error { return nil }), "/v1/tokens"},
		"DELETE /v1/tokens/{name}":        {both(grant("b"), revoke("b")), both(revoke("b"), grant("b")), "/v1/tokens"},
		"POST /v1/revoke":                 {call("POST", "/v1/revoke", object{"tokens_since": time.Unix(1, 0)}), both(revoke("c"), grant("c")), "/v1/tokens"},
		"POST /v1/labels":                 {label("F1"), label("F2"), "/v1/labels?prefix="},
		"POST /v1/exchanges":              {exchange("8005,118"), exchange(","), "/v1/exchanges?prefix="},
		"POST /v1/nodes/{name}/retire":    {retire, reinstate, ""},
		"POST /v1/nodes/{name}/reinstate": {reinstate, retire, ""},
		"POST /v1/maintenance":            {maintain(time.Hour), maintain(0), ""},
		"POST /v1/recover":                {call("POST", "/v1/recover", object{"accept_loss": true}), maintain(0), ""},
		"POST /v1/clocks/accept":          {call("POST", "/v1/clocks/accept", nil), maintain(0), ""},
		"POST /v1/edits":                  {erase, call("POST", "/v1/edits", object{"kind": "replace"}), ""},
	}
}

func TestAnOrderThatArrivesAfterALaterOneDoesNothing(t *testing.T) {
	t.Parallel()
	c, proxy := localtest.Start(t, local.Config{Stores: 1, Routers: 2}), new(lateProxy)
	admin := proxy.start(t, c)
	cases := lateCases(t, admin)
	state := func(listing string) string {
		status, err := admin.Status(t.Context())
		edits, editsErr := admin.Edits(t.Context())
		must(t, cmp.Or(err, editsErr))
		r2 := status.Nodes[1]
		return fmt.Sprint(r2.Name, r2.State, r2.MaintenanceUntil, len(edits), send(t, c, "GET", c.RouterURLs()[0]+cmp.Or(listing, "/v1/fields"), "").body)
	}
	for _, o := range describedOperations(t) {
		late, known := cases[o.String()]
		if !known {
			if o.scope() == auth.Admin && o.Method != http.MethodGet && harmlessWhenLate[o.String()] == "" {
				t.Errorf("nothing shows that %v does no harm when it arrives late", o)
			}
			continue
		}
		for _, held := range []bool{false, true} {
			again := proxy.record(t, held, late.first)
			must(t, late.contrary())
			before, got, want := state(late.listing), again(), "its first answer"
			refused := held || o.Path == "/v1/labels" || o.Path == "/v1/exchanges"
			if refused {
				want = "a 412"
			}
			if after := state(late.listing); after != before || refused && got.status != http.StatusPreconditionFailed || !refused && got.status/100 != 2 {
				t.Errorf("%v, held back %t: got %d %s, want %s; it took\n%s to\n%s", o, held, got.status, got.body, want, before, after)
			}
		}
	}
}

func TestAPausedRouterDropsOnlyTheOrdersWhoseCallersHaveLeft(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	router := c.Process("r1")
	tickets := map[string]string{"abandoned": ticketFrom(t, c), "awaited": ticketFrom(t, c)}
	grant := func(name string) *net.TCPConn {
		host, body := strings.TrimPrefix(router.URL(), "http://"), fmt.Sprintf(`{"scope":"read","sha256":"%064x"}`, name)
		conn, err := net.Dial("tcp", host)
		must(t, err)
		_, err = fmt.Fprintf(conn, "PUT /v1/tokens/%s HTTP/1.1\r\nHost: %s\r\nWattshed-Ticket: %s\r\nContent-Length: %d\r\n\r\n%s", name, host, tickets[name], len(body), body)
		must(t, err)
		return conn.(*net.TCPConn)
	}
	router.Pause()
	// The parent hears of the stop once every thread has stopped.
	must(t, unix.Waitid(unix.P_PID, router.PID(), new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
	must(t, grant("abandoned").Close())
	listening := grant("awaited")
	defer listening.Close()
	must(t, listening.CloseWrite())
	router.Resume()
	got, err := http.ReadResponse(bufio.NewReader(listening), nil)
	must(t, err)
	defer got.Body.Close()
	must(t, localtest.Client(t, c).Reinstate(t.Context(), "s1"))
	if listed := send(t, c, "GET", router.URL()+"/v1/tokens", "").body; !strings.Contains(listed, "awaited") || strings.Contains(listed, "abandoned") {
		t.Errorf("the caller that listens got %d, and the tokens are %s", got.StatusCode, listed)
	}
}

func TestOrdersThatAreGivenAtOnceAllTakeEffect(t *testing.T) {
	t.Parallel()
	const each = 4
	c := localtest.Start(t, local.Config{Stores: 1})
	admin, router := localtest.Client(t, c), c.RouterURLs()[0]
	var orders sync.WaitGroup
	for i := range each {
		orders.Go(func() {
			table := strings.NewReader(fmt.Sprintf("meter,feeder\nticketed%d,F", i))
			_, err := admin.ImportLabels(t.Context(), table, table.Size(), client.LabelOptions{})
			grant := api.TokenGrant{Scope: auth.Read, SHA256: auth.HashToken(auth.NewToken())}
			if err = cmp.Or(err, admin.Call(t.Context(), "PUT", fmt.Sprint("/v1/tokens/ticketed", i), grant, nil)); err != nil {
				t.Error(err)
			}
		})
		orders.Go(func() {
			send(t, c, "POST", router+"/v1/labels", fmt.Sprintf("meter,feeder\nplain%d,F", i))
			expectStatus(t, "a dated revocation", send(t, c, "POST", router+"/v1/revoke", fmt.Sprintf(`{"hosts":["h%d"],"issued_before":"2001-01-01T00:00:00Z"}`, i)), http.StatusOK)
		})
	}
	orders.Wait()
	for listing, plain := range map[string]int{"/v1/tokens": 0, "/v1/labels?prefix=": each} {
		if got := send(t, c, "GET", router+listing, "").body; strings.Count(got, "ticketed") != each || strings.Count(got, "plain") != plain {
			t.Errorf("%s lists %s", listing, got)
		}
	}
}

func TestADeleteUpToThePresentLeavesLaterReadings(t *testing.T) {
	t.Parallel()
	c, proxy := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--max-future", "10m"}}), new(lateProxy)
	admin, router := proxy.start(t, c), c.RouterURLs()[0]
	write := func(load int, at time.Time) {
		expectStatus(t, "a write", send(t, c, "POST", router+"/write", fmt.Sprintf("r,meter=m load=%d %d", load, at.UnixNano())), http.StatusNoContent)
	}
	erase := func() error {
		_, err := admin.Delete(t.Context(), client.Deletion{Meters: []string{"m"}})
		return err
	}
	abandoned := proxy.record(t, true, erase)
	write(1, time.Now().Add(2*time.Second))
	must(t, erase())
	write(2, time.Now())
	expectStatus(t, "the abandoned delete", abandoned(), http.StatusPreconditionFailed)
	got := send(t, c, "GET", router+"/v1/readings?meter=m&from=2020-01-01T00:00:00Z&to=2100-01-01T00:00:00Z", "").body
	if strings.Contains(got, `"load":1`) || !strings.Contains(got, `"load":2`) {
		t.Errorf("the readings are %s", got)
	}
}

func TestALateOrderIsJudgedByItsTicketAndNotByThePresent(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2})
	ticket := func() string { return ticketFrom(t, c) }
	for _, o := range []struct{ method, path, own, later string }{
		{"PATCH", "/v1/settings", `{"hot_retention":1209600000000000}`, `{"hot_retention":2592000000000000}`},
		{"PATCH", "/v1/settings", `{"fields":["voltage","load","temperature","a"]}`, `{"fields":["voltage","load","temperature","a","b"]}`},
		{"PATCH", "/v1/settings", `{"ignore_tags":["host"]}`, `{"hot_retention":2692000000000000}`},
		{"POST", "/v1/maintenance", `{"for":60000000000}`, `{"for":0}`},
	} {
		give := func(router int, body, ticket string) answer {
			return send(t, c, o.method, c.RouterURLs()[router]+o.path, body, "Wattshed-Ticket", ticket)
		}
		held, kept := ticket(), ticket()
		first, later := give(0, o.own, kept), give(0, o.later, ticket())
		if again := give(1, o.own, kept); first.status != http.StatusOK || later.status != http.StatusOK || again.body != first.body {
			t.Errorf("%s got %s, and after a change that got %d it got %s", o.own, first.body, later.status, again.body)
		}
		if late := give(1, o.own, held); late.status != http.StatusPreconditionFailed {
			t.Errorf("%s was overtaken, and got %d %s", o.own, late.status, late.body)
		}
	}
}

func TestALateRoundOfABackupOrAnExportDoesNothing(t *testing.T) {
	t.Parallel()
	c, proxy := localtest.Start(t, local.Config{Controls: 1, Stores: 1, Routers: 1}), new(lateProxy)
	admin, cold := proxy.start(t, c), c.Process(local.ColdStore)
	expectStatus(t, "a write", send(t, c, "POST", c.RouterURLs()[0]+"/write", fmt.Sprint("r,meter=m load=1 ", time.Now().UnixNano())), http.StatusNoContent)
	expectUndone := func(what string, deliver func() answer, bucket string) {
		t.Helper()
		expectStatus(t, what, deliver(), http.StatusPreconditionFailed)
		if _, err := os.Stat(filepath.Join(cold.Dir(), bucket)); err == nil {
			t.Errorf("%s has made the bucket %s", what, bucket)
		}
	}
	var run backup.Run
	round := func() error { return admin.Call(t.Context(), "POST", "/v1/backup", &run, &run) }
	run.URL, run.Keep = cold.URL()+"/abandoned", time.Nanosecond
	held := proxy.record(t, true, round)
	run.URL = cold.URL() + "/backups"
	rounds := []func() answer{proxy.record(t, false, round)}
	expectUndone("an overtaken backup", held, "abandoned")
	for !run.Whole {
		rounds = append(rounds, proxy.record(t, false, round))
	}
	must(t, os.RemoveAll(filepath.Join(cold.Dir(), "backups")))
	for _, again := range rounds {
		expectUndone("a round of a whole backup", again, "backups")
	}

	export := func() error {
		q := client.Query{From: time.Now().Add(-time.Hour), To: time.Now()}
		_, err := admin.ExportTo(t.Context(), cold.URL()+"/lake", q, client.ExportOptions{})
		return err
	}
	again := proxy.record(t, false, export)
	must(t, os.Rename(filepath.Join(cold.Dir(), "lake"), filepath.Join(t.TempDir(), "loaded")))
	expectUndone("a round of a whole export", again, "lake")
	c.Process("c1").Kill()
	must(t, export())
}

func TestARepeatedOrderWhoseAnswerWasTooLongToKeepGetsNoOtherAnswer(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 1})
	var held struct{ Ticket string }
	must(t, localtest.Client(t, c).Call(t.Context(), "GET", "/v1/ticket", nil, &held))
	var tags []string
	for i := range 50 {
		tags = append(tags, fmt.Sprintf(`"t%0200d"`, i))
	}
	url := c.RouterURLs()[0] + "/v1/settings"
	give := func() answer {
		return send(t, c, "PATCH", url, `{"ignore_tags":[`+strings.Join(tags, ",")+`]}`, "Wattshed-Ticket", held.Ticket)
	}
	first := give()
	expectStatus(t, "the order", first, http.StatusOK)
	if again := give(); again.body != first.body {
		t.Errorf("its repeat got %d %.200s", again.status, again.body)
	}
	expectStatus(t, "a later order", sendOrder(t, c, "PATCH", url, `{"hot_retention":2592000000000000}`), http.StatusOK)
	if again := give(); again.status != http.StatusConflict || !strings.Contains(again.body, "carried out already") {
		t.Errorf("its repeat after a later order got %d %.200s", again.status, again.body)
	}
}
