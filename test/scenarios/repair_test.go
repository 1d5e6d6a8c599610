package scenarios_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func (r *rig) wipe(names ...string) {
	r.Helper()
	r.kill(names...)
	for _, name := range names {
		r.must(os.RemoveAll(r.Process(name).Dir()))
	}
}

func TestALeaderKilledUnderLoad(t *testing.T) {
	r := start(t, local.Config{})
	r.split("h", "p")
	stop := r.load(r.api)
	for range 2 {
		time.Sleep(time.Second)
		leader := r.owner("a").Leader
		r.kill(leader)
		time.Sleep(2 * time.Second)
		r.restart(leader)
		r.awaitStates("up", leader)
	}
	stop()
	r.audit()
}

func TestAPlannedStopRefusesNothing(t *testing.T) {
	r := start(t, local.Config{})
	r.split("h", "p")
	stop := r.load(r.via("r1"))
	for _, name := range []string{"s1", "s2", "s3"} {
		r.Process(name).Stop()
		r.restart(name)
		r.must(r.Process(name).WaitReady(t.Context()))
		r.awaitStates("up", name)
	}
	stop()
	r.audit()
}

func TestEverythingRestartsAfterAKill(t *testing.T) {
	r := start(t, local.Config{}, "--lead=1s")
	stop := r.load(r.api)
	time.Sleep(time.Until(r.split("h", "p").Add(time.Second)))
	stop()
	for _, p := range r.Processes() {
		p.Kill()
	}
	r.Close()
	r.resume()
	r.checkReadings()
	r.write(spread(time.Now()))
	r.audit()
}

func TestAStoreComesBackEmptyOrOnAnOldCopy(t *testing.T) {
	r := start(t, local.Config{})
	stop := r.load(r.api)
	r.wipe("s1")
	r.restart("s1")
	r.must(r.Process("s1").WaitReady(t.Context()))
	r.awaitStates("up", "s1")

	s2, old := r.Process("s2"), t.TempDir()
	s2.Pause()
	r.must(os.CopyFS(old, os.DirFS(s2.Dir())))
	s2.Resume()
	time.Sleep(2 * time.Second)
	r.wipe("s2")
	r.must(os.CopyFS(s2.Dir(), os.DirFS(old)))
	r.restart("s2")
	r.must(s2.WaitReady(t.Context()))
	r.awaitStates("up", "s2")
	log, err := os.ReadFile(s2.LogFile())
	r.must(err)
	r.must(localtest.Contains(string(log), "so it is an old copy"))
	stop()
	r.audit()
}

func TestRetiringAStoreAndAControlMember(t *testing.T) {
	r := start(t, local.Config{Stores: 4, Controls: 4})
	r.split("f", "k", "p", "u")
	stop := r.load(r.api)
	r.must(r.api.Retire(t.Context(), "s1"))
	r.must(r.api.Retire(t.Context(), "c1"))
	r.awaitStates("retired", "s1", "c1")
	r.wipe("s1", "c1")
	r.kill("c2") // two of the three remaining members are a majority
	time.Sleep(time.Until(r.split("c")))
	stop()
	r.audit()
}

func TestRecoveringGroupsFromOneSurvivor(t *testing.T) {
	r := start(t, local.Config{Stores: 3, Controls: 3}, "--lead=1s")
	r.write(spread(r.split("h", "p")))
	r.audit() // so the survivor has it all
	r.wipe("s1", "s2")
	r.restart("s1", "s2")
	localtest.Eventually(t, func() error {
		return localtest.Contains(r.command("recover", "--dry-run"), "Group 6 has no majority", "The copy on s3 goes on", "s1, s2")
	})
	// Until the survivor has stopped leading, it would log a write that it cannot commit, and the recovery would keep that.
	localtest.Eventually(t, func() error {
		if plan := r.command("recover", "--dry-run"); strings.Count(plan, "has no majority") < 6 {
			return fmt.Errorf("some group still has a leader:\n%s", plan)
		}
		return nil
	})
	if err := r.send(r.via("r1"), spread(time.Now())); err == nil {
		t.Fatal("a group took writes without its majority")
	}
	r.must(localtest.Contains(r.command("recover", "--group", "1,2,3,4,5,6"), "Group 1 is recovered"))
	r.awaitStates("up", "s1", "s2", "s3")
	r.write(spread(r.split("d")))
	r.audit()
}

func TestRecoveringControlFromTheStoresTimeline(t *testing.T) {
	r := start(t, local.Config{Stores: 3, Controls: 3}, "--lead=1s")
	stop := r.load(r.api)
	time.Sleep(time.Until(r.split("h", "p")))
	r.wipe("c1", "c2", "c3")
	r.restart("c1", "c2", "c3")
	r.must(localtest.Contains(r.command("recover", "--dry-run"), "Control has no majority", "from scheme 2"))
	r.must(localtest.Contains(r.command("recover", "--control"), "Control is recovered"))
	time.Sleep(time.Until(r.split("d").Add(time.Second)))
	stop()
	r.must(localtest.Contains(r.command("recover", "--dry-run"), "Every group has its majority"))
	r.audit()
}
