package cluster

import (
	"os"
	"strings"
	"testing"
)

func TestTheManualHasEachKindOfProblemUnderItsHealth(t *testing.T) {
	page, err := os.ReadFile("../../../docs/troubleshooting.md")
	if err != nil {
		t.Fatal(err)
	}
	failing, degraded, _ := strings.Cut(string(page), "## Degraded")
	degraded, ok, _ := strings.Cut(degraded, "## Ok")
	for kind, health := range Kinds {
		if section := map[Health]string{Failing: failing, Degraded: degraded, OK: ok}[health]; !strings.Contains(section, "| `"+kind+"` |") {
			t.Errorf("docs/troubleshooting.md does not list %s as %v", kind, health)
		}
	}
}

func TestProblemsAreRankedAndBounded(t *testing.T) {
	problems := []Problem{Problemf("node_down", "s1"), Problemf("node_down", "s1")}
	for router := range 60 {
		problems = append(problems, Problemf("unreachable", "r%02d.", router))
	}
	ranked := Ranked(problems)
	if len(ranked) != 6 || ranked[4].Message != "r04. There are 55 more of this kind." || ranked[5].Kind != "node_down" {
		t.Errorf("got %v", ranked)
	}
	if HealthOf(ranked) != Failing || HealthOf(ranked[5:]) != Degraded || HealthOf(nil) != OK {
		t.Error("the health is not that of the worst problem")
	}
}
