package api

import (
	"net/http"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// Upkeep is the part of a node's line to control that planned work on machines needs.
type Upkeep interface {
	Maintain(cluster.MaintenanceRequest) (nodes []string, err error)
	AcceptClocks() error
}

// UpkeepRoutes excuse nodes for a time, and accept the clocks after a long stop.
func UpkeepRoutes(control Upkeep) []Route {
	maintain := func(r *http.Request) (any, error) {
		var request cluster.MaintenanceRequest
		if err := readJSON(r, &request); err != nil {
			return nil, err
		}
		nodes, err := control.Maintain(request)
		return cluster.MaintenanceRequest{Nodes: nodes, For: request.For}, err
	}
	accept := func(*http.Request) (any, error) { return struct{}{}, control.AcceptClocks() }
	return []Route{
		{"POST /v1/maintenance", auth.Admin, answerJSON(http.StatusOK, maintain)},
		{"POST /v1/clocks/accept", auth.Admin, answerJSON(http.StatusOK, accept)},
	}
}
