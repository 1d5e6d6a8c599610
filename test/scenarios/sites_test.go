package scenarios_test

import (
	"bytes"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// stopAndCopy returns a copy of the cluster that will run at other addresses.
func (r *rig) stopAndCopy() *rig {
	r.Close()
	drill := &rig{T: r.T, acked: maps.Clone(r.acked), config: r.config}
	drill.config.Dir = r.TempDir()
	r.must(os.CopyFS(drill.config.Dir, os.DirFS(r.config.Dir)))
	file := filepath.Join(drill.config.Dir, "cluster.json")
	plan, err := os.ReadFile(file)
	r.must(err)
	r.must(os.WriteFile(file, bytes.ReplaceAll(plan, []byte(`"127.0.0.1:`), []byte(`"127.0.0.2:`)), 0o600))
	return drill
}

// The copy forms again at its new addresses, and can reach the original at the old ones.
func TestACopyOfAllDisksRunsAtNewAddressesBesideItsOriginal(t *testing.T) {
	r := start(t, local.Config{Routers: 2}, "--lead=1s")
	r.write(spread(time.Now()))
	drill := r.stopAndCopy()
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

// refusedBackup requires a backup to fail, and returns the object that it says to remove.
func (r *rig) refusedBackup(url string) string {
	r.Helper()
	out, err := exec.Command(localtest.Binary(r.T), "backup", "--to", url, "--url", r.RouterURLs()[0]).CombinedOutput()
	cure := regexp.MustCompile(`remove the object (\S+)`).FindSubmatch(out)
	if err == nil || cure == nil {
		r.Fatalf("backup gives %v: %s", err, out)
	}
	return string(cure[1])
}

func TestACopyOfAllDisksTakesOverItsOriginalsBackupsOnlyOnAnOperatorsWord(t *testing.T) {
	backups := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1})
	r.write(spread(time.Now()))
	r.command("backup", "--to", backups.url)
	copied := r.stopAndCopy()
	r.resume()
	copied.resume()
	mark := copied.refusedBackup(backups.url)
	copied.command("backup", "--to", backups.url+"/drill")
	r.command("backup", "--to", backups.url)

	r.must(os.Remove(filepath.Join(backups.dir, "wattshed", mark)))
	copied.command("backup", "--to", backups.url)
	r.refusedBackup(backups.url)
}
