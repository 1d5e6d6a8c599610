package client

import (
	"context"
	"net/http"
)

// Access describes a token that may read.
type Access struct {
	// Name is empty on a cluster that has no credentials.
	Name  string `json:"name"`
	Scope string `json:"scope"`
	// Prefix and Labels are its limit, if it has one. Each label is a name, a colon and a value.
	Prefix string   `json:"prefix"`
	Labels []string `json:"labels"`
}

// Access describes the client's own token. It fails with the status 401 or 403 if that may not read.
func (c *Client) Access(ctx context.Context) (access Access, _ error) {
	err := c.Call(ctx, http.MethodGet, "/v1/access", nil, &access)
	return access, err
}
