package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestARestoredClusterRefusesItsSourcesPositionInTheFeed(t *testing.T) {
	t.Parallel()
	source := localtest.Start(t, local.Config{Stores: 1, Settings: []string{"--late-window=3s"}})
	api, stamp := localtest.Client(t, source), time.Now().Add(time.Second).Truncate(time.Second)
	_, err := api.Write(t.Context(), []client.Point{{Meter: "a", Time: stamp, Values: []client.Value{{Field: "load", Value: 1.5}}}})
	localtest.Must(t, err)
	// The client repeats the question until that time is final.
	rows, err := api.Changes(t.Context(), client.ChangeQuery{Cursor: client.Cursor{From: stamp}, To: stamp.Add(time.Second)})
	localtest.Must(t, err)
	if !rows.Next() || !rows.Row().Posted.Equal(stamp) || rows.Next() || rows.Err() != nil {
		t.Fatalf("got %+v, %v", rows.Row(), rows.Err())
	}
	backup := source.Process(local.ColdStore).URL() + "/backups"
	expect(t, "backup --to "+backup+" --url "+source.RouterURLs()[0], "", 0, "The backup is whole")

	target := localtest.Start(t, local.Config{Stores: 1, RestoreFrom: backup})
	ask := fmt.Sprintf("query changes --meter a --url %s --from %s", target.RouterURLs()[0], stamp.UTC().Format(time.RFC3339))
	expect(t, ask+" --cluster "+rows.Extent().Cursor().Cluster, "", 1, "HTTP 409")
	expect(t, ask+" --to "+stamp.Add(time.Second).UTC().Format(time.RFC3339), "", 0, "POSTED", "1.5")
}
