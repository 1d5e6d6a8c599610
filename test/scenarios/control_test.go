package scenarios_test

import (
	"os"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

func TestASpareTakesThePlaceOfALostControlMemberUntilItReturns(t *testing.T) {
	r := start(t, local.Config{Stores: 3, Controls: 4}, "--late-window=1m", "--lead=1s")
	awaitChange := func(reason string) {
		localtest.Eventually(t, func() error {
			var logs []byte
			for _, name := range []string{"c2", "c3", "c4"} {
				log, _ := os.ReadFile(r.Process(name).LogFile())
				logs = append(logs, log...)
			}
			return localtest.Contains(string(logs), reason)
		})
	}
	r.kill("c1")
	r.awaitStates("down", "c1")
	if err := r.api.Retire(t.Context(), "c2"); err == nil {
		t.Fatal("control was left with two members up")
	}
	awaitChange("control member c1 has stayed away")
	time.Sleep(time.Until(r.split("f")))
	r.kill("c2") // two of four would be no majority
	r.write(spread(r.split("p")))
	r.restart("c1")
	awaitChange("node c1 has the control role")
	r.awaitStates("up", "c1")
	r.audit()
}
