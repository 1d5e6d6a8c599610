package api

import (
	"maps"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// StatusRoutes report the health of the cluster.
func StatusRoutes(current func() (*cluster.Status, error), latest func() *cluster.View) []Route {
	return []Route{{"GET /v1/status", auth.Read, answerJSON(http.StatusOK, func(*http.Request) (any, error) {
		status, err := current()
		if err != nil {
			return nil, err
		}
		view := latest()
		answer := map[string]any{
			"health": cluster.HealthOf(status.Problems).String(), "problems": status.Problems,
			"settled": status.Settled, "nodes": status.Nodes, "max_age": view.Settings.AgeLimit(),
		}
		if view.Formed() {
			answer["front"] = map[string]any{"groups": len(view.Front()), "all_groups": len(view.Groups) - 1, "stores": view.FrontStores()}
		}
		if status.Benched > 0 {
			answer["benched"] = status.Benched
		}
		if status.Headroom != nil {
			answer["headroom"] = status.Headroom
		}
		if len(view.Settings.Dropping) > 0 {
			answer["dropping"] = view.Settings.Dropping
		}
		maps.Copy(answer, coldTimeOf(status, view))
		return answer, nil
	})}, {"GET /v1/status/cold", auth.Edit, answerJSON(http.StatusOK, func(*http.Request) (any, error) {
		status, err := current()
		if err != nil {
			return nil, err
		}
		return coldTimeOf(status, latest()), nil
	})}}
}

// coldTimeOf returns the part of the status that an import needs. It concerns no meter, so a limited token may see it.
func coldTimeOf(status *cluster.Status, view *cluster.View) map[string]any {
	answer := map[string]any{"time": time.Unix(0, view.Clock.Time).UTC()}
	if status.ColdBelow > max(0, view.Clock.Time-int64(view.Settings.HotRetention)) {
		answer["cold_before"] = time.Unix(0, status.ColdBelow).UTC()
	}
	return answer
}
