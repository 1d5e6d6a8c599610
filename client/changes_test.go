package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// followScript follows a router that gives the answers in turn, and then a 410. It returns what both sides saw.
func followScript(t *testing.T, storeErr error, answers ...string) (asked, seen []string, err error) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/changes" {
			return
		}
		if asked = append(asked, r.FormValue("from")+" "+r.FormValue("cluster")+" "+r.FormValue("span")); len(asked) > len(answers) {
			http.Error(w, `{"code":"gone"}`, http.StatusGone)
			return
		}
		fmt.Fprint(w, answers[len(asked)-1])
	}))
	c, _ := New(Config{URLs: []string{server.URL}})
	note := func(format string, args ...any) { seen = append(seen, fmt.Sprintf(format, args...)) }
	err = c.Follow(t.Context(), Cursor{From: time.Unix(0, 1)}, Feed{
		Every: time.Millisecond,
		Store: func(r *Row) error {
			note("%s %d %d %v", r.Meter, r.Time.UnixNano(), r.Posted.UnixNano(), r.Fields)
			return storeErr
		},
		Doubt:    func(d Doubt) error { note("%s %s", d.Kind, d.Start); return nil },
		Commit:   func(c Cursor) error { note("commit %d %s", c.From.UnixNano(), c.Cluster); return nil },
		Rollback: func(error) error { note("rollback"); return nil },
	})
	server.Close()
	return asked, seen, err
}

const changedRow = `{"rows":[{"meter":"a","time":5,"posted":8,"edit":7,"posted.value":2}]`

func TestFollowCommitsOnlyCompleteAnswers(t *testing.T) {
	t.Parallel()
	const row = "a 5 8 [{posted 1 2 2 2}]"
	asked, seen, err := followScript(t, nil,
		changedRow,
		changedRow+`,"to":9,"lost":[{"from":1,"until":2}],"complete":false}`,
		changedRow+`,"reread":[],"cluster":"c","from":1,"to":900000000000,"complete":true}`,
		`{"rows":[],"reread":[],"cluster":"c","from":900000000000,"to":900000000000,"complete":true}`,
	)
	assertEqual(t, asked, []string{"1  1h0m0s", "1  30m0s", "1  15m0s", "900000000000 c 30m0s", "900000000000 c 30m0s"})
	assertEqual(t, seen, []string{row, "rollback", row, "rollback", row, "commit 900000000000 c", "rollback"})
	if refusal, _ := errors.AsType[*Error](err); refusal == nil || refusal.Status != http.StatusGone {
		t.Errorf("got %v", err)
	}
}

func TestFollowTellsOfADoubtAndGoesOn(t *testing.T) {
	t.Parallel()
	_, seen, _ := followScript(t, nil, changedRow+`,"cluster":"c","from":1,"to":9,"doubts":[{"kind":"unverified","start":"a","from":1,"to":6}],"complete":true}`)
	assertEqual(t, seen[1:], []string{"unverified a", "commit 9 c", "rollback"})
}

func TestFollowStopsWhereItWouldSkipSomething(t *testing.T) {
	full := errors.New("the consumer's disk is full")
	for want, c := range map[error]struct {
		storeErr error
		reread   string
	}{full: {storeErr: full}, errNoForget: {reread: `{"start":"b"}`}} {
		_, seen, err := followScript(t, c.storeErr, changedRow+`,"reread":[`+c.reread+`],"cluster":"c","from":1,"to":9,"complete":true}`)
		if !errors.Is(err, want) || len(seen) != 2 || seen[1] != "rollback" {
			t.Errorf("got %v after %q, want %v", err, seen, want)
		}
	}
}
