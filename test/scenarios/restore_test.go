package scenarios_test

import (
	"bytes"
	"context"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
)

var restoredUntil = regexp.MustCompile(`holds all points .* before (\S+)\.`)

// restored forms a cluster of one store from a bucket, and returns it with the time up to which it claims every point.
func (r *rig) restored(from string) (*rig, time.Time) {
	r.Helper()
	var said bytes.Buffer
	target := &rig{T: r.T, acked: map[key]bool{}, config: local.Config{Dir: r.TempDir(), Stores: 1, RestoreFrom: from, Said: &said}}
	target.resume()
	claim := restoredUntil.FindStringSubmatch(said.String())
	if claim == nil {
		r.Fatalf("restore said: %s", &said)
	}
	until, err := time.Parse(time.RFC3339, claim[1])
	r.must(err)
	return target, until
}

// checkLastTwoAreKept requires that the first backup is gone, and that the one from before a time can be restored.
func (r *rig) checkLastTwoAreKept(backups *switchedStore, first []string, between time.Time) {
	r.Helper()
	left := slices.DeleteFunc(backups.objects(""), func(name string) bool { return !slices.Contains(first, name) })
	if len(left) == len(first) {
		r.Errorf("all of the first backup is left: %v", left)
	}
	objects, err := bucket.OpenS3(backups.url+"/grid", nil)
	r.must(err)
	plan, err := backup.NewArchive(sched.Real{}, objects).PlanRestore("", "", between.UnixNano())
	r.must(err)
	if manifests := backups.objects("manifest-"); len(manifests) != 2*len(plan.Origins) || plan.Until > between.UnixNano() || len(plan.Lacks) > 0 {
		r.Errorf("the bucket has %v, and the earlier backup is %+v", manifests, plan)
	}
}

// checkDamageIsNamed corrupts all the blocks of a backup, and requires a restore to end and say so.
func (r *rig) checkDamageIsNamed(backups *switchedStore) {
	r.Helper()
	url, dir := backups.url+"/grid", backups.dir
	for _, name := range backups.objects(".block.") {
		data, err := os.ReadFile(filepath.Join(dir, name))
		r.must(err)
		clear(data[len(data)/2:])
		r.must(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	ctx, cancel := context.WithTimeout(r.Context(), time.Minute)
	defer cancel()
	out, _ := exec.CommandContext(ctx, localtest.Binary(r.T), "up", "--dir", r.TempDir(), "--stores=1", "--http=127.0.0.3:"+port(r.Process("r1").HTTP), "--restore-from", url).CombinedOutput()
	r.must(localtest.Contains(string(out), "The source of the restore is damaged", "/000000000000-"))
}

func TestAllDisksAreLostAndAClusterIsRestoredFromItsBackupOrItsBucket(t *testing.T) {
	own, backups := newSwitchedStore(t), newSwitchedStore(t)
	r := start(t, local.Config{Stores: 3}, "--late-window=6s", "--hot-retention=9s", "--cold-bucket=1s", "--keep-raw", "--cold-url="+own.url)
	stop := r.load(r.api)
	r.split("m")
	r.command("backup", "--to", backups.url+"/grid")
	first := backups.objects(".0")
	own.awaitMore(2)
	r.change(client.Change{Move: r.owner("z").ID})
	r.command("backup", "--to", backups.url+"/grid")
	between := time.Now()
	copied := backups.objects(".raw.")
	modified := func() (times []time.Time) {
		for _, name := range copied {
			info, err := os.Stat(filepath.Join(backups.dir, name))
			r.must(err)
			times = append(times, info.ModTime())
		}
		return times
	}
	before := modified()
	own.awaitMore(2) // cluster time moves in steps, and the next backup is to begin later
	stop()
	r.must(localtest.Contains(r.command("backup", "--to", backups.url+"/grid", "--keep=1ms"), "The backup is whole"))
	r.checkLastTwoAreKept(backups, first, between)
	for refusal, args := range map[string][]string{
		"holds a backup":       {"settings", "--cold-url", backups.url + "/grid"},
		"cluster's cold store": {"backup", "--to", strings.Replace(own.url, "127.0.0.1", "localhost", 1)},
	} {
		out, _ := exec.Command(localtest.Binary(t), append(args, "--url", r.RouterURLs()[0])...).CombinedOutput()
		r.must(localtest.Contains(string(out), refusal))
	}
	lostAt := time.Now()
	r.Close()
	if len(copied) == 0 || !slices.Equal(before, modified()) {
		t.Errorf("of %v, some were copied again", copied)
	}
	r.checkCold("", "--cold-url", backups.url+"/grid")

	target, _ := r.restored(backups.url + "/grid")
	target.acked = maps.Clone(r.acked)
	target.checkReadings()
	target.awaitProblem("restoring", false)
	saved := backups.dir
	backups.serve(backups.emptyDir())
	target.write(spread(time.Now()))
	target.split("f")
	target.Close()
	target.resume()
	target.checkReadings()
	target.checkCold("", "--url", target.RouterURLs()[0])
	target.Close()

	backups.serve(saved)
	r.checkDamageIsNamed(backups)
	untouched := own.objects("")
	target, until := r.restored(own.url)
	r.must(localtest.Contains(target.command("recover", "--dry-run"), "known to lack points"))
	target.command("recover", "--accept-loss")
	own.await("the loans are released", func() bool { return len(own.objects("/loan-")) == 0 })
	found := target.raw(target.api.Readings(t.Context(), client.Query{From: lostAt.Add(-time.Hour), To: until}))
	owed := maps.Clone(r.acked)
	maps.DeleteFunc(owed, func(k key, _ bool) bool { return k.time >= until.UnixNano() })
	if len(owed) == 0 || !maps.Equal(found, owed) || !slices.Equal(untouched, own.objects("")) {
		t.Errorf("of %d points before %v, %d or others came back from the bucket; or it was written to", len(owed), until, len(found))
	}
	t.Logf("the bucket lacked the last %v", lostAt.Sub(until))

	out, err := exec.Command(localtest.Binary(t), "restore", "--from", backups.url, "--stores", "1", "--url", target.RouterURLs()[0]).CombinedOutput()
	if err == nil || localtest.Contains(string(out), "holds no data to restore") != nil {
		t.Errorf("restoring from an empty bucket gave %v: %s", err, out)
	}
}

func TestATimelineLargerThanARequestIsRestored(t *testing.T) {
	r := start(t, local.Config{Stores: 1})
	r.write(spread(time.Now()))
	// The first scheme after that is over 4 MiB by itself, and the timeline takes several pieces.
	whole, err := r.splitAndMerge(1, 16000)
	r.must(err)
	_, err = r.splitAndMerge(whole, 4000)
	r.must(err)
	backup := r.Process(local.ColdStore).URL() + "/backups"
	r.command("backup", "--to", backup)
	target, _ := r.restored(backup)
	target.acked = r.acked
	target.checkReadings()
	if line, err := target.api.Schemes(t.Context(), time.Time{}, time.Time{}); err != nil || len(line.Schemes) < 5 {
		t.Errorf("the restored cluster has %d of the 5 schemes: %v", len(line.Schemes), err)
	}
}
