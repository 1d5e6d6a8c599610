package scenarios_test

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

// The copy forms again at its new addresses, and can reach the original at the old ones.
func TestACopyOfAllDisksRunsAtNewAddressesBesideItsOriginal(t *testing.T) {
	r := start(t, local.Config{Routers: 2}, "--lead=1s")
	r.write(spread(time.Now()))
	r.Close()
	drill := &rig{T: t, acked: maps.Clone(r.acked), config: r.config}
	drill.config.Dir = t.TempDir()
	r.must(os.CopyFS(drill.config.Dir, os.DirFS(r.config.Dir)))
	file := filepath.Join(drill.config.Dir, "cluster.json")
	plan, err := os.ReadFile(file)
	r.must(err)
	r.must(os.WriteFile(file, bytes.ReplaceAll(plan, []byte(`"127.0.0.1:`), []byte(`"127.0.0.2:`)), 0o600))
	r.must(os.RemoveAll(filepath.Join(drill.config.Dir, "r1"))) // it learns its site with its first view
	r.resume()
	r.write(spread(time.Now()))
	drill.resume()
	drill.kill("r2")
	r.must(os.Remove(filepath.Join(drill.Process("r2").Dir(), "site"))) // it asks its control members
	drill.rejoin("r2")
	for _, each := range []*rig{drill, r} {
		each.kill("s1")
		each.rejoin("s1")
		each.must(each.send(each.via("r2"), spread(time.Now())))
	}
	for _, each := range []*rig{drill, r} {
		each.awaitNoCopies()
		each.audit()
	}
}
