package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func serve(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return mustNew(t, Config{URLs: []string{server.URL}})
}

func TestOnlyARedirectThatRepeatsTheRequestIsFollowed(t *testing.T) {
	for status, followed := range map[int]bool{301: false, 302: false, 303: false, 307: true, 308: true} {
		changed := false
		c := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/moved" {
				http.Redirect(w, r, "/moved", status)
				return
			}
			changed = r.Method == http.MethodPost
			fmt.Fprint(w, `{"version":2}`)
		})
		_, err := c.Change(t.Context(), "", Change{Split: 1})
		if changed != followed || (err == nil) != followed || err != nil && !strings.Contains(err.Error(), "/moved") {
			t.Errorf("after a %d, changed is %v and the error %v", status, changed, err)
		}
	}
}

func TestAProxysOwnPageIsNoSuccess(t *testing.T) {
	for _, page := range []string{"", "OK", "<html>Back soon</html>"} {
		c := serve(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) })
		_, changeErr := c.Change(t.Context(), "", Change{Split: 1})
		exportErr := c.Export(t.Context(), io.Discard, "readings", url.Values{"format": {"csv"}})
		if retireErr := c.Retire(t.Context(), "s1"); changeErr == nil || exportErr == nil || retireErr == nil {
			t.Errorf("%q gave %v, %v and %v", page, changeErr, exportErr, retireErr)
		}
	}
}

func TestAnExportIsWholeOnlyIfItsEndSaysSo(t *testing.T) {
	const table = "meter\n007\n"
	for ending, whole := range map[string]bool{
		"": false, "MARK": false, `MARK{"rows":[],"error":"no leader"}`: false, `MARK{"rows":[],"from":5,"next":"007","complete":true}`: true,
	} {
		c := serve(t, func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, table+strings.Replace(ending, "MARK", r.FormValue("end_mark"), 1))
		})
		var out strings.Builder
		extent, err := c.ExportWithExtent(t.Context(), &out, "meters", url.Values{"format": {"csv"}, "precision": {"s"}})
		if out.String() != table || errors.Is(err, ErrIncomplete) == whole || whole && extent != (Extent{From: time.Unix(5, 0), Next: "007"}) {
			t.Errorf("%q gave %q, %+v and %v", ending, &out, extent, err)
		}
	}
	var out strings.Builder
	if _, err := copyUpTo(&out, iotest.OneByteReader(strings.NewReader("MA,MAMARK!")), []byte("MARK")); err != nil || out.String() != "MA,MA" {
		t.Errorf("a mark that came in pieces gave %q and %v", &out, err)
	}
}

func TestAKnownLossComesAfterTheRowsThatRemain(t *testing.T) {
	all, rows := readAll(`{"rows":[` + rawRow + `],"complete":false,"error":"lost","lost":[{"start":"a","end":"","from":5,"until":9}]}`)
	loss, ok := errors.AsType[*LossError](rows.Err())
	if len(all) != 1 || !ok || !errors.Is(loss, ErrIncomplete) {
		t.Fatalf("got %d rows and %v", len(all), rows.Err())
	}
	assertEqual(t, loss.Spans, []LostSpan{{"a", "", time.Unix(0, 5), time.Unix(0, 9), false, false}})
}
