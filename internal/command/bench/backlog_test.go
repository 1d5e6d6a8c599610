package bench

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench/audit"
)

func TestABacklogIsDeliveredAndAudited(t *testing.T) {
	for name, c := range map[string]struct{ byMeter, resent, lost bool }{
		"in order of time": {}, "by meter": {byMeter: true}, "resent": {resent: true},
		"lost": {lost: true}, "lost by meter": {byMeter: true, lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, longAgo := new(fake), time.Now().Add(-30*time.Second).UnixNano()
			if c.lost {
				cluster.tamper = func(_ string, points []stored) []stored {
					return slices.DeleteFunc(points, func(p stored) bool { return p.stamp < longAgo })
				}
			}
			config := smallRun(cluster.serve(t))
			f := &config.Fleet
			config.QueryRate, f.Backlog, f.BacklogAt, f.BacklogByMeter, f.BacklogResent = 0, time.Minute, f.Interval, c.byMeter, c.resent
			report := mustRun(t, config)
			w := report.Writes
			if lost := report.Findings().Faults[audit.Lost] > 0; lost != c.lost || !lost && (len(report.Broken) > 0 || report.Audit.Queries.RawPoints != w.Points) {
				t.Errorf("%q, and %+v read of %d points", report.Broken, report.Audit.Queries, w.Points)
			}
			var out bytes.Buffer
			report.Print(&out)
			if w.Backlog.Points < 2*w.Points/3 || (w.Resent.Points > w.Backlog.Points) != c.resent || !strings.Contains(out.String(), "points of backlog arrived in") {
				t.Errorf("%+v:\n%s", w, &out)
			}
		})
	}
}

func TestABacklogThatWouldBeTooOldIsRefused(t *testing.T) {
	config := smallRun(new(fake).serve(t))
	config.Fleet.Backlog = time.Hour
	if _, err := Run(t.Context(), config); err == nil || !strings.Contains(err.Error(), "max-age") {
		t.Errorf("got %v", err)
	}
}
