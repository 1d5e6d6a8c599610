// Package client writes to, reads from and administers a Wattshed cluster
// through its HTTP interface. A Client is safe for concurrent use.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// Defaults for the zero values of Config.
const (
	DefaultRetryFor = 30 * time.Second
	DefaultMeterTag = "meter"
)

const (
	dialTimeout        = 3 * time.Second
	maxIdleConnections = 8192
	maxRedirects       = 5
	// maxErrorBytes leaves room for a refusal that lists every line of the largest request.
	maxErrorBytes = 32 << 20
)

// Config says how to reach a cluster. Only URLs is required.
type Config struct {
	// URLs are the routers, such as http://127.0.0.1:8086. Requests take turns among them.
	URLs []string
	// InOrder instead keeps requests on one router: the first, and after a refusal the next. While that router is
	// away they go to the one after it, and they return when it is ready.
	InOrder bool
	// Token is sent with every request.
	Token string
	// TLS replaces the system's settings for https URLs.
	TLS *tls.Config
	// Zstd compresses the bodies of writes to about a fifth. So does Gzip, which costs a router over twice as much to unpack.
	Zstd, Gzip bool
	// RetryFor is how long after its start a call may begin another attempt.
	// A negative value allows a single attempt. With zero, an open Writer has no limit.
	RetryFor time.Duration
	// MeterTag is the cluster's --meter-tag.
	MeterTag string
}

// Client talks to the routers of one cluster.
type Client struct {
	config  Config
	routers *routers
	// waryUntil is when large writes may again be sent without asking first, in Unix nanoseconds.
	waryUntil atomic.Int64
	// bodyLimit is half the smallest write that was refused as too large, or 0 if none was.
	bodyLimit atomic.Int64
	// linkLimit is the largest write that is likely to arrive in time, or 0 if none has been late.
	linkLimit atomic.Int64
}

// New checks the configuration. It makes no request.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no router URL given")
	}
	if config.Zstd && config.Gzip {
		return nil, errors.New("choose either zstd or gzip")
	}
	bases := make([]string, len(config.URLs))
	for i, raw := range config.URLs {
		u, err := url.Parse(raw)
		if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
			return nil, fmt.Errorf("%q is not a router URL; write it like http://127.0.0.1:8086", raw)
		}
		bases[i] = strings.TrimRight(raw, "/")
	}
	config.MeterTag = cmp.Or(config.MeterTag, DefaultMeterTag)
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     config.TLS,
		TLSHandshakeTimeout: 2 * dialTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		WriteBufferSize:     largeBody, // a small write leaves in one packet with its head
	}
	web := &http.Client{Transport: transport, CheckRedirect: keepMethod}
	return &Client{config: config, routers: newRouters(web, bases, config.InOrder)}, nil
}

// keepMethod follows only a redirect that repeats the request. One that turns it into a GET would succeed, and change nothing.
func keepMethod(next *http.Request, earlier []*http.Request) error {
	if next.Method != earlier[0].Method || len(earlier) > maxRedirects {
		return http.ErrUseLastResponse
	}
	return nil
}

func (c *Client) retryFor() time.Duration { return cmp.Or(c.config.RetryFor, DefaultRetryFor) }

// Node returns a client for the single process at an address that Status
// lists. It shares this client's credentials, URL scheme and connections.
func (c *Client) Node(address string) *Client {
	scheme, _, _ := strings.Cut(c.routers.list[0].base, "://")
	return &Client{config: c.config, routers: newRouters(c.routers.http, []string{scheme + "://" + address}, true)}
}

// Close releases idle connections.
func (c *Client) Close() { c.routers.http.CloseIdleConnections() }

// Error is an answer with a status other than 2xx.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`

	accepted int
	refused  []Refusal
	// body is all of an answer that is JSON.
	body []byte
	// cut means that the body is no whole JSON, as when the connection broke within it.
	cut bool
	// undecided means that the request may still take effect.
	undecided bool
	// groupsFull means that any other router would have refused too.
	groupsFull bool
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", cmp.Or(e.Message, http.StatusText(e.Status)), e.Status)
}

func readError(resp *http.Response) *Error {
	if to, err := resp.Location(); err == nil && resp.StatusCode/100 == 3 {
		return &Error{Status: resp.StatusCode, Message: fmt.Sprintf("nothing was done: the URL redirects to %s://%s%s; give the router's final URL", to.Scheme, to.Host, to.Path)}
	}
	body, _ := io.ReadAll(io.LimitReader(resp.Body, maxErrorBytes))
	var answer struct {
		Error
		Accepted  int       `json:"accepted"`
		Refused   []Refusal `json:"refused"`
		Undecided bool      `json:"undecided"`
	}
	if isPage(resp) {
		return &Error{Status: resp.StatusCode, Message: "a proxy or another server answered: " + http.StatusText(resp.StatusCode)}
	} else if json.Unmarshal(body, &answer) != nil {
		return &Error{Status: resp.StatusCode, Message: fmt.Sprintf("%.200s", bytes.TrimSpace(body)), cut: true}
	}
	answer.Status, answer.accepted, answer.refused = resp.StatusCode, answer.Accepted, answer.Refused
	answer.body, answer.undecided, answer.groupsFull = body, answer.Undecided, blamesGroups(resp)
	return &answer.Error
}

func blamesGroups(resp *http.Response) bool { return resp.Header.Get(groupsFullHeader) != "" }

func isPage(resp *http.Response) bool {
	return strings.HasPrefix(resp.Header.Get("Content-Type"), "text/html")
}

// notARouter is the error for a 2xx that no router would give, such as a proxy's page.
func notARouter(status int) *Error {
	return &Error{Status: status, Message: "the answer is not a router's; check the URL and any proxy"}
}

type request struct {
	method, path string
	contentType  string
	ticket       string
	retried      func(error)   // if set, hears of each failure that another attempt follows
	asked        func(*router) // if set, hears where each attempt goes
	first        *router       // if set, gets the first attempt
	encoding     string        // of the body, or "" if it is not compressed
	wholeBuckets bool
	body         []byte
	// file, if set, takes the place of body.
	file *io.SectionReader
	// patience bounds each wait for a part of the answer, unless it is 0.
	patience time.Duration
}

// send makes one attempt at a router. Any status but 2xx is an *Error.
func (c *Client) send(ctx context.Context, router *router, r request) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, r.method, router.base+r.path, bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.file != nil {
		req.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(r.file.Outer())), nil }
		req.Body, _ = req.GetBody()
		req.ContentLength = r.file.Size()
	}
	if r.wholeBuckets {
		req.Header.Set("Wattshed-Whole-Buckets", "true")
	}
	if r.contentType != "" {
		req.Header.Set("Content-Type", r.contentType)
	}
	if version, _ := ctx.Value(basisKey{}).(string); version != "" {
		req.Header.Set("Wattshed-Version-Of-Labels", version)
	}
	if r.ticket != "" {
		req.Header.Set("Wattshed-Ticket", r.ticket)
	}
	if r.encoding != "" {
		req.Header.Set("Content-Encoding", r.encoding)
	}
	if c.config.Token != "" {
		req.Header.Set("Authorization", "Token "+c.config.Token)
	}
	resp, err := c.routers.do(router, req, r.patience)
	if _, isAnswer := errors.AsType[*Error](context.Cause(ctx)); isAnswer && err != nil {
		// net/http gives the cause of the context's end as the error. It is another request's answer, and says nothing of these lines.
		return nil, fmt.Errorf("%w after another request failed: %s", ctx.Err(), context.Cause(ctx).Error())
	}
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 != 2 {
		defer resp.Body.Close()
		if resp.StatusCode >= http.StatusInternalServerError && !blamesGroups(resp) {
			c.routers.moveOn(router)
		}
		return nil, readError(resp)
	}
	return resp, nil
}

// open retries a request until its answer begins.
func (c *Client) open(ctx context.Context, r request) (*http.Response, error) {
	pause := newBackoff(c.retryFor())
	for tried, to := tour(nil), r.first; ; to = nil {
		if to == nil {
			to = c.routers.pick(&tried)
		}
		if r.asked != nil {
			r.asked(to)
		}
		resp, err := c.send(ctx, to, r)
		if err == nil || !retryable(err) || !pause.wait(ctx) {
			return resp, err
		}
		if tried.add(to); r.retried != nil {
			r.retried(err)
		}
	}
}

// Get returns the body of any endpoint, such as "/metrics". The caller closes it.
func (c *Client) Get(ctx context.Context, path string) (io.ReadCloser, error) {
	resp, err := c.open(ctx, request{method: http.MethodGet, path: path})
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Call sends in as JSON to any endpoint that is harmless to repeat, and decodes
// the answer into out. Either may be nil. An admin's change takes effect at most once, and never after a later one.
func (c *Client) Call(ctx context.Context, method, path string, in, out any) error {
	r := request{method: method, path: path}
	if in != nil {
		body, err := json.Marshal(in)
		if err != nil {
			return err
		}
		r.body, r.contentType = body, "application/json"
	}
	return c.exchange(ctx, r, out)
}

// exchange decodes the answer to a request into out, which may be nil.
func (c *Client) exchange(ctx context.Context, r request, out any) error {
	resp, err := c.openOnce(ctx, r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if out == nil && (resp.StatusCode == http.StatusNoContent || r.method == http.MethodGet && !isPage(resp)) {
		return nil
	}
	if out == nil {
		out = new(struct{})
	}
	err = json.NewDecoder(resp.Body).Decode(out)
	if errors.As(err, new(*json.SyntaxError)) || errors.Is(err, io.EOF) {
		return notARouter(resp.StatusCode)
	} else if err != nil {
		return fmt.Errorf("reading the answer of %s: %w", r.path, err)
	}
	return nil
}
