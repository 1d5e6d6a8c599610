package scenarios_test

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

// forgeDrill adds to each folder with data the last manifest of a drill that ran a minute longer, and kept none of the points.
func (s *switchedStore) forgeDrill() {
	for _, name := range s.objects("manifest-") {
		data, err := os.ReadFile(filepath.Join(s.dir, name))
		if err != nil {
			continue // It has just been swept.
		}
		m, err := catalog.DecodeManifest(data)
		localtest.Must(s, err)
		drill := catalog.Manifest{Cluster: m.Cluster, Catalog: catalog.Catalog{
			Format: m.Format, Revision: 1000, Lineage: []catalog.Era{{Writer: 3, First: 1, Last: 1000}}, Written: time.Now().Add(time.Minute).UnixNano(),
		}}
		localtest.Must(s, os.WriteFile(filepath.Join(s.dir, objstore.ManifestName(path.Dir(name), drill.Stamp(), 0)), drill.Encode(), 0o600))
	}
}

func TestARebuiltGroupWithTwoHistoriesTakesTheOneThatTheOperatorNames(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3, Controls: 1}, "--lead=500ms", "--late-window=3s", "--cold-url="+own.url)
	r.writeFor(r.api, 2*time.Second)
	r.awaitMirrored(own.url, time.Now())
	r.wipe("s1", "s2", "s3")
	lostAt := time.Now()
	own.forgeDrill()
	r.restart("s1", "s2", "s3")
	r.recoverAll()
	localtest.Eventually(t, func() error { return localtest.Contains(r.command("status"), "`wattshed histories`") })
	r.must(localtest.Contains(r.command("histories"), "1000-0000000000000003"))
	for _, args := range [][]string{{"--take", "5-7"}, {"--take-as-of", lostAt.Add(-time.Hour).Format(time.RFC3339)}} {
		if out, err := exec.Command(localtest.Binary(t), append([]string{"histories", "--url", r.RouterURLs()[0]}, args...)...).CombinedOutput(); err == nil {
			t.Errorf("%v names no history, and gives: %s", args, out)
		}
	}
	r.must(localtest.Contains(r.command("histories", "--take-as-of", lostAt.Format(time.RFC3339)), "No group waits"))
	r.awaitSurvey(func(missing int, lost []lostSpan) bool { return missing == 0 && len(lost) > 0 })
	r.command("recover", "--accept-loss")
	r.awaitProblem("reclaiming", false)
	r.checkReadings()
}
