package daemon

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/api"
)

func operationsOfVersion1(t *testing.T) []operation {
	return slices.DeleteFunc(describedOperations(t), func(o operation) bool { return !strings.HasPrefix(o.Path, "/v1/") })
}

func TestEachCallTakesTheParametersThatAreDescribed(t *testing.T) {
	for _, o := range operationsOfVersion1(t) {
		described := []string{"precision"}
		for _, p := range slices.Concat(o.PathItem.Parameters, o.Operation.Parameters) {
			if p.Value.In == openapi3.ParameterInQuery {
				described = append(described, p.Value.Name)
			}
		}
		slices.Sort(described)
		if taken := slices.Sorted(slices.Values(api.ParametersOf(o.String()))); !slices.Equal(taken, slices.Compact(described)) {
			t.Errorf("%v takes %v, and is described with %v", o, taken, described)
		}
	}
}

func TestNoCallIgnoresAParameterOrAPartOfItsBody(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	refused := func(method, target, body, want string) {
		t.Helper()
		var refusal struct{ Message string }
		got := send(t, c, method, target, body)
		if err := json.Unmarshal([]byte(got.body), &refusal); err != nil || got.status != http.StatusBadRequest || !strings.Contains(refusal.Message, want) {
			t.Errorf("%s %s %.80s: got %d %.300s, want a 400 with %s", method, target, body, got.status, got.body, want)
		}
	}
	for _, o := range operationsOfVersion1(t) {
		target, body := o.example(t, c)
		refused(o.Method, target+"&dry_run=true", body, `no parameter "dry_run"`)
		// The body that a sender asks about at /v1/admit has yet to be sent. That of an import or a write is refused line by line.
		if !slices.Contains([]string{"/v1/admit", "/v1/edits/{edit}/points", "/v1/write/json"}, o.Path) {
			refused(o.Method, target, `{"dry_run":true}`, "")
		}
	}
	for _, mistake := range [][4]string{
		{"GET", "/v1/schemes?lats=1", "", `did you mean "last"?`},
		{"GET", "/v1/partitions?meter=a&meter=b", "", "meter is given more than once"},
		{"GET", "/v1/partitions?meter=a;b", "", "cannot be read"},
		{"GET", "/v1/status?precision=days", "", "precision"},
		{"PATCH", "/v1/settings", `{"autopilot":false,"autopilot":true}`, `"autopilot" is given more than once`},
		{"PATCH", "/v1/settings", `{"autopilot":false,"Autopilot":true}`, "more than once"},
		{"PATCH", "/v1/settings", `{"hot_retension":1}`, `did you mean "hot_retention"?`},
		{"PATCH", "/v1/settings", `null`, "one JSON object"},
		{"POST", "/v1/init", `{"stores":1,"settings":{"ignore_tag":["a"]}}`, `did you mean "ignore_tags"?`},
		{"POST", "/v1/schemes", `{"changes":[{"split":1,"at":["m"],"at":["t"]}]}`, `"at" is given more than once`},
		{"POST", "/v1/schemes", "{\"changes\":[{\"split\":1,\"at\":[\"m\xe4\"]}]}", "UTF-8"},
		{"POST", "/v1/schemes", strings.Repeat("[", 1<<20), "one JSON object"},
	} {
		refused(mistake[0], c.RouterURLs()[0]+mistake[1], mistake[2], mistake[3])
	}
}
