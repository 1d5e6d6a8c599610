package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// A link carries requests without a network, so that a test can run on a false clock.
type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

// over runs a test whose client reaches the hosts through a link.
func over(t *testing.T, l link, test func(*testing.T, *Client), hosts ...string) {
	synctest.Test(t, func(t *testing.T) {
		for i := range hosts {
			hosts[i] = "http://" + hosts[i]
		}
		c := mustNew(t, Config{URLs: hosts, InOrder: true})
		c.routers.http.Transport = l
		test(t, c)
		time.Sleep(time.Minute) // for checks to end
	})
}

// answerAfter gives an answer after a while, unless the request ends first.
func answerAfter(r *http.Request, wait time.Duration, status int, body string) (*http.Response, error) {
	select {
	case <-time.After(wait):
	case <-r.Context().Done():
		return nil, context.Cause(r.Context())
	}
	w := httptest.NewRecorder()
	w.WriteHeader(status)
	fmt.Fprint(w, body)
	return w.Result(), nil
}

const forGood = 24 * time.Hour

// stream gives a Writer so many lines of 80 bytes, and expects all to be stored.
func stream(t *testing.T, c *Client, lines int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	stored := 0
	w := c.NewWriter(ctx, WriterConfig{OnResult: func(r Result) { stored += r.Accepted }})
	for i := 0; i < lines && w.AddLine(fmt.Appendf(nil, "%079d", i), i) == nil; {
		i++
	}
	assertEqual(t, []any{w.Close(), stored}, []any{nil, lines})
}

func TestAFewHeldPointsLeaveAWritersBufferToTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, size = 300, 500
		s, reported := &standIn{deadPrefix: "dead"}, 0
		c := s.client(t, 0)
		c.routers.http.Transport = link(func(r *http.Request) (*http.Response, error) {
			time.Sleep(20 * time.Millisecond)
			return s.RoundTrip(r)
		})
		w := c.NewWriter(t.Context(), WriterConfig{BatchLines: size, BufferBytes: 500_000, OnResult: func(r Result) { reported += r.Accepted }})
		time.AfterFunc(time.Minute, func() {
			assertEqual(t, s.count(), batches*(size-1))
			s.set(func() { s.deadPrefix = "" })
		})
		for i := range batches * size {
			assertEqual(t, w.AddLine([]byte([]string{"dead", "live"}[min(i%size, 1)]), i), nil)
		}
		time.Sleep(2 * time.Minute)
		assertEqual(t, []any{w.Close(), s.count(), reported}, []any{nil, batches * size, batches * size})
	})
}

func TestHeldPointsKeepTheirReferences(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		held := map[int]int{}
		w := (&standIn{deadPrefix: "dead"}).client(t, 0).NewWriter(t.Context(), WriterConfig{BatchLines: 10, OnResult: func(r Result) {
			for _, refusal := range r.Refused {
				for _, reference := range refusal.Lines {
					held[reference]++
				}
			}
		}})
		want := map[int]int{}
		for i := range 2000 {
			line := "live"
			if i%7 == 0 {
				line, want[-i] = "dead", 1
			}
			assertEqual(t, w.AddLine([]byte(line), -i), nil)
		}
		if w.Close() == nil {
			t.Error("Close hides that points are held")
		}
		assertEqual(t, held, want)
	})
}

func TestACutListOfRefusalsIsAskedForAgain(t *testing.T) {
	var cut atomic.Bool
	over(t, func(r *http.Request) (*http.Response, error) {
		if cut.Swap(true) {
			return answerAfter(r, 0, 204, "")
		}
		resp, err := answerAfter(r, 0, 422, `{"accepted":1,"ref`)
		resp.Body = io.NopCloser(io.MultiReader(resp.Body, iotest.ErrReader(io.ErrUnexpectedEOF)))
		return resp, err
	}, func(t *testing.T, c *Client) { stream(t, c, 10) }, "router")
}

func TestASlowLinkGetsSmallerBodiesUntilItIsFastAgain(t *testing.T) {
	var perSecond, last atomic.Int64
	over(t, func(r *http.Request) (*http.Response, error) {
		last.Store(r.ContentLength)
		return answerAfter(r, time.Duration(r.ContentLength)*time.Second/time.Duration(perSecond.Load()), 204, "")
	}, func(t *testing.T, c *Client) {
		perSecond.Store(8000)
		stream(t, c, 10_000)
		perSecond.Store(10 << 20)
		stream(t, c, 20_000)
		assertEqual(t, last.Load(), int64(80*DefaultBatchLines))
	}, "router")
}

func TestAClosedWriterWaitsWhileItsBodiesShrink(t *testing.T) {
	over(t, func(r *http.Request) (*http.Response, error) {
		return answerAfter(r, time.Duration(r.ContentLength)*time.Second/1000, 204, "")
	}, func(t *testing.T, c *Client) { stream(t, c, DefaultBatchLines) }, "router")
}

func TestWritesGoOnBehindAProxyThatPassesNothingElse(t *testing.T) {
	var failed atomic.Bool
	over(t, func(r *http.Request) (*http.Response, error) {
		if r.URL.Path != "/api/v2/write" || !failed.Swap(true) {
			return nil, io.EOF
		}
		return answerAfter(r, 0, 204, "")
	}, func(t *testing.T, c *Client) { stream(t, c, 10_000) }, "proxy")
}

func TestOneRoutersBadCertificateIsFinalOnlyIfAllHaveOne(t *testing.T) {
	l := func(r *http.Request) (*http.Response, error) {
		switch r.URL.Host {
		case "expired":
			return nil, &tls.CertificateVerificationError{Err: x509.CertificateInvalidError{Reason: x509.Expired}}
		case "foreign", "alien":
			return nil, &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
		}
		return answerAfter(r, 0, 204, "")
	}
	over(t, l, func(t *testing.T, c *Client) { stream(t, c, 10) }, "expired", "foreign", "good")
	over(t, l, func(t *testing.T, c *Client) {
		start := time.Now()
		if _, err := c.WriteLines(t.Context(), []byte("a\n"), Seconds); err == nil || time.Since(start) > time.Second {
			t.Errorf("with no router to trust, got %v after %v", err, time.Since(start))
		}
	}, "foreign", "alien")
}

// export returns how a read ends, and fails unless it does so in time.
func export(t *testing.T, c *Client, within time.Duration, parameters url.Values) error {
	t.Helper()
	start := time.Now()
	err := c.Export(t.Context(), io.Discard, "readings", parameters)
	if took := time.Since(start); took > within {
		t.Errorf("the read took %v, and gave %v", took, err)
	}
	return err
}

func wholeAnswer(r *http.Request, wait time.Duration) (*http.Response, error) {
	return answerAfter(r, wait, 200, r.FormValue("end_mark")+`{"rows":[],"complete":true}`)
}

func TestAReadLeavesAPausedRouter(t *testing.T) {
	var restarted atomic.Bool
	l := func(r *http.Request) (*http.Response, error) {
		if r.URL.Host == "restarting" && !restarted.Swap(true) {
			return nil, io.EOF
		}
		return wholeAnswer(r, map[string]time.Duration{"paused": forGood, "far": 300 * time.Millisecond}[r.URL.Host])
	}
	succeeds := func(t *testing.T, c *Client) { assertEqual(t, export(t, c, 5*time.Second, nil), nil) }
	over(t, l, succeeds, "paused", "far")
	over(t, l, succeeds, "restarting", "paused")
	over(t, l, func(t *testing.T, c *Client) {
		if export(t, c, time.Minute, nil) == nil {
			t.Error("a paused router has answered")
		}
	}, "paused")
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestAnAnswerThatStopsEndsUnlessItsRouterStillWorksOnIt(t *testing.T) {
	l := func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/ready" {
			return answerAfter(r, map[string]time.Duration{"paused": forGood}[r.URL.Host], 200, "")
		}
		resp, err := wholeAnswer(r, 0)
		resp.Body = io.NopCloser(io.MultiReader(strings.NewReader("meter\n"), readerFunc(func([]byte) (int, error) {
			select {
			case <-time.After(5 * time.Minute):
				return 0, io.EOF
			case <-r.Context().Done():
				return 0, context.Cause(r.Context())
			}
		}), resp.Body))
		return resp, err
	}
	breaksOff := func(parameters url.Values) func(*testing.T, *Client) {
		return func(t *testing.T, c *Client) {
			assertEqual(t, errors.Is(export(t, c, 30*time.Second, parameters), ErrIncomplete), true)
		}
	}
	over(t, l, breaksOff(nil), "paused", "busy")
	over(t, l, breaksOff(url.Values{"timeout": {"10s"}}), "busy")
	over(t, l, func(t *testing.T, c *Client) { assertEqual(t, export(t, c, time.Hour, nil), nil) }, "busy", "other")
}

func TestWritesFindTheHealthyRoutersAmongManyThatAreCutOff(t *testing.T) {
	hosts := append(numbered("cut", 12), "good")
	over(t, func(r *http.Request) (*http.Response, error) {
		switch {
		case r.URL.Host == "good":
			return answerAfter(r, 0, 204, "")
		case r.URL.Path == "/ready":
			return answerAfter(r, 0, 503, "")
		}
		return answerAfter(r, 3500*time.Millisecond, 503, `{"refused":[{"reason":"unavailable","retryable":true}]}`)
	}, func(t *testing.T, c *Client) {
		var writers sync.WaitGroup
		for range 20 {
			writers.Go(func() { writeLine(t, c) })
		}
		writers.Wait()
	}, hosts...)
}

func TestARequestLeavesARouterThatIsCutOffOnlyForOneThatIsReady(t *testing.T) {
	for otherSays, want := range map[int]time.Duration{204: 2 * time.Second, 503: 8 * time.Second} {
		var began time.Time
		over(t, func(r *http.Request) (*http.Response, error) {
			switch check := r.URL.Path == "/ready"; {
			case check && r.URL.Host == "other":
				return answerAfter(r, 0, otherSays, "")
			case check && time.Since(began) > 1800*time.Millisecond:
				return answerAfter(r, 0, 503, "")
			case check || r.URL.Host == "other":
				return answerAfter(r, 0, 204, "")
			}
			return answerAfter(r, 8*time.Second, 204, "")
		}, func(t *testing.T, c *Client) {
			began, c.routers.inOrder = time.Now(), true
			if writeLine(t, c); time.Since(began).Round(100*time.Millisecond) != want {
				t.Errorf("beside a router that says %d, a write took %v", otherSays, time.Since(began))
			}
		}, "cut", "other")
	}
}

func TestARequestThatLeavesACutOffRouterGoesToOneThatWasFoundReady(t *testing.T) {
	over(t, func(r *http.Request) (*http.Response, error) {
		switch {
		case r.URL.Host == "sound":
			return answerAfter(r, 0, 204, "")
		case r.URL.Path == "/ready":
			return answerAfter(r, 50*time.Millisecond, 503, "")
		}
		return answerAfter(r, 8*time.Second, 204, "")
	}, func(t *testing.T, c *Client) {
		began := time.Now()
		c.routers.inOrder = true
		if writeLine(t, c); time.Since(began) > time.Second {
			t.Errorf("a write took %v", time.Since(began))
		}
	}, "cut1", "cut2", "cut3", "sound")
}

func TestAClientReturnsToARouterThatNoCheckCanReach(t *testing.T) {
	var restarted atomic.Bool
	over(t, func(r *http.Request) (*http.Response, error) {
		switch {
		case r.URL.Path != "/api/v2/write":
			return answerAfter(r, 0, http.StatusForbidden, "")
		case r.URL.Host == "first" && !restarted.Load():
			return nil, io.EOF
		case r.URL.Host == "second" && restarted.Load():
			return answerAfter(r, 0, http.StatusBadGateway, "")
		}
		return answerAfter(r, 0, http.StatusNoContent, "")
	}, func(t *testing.T, c *Client) {
		stream(t, c, 10)
		restarted.Store(true)
		stream(t, c, 10)
	}, "first", "second")
}
