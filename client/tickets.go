package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// ticketedCalls are the admin's requests that would do harm if they arrived late. One that ends in a slash stands for all below it.
var ticketedCalls = []string{
	"/v1/settings", "/v1/tokens/", "/v1/revoke", "/v1/nodes/", "/v1/maintenance", "/v1/recover", "/v1/clocks/accept", "/v1/edits", "/v1/labels",
	"/v1/exchanges", "/v1/backup", "/v1/export",
}

const labelsTicket = "/v1/ticket?for=labels"

// ticketPath returns where a request gets its ticket, or "" if it needs none.
func (r *request) ticketPath() string {
	path, _, _ := strings.Cut(r.path, "?")
	covers := func(call string) bool {
		return path == call || strings.HasSuffix(call, "/") && strings.HasPrefix(path, call)
	}
	switch {
	case r.method == http.MethodGet || !slices.ContainsFunc(ticketedCalls, covers):
		return ""
	case path == "/v1/labels" || path == "/v1/exchanges":
		return labelsTicket
	}
	return "/v1/ticket?for=control"
}

// openOnce is open for a request that may need a ticket. All attempts then bear the same, so a copy that a paused router
// holds can do nothing later. The ticket is renewed only when the cluster has said that it did nothing with it.
func (c *Client) openOnce(ctx context.Context, r request) (*http.Response, error) {
	source := r.ticketPath()
	if source == "" {
		return c.open(ctx, r)
	}
	var unanswered, undecided error
	r.retried = func(err error) {
		if unanswered = err; mayTakeEffect(err) {
			undecided = err
		}
	}
	// Another router than the one that found a ticket stale may be cut off, and know no newer one, or hold the order until it is stale again.
	var refuser *router
	r.asked = func(to *router) { refuser = to }
	for pause, again := newBackoff(max(c.retryFor(), DefaultRetryFor)), true; ; again = pause.wait(ctx) {
		var taken struct{ Ticket string }
		err := c.exchange(ctx, request{method: http.MethodGet, path: source + "&renew=" + url.QueryEscape(r.ticket), first: refuser}, &taken)
		if err != nil {
			return nil, err
		}
		r.ticket, r.first = taken.Ticket, refuser
		resp, err := c.open(ctx, r)
		// Labels keep no receipts, so the import that has overtaken this attempt may be an earlier attempt.
		if source == labelsTicket && unanswered != nil && hasStatus(err, http.StatusPreconditionFailed) {
			return nil, fmt.Errorf("the labels or exchanges have changed, perhaps by an attempt whose answer was lost; look at them before you import again: %w", unanswered)
		}
		// A router that has yet to hear of the cluster gives an empty ticket, which another may then refuse.
		lacked := hasStatus(err, http.StatusPreconditionRequired)
		if !again || !lacked && !hasStatus(err, http.StatusPreconditionFailed) {
			if err != nil && undecided != nil && !mayTakeEffect(err) {
				err = fmt.Errorf("an earlier attempt may still take effect (%s); the last got: %w", undecided.Error(), err)
			}
			return resp, err
		}
	}
}

// mayTakeEffect reports whether a failed attempt may have reached a router, and has had no refusal that holds for good.
func mayTakeEffect(err error) bool {
	if answer, ok := errors.AsType[*Error](err); ok {
		return answer.undecided || answer.Code == "" && answer.Status >= http.StatusInternalServerError
	}
	failure, ok := errors.AsType[*net.OpError](err)
	return !ok || failure.Op != "dial"
}

func hasStatus(err error, status int) bool {
	answer, ok := errors.AsType[*Error](err)
	return ok && answer.Status == status
}
