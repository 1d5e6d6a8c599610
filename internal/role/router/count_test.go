package router

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
)

func TestEveryLineOfAnExtremeRequestIsStored(t *testing.T) {
	// Each shape is sent amid a point for every group, and returns how many distinct points it has.
	for name, shape := range map[string]func(now int64) (string, int){
		"one line that fills a parcel in few bytes, and then new points": func(now int64) (string, int) {
			now -= now % int64(time.Millisecond)
			body := strings.Repeat(line("1", now, 1), 140_000)
			for i := range int64(100) {
				body += line("1", now-1-i, 1)
			}
			return body, 101
		},
		"one meter's points over several parcels": func(now int64) (string, int) {
			var body strings.Builder
			for i := range int64(150_000) {
				body.WriteString(line("007", now-i, 1))
			}
			return body.String(), 150_000
		},
		"the longest ids, just short of a call of their own for every group": func(now int64) (string, int) {
			var body strings.Builder
			for i := range 200 * 100 {
				body.WriteString(line(fmt.Sprintf("%03d%d%s", i%200, i, strings.Repeat("abcdefghijklmnopqrst", 7))[:point.MaxMeterLen], now, 1))
			}
			return body.String(), 200 * 100
		},
	} {
		simulate(t, 1, func(r *rig) {
			c := r.newCrowd(2, 200)
			body, distinct := shape(r.Now())
			var scattered []string
			for i := range 200 {
				scattered = append(scattered, line(fmt.Sprintf("%03d/", i), r.Now(), 1))
			}
			body = strings.Join(scattered[:5], "") + body + strings.Join(scattered[5:], "")
			for _, router := range c.routers {
				result := router.Write([]byte(body), time.Nanosecond)
				if result.Accepted != strings.Count(body, "\n") || c.cluster.Stored() != 200+distinct {
					t.Errorf("%s: %d points are stored after %.200v", name, c.cluster.Stored(), fmt.Sprint(result))
				}
			}
		})
	}
}

func TestAnAnswerThatCountsTooFewAcceptsNone(t *testing.T) {
	simulate(t, 1, func(r *rig) {
		r.cluster.Uncounted = 1
		r.expect(r.lines(3, "a", 0), "0 unavailable[1 2 3]", 0)
	})
}

func TestLinesWithNoOutcomeMakeTheRequestUnavailable(t *testing.T) {
	var refused refusals
	refused.add(groupFailures[point.Conflict], []uint32{2})
	if result := refused.result(3, 1); result.Accepted != 0 || !result.Retryable() || result.Refused[0].Lines != nil {
		t.Errorf("got %+v", result)
	}
}
