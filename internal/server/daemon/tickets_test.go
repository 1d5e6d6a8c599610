package daemon

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// ticketFrom returns a new ticket.
func ticketFrom(t *testing.T, c *local.Cluster) string {
	var got struct{ Ticket string }
	must(t, localtest.Client(t, c).Call(t.Context(), "GET", "/v1/ticket", nil, &got))
	return got.Ticket
}

// sendOrder is send with a new ticket.
func sendOrder(t *testing.T, c *local.Cluster, method, target, body string) answer {
	return send(t, c, method, target, body, "Wattshed-Ticket", ticketFrom(t, c))
}

func TestOnlyARequestWhoseRepeatCouldDoHarmNeedsATicket(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Config{Stores: 1, Routers: 2})
	const past = `"2001-01-01T00:00:00Z"`
	for _, o := range []struct {
		method, path, body string
		needs              bool
	}{
		{"PATCH", "/v1/settings", `{"autopilot":false}`, true},
		{"PATCH", "/v1/settings", `{"fields":["voltage","load","temperature","a"]}`, false},
		{"PUT", "/v1/tokens/a", fmt.Sprintf(`{"scope":"read","sha256":"%064x"}`, 1), true},
		{"DELETE", "/v1/tokens/a", "", true},
		{"POST", "/v1/revoke", `{"hosts":["gone"]}`, true},
		{"POST", "/v1/revoke", `{"issued_before":` + past + `,"tokens_since":` + past + `}`, true},
		{"POST", "/v1/revoke", `{"hosts":["gone"],"issued_before":` + past + `}`, false},
		{"POST", "/v1/nodes/r2/retire", "", true},
		{"POST", "/v1/nodes/r2/reinstate", "", true},
		{"POST", "/v1/maintenance", `{"for":0}`, true},
		{"POST", "/v1/clocks/accept", "", true},
		{"POST", "/v1/recover", `{"accept_loss":true}`, true},
		{"POST", "/v1/recover", `{}`, false},
		{"POST", "/v1/edits", `{"kind":"delete","meters":["m"],"to":` + past + `}`, true},
		{"POST", "/v1/edits", `{"kind":"delete","meters":["m"],"to":` + past + `,"request_id":"x"}`, false},
		{"POST", "/v1/edits", `{"kind":"replace"}`, false},
		{"POST", "/v1/labels", "meter,feeder\nm,F", false},
		{"POST", "/v1/schemes", `{"changes":[{"split":1,"at":["m"]}]}`, false},
	} {
		got := send(t, c, o.method, c.RouterURLs()[0]+o.path, o.body)
		if refused := got.status == http.StatusPreconditionRequired; refused != o.needs {
			t.Errorf("with no ticket, %+v got %d %s", o, got.status, got.body)
		} else if refused {
			got = sendOrder(t, c, o.method, c.RouterURLs()[0]+o.path, o.body)
		}
		if got.status/100 != 2 {
			t.Errorf("%+v got %d %s", o, got.status, got.body)
		}
	}
}
