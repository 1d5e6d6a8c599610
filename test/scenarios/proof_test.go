package scenarios_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestOneCommandGoesOnWithoutTheStoreThatCouldProveTheOthers(t *testing.T) {
	r := start(t, local.Config{Stores: 3}, "--lead=1s")
	r.write(spread(r.split("h", "p")))
	r.killAll()
	r.wipe("r1") // the only witness
	for _, p := range r.Processes() {
		if p != r.Process("s3") {
			r.must(p.Start())
		}
	}
	localtest.Eventually(t, func() error {
		status, err := r.api.Status(t.Context())
		if err != nil {
			return err
		}
		return localtest.Contains(fmt.Sprint(status.Problems), "awaiting_proof", "`wattshed recover --without s3`")
	})
	if r.send(r.via("r1"), spread(time.Now().Add(-time.Minute))) == nil {
		t.Fatal("two stores took writes without proof")
	}
	r.must(localtest.Contains(r.command("recover", "--dry-run"), "Control waits for proof", "s3"))
	r.must(localtest.Contains(r.command("recover", "--without", "s3"), "Control is recovered", "Group 1 is recovered", "Group 6 is recovered"))
	r.write(spread(time.Now()))
	r.checkReadings()
}

func TestARetiredStoreOnAnEmptyDiskReturnsByCommand(t *testing.T) {
	r := start(t, local.Config{Stores: 4}, "--lead=1s")
	r.write(spread(time.Now()))
	r.command("retire", "s4", "--wait", "60s")
	r.wipe("s4")
	r.restart("s4")
	r.awaitStates("retired", "s4")
	r.command("retire", "s4", "--undo")
	r.awaitStates("up", "s4")
	r.audit()
}
