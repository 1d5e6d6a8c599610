package deploy

import (
	"os"
	"strings"
	"testing"
)

// Any node may be a witness. If all pods go and one store stays away, the others need what the routers had recorded.
func TestEveryPodOfTheManifestKeepsItsFolder(t *testing.T) {
	text, err := os.ReadFile("kubernetes.yaml")
	must(t, err)
	for object := range strings.SplitSeq(string(text), "\n---\n") {
		if strings.Contains(object, "--dir=") && (!strings.Contains(object, "volumeClaimTemplates:") || strings.Contains(object, "emptyDir")) {
			t.Errorf("this has no lasting folder:\n%s", object)
		}
	}
}
