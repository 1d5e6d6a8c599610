package client

import (
	"context"
	"errors"
	"net/http"
)

// WriteJSON stores readings that are in JSON already, such as {"meter":"a","time":1798761600000,"load":1.25} or an array of those.
// The precision is that of a time which is a number. It returns the readings that are refused for good, by their numbers from 1.
//
// It sends the whole body again until each reading has a final outcome, or RetryFor has passed. After an error, any of them may be stored.
func (c *Client) WriteJSON(ctx context.Context, body []byte, precision Precision) ([]Refusal, error) {
	body, encoding := c.compress(body)
	r := request{method: http.MethodPost, path: "/v1/write/json?precision=" + string(precision), contentType: "application/json", encoding: encoding, body: body}
	var tried tour
	for pause := newBackoff(c.retryFor()); ; {
		to := c.routers.pick(&tried)
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := c.confirm(attempt, to, r)
		cancel()
		if answer, ok := errors.AsType[*Error](err); ok && answer.Status == http.StatusUnprocessableEntity && len(answer.refused) > 0 {
			return answer.refused, nil
		}
		if err == nil || !retryable(err) || !pause.wait(ctx) {
			return nil, err
		}
		tried.add(to)
	}
}
