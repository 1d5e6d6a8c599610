package client

import (
	"context"
	"net/http"
	"time"
)

// Schema is what a reader must know to put its questions.
type Schema struct {
	Fields []string `json:"fields"`
	// Kinds has the kind of each field that has one, such as "power" or "register:rate=100,slack=1".
	Kinds      map[string]string `json:"kinds"`
	Labels     []string          `json:"labels"`
	ColdBucket time.Duration     `json:"cold_bucket"`
	// HotFrom is where the hot retention begins. It is zero if the cluster has no cold tier.
	HotFrom time.Time `json:"hot_from"`
	// KeepRaw is set if points that go cold are kept beside their summaries.
	KeepRaw bool `json:"keep_raw"`
	// Unconfirmed is set if the router may not have heard of the newest fields and kinds, since it reaches too few nodes.
	Unconfirmed bool `json:"unconfirmed"`
}

// Schema returns the cluster's fields and labels. Any token that may read can ask for it.
func (c *Client) Schema(ctx context.Context) (schema Schema, _ error) {
	err := c.Call(ctx, http.MethodGet, "/v1/schema", nil, &schema)
	return schema, err
}
