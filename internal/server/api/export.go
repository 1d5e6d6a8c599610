package api

import (
	"net/http"
	"net/url"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/replication/member"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
	"github.com/veltra-grid/wattshed/internal/server/bulkexport"
)

// exportPatience is how long a round of an export waits for control.
const exportPatience = time.Second

// exportBody has the parameters of a read, and the URL to which its rows go.
type exportBody struct {
	URL       string   `json:"url"`
	From      string   `json:"from"`
	To        string   `json:"to"`
	Prefix    string   `json:"prefix"`
	Step      string   `json:"step"`
	Zone      string   `json:"tz"`
	Fields    []string `json:"fields"`
	Precision string   `json:"precision"`
}

// ExportRoutes have the stores write a range to a bucket.
func ExportRoutes(agent *member.Agent) []Route {
	return []Route{{"POST /v1/export", auth.Admin, answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
		var body exportBody
		if err := readJSON(r, &body); err != nil {
			return nil, err
		}
		view, err := formed(agent.View())
		if err != nil {
			return nil, err
		}
		request, err := body.request(view.Settings.Fields)
		if err != nil {
			return nil, err
		}
		if request.Microseconds && view.Format < cluster.FormatMicroseconds {
			return nil, rpc.Errorf(rpc.Unavailable, "an export in microseconds needs cluster format %d, which begins once every node is upgraded", cluster.FormatMicroseconds)
		}
		admin := adminOf(agent, r)
		view, _ = agent.Fresh(exportPatience) // An export goes on without control, by the view that this node has.
		if err := admin.AdmitRound(view); err != nil {
			return nil, err
		}
		progress, err := bulkexport.Advance(agent, body.URL, request, callerOf(r).Token)
		if progress.Whole {
			admin.Overtake()
		}
		return progress, err
	})}}
}

func (b *exportBody) request(fields []string) (bulkexport.Request, error) {
	f := &readForm{
		fields: fields, precision: rfc3339,
		values: url.Values{"from": {b.From}, "to": {b.To}, "prefix": {b.Prefix}, "step": {b.Step}, "tz": {b.Zone}, "field": b.Fields},
	}
	q, g := f.chosen(f.time("from"), f.time("to")), f.grouping()
	if f.skippedFields(); q.From > q.To {
		f.fail("from must not be after to")
	}
	r := bulkexport.Request{From: time.Unix(0, q.From).UTC(), To: time.Unix(0, q.To).UTC(), Prefix: b.Prefix, Step: g.Step, Zone: b.Zone, Fields: b.Fields}
	if r.Microseconds = b.Precision == "us"; !r.Microseconds && b.Precision != "" && b.Precision != "ns" {
		f.fail("precision must be ns or us")
	}
	if g.Period != 0 {
		r.Period = b.Step
	}
	return r, f.err
}
