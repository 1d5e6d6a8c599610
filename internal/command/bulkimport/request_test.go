package bulkimport

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/strip"
)

const dayMeters, dayPoints = 20, 5760

// sendDay sends a day of some meters to a cluster that gives the requests of points to take, which returns their status. The meter "7"
// is deleted just before the edit begins.
func sendDay(t *testing.T, sender *Sender, take func(body []byte) int) (*Result, error) {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		points := 0
		if path.Base(r.URL.Path) == "points" {
			w.WriteHeader(take(body))
			_ = strip.Each(body, func(s *strip.Strip) error {
				points += s.Points()
				return nil
			})
		}
		fmt.Fprintf(w, `{"edit":2,"edits":[],"done":true,"accepted":%d,"refused":[]}`, points)
	}))
	defer server.Close()
	sender.API, _ = client.New(client.Config{URLs: []string{server.URL}})
	sender.Settings, sender.Parallel = new(cluster.DefaultSettings()), DefaultParallel
	spool, err := NewSpool(sender.Settings, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer spool.Close()
	rng := rand.New(rand.NewPCG(1, 1))
	for row := range dayMeters * dayPoints {
		stamp := time.Date(2026, 1, 1, 0, 2, 15*(row%dayPoints), 0, time.UTC).UnixNano()
		spool.Add(fmt.Append(nil, row/dayPoints), stamp, 1, []point.Value{point.FromFloat(rng.Float64())}, row)
	}
	if err := spool.Finish(t.Context()); err != nil {
		t.Fatal(err)
	}
	return sender.Send(t.Context(), spool)
}

func TestNoRequestEndsWithinAMetersBucket(t *testing.T) {
	var last strip.Strip
	requests, bucket := 0, int64(cluster.DefaultSettings().ColdBucket)
	result, err := sendDay(t, &Sender{BatchPoints: 50_000}, func(body []byte) int {
		var first strip.Strip
		if _, _ = first.Cut(body); string(first.Meter) == string(last.Meter) && first.First/bucket == last.Last/bucket {
			t.Errorf("two requests have points of meter %s in one bucket", first.Meter)
		}
		for requests++; len(body) > 0; {
			body, _ = last.Cut(body)
		}
		return http.StatusOK
	})
	if err != nil || result.Accepted != dayMeters*dayPoints || requests < dayMeters {
		t.Errorf("%d requests gave %+v and %v", requests, result, err)
	}
}

func TestRequestsShrinkToWhatAProxyTakes(t *testing.T) {
	for limit, passes := range map[int]bool{100_000: true, 10_000: true, 1000: false} {
		result, err := sendDay(t, &Sender{BatchPoints: DefaultBatchPoints}, func(body []byte) int {
			if len(body) > limit {
				return http.StatusRequestEntityTooLarge
			}
			return http.StatusOK
		})
		if passes && (err != nil || result.Accepted != dayMeters*dayPoints) || !passes && !strings.Contains(fmt.Sprint(err), "proxy's limit") {
			t.Errorf("a limit of %d bytes gave %+v and %v", limit, result, err)
		}
	}
}

func TestARequestTakesSecondsOnALinkOfAnySpeed(t *testing.T) {
	for _, perSecond := range []int{4000, 100_000, 1e9} {
		var size bodySize
		for request := range 8 {
			full, _ := size.limits()
			took := time.Duration(full) * time.Second / time.Duration(perSecond)
			if size.note(full, took); took > 2*bodyTime || request > 3 && took < bodyTime/2 && full < mostBodyBytes {
				t.Errorf("at %d bytes a second, request %d has %d", perSecond, request, full)
			}
		}
	}
}
