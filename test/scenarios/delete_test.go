package scenarios_test

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// forget takes the points of a meter in [from, to) out of those that must be read.
func (r *rig) forget(meter string, from, to time.Time) {
	maps.DeleteFunc(r.acked, func(k key, _ bool) bool {
		return k.meter == meter && from.UnixNano() <= k.time && k.time < to.UnixNano()
	})
}

// statusOfWrite returns the status that a plain write of some points gets.
func (r *rig) statusOfWrite(keys ...key) int {
	response, err := http.Post(r.RouterURLs()[0]+"/write", "text/plain", bytes.NewReader(lines(keys)))
	r.must(err)
	r.must(response.Body.Close())
	return response.StatusCode
}

func TestADeleteMayCutAHotBucketButNotAColdOne(t *testing.T) {
	r := start(t, local.Config{Stores: 3})
	noon := time.Now().Add(-time.Hour).Truncate(5 * time.Minute)
	at := func(minutes time.Duration) time.Time { return noon.Add(minutes * time.Minute) }
	for minutes := range time.Duration(5) {
		r.write([]key{{"a", at(minutes).UnixNano()}})
	}
	args := []string{"delete", "--meter", "a", "--from", at(1).Format(time.RFC3339), "--to", at(2).Format(time.RFC3339)}
	if out, err := exec.Command(localtest.Binary(t), append(args, "--url", r.RouterURLs()[0])...).CombinedOutput(); err == nil {
		t.Fatalf("the command did not ask: %s", out)
	}
	r.checkReadings()
	if out := r.command(append(args, "--meter", "typo", "--yes")...); strings.Count(out, "Note:") != 1 || !strings.Contains(out, `"typo" has no readings`) {
		t.Errorf("the command said\n%s", out)
	}
	if r.forget("a", at(1), at(2)); len(r.acked) != 4 {
		t.Fatalf("%d points should remain", len(r.acked))
	}
	r.checkReadings()

	_, err := r.api.Delete(t.Context(), client.Deletion{Meters: []string{"a"}, From: at(1).AddDate(0, -1, 0), To: at(2).AddDate(0, -1, 0)})
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Status != http.StatusBadRequest {
		t.Errorf("cutting a cold bucket got %v", err)
	}
	err = r.api.Call(t.Context(), http.MethodPost, "/v1/edits", map[string]any{"kind": "delete", "meters": []string{"a"}, "to": ""}, nil)
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Status != http.StatusBadRequest {
		t.Errorf("an empty bound got %v", err)
	}
	if listing := r.command("edits"); strings.Count(listing, "\n") != 2 || localtest.Contains(listing, "delete", "purging", `"a"`) != nil {
		t.Errorf("the edits are\n%s", listing)
	}
}

func TestAResendAfterARestartDoesNotUndoADelete(t *testing.T) {
	r := start(t, local.Config{Stores: 3})
	now := time.Now().UnixNano()
	erased := []key{{"a", now - 2}, {"a", now - 1}, {"a", now}}
	r.write(erased)
	r.command("delete", "--meter", "a", "--yes")
	clear(r.acked)
	r.Close()
	r.resume()
	var status int
	localtest.Eventually(t, func() error {
		if status = r.statusOfWrite(erased...); status == http.StatusServiceUnavailable {
			return errors.New("the cluster is starting")
		}
		return nil
	})
	edits, err := r.api.Edits(t.Context())
	if r.must(err); status != http.StatusUnprocessableEntity {
		t.Errorf("the resend got %d", status)
	}
	time.Sleep(time.Until(edits[0].To))
	r.write([]key{{"a", edits[0].To.UnixNano()}})
	r.checkReadings()
}

func TestAConsumerOfTheFeedFollowsADelete(t *testing.T) {
	r := start(t, local.Config{Stores: 3}, "--lead=500ms", "--late-window=2s")
	began := time.Now()
	keys := slices.Concat(spread(began), spread(began.Add(-time.Hour)), spread(began.Add(-2*time.Hour)))
	r.write(keys)
	held, cursor, errCaughtUp := map[key]bool{}, client.Cursor{From: began.Add(-time.Minute)}, errors.New("caught up")
	follow := func() {
		t.Helper()
		until := time.Now()
		err := r.api.Follow(t.Context(), cursor, client.Feed{
			Every: 100 * time.Millisecond,
			Store: func(row *client.Row) error {
				held[key{row.Meter, row.Time.UnixNano()}] = true
				return nil
			},
			Forget: func(changed client.Range) error {
				maps.DeleteFunc(held, func(k key, _ bool) bool {
					return changed.Contains(&client.Row{Meter: k.meter, Time: time.Unix(0, k.time)})
				})
				return nil
			},
			Commit: func(next client.Cursor) error {
				if cursor = next; next.From.After(until) {
					return errCaughtUp
				}
				return nil
			},
		})
		if !errors.Is(err, errCaughtUp) || !maps.Equal(held, r.acked) {
			t.Fatalf("the consumer has %d points, want %d: %v", len(held), len(r.acked), err)
		}
	}
	follow()
	r.split(keys[0].meter + "0")
	_, err := r.api.Delete(t.Context(), client.Deletion{Meters: []string{keys[0].meter, keys[1].meter}, From: began.Add(-time.Hour)})
	r.must(err)
	for _, k := range keys[:2] {
		r.forget(k.meter, began.Add(-time.Hour), time.Now())
	}
	r.checkReadings()
	follow()
}
