package api

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

const defaultLoadSpan = 2 * time.Minute

type loadStepJSON struct {
	From       json.RawMessage        `json:"from"`
	To         json.RawMessage        `json:"to"`
	Stored     float64                `json:"stored"`
	Partitions []timeline.PartitionID `json:"partitions"`
	Rates      []float64              `json:"rates"`
	Groups     []timeline.GroupID     `json:"groups"`
}

func (p precision) loadStep(s *cluster.LoadStep) loadStepJSON {
	return loadStepJSON{
		p.jsonTime(s.From), p.jsonTime(s.To), s.Stored,
		append([]timeline.PartitionID{}, s.Partitions...), append([]float64{}, s.Rates...), append([]timeline.GroupID{}, s.Groups...),
	}
}

// LoadRoutes report the load that the control leader has seen.
func LoadRoutes(load func(span time.Duration) (*cluster.LoadHistory, error)) []Route {
	return []Route{{"GET /v1/load", auth.Read, answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
		query, span := r.URL.Query(), defaultLoadSpan
		unit, err := parsePrecision(query.Get("precision"))
		if err != nil {
			return nil, invalid(err)
		}
		if query.Has("span") {
			span, err = time.ParseDuration(query.Get("span"))
			if err != nil || span <= 0 {
				return nil, rpc.Errorf(rpc.Invalid, "span=%.40q must be a length of time such as 10m or 24h", query.Get("span"))
			}
		}
		history, err := load(span)
		if err != nil {
			return nil, err
		}
		steps := make([]loadStepJSON, len(history.Steps))
		for i := range steps {
			steps[i] = unit.loadStep(&history.Steps[i])
		}
		answer := map[string]any{"time": unit.jsonTime(history.Time), "steps": steps}
		if history.Latest != nil {
			answer["latest"] = unit.loadStep(history.Latest)
		}
		return answer, nil
	})}}
}
