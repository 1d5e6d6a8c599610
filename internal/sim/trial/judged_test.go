package trial

import (
	"bytes"
	"os/exec"
	"testing"
)

// judgedBugs break rules of the catalog that a trial seldom leans on, since another rule mostly covers for each. A test
// that sets the moment up has to catch them.
var judgedBugs = []struct {
	name          string
	edit          edit
	folder, judge string
}{
	{
		"commit a block that only the leader has",
		edit{"storage/hot/sealed/lane.go", "err == nil && !l.cfg.Group.HeldByMajority(names)", "false"},
		"storage/hot", "TestABlockThatOnlyTheLeaderHasIsNotCommitted",
	},
	{
		"give up blocks for ones with fewer points",
		edit{"storage/hot/sealed/follow.go", "ready && !st.accounted(c.Below)", "false"},
		"storage/hot", "TestABlockWithPointsThatTheCatalogLacksIsKept",
	},
	{
		"never build a lost block again",
		edit{"storage/hot/sealed/lane.go", "b = l.planAgain(v, lacked)", ""},
		"storage/hot", "TestACommittedBlockThatNoReplicaHasIsMadeAgain",
	},
	{
		"count blocks as mirrored before they are",
		edit{"storage/catalog/mirror.go", "n == 0 || c.Blocks[n-1].To <= c.Mirrored", "n < 9"},
		"storage/catalog", "TestTheMirrorAlwaysHoldsAllThePointsBelowItsBound",
	},
	{
		"an intent outlives its leader",
		edit{"storage/catalog/edit.go", "if e.Writer != c.Stamp().Writer {", "if false {"},
		"storage/catalog", "TestAnIntentOutlivesOtherTasksEditsAndEndsWithItsLeader",
	},
	{
		"a merge of inputs that are not live",
		edit{"storage/catalog/edit.go", " || !slices.Equal(Names(c.Blocks[first:end]), e.Inputs)", ""},
		"storage/catalog", "TestAnEditNeedsLiveInputsAndAllTheirPoints",
	},
	{
		"a handover that is not counted",
		edit{"storage/catalog/edit.go", "segment.Points < least || ", ""},
		"storage/catalog", "TestAnEditNeedsLiveInputsAndAllTheirPoints",
	},
}

func TestPlantedBugsInTheCatalogAreCaught(t *testing.T) {
	for _, bug := range judgedBugs {
		t.Run(bug.name, func(t *testing.T) {
			if len(bug.edit.apply(t)) == 0 || !*plant {
				return
			}
			program := buildWith(t, "../../"+bug.folder, bug.edit)
			if output, _ := exec.Command(program, "-test.run", bug.judge).CombinedOutput(); !bytes.Contains(output, []byte("--- FAIL: "+bug.judge)) {
				t.Errorf("%s missed it:\n%s", bug.judge, output)
			}
		})
	}
}
