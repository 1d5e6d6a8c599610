package scenarios_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// releases are the commits whose clusters, buckets and backups must open whole, oldest first.
var releases = []string{"af08deb", "0e7b62a", "d5497f8", "c330190e", "4c6f07b7", "8f602b28"}

// The places of the first release that has this program's wire version, and of the first that can run beside it.
const firstOfThisWire, firstRolling = 3, 4

// withEach runs a test with the program of each of these releases, which is $WATTSHED_RELEASES/COMMIT/wattshed.
func withEach(t *testing.T, commits []string, test func(t *testing.T, release string)) {
	folder := os.Getenv("WATTSHED_RELEASES")
	if folder == "" {
		t.Skip("needs the released programs in WATTSHED_RELEASES, as .ci/releases builds them")
	}
	t.Parallel()
	for _, commit := range commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, filepath.Join(folder, commit, "wattshed"))
		})
	}
}

func TestAReleaseAndThisProgramRefuseEachOther(t *testing.T) {
	withEach(t, releases[:firstOfThisWire], func(t *testing.T, release string) {
		r := startAs(t, release)
		r.write(spread(time.Now()))

		r.install(localtest.Binary(t))
		r.Process("s1").Kill()
		r.must(r.Process("s1").Start())
		r.awaitRefusal("s1")
		r.write(spread(time.Now()))

		r.killAll()
		r.startAll()
		r.awaitStates("up", "s1", "s2", "s3", "r1", "r2")
		r.audit()

		r.install(release)
		for _, name := range []string{"s3", "r2"} {
			r.Process(name).Stop()
			r.must(r.Process(name).Start())
			r.awaitExit(name)
			r.must(localtest.Contains(r.logsOf(name), "which this program does not know"))
		}
		// With no folder to stop it, the release meets the upgraded nodes. They say why they refuse it, and so does it.
		r.must(errors.Join(os.RemoveAll(r.Process("r2").Dir()), os.Truncate(r.Process("r2").LogFile(), 0), os.Truncate(r.Process("s2").LogFile(), 0)))
		r.must(r.Process("r2").Start())
		r.awaitRefusal("s2")
		if !strings.Contains(release, releases[0]) { // The first release does not log it.
			r.awaitRefusal("r2")
		}
		r.restartAs(localtest.Binary(t), "s3", "r2")
		r.audit()
	})
}

func TestThisProgramDoesNotStartBesideAReleaseThatWouldMisreadIt(t *testing.T) {
	withEach(t, releases[firstOfThisWire:firstRolling], func(t *testing.T, release string) {
		r := startAs(t, release)
		r.write(spread(time.Now()))
		r.install(localtest.Binary(t))
		r.Process("r2").Stop()
		r.must(os.RemoveAll(r.Process("r2").Dir())) // One node knows its peers, and the other has yet to learn them.
		for _, name := range []string{"s1", "r2"} {
			r.Process(name).Stop()
			r.must(r.Process(name).Start())
			r.awaitExit(name)
			r.awaitRefusal(name)
		}
		r.write(spread(time.Now()))

		r.restartAs(release, "s1", "r2") // Their folders are as they were.
		r.audit()
	})
}

func TestAReleaseUpgradesByRollingRestartUnderLoad(t *testing.T) {
	withEach(t, releases[firstRolling:], func(t *testing.T, release string) {
		checkRollingUpgrade(t, release, localtest.Binary(t), cluster.NewestFormat)
	})
}

func TestAReleaseThatIsKilledUnderLoadUpgradesWholeThroughCrashes(t *testing.T) {
	withEach(t, releases, func(t *testing.T, release string) {
		r := startAs(t, release, "--late-window=20s")
		r.commandOf(release, "split", "1", "--at", "m")
		r.loadUntilSealed()
		unanswered := r.killAllUnderLoad()

		r.install(localtest.Binary(t))
		for life := 25 * time.Millisecond; life < 2*time.Second; life *= 2 {
			r.startAll()
			time.Sleep(life)
			r.killAll()
		}
		r.startAll()
		r.awaitStates("up", "s1", "s2", "s3", "r1", "r2")
		r.adoptStored(unanswered)
		r.audit()
		r.split("f")
		r.loadUntilSealed()
		r.audit()
	})
}

// coldSoon has points go cold within seconds, and keeps them at full resolution there.
var coldSoon = []string{"--late-window=6s", "--hot-retention=9s", "--cold-bucket=1s", "--keep-raw"}

func TestAReleasesBucketIsReadAndWrittenAfterTheUpgrade(t *testing.T) {
	withEach(t, releases, func(t *testing.T, release string) {
		own := newSwitchedStore(t)
		r := startAs(t, release, append(slices.Clone(coldSoon), "--cold-url="+own.url)...)
		stop := r.load(r.api)
		r.commandOf(release, "split", "1", "--at", "m")
		own.awaitMore(4)
		stop()
		unanswered := r.killAllUnderLoad()

		r.install(localtest.Binary(t))
		r.startAll()
		r.awaitStates("up", "s1", "s2", "s3", "r1", "r2")
		r.adoptStored(unanswered)
		stop = r.load(r.api)
		own.awaitMore(4)
		stop()
		r.checkReadings()
		r.checkRewrite()
		r.checkCold("", "--url", r.RouterURLs()[0])
	})
}

func TestAReleasesBackupRestoresWhole(t *testing.T) {
	withEach(t, releases[1:], func(t *testing.T, release string) { // The first release made no backups.
		own, backups := newSwitchedStore(t), newSwitchedStore(t)
		r := startAs(t, release, append(slices.Clone(coldSoon), "--cold-url="+own.url)...)
		stop := r.load(r.api)
		r.commandOf(release, "split", "1", "--at", "m")
		own.awaitMore(4)
		stop()
		r.commandOf(release, "backup", "--to", backups.url+"/grid")
		r.Close()

		target, _ := r.restored(backups.url + "/grid")
		target.acked = maps.Clone(r.acked)
		target.checkReadings()
		target.checkRewrite()
	})
}

func (r *rig) awaitRefusal(name string) {
	r.Helper()
	localtest.Eventually(r.T, func() error { return localtest.Contains(r.logsOf(name), "stop all nodes, upgrade them") })
}

func (r *rig) killAll() {
	for _, p := range r.Processes() {
		p.Pause() // so that none outlives another by long enough to notice
	}
	for _, p := range r.Processes() {
		p.Kill()
	}
}

func (r *rig) startAll() {
	r.Helper()
	for _, p := range r.Processes() {
		r.must(p.Start())
	}
}

// killAllUnderLoad kills every process while writes are on their way, and returns the points that got no answer.
func (r *rig) killAllUnderLoad() (unanswered []key) {
	const writers = 4
	failed := make(chan []key)
	for i := range writers {
		api := r.via(fmt.Sprint("r", 1+i%2))
		go func() {
			for {
				if keys := spread(time.Now().Truncate(writers).Add(time.Duration(i))); r.send(api, keys) != nil {
					failed <- keys
					return
				}
			}
		}()
	}
	time.Sleep(200 * time.Millisecond)
	r.killAll()
	for range writers {
		unanswered = append(unanswered, <-failed...)
	}
	return unanswered
}

// adoptStored counts as acknowledged those unanswered points that the cluster now serves, so they must stay.
func (r *rig) adoptStored(unanswered []key) {
	r.Helper()
	now := time.Now()
	found := r.raw(r.api.Readings(r.Context(), client.Query{From: now.Add(-time.Hour), To: now}))
	for _, k := range unanswered {
		if found[k] {
			r.acked[k] = true
		}
	}
}

// loadUntilSealed writes live points until some of them are in a block.
func (r *rig) loadUntilSealed() {
	r.Helper()
	defer r.load(r.api)()
	from := fmt.Sprint("block-", time.Now().UnixNano())
	localtest.Eventually(r.T, func() error {
		names, err := filepath.Glob(filepath.Join(r.Process("s2").Dir(), "groups", "*", "block-*"))
		if !slices.ContainsFunc(names, func(name string) bool { return filepath.Base(name) > from }) {
			err = fmt.Errorf("s2 has only %v", names)
		}
		return err
	})
}
