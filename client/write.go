package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// attemptTimeout is well above the 4 s within which a running router answers a write.
	attemptTimeout = 10 * time.Second
	// That includes the upload, so a write that runs out of time is followed by smaller ones, down to leastLinkLimit.
	// They grow again while they take less than briskAttempt.
	leastLinkLimit = 4 << 10
	briskAttempt   = attemptTimeout * 45 / 100
	// For waryFor after a write has failed, a body of largeBody or more is sent only to a router that has agreed to
	// take it. Bodies that are sent in vain can fill a router's link, and so keep it overloaded.
	waryFor   = 10 * time.Second
	largeBody = 32 << 10
	admitPath = "/v1/admit"
)

// Reason says why a point was refused.
type Reason string

// The first three reasons are retryable and the rest are final.
const (
	SchemeUnsure Reason = "scheme_unsure"
	Unavailable  Reason = "unavailable"
	Overloaded   Reason = "overloaded"
	Invalid      Reason = "invalid"
	Conflict     Reason = "conflict"
	TooOld       Reason = "too_old"
	Future       Reason = "future"
	Forbidden    Reason = "forbidden"
)

// Precision is the unit of the timestamps in line protocol.
type Precision string

// The precisions that a router accepts.
const (
	Nanoseconds  Precision = "ns"
	Microseconds Precision = "us"
	Milliseconds Precision = "ms"
	Seconds      Precision = "s"
)

// Unit returns the length of one count, or 0 for a precision that is none of those.
func (p Precision) Unit() time.Duration { return precisionUnits[p] }

var precisionUnits = map[Precision]time.Duration{Nanoseconds: time.Nanosecond, Microseconds: time.Microsecond, Milliseconds: time.Millisecond, Seconds: time.Second}

// Refusal is a set of points that were not acknowledged, for one reason.
type Refusal struct {
	Reason    Reason `json:"reason"`
	Retryable bool   `json:"retryable"`
	// Lines counts the lines of the body, or the points, from 1.
	Lines  []int  `json:"lines"`
	Detail string `json:"detail"`
}

// Result is the outcome of every point of a write. A point that Refused does
// not list is durable.
type Result struct {
	// Accepted counts the durable points, repeats included.
	Accepted int
	Refused  []Refusal
	// Retried counts, by reason, how often a point was sent again.
	Retried map[Reason]int
}

// Write stores points as WriteLines stores lines.
func (c *Client) Write(ctx context.Context, points []Point) (Result, error) {
	var body []byte
	var unspellable []Refusal
	for i, p := range points {
		var err error
		body, err = p.AppendLine(body, c.config.MeterTag)
		if err != nil {
			unspellable = append(unspellable, Refusal{Reason: Invalid, Lines: []int{i + 1}, Detail: fmt.Sprintf("line %d: %v", i+1, err)})
			body = append(body, '\n')
		}
	}
	result, err := c.WriteLines(ctx, body, Nanoseconds)
	result.Refused = append(result.Refused, unspellable...)
	return result, err
}

// WriteLines stores a body of line protocol. It sends the lines that need a
// retry to the next router, until each has a final outcome or RetryFor has
// passed. A body that a router or a proxy finds too large is sent in parts. A final refusal is reported in the Result and is no error. An error
// means that some lines have no final outcome; the Result then lists them as
// retryable, and they may or may not be stored.
//
// After an error or a retry an abandoned request may still be reading body, so
// reuse its memory only if the error is nil and Retried is empty.
func (c *Client) WriteLines(ctx context.Context, body []byte, precision Precision) (Result, error) {
	d, pause := c.newDelivery(body, precision), newBackoff(c.retryFor())
	err := d.attempt(ctx)
	for err != nil && retryable(err) && pause.wait(ctx) {
		err = d.attempt(ctx)
	}
	return d.outcome(), err
}

// post makes one attempt at a write that was first tried at start.
func (c *Client) post(ctx context.Context, to *router, body []byte, precision Precision, start time.Time) error {
	size := int64(len(body))
	body, encoding := c.compress(body)
	if len(body) >= largeBody && time.Now().UnixNano() < c.waryUntil.Load() {
		if err := c.askForRoom(ctx, to, len(body), start); err != nil {
			return err
		}
	}
	sending, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	began := time.Now()
	err := c.confirm(sending, to, request{
		method: http.MethodPost, path: "/api/v2/write?precision=" + string(precision),
		contentType: "text/plain; charset=utf-8", encoding: encoding, body: body,
	})
	_, answered := errors.AsType[*Error](err)
	switch limit := c.linkLimit.Load(); {
	case err != nil && sending.Err() != nil && ctx.Err() == nil && size > leastLinkLimit:
		c.linkLimit.Store(max(size/4, leastLinkLimit))
	case (err == nil || answered) && limit > 0 && size > limit/4 && time.Since(began) < briskAttempt:
		c.linkLimit.Store(max(limit, 2*size))
	}
	return err
}

// askForRoom returns an error only if the router itself refuses, or is silent. A proxy may pass nothing but writes.
func (c *Client) askForRoom(ctx context.Context, to *router, bytes int, start time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout/2)
	defer cancel()
	question := fmt.Sprintf("%s?bytes=%d&waited_ms=%d", admitPath, bytes, time.Since(start).Milliseconds())
	err := c.confirm(ctx, to, request{method: http.MethodPost, path: question})
	if answer, ok := errors.AsType[*Error](err); ok && len(answer.refused) > 0 || errors.Is(err, errSilent) {
		return err
	}
	return nil
}

// confirm sends a request whose only good answer is an empty one.
func (c *Client) confirm(ctx context.Context, to *router, r request) error {
	resp, err := c.send(ctx, to, r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusNoContent {
		return notARouter(resp.StatusCode)
	}
	return nil
}

// mention is how a router's Detail names the first line that had each cause.
var mention = regexp.MustCompile(`(^|\. )line (\d+)`)

// renumber changes the line numbers, those in Detail too.
func (r *Refusal) renumber(to func(line int) int) {
	r.Detail = mention.ReplaceAllStringFunc(r.Detail, func(text string) string {
		digits := strings.LastIndexByte(text, ' ') + 1
		if line, _ := strconv.Atoi(text[digits:]); slices.Contains(r.Lines, line) {
			return text[:digits] + strconv.Itoa(to(line))
		}
		return text
	})
	for i, line := range r.Lines {
		r.Lines[i] = to(line)
	}
}

func (r Refusal) String() string {
	return fmt.Sprintf("%d points %s: %s", len(r.Lines), r.Reason, r.Detail)
}
