package consensus

import (
	"os"
	"strings"
	"testing"
)

// The library's documents forbid two things that this package does. beginLeadership changes an entry of a Ready, and storage.Entries
// may return no entry and no error. Both work in one version, so read its log.go and raft.go before taking another.
func TestTheLibraryIsTheVersionThatAllowsOurLiberties(t *testing.T) {
	modules, err := os.ReadFile("../../../go.mod")
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(modules), "go.etcd.io/raft/v3 v3.7.0 ") {
		t.Error("go.mod has another raft than v3.7.0; check that it sends the changed first entry, and sends nothing for no entries")
	}
}
