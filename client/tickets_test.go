package client

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnImportOfLabelsWhoseAnswerWasLostIsNotMadeAgain(t *testing.T) {
	for first, wanted := range map[int]bool{http.StatusServiceUnavailable: false, http.StatusPreconditionFailed: true} {
		var attempts atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			if r.Method == http.MethodPost {
				w.WriteHeader([]int{first, http.StatusPreconditionFailed, http.StatusOK}[attempts.Add(1)-1])
			}
			_, _ = io.WriteString(w, `{"ticket":"t","code":"x","message":"x"}`)
		}))
		defer server.Close()
		c, err := New(Config{URLs: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		if err := c.Call(t.Context(), http.MethodPost, "/v1/labels", nil, nil); (err == nil) != wanted || (attempts.Load() == 3) != wanted {
			t.Errorf("after a %d, %d attempts gave %v", first, attempts.Load(), err)
		}
	}
}

func TestATicketIsRenewedAtTheRouterThatFoundItStale(t *testing.T) {
	router := func(knows string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost && r.Header.Get("Wattshed-Ticket") < knows {
				w.WriteHeader(http.StatusPreconditionFailed)
			}
			_, _ = io.WriteString(w, `{"ticket":"`+knows+`"}`)
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	c := mustNew(t, Config{URLs: []string{router("1"), router("2")}})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for range 2 {
		// The other call moves the turn on, so that either router gives the first ticket once.
		if err := cmp.Or(c.Call(ctx, "POST", "/v1/export", nil, nil), c.Call(ctx, "GET", "/v1/status", nil, nil)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestARenewedTicketIsNotTakenToARouterThatWouldLetItAge(t *testing.T) {
	var aged atomic.Bool
	cutOff := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		aged.Store(true)
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer cutOff.Close()
	sound := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stale := aged.Swap(false); stale && r.Method == http.MethodPost {
			w.WriteHeader(http.StatusPreconditionFailed)
		}
		_, _ = io.WriteString(w, `{"ticket":"1"}`)
	}))
	defer sound.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if err := mustNew(t, Config{URLs: []string{cutOff.URL, sound.URL}}).Call(ctx, "POST", "/v1/edits", nil, nil); err != nil {
		t.Fatal(err)
	}
}

func TestARefusalSaysThatAnEarlierAttemptMayTakeEffect(t *testing.T) {
	for first, open := range map[string]bool{`{"code":"x","undecided":true}`: true, `a proxy's timeout`: true, `{"code":"x"}`: false} {
		var attempts atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Method == http.MethodGet:
				_, _ = io.WriteString(w, `{"ticket":"t"}`)
			case attempts.Add(1) == 1:
				http.Error(w, first, http.StatusServiceUnavailable)
			default:
				http.Error(w, `{"code":"conflict","message":"nothing was done"}`, http.StatusConflict)
			}
		}))
		defer server.Close()
		c, err := New(Config{URLs: []string{server.URL}})
		if err != nil {
			t.Fatal(err)
		}
		err = c.Call(t.Context(), http.MethodPost, "/v1/edits", struct{}{}, nil)
		if !hasStatus(err, http.StatusConflict) || strings.Contains(err.Error(), "may still take effect") != open {
			t.Errorf("after %s, the error is %v", first, err)
		}
	}
}
