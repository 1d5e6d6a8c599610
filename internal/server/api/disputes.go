package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/role/edits"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// listedDispute is one dispute in the answer of GET /v1/disputes.
type listedDispute struct {
	ID     string                     `json:"id"`
	Meter  string                     `json:"meter"`
	Time   time.Time                  `json:"time"`
	Stored map[string]json.RawMessage `json:"stored,omitempty"`
	Other  map[string]json.RawMessage `json:"other"`
}

type disputes struct{ service *edits.Service }

func disputeRoutes(service *edits.Service) []Route {
	d := disputes{service}
	return []Route{
		{"GET /v1/disputes", auth.Read, inTurns(longListsAtOnce, answerJSON(http.StatusOK, d.list))},
		{"POST /v1/disputes/settle", auth.Admin, answerJSON(http.StatusOK, d.settle)},
	}
}

func (d disputes) list(r *http.Request) (any, error) {
	first, count, fields, err := d.service.Disputes(r.URL.Query()["meter"])
	listed := make([]listedDispute, len(first))
	for i, d := range first {
		listed[i] = listedDispute{d.Name, d.Meter, time.Unix(0, d.Time).UTC(), byField(fields, d.Stored), byField(fields, d.Other)}
	}
	return map[string]any{"disputes": listed, "count": count}, err
}

func byField(fields []string, values []point.Value) map[string]json.RawMessage {
	named := map[string]json.RawMessage{}
	for i, value := range values[:min(len(values), len(fields))] {
		if value != point.Missing {
			named[fields[i]] = appendValue(nil, value, "null")
		}
	}
	return named
}

func (d disputes) settle(r *http.Request) (any, error) {
	var body struct {
		Keep string   `json:"keep"`
		IDs  []string `json:"ids"`
	}
	switch err := readJSON(r, &body); {
	case err != nil:
		return nil, err
	case body.Keep != "stored" && body.Keep != "other":
		return nil, rpc.Errorf(rpc.Invalid, `keep must be "stored" or "other"`)
	case len(body.IDs) == 0 || len(body.IDs) > edits.MaxListed:
		return nil, rpc.Errorf(rpc.Invalid, "ids must name from 1 to %d disputes", edits.MaxListed)
	}
	caller := callerOf(r)
	settled, err := d.service.As(caller.Token).Settle(body.IDs, body.Keep == "other", caller.Name)
	if err != nil && len(settled.Ended) > 0 {
		err = fmt.Errorf("only %d were settled: %w", len(settled.Ended), err)
	}
	// An empty list is not null.
	return map[string][]string{"settled": append([]string{}, settled.Ended...), "cold": append([]string{}, settled.Cold...)}, err
}
