package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// standIn is a router behind a proxy, reached without a network so that a test can run on a false clock.
type standIn struct {
	mu sync.Mutex
	// away fails every request, and deadPrefix the lines that start with it, after a router's 4 s.
	away       bool
	deadPrefix string
	maxBody    int
	stored     []string
	requests   int
}

func (s *standIn) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *standIn) count() (n int) {
	s.set(func() { n = len(s.stored) })
	return n
}

func (s *standIn) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := context.Cause(r.Context()); err != nil {
		return nil, err
	}
	body, _ := io.ReadAll(r.Body)
	w, accepted, dead := httptest.NewRecorder(), 0, []int{}
	s.mu.Lock()
	s.requests++
	switch {
	case s.away:
		w.WriteHeader(http.StatusBadGateway)
	case s.maxBody > 0 && len(body) > s.maxBody:
		w.WriteHeader(http.StatusRequestEntityTooLarge)
	default:
		for i, line := range strings.Fields(string(body)) {
			if s.deadPrefix != "" && strings.HasPrefix(line, s.deadPrefix) {
				dead = append(dead, i+1)
			} else {
				s.stored, accepted = append(s.stored, line), accepted+1
			}
		}
		if len(dead) == 0 {
			w.WriteHeader(http.StatusNoContent)
		}
	}
	s.mu.Unlock()
	if len(dead) > 0 {
		time.Sleep(4 * time.Second)
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(map[string]any{"accepted": accepted, "refused": []Refusal{{Reason: Unavailable, Retryable: true, Lines: dead}}})
	}
	return w.Result(), nil
}

func (s *standIn) client(t *testing.T, retryFor time.Duration) *Client {
	c := mustNew(t, Config{URLs: []string{"http://router"}, RetryFor: retryFor})
	c.routers.http.Transport = s
	return c
}

func numbered(prefix string, n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprint(prefix, i))
	}
	return lines
}

func TestAWriterOutlastsARouterThatIsAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lines := &standIn{away: true}, numbered("m", 3000)
		var told []Backlog
		w := s.client(t, 0).NewWriter(t.Context(), WriterConfig{BufferBytes: 10_000, OnBacklog: func(b Backlog) { told = append(told, b) }})
		start := time.Now()
		time.AfterFunc(10*time.Minute, func() { s.set(func() { s.away = false }) })
		for i, line := range lines {
			assertEqual(t, w.AddLine([]byte(line), i), nil)
			if i == 1000 && time.Since(start) < 10*time.Minute {
				t.Error("the Writer took more than its buffer holds")
			}
			time.Sleep(10 * time.Millisecond)
		}
		assertEqual(t, w.Close(), nil)
		assertEqual(t, s.stored, lines)
		if n := len(told); n < 3 || told[0].Points == 0 || told[0].Cause == nil || !told[n-2].Full || told[n-1].Points != 0 {
			t.Errorf("it told of %+v", told)
		}
	})
}

func TestAWriterThatStopsAccountsForEveryPointAndTakesNoMore(t *testing.T) {
	for name, c := range map[string]struct {
		retryFor, cancelAfter time.Duration
		lines                 int
	}{
		"retries run out":   {5 * time.Second, time.Hour, 10_000},
		"the context ends":  {0, 5 * time.Second, 10_000},
		"closed while away": {0, time.Hour, 500},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), c.cancelAfter)
			defer cancel()
			reported, taken, start := 0, 0, time.Now()
			w := (&standIn{away: true}).client(t, c.retryFor).NewWriter(ctx, WriterConfig{OnResult: func(r Result) {
				for _, refusal := range r.Refused {
					reported += len(refusal.Lines)
				}
			}})
			for ; taken < c.lines && w.AddLine([]byte("m"), taken) == nil; taken++ {
				time.Sleep(10 * time.Millisecond)
			}
			if err := w.Close(); err == nil || reported != taken || taken > 700 || time.Since(start) > time.Minute || w.AddLine([]byte("m"), 0) == nil {
				t.Errorf("%s: took %d and reported %d, and closed after %v with %v", name, taken, reported, time.Since(start), err)
			}
		})
	}
}

func TestAWriterKeepsUpForHealthyPartitionsWhileItHoldsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds, perSecond = 60, 10_000
		s := &standIn{deadPrefix: "dead"}
		w := s.client(t, 0).NewWriter(t.Context(), WriterConfig{})
		for range seconds {
			for i := range perSecond / 2 {
				assertEqual(t, errors.Join(w.AddLine([]byte("dead"), i), w.AddLine([]byte("live"), i)), nil)
			}
			time.Sleep(time.Second)
		}
		s.set(func() {
			if len(s.stored) != seconds*perSecond/2 || s.requests > 20*seconds {
				t.Errorf("%d healthy points were stored, in %d requests", len(s.stored), s.requests)
			}
			s.deadPrefix = ""
		})
		assertEqual(t, w.Close(), nil)
		assertEqual(t, s.count(), seconds*perSecond)
	})
}

func TestABodyThatIsTooLargeIsSentInParts(t *testing.T) {
	s, lines := &standIn{maxBody: 500}, numbered("m", 1000)
	c, body := s.client(t, 0), strings.Join(slices.Insert(slices.Clone(lines), 700, strings.Repeat("x", 600)), "\n")
	result, err := c.WriteLines(t.Context(), []byte(body), Seconds)
	if err != nil || result.Accepted != len(lines) || len(result.Refused) != 1 || result.Refused[0].Retryable {
		t.Fatalf("got %+v, %v", result, err)
	}
	assertEqual(t, result.Refused[0].Lines, []int{701})
	assertEqual(t, s.stored, lines)
}

func TestRefusalsThatNoOneHearsAreAnErrorOfClose(t *testing.T) {
	s := newScript(t, answer{422, `{"refused":[{"reason":"too_old","lines":[1]}]}`})
	w := mustNew(t, Config{URLs: []string{s.url}}).NewWriter(t.Context(), WriterConfig{})
	assertEqual(t, w.AddLine([]byte("a"), 1), nil)
	if err := w.Close(); !strings.Contains(fmt.Sprint(err), "too_old") {
		t.Errorf("Close gave %v", err)
	}
}

func TestNoRequestTakesAnotherOnesAnswerForItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := (&standIn{deadPrefix: "dead"}).client(t, time.Second)
		_, answer := c.WriteLines(t.Context(), []byte("m0\ndead1\n"), Nanoseconds)
		// A Writer that stops ends its other requests so, and an errgroup does too.
		ctx, cancel := context.WithCancelCause(t.Context())
		cancel(answer)
		result, err := c.WriteLines(ctx, []byte("m2\nm3\nm4\n"), Nanoseconds)
		if !errors.Is(err, context.Canceled) || result.Accepted != 0 || len(result.Refused) != 1 || len(result.Refused[0].Lines) != 3 {
			t.Errorf("lines that were never sent ended as %+v, with %v", result, err)
		}
	})
}
