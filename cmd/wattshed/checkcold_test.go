package main

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

func TestCheckColdFindsADamagedObject(t *testing.T) {
	c := localtest.Start(t, local.Config{
		Stores: 1, Settings: []string{"--late-window=3s", "--hot-retention=3s", "--cold-bucket=1s", "--keep-raw"},
	})
	store := c.Process(local.ColdStore)
	check := "check-cold --cold-url " + store.URL() + "/wattshed"
	expect(t, check, "", 0, "holds no cold data")
	reading := client.Point{Meter: "a", Time: time.Now().Add(time.Second), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, c).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)

	find := func(pattern string) []string {
		names, _ := filepath.Glob(filepath.Join(store.Dir(), "wattshed/*/*", pattern))
		return names
	}
	localtest.Eventually(t, func() error {
		out, _ := exec.Command(localtest.Binary(t), "check-cold", "--json", "--cold-url", store.URL()+"/wattshed").Output()
		return localtest.Contains(string(out), `"points":1,`)
	})
	expect(t, check+" --deep --json", "", 0, `"points":1,`)
	object := find("*.raw.*")[0]
	data, err := os.ReadFile(object)
	localtest.Must(t, err)
	data[0] ^= 1
	localtest.Must(t, os.WriteFile(object, data, 0o600))
	expect(t, check+" --deep", "", 1, "fails its checksum")
	localtest.Must(t, os.Remove(object))
	expect(t, check, "", 1, "is damaged", "restore")
}

func TestCheckColdGoesByTheSiteThatIsChosen(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "wattshed/00000000000000c1/1")
	localtest.Must(t, os.MkdirAll(folder, 0o700))
	// Both sites wrote until the end, and the bucket lacks a segment of site 7's.
	for site, segments := range map[uint64][]catalog.Segment{0: nil, 7: {{Name: "00000000000000c1/1/000000000001", To: 1, SummaryBytes: 1}}} {
		m := &catalog.Manifest{Cluster: &cluster.Portrait{Settings: cluster.DefaultSettings(), Groups: 2}}
		m.Format, m.Revision, m.Below, m.Sealed, m.Segments = cluster.Format2, 2, 1, 1, segments
		m.Lineage, m.Receipt.Site = []catalog.Era{{Writer: site + 1, First: 1, Last: 2}}, site
		localtest.Must(t, os.WriteFile(filepath.Join(folder, fmt.Sprintf("manifest-%012d-%016x-1", m.Revision, site+1)), m.Encode(), 0o600))
	}
	store, err := coldstore.Open(t.Context(), coldstore.Config{Dir: dir, Log: slog.Default()})
	localtest.Must(t, err)
	server := httptest.NewServer(store)
	t.Cleanup(func() { server.Close(); store.Close() })

	check := "check-cold --cold-url " + server.URL + "/wattshed"
	expect(t, check, "", 1, "choose one with --site")
	expect(t, check+" --site 0", "", 0, "A copy of the cluster has written")
	expect(t, check+" --site 7", "", 1, "has 0 of its 1 bytes")
	expect(t, check+" --site 8", "", 1, "at site 8")
}
