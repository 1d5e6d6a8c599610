package api

import (
	"cmp"
	"net/http"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// UpkeepRoutes excuse nodes for a time, and accept the clocks after a long stop.
func UpkeepRoutes(control Control) []Route {
	maintain := func(r *http.Request) (any, error) {
		var request cluster.MaintenanceRequest
		if err := cmp.Or(readJSON(r, &request), requireTicket(control, r)); err != nil {
			return nil, err
		}
		nodes, err := adminOf(control, r).Maintain(request)
		return cluster.MaintenanceRequest{Nodes: nodes, For: request.For}, err
	}
	accept := func(r *http.Request) (any, error) { return struct{}{}, adminOf(control, r).AcceptClocks() }
	return []Route{
		{"POST /v1/maintenance", auth.Admin, answerJSON(http.StatusOK, maintain)},
		{"POST /v1/clocks/accept", auth.Admin, answerJSON(http.StatusOK, withTicket(control, accept))},
	}
}
