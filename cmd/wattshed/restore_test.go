package main

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/cold"
)

func TestARestoreKeepsWhatTheSourcesRetentionWouldExpire(t *testing.T) {
	const day = 24 * time.Hour
	source := cluster.DefaultSettings()
	source.ColdURL, source.ColdRetention = "http://old/cold", 30*day
	for _, c := range []struct{ age, given, want time.Duration }{
		{age: 30*day + time.Hour, want: 30 * day}, // as in any running cluster
		{age: 40*day + time.Hour, want: 47 * day},
		{age: 40 * day, given: 20 * day, want: 20 * day},
	} {
		plan := &cold.Plan{Oldest: time.Now().Add(-c.age).UnixNano()}
		plan.Portrait = &cluster.Portrait{Settings: source}
		var said strings.Builder
		request, err := (&restoreFlags{stores: 3, coldURL: "http://new/cold", cold: c.given}).request(plan, &said)
		unasked := c.given == 0 && c.want != source.ColdRetention
		if err != nil || request.Settings.ColdRetention != c.want || strings.Contains(said.String(), "would expire") != unasked {
			t.Errorf("%+v gave %v and %v, and said %q", c, request.Settings.ColdRetention, err, &said)
		}
	}
}
