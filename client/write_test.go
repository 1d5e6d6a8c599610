package client

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

type answer struct {
	status int
	body   string
}

// script is a server that gives its answers in turn, repeats the last, and records what it was sent.
type script struct {
	url    string
	mu     sync.Mutex
	bodies []string
}

func newScript(t *testing.T, answers ...answer) *script {
	s := &script{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var in io.Reader = r.Body
		switch r.Header.Get("Content-Encoding") {
		case "gzip":
			in, _ = gzip.NewReader(in)
		case "zstd":
			in, _ = zstd.NewReader(in, zstd.WithDecoderConcurrency(1))
		}
		body, _ := io.ReadAll(in)
		s.mu.Lock()
		defer s.mu.Unlock()
		next := answers[min(len(s.bodies), len(answers)-1)]
		s.bodies = append(s.bodies, string(body))
		w.WriteHeader(next.status)
		fmt.Fprint(w, next.body)
	}))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func mustNew(t *testing.T, config Config) *Client {
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func assertEqual(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func TestRetriesOnlyPendingLinesAndKeepsTheirNumbers(t *testing.T) {
	s := newScript(t,
		answer{503, `{"accepted":1,"refused":[{"reason":"invalid","lines":[1]},{"reason":"scheme_unsure","retryable":true,"lines":[6,4,5]}]}`},
		answer{503, `{"accepted":1,"refused":[{"reason":"overloaded","retryable":true,"lines":[2,3]}]}`},
		answer{422, `{"accepted":1,"refused":[{"reason":"conflict","lines":[2],"detail":"line 2: differs"}]}`})
	result, err := mustNew(t, Config{URLs: []string{s.url}, Gzip: true}).WriteLines(t.Context(), []byte("a\n# note\nb\nc\nd\ne"), Seconds)
	assertEqual(t, err, nil)
	assertEqual(t, s.bodies, []string{"a\n# note\nb\nc\nd\ne", "c\nd\ne", "d\ne"})
	assertEqual(t, result, Result{
		Accepted: 3,
		Refused:  []Refusal{{Reason: Invalid, Lines: []int{1}}, {Reason: Conflict, Lines: []int{6}, Detail: "line 6: differs"}},
		Retried:  map[Reason]int{SchemeUnsure: 3, Overloaded: 2},
	})
}

func TestZstdShrinksAWriteThatArrivesWhole(t *testing.T) {
	s, lines := newScript(t, answer{status: 204}), strings.Repeat("reading,meter=a load=1 1\n", 100)
	c := mustNew(t, Config{URLs: []string{s.url}, Zstd: true})
	result, err := c.WriteLines(t.Context(), []byte(lines), Seconds)
	assertEqual(t, []any{result.Accepted, err, s.bodies}, []any{100, nil, []string{lines}})
	if sent, _ := c.compress([]byte(lines)); len(sent) > len(lines)/5 {
		t.Errorf("%d bytes are sent for %d", len(sent), len(lines))
	}
	if _, err := New(Config{URLs: []string{s.url}, Zstd: true, Gzip: true}); err == nil {
		t.Error("two compressions were taken")
	}
}

func TestAnUnexplainedAnswerAcknowledgesNothing(t *testing.T) {
	for _, a := range []answer{
		{200, "<html>"}, {503, "upstream down"}, {503, `{}`}, {422, `{}`}, {401, `{"message":"no token"}`},
		{422, `{"accepted":1,"refused":[{"reason":"invalid","lines":[9]}]}`},
		{503, `{"refused":[{"reason":"overloaded","retryable":true}]}`},
	} {
		c := mustNew(t, Config{URLs: []string{newScript(t, a).url}, RetryFor: 30 * time.Millisecond})
		result, err := c.WriteLines(t.Context(), []byte("a\n\nb\n"), Seconds)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Status != a.status || result.Accepted != 0 {
			t.Fatalf("%v gave %+v, %v", a, result, err)
		}
		assertEqual(t, result.Refused[0].Lines, []int{1, 3})
	}
}

func TestWritesGoOnWithoutADeadRouter(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	c := mustNew(t, Config{URLs: []string{dead.URL, newScript(t, answer{status: 204}).url}})
	retried := 0
	for range 6 {
		result, err := c.WriteLines(t.Context(), []byte("a\n"), Seconds)
		assertEqual(t, []any{result.Accepted, err}, []any{1, nil})
		retried += result.Retried[Unavailable]
	}
	assertEqual(t, retried, 1)
}

func TestWriteEscapesIdsAndRefusesWhatItCannotSpell(t *testing.T) {
	s := newScript(t, answer{status: 204})
	at, values := time.Unix(1, 5), []Value{{"load", 1.25}, {"voltage", math.Copysign(0, -1)}}
	result, err := mustNew(t, Config{URLs: []string{s.url}}).Write(t.Context(), []Point{
		{"a\nreading,meter=b", at, values}, {"a b,c=d", at, values}, {"a", time.Time{}, values}, {"a", at, nil},
	})
	assertEqual(t, err, nil)
	assertEqual(t, strings.TrimSpace(s.bodies[0]), `_,meter=a\ b\,c\=d load=1.25,voltage=-0 1000000005`)
	assertEqual(t, []int{result.Accepted, len(result.Refused), result.Refused[1].Lines[0]}, []int{1, 3, 3})
}

func TestWriterReportsRefusalsByReference(t *testing.T) {
	s := newScript(t, answer{status: 204}, answer{422, `{"refused":[{"reason":"too_old","lines":[1]}]}`})
	var results []Result
	w := mustNew(t, Config{URLs: []string{s.url}}).NewWriter(t.Context(), WriterConfig{
		BatchLines: 2, FlushEvery: time.Hour, OnResult: func(r Result) { results = append(results, r) },
	})
	for i, line := range []string{"a", "b\n", "c"} {
		assertEqual(t, w.AddLine([]byte(line), 100+i), nil)
	}
	assertEqual(t, w.Close(), nil)
	assertEqual(t, s.bodies, []string{"a\nb\n", "c\n"})
	assertEqual(t, results, []Result{{Accepted: 2}, {Refused: []Refusal{{Reason: TooOld, Lines: []int{102}}}}})
}

func TestWriterSendsAnUnfilledBatch(t *testing.T) {
	results := make(chan Result, 1)
	w := mustNew(t, Config{URLs: []string{newScript(t, answer{status: 204}).url}}).NewWriter(t.Context(),
		WriterConfig{FlushEvery: time.Millisecond, OnResult: func(r Result) { results <- r }})
	assertEqual(t, w.Add(Point{"a", time.Unix(1, 0), []Value{{"load", 1}}}, 1), nil)
	assertEqual(t, <-results, Result{Accepted: 1})
	assertEqual(t, w.Close(), nil)
}

func TestAfterARefusalALargeBodyWaitsForARoutersConsent(t *testing.T) {
	full := answer{503, `{"refused":[{"reason":"overloaded","retryable":true}]}`}
	s := newScript(t, full, full, full, answer{status: 204})
	c, large := mustNew(t, Config{URLs: []string{s.url}}), strings.Repeat("point\n", largeBody)
	for _, body := range []string{large, "small", large} {
		if result, err := c.WriteLines(t.Context(), []byte(body), Seconds); err != nil || result.Accepted != countPoints([]byte(body)) {
			t.Fatalf("accepted %d points: %v", result.Accepted, err)
		}
	}
	var sizes []int
	for _, body := range s.bodies {
		sizes = append(sizes, len(body))
	}
	assertEqual(t, sizes, []int{len(large), 0, 0, 0, len(large), len("small"), 0, len(large)})
}
