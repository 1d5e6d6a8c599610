package daemon

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/replication/consensus"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/role/store"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/server/api"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/test/breadth"
)

func TestMain(m *testing.M) {
	breadth.LeaveOutLong()
	localtest.Main(m)
}

var must = localtest.Must

// An operation is one method of one path of the OpenAPI description.
type operation struct{ *routers.Route }

// describedOperations lists a path's PUT before its DELETE, so that their examples can run in order.
func describedOperations(t *testing.T) []operation {
	spec, err := openapi3.NewLoader().LoadFromData(api.Description)
	must(t, err)
	must(t, spec.Validate(t.Context(), openapi3.DisableExamplesValidation()))
	var operations []operation
	for _, path := range slices.Sorted(maps.Keys(spec.Paths.Map())) {
		item := spec.Paths.Value(path)
		for _, method := range slices.Backward(slices.Sorted(maps.Keys(item.Operations()))) {
			operations = append(operations, operation{&routers.Route{Spec: spec, Path: path, PathItem: item, Method: method, Operation: item.GetOperation(method)}})
		}
	}
	return operations
}

func (o operation) String() string { return o.Method + " " + o.Path }

func (o operation) scope() auth.Scope {
	return auth.Scope(fmt.Sprint(o.Operation.Extensions["x-scope"]))
}

// example fills in the parameters that have an example, and returns the example of a JSON body.
func (o operation) example(t *testing.T, c *local.Cluster) (target, body string) {
	path, query := o.Path, url.Values{}
	for _, ref := range slices.Concat(o.PathItem.Parameters, o.Operation.Parameters) {
		if p := ref.Value; p.In == openapi3.ParameterInPath {
			path = strings.Replace(path, "{"+p.Name+"}", fmt.Sprint(p.Example), 1)
		} else if p.Example != nil {
			query.Set(p.Name, fmt.Sprint(p.Example))
		}
	}
	if request := o.Operation.RequestBody; request != nil && request.Value.Content["application/json"] != nil {
		text, err := json.Marshal(request.Value.Content["application/json"].Example)
		must(t, err)
		body = string(text)
	}
	server := "r1"
	if slices.Contains(o.Operation.Tags, "store") {
		server = "s1"
	}
	return c.Process(server).URL() + path + "?" + query.Encode(), body
}

type answer struct {
	status int
	header http.Header
	body   string
}

// send makes one request. The headers come as names and values in turn.
func send(t *testing.T, c *local.Cluster, method, target, body string, headers ...string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, target, strings.NewReader(body))
	must(t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := (&http.Transport{TLSClientConfig: c.ClientConfig().TLS, DisableKeepAlives: true}).RoundTrip(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return answer{response.StatusCode, response.Header, string(text)}
}

// check holds an answer against its expected status and the operation's schema.
func (o operation) check(t *testing.T, got answer, status int) {
	t.Helper()
	err := openapi3filter.ValidateResponse(t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: &http.Request{Method: o.Method}, Route: o.Route},
		Status:                 got.status, Header: got.header, Body: io.NopCloser(bytes.NewBufferString(got.body)),
	})
	if err != nil || got.status != status {
		t.Errorf("%v: got %d, want %d: %.300s\n%.1500v", o, got.status, status, got.body, err)
	}
}

func TestTheDescriptionHasEveryRouteAndNoOther(t *testing.T) {
	p := &process{Options: Options{Log: slog.Default()}, registry: prometheus.NewRegistry()}
	idle := &node.Node{Agent: &member.Agent{Config: member.Config{Runtime: sched.Real{}, Endpoint: new(rpc.Endpoint), Memory: admit.NewMemory(sched.Real{}, 0, true, true)}}, Store: new(store.Store), Host: new(consensus.Host)}
	served := map[string]auth.Scope{}
	for _, route := range p.nodeRoutes(idle, []cluster.Role{cluster.Control, cluster.Store, cluster.Router}, &door{stop: t.Context()}) {
		served[strings.TrimSuffix(route.Pattern, "{$}")] = route.Scope
	}
	for _, o := range describedOperations(t) {
		if scope := served[o.String()]; scope != o.scope() {
			t.Errorf("%v is described with scope %q, and served with %q", o, o.scope(), scope)
		}
		delete(served, o.String())
	}
	if len(served) > 0 {
		t.Errorf("openapi.yaml lacks %v", served)
	}
}

func TestEveryAnswerMatchesTheDescription(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2})
	sendOrder(t, c, "PATCH", c.RouterURLs()[0]+"/v1/settings", `{"field_kinds":{"load":"power","temperature":"register"}}`)
	send(t, c, "POST", c.RouterURLs()[0]+"/v1/edits", `{"request_id":"first","kind":"import"}`)
	good := fmt.Sprintf("r,meter=a voltage=199.5,load=1 %[1]d\nr,meter=b voltage=230 %[1]d\n", time.Now().UnixNano())
	if got := send(t, c, "POST", c.RouterURLs()[0]+"/write", good); got.status != http.StatusNoContent {
		t.Fatalf("writing: %+v", got)
	}
	for _, o := range describedOperations(t) {
		target, body := o.example(t, c)
		status := http.StatusOK
		for _, other := range []int{http.StatusAccepted, http.StatusNoContent} {
			if o.Operation.Responses.Status(other) != nil {
				status = other
			}
		}
		switch {
		case strings.HasSuffix(o.Path, "/write") || strings.HasSuffix(o.Path, "/points"):
			o.check(t, send(t, c, o.Method, target, good+"nonsense\nr,meter=a voltage=1 1\n"), http.StatusUnprocessableEntity)
			body = good
		case o.Path == "/v1/backup":
			body = `{"to":"` + c.Process(local.ColdStore).URL() + `/backups"}`
		case o.Path == "/v1/export":
			body = `{"url":"` + c.Process(local.ColdStore).URL() + `/lake","from":"2027-01-01T00:00:00Z","to":"2027-01-02T00:00:00Z"}`
		case o.String() == "POST /v1/labels":
			body = "meter,from,feeder\na,,F1\n"
		case o.String() == "POST /v1/exchanges":
			body = "meter,field,at,final,initial\na,temperature,2027-01-05T10:02:10Z,8005,118\n"
		case o.Path == "/v1/queries/{id}" || o.Path == "/v1/backup/{id}":
			status = http.StatusNotFound
		case o.Path == "/v1/init":
			body = `{"stores":1,"settings":` + send(t, c, "GET", c.RouterURLs()[0]+"/v1/settings", "").body + "}"
		}
		got := send(t, c, o.Method, target, body)
		if got.status == http.StatusPreconditionRequired {
			o.check(t, got, got.status)
			got = sendOrder(t, c, o.Method, target, body)
		}
		o.check(t, got, status)
		// A backup may need several rounds. Until it is whole, the delete of a later example would be refused.
		for o.Path == "/v1/backup" && got.status == http.StatusOK && !strings.Contains(got.body, `"whole":true`) {
			got = send(t, c, o.Method, target, got.body)
			o.check(t, got, status)
		}
	}
}
