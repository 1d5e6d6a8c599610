package deploy

import (
	"os/exec"
	"testing"
)

func TestAlertsLastAsLongAsTheirCause(t *testing.T) {
	need(t, "promtool")
	run(t, exec.Command("promtool", "test", "rules", "testdata/failed_scrapes_test.yaml", "testdata/long_outage_test.yaml"))
}
