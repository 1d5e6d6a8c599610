package main

import (
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

func TestARestoreAddsAColdStoreOnlyIfAsked(t *testing.T) {
	const month, url = 30 * 24 * time.Hour, "http://new/cold"
	for _, c := range []struct {
		had      string
		typed    bool
		age, hot time.Duration
		want     string
	}{
		{age: time.Hour},
		{age: month, hot: time.Hour},
		{age: month, typed: true},
		{age: month, typed: true, hot: time.Hour, want: url},
		{age: time.Hour, typed: true, want: url},
		{age: month, had: "http://old/cold", want: url},
	} {
		plan := &backup.Plan{OldestHot: time.Now().Add(-c.age).UnixNano()}
		plan.Portrait = &cluster.Portrait{Settings: cluster.DefaultSettings()}
		plan.Portrait.Settings.ColdURL = c.had
		var said strings.Builder
		cmd, f := newRestoreCommand(), &restoreFlags{coldURL: url, hot: c.hot}
		cmd.SetOut(&said)
		localtest.Must(t, cmd.Flags().Set("cold-url", url))
		if !c.typed {
			localtest.Must(t, cmd.Flags().SetAnnotation("cold-url", filledMark, []string{}))
		}
		if f.dropUnaskedColdStore(cmd, plan); f.coldURL != c.want || strings.Contains(said.String(), "settings --cold-url") != (c.want == "") {
			t.Errorf("%+v gave %q, and said %q", c, f.coldURL, &said)
		}
	}
}
