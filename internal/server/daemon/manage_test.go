package daemon

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestMistakenRequestsNameTheirCause(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1})
	for _, mistake := range []struct {
		method, path, body string
		status             int
		says               string
	}{
		{"GET", "/v2/schemes", "", 404, `"code":"not found"`},
		{"DELETE", "/v1/schemes", "", 405, "takes GET or POST"},
		{"GET", "/v1/schemes?from=yesterday", "", 400, "RFC 3339"},
		{"GET", "/v1/partitions?precision=s&from=9&to=1", "", 400, "from is after to"},
		{"POST", "/v1/schemes", "split 1", 400, "one JSON object"},
		{"POST", "/v1/schemes", `{"changes":[{"split":1,"at":["m"]}]} {}`, 400, "more follows"},
		{"POST", "/v1/schemes", `{"changes":[{"split":1,"on":["m"]}]}`, 400, "unknown field"},
		{"POST", "/v1/schemes?precision=days", `{"changes":[{"split":1,"at":["m"]}]}`, 400, "precision"},
		{"POST", "/v1/nodes/nobody/retire", "", 404, "no node"},
		{"PATCH", "/v1/settings", `{"cold_retention":864000000000000}`, 409, "will be deleted"},
		{"PATCH", "/v1/settings", `{"hot_retention":1,"allow_loss":true}`, 400, "late-window"},
		{"PATCH", "/v1/settings", `{"replicas":1}`, 400, "unknown field"},
		{"PUT", "/v1/tokens/a", `{"scope":"read"}`, 400, "sha256"},
		{"PUT", "/v1/tokens/a", `{"scope":"public"}`, 400, "scope must be"},
		{"PUT", "/v1/tokens/a%0Ab", `{"scope":"read"}`, 400, "name"},
	} {
		got := sendOrder(t, c, mistake.method, c.RouterURLs()[0]+mistake.path, mistake.body)
		if err := localtest.Contains(got.body, mistake.says); err != nil || got.status != mistake.status {
			t.Errorf("%+v: got %d %s", mistake, got.status, got.body)
		}
	}
	if history, err := localtest.Client(t, c).Schemes(t.Context(), time.Time{}, time.Time{}); err != nil || len(history.Schemes) != 1 {
		t.Errorf("refused requests left the schemes %+v (%v)", history, err)
	}
}

func TestListingsAreHalfOpenAtAThresholdAndNeedNoControl(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Controls: 1, Stores: 1})
	router := localtest.Client(t, c)
	split, err := router.Change(t.Context(), "", client.Change{Split: 1, At: []string{"m"}})
	must(t, err)
	for _, span := range []struct {
		from, to time.Time
		want     string
	}{
		{time.Time{}, split.Effective, "scheme 1; partition 1; "},
		{split.Effective, time.Time{}, "scheme 2; partition 2; partition 3; "},
		{split.Effective.Add(-1), split.Effective.Add(1), "scheme 1; scheme 2; partition 1; partition 2; partition 3; "},
	} {
		history, err := router.Schemes(t.Context(), span.from, span.to)
		must(t, err)
		partitions, err := router.Partitions(t.Context(), span.from, span.to)
		must(t, err)
		got := ""
		for _, s := range history.Schemes {
			got += fmt.Sprintf("scheme %d; ", s.Version)
		}
		for _, p := range partitions {
			got += fmt.Sprintf("partition %d; ", p.ID)
		}
		if got != span.want {
			t.Errorf("%+v lists %s", span, got)
		}
	}
	c.Process("c1").Kill()
	got := send(t, c, "GET", c.RouterURLs()[0]+"/v1/partitions?meter=z&precision=ms", "")
	expectStatus(t, "partitions without control", got, http.StatusOK)
	must(t, localtest.Contains(got.body, fmt.Sprintf(`{"id":3,"start":"m","end":"","from":%d,"until":null`, split.Effective.UnixMilli())))
	if localtest.Contains(got.body, `"id":2`) == nil {
		t.Errorf("meter z is listed in partition 2: %s", got.body)
	}
}
