package api

import (
	"net/http"
	"time"

	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/server/auth"
)

// schema is what a reader must know to put its questions. It says nothing of any meter, or of the cluster's machines.
type schema struct {
	Fields     []string          `json:"fields"`
	Kinds      map[string]string `json:"kinds"`
	Labels     []string          `json:"labels"`
	ColdBucket time.Duration     `json:"cold_bucket"`
	HotFrom    time.Time         `json:"hot_from,omitzero"`
	KeepRaw    bool              `json:"keep_raw"`
}

func schemaRoute(reader *query.Reader) Route {
	return Route{"GET /v1/schema", auth.Read, answerJSON(http.StatusOK, func(*http.Request) (any, error) {
		view, err := formed(reader.View())
		if err != nil {
			return nil, err
		}
		settings := &view.Settings
		s := schema{Fields: settings.Fields, Kinds: map[string]string{}, Labels: []string{}, ColdBucket: settings.ColdBucket, KeepRaw: settings.KeepRaw}
		for name, kind := range settings.FieldKinds {
			s.Kinds[name] = kind.String()
		}
		if settings.ColdURL == "" {
			return s, nil
		}
		names, err := reader.LabelNames()
		s.Labels, s.HotFrom = append(s.Labels, names...), time.Unix(0, reader.HotFrom()).UTC()
		return s, err
	})}
}
