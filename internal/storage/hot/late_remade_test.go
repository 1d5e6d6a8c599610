package hot

import (
	"io"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// The log may have a merge whose output no checkpoint saved, and whose bytes only an earlier release would write.
func TestAMergedAnnexThatIsMadeAgainWithOtherBytesGetsItsNewName(t *testing.T) {
	e, err := Open(testConfig(sched.Real{}, disk.OS(t.TempDir()), ".", time.Minute, time.Hour), nil)
	check(err)
	defer e.Close()
	e.RaiseFloor(60e9)
	postOnes(e, 1, 120e9)
	postOnes(e, 2, 121e9)
	inputs := e.Catalog().Annexes
	lost := catalog.Merged(inputs)
	lost.Name, lost.Amends = disk.NameOf(lost.Label(), []byte("other bytes")), 0
	_, err = e.Editor().Propose(catalog.Edit{Kind: catalog.MergeAnnexes, Inputs: catalog.Names(inputs), Annex: &lost})
	check(err)
	for worked := true; worked; {
		worked, err = e.MergeFreshAnnexes()
		check(err)
	}
	snapshot := e.Snapshot()
	defer snapshot.Release()
	if err := snapshot.CopyBlock(io.Discard, snapshot.Catalog().Annexes[0].Name); err != nil {
		t.Fatalf("the catalog's annex cannot be copied: %v", err)
	}
}
