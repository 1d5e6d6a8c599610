package client

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

// followOnce returns what a consumer sees up to its first commit, from a router that gives the answers of a function.
func followOnce(t *testing.T, answer func(*http.Request) (body string, wait time.Duration)) (seen []string) {
	over(t, func(r *http.Request) (*http.Response, error) {
		if r.URL.Path == "/ready" {
			return answerAfter(r, 0, http.StatusOK, "")
		}
		body, wait := answer(r)
		return answerAfter(r, wait, http.StatusOK, body)
	}, func(t *testing.T, c *Client) {
		note := func(event string) error {
			if seen = append(seen, event); event == "commit" || len(seen) == 12 {
				return errors.New("enough")
			}
			return nil
		}
		_ = c.Follow(t.Context(), Cursor{From: time.Unix(0, 1)}, Feed{
			Store:    func(r *Row) error { return note(fmt.Sprint(r.Meter, r.Time.UnixNano())) },
			Forget:   func(Range) error { return note("forget") },
			Commit:   func(Cursor) error { return note("commit") },
			Rollback: func(error) error { return note("rollback") },
		})
	}, "router")
	return seen
}

// spellRows begins an answer. Each row is a letter for its meter and a digit for its time.
func spellRows(rows ...string) string {
	var spelt []string
	for _, row := range rows {
		spelt = append(spelt, fmt.Sprintf(`{"meter":%q,"time":%s,"edit":2}`, row[:1], row[1:]))
	}
	return `{"rows":[` + strings.Join(spelt, ",") + "]"
}

const wholeEnding = `,"from":1,"to":9,"complete":true}`

func TestFollowTakesUpARangeWhereItsReadBrokeOff(t *testing.T) {
	seen := followOnce(t, func(r *http.Request) (string, time.Duration) {
		switch {
		case r.URL.Path == "/v1/changes":
			return spellRows() + `,"reread":[{"start":"a","end":"d","from":0,"to":5}]` + wholeEnding, 0
		case r.FormValue("start_meter") == "b" && r.FormValue("end_meter") == "d":
			return spellRows("b1", "b2", "c1") + wholeEnding, 0
		}
		return spellRows("a1", "a2", "b1"), 0
	})
	assertEqual(t, seen, []string{"forget", "a1", "a2", "b1", "b2", "c1", "commit"})
}

func TestFollowGivesMoreTimeToABatchThatNoSpanMakesSmaller(t *testing.T) {
	const needed = 30 * time.Minute
	seen := followOnce(t, func(r *http.Request) (string, time.Duration) {
		if timeout, _ := time.ParseDuration(r.FormValue("timeout")); timeout < needed {
			return spellRows("a1"), timeout
		}
		return spellRows("a1") + wholeEnding, needed
	})
	assertEqual(t, seen, []string{"a1", "rollback", "a1", "rollback", "a1", "commit"})
}

func TestFollowKeepsTheRowsThatCameAfterADeleteAndReadsNothing(t *testing.T) {
	seen := followOnce(t, func(r *http.Request) (string, time.Duration) {
		assertEqual(t, r.URL.Path, "/v1/changes")
		return spellRows("a1", "a6") + `,"reread":[{"start":"a","end":"a\u0000","from":0,"to":5,"erased":true}]` + wholeEnding, 0
	})
	assertEqual(t, seen, []string{"a1", "a6", "forget", "a1", "commit"})
}
