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
	// Unconfirmed is set if the router may not have heard of the newest fields and kinds.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

func schemaRoute(reader *query.Reader) Route {
	return Route{"GET /v1/schema", auth.Read, answerJSON(http.StatusOK, func(r *http.Request) (any, error) {
		f := &readForm{values: r.URL.Query()}
		withLabels := f.choice("labels", "true", "false") == "true"
		if _, err := formed(reader.View()); err != nil {
			return nil, err
		} else if f.err != nil {
			return nil, f.err
		}
		view, unconfirmed := reader.ConfirmedView(r.Context())
		settings := &view.Settings
		s := schema{Fields: settings.Fields, Kinds: map[string]string{}, Labels: []string{}, ColdBucket: settings.ColdBucket, KeepRaw: settings.KeepRaw}
		s.Unconfirmed = unconfirmed != nil
		for name, kind := range settings.FieldKinds {
			s.Kinds[name] = kind.String()
		}
		if settings.ColdURL == "" {
			return s, nil
		}
		if s.HotFrom = time.Unix(0, reader.HotFrom()).UTC(); !withLabels {
			return s, nil
		}
		names, err := reader.LabelNames(r.Context())
		s.Labels = append(s.Labels, names...)
		return s, err
	})}
}
