package client

import (
	"context"
	"net/http"
	"net/url"
)

// AbandonBackup gives up a running backup, so that a delete or a shorter retention can go on. Their refusal names its id.
// It needs an admin's token.
func (c *Client) AbandonBackup(ctx context.Context, id string) error {
	return c.Call(ctx, http.MethodDelete, "/v1/backup/"+url.PathEscape(id), nil, nil)
}
