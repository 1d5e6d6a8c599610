package trial

import (
	"fmt"
	"path/filepath"
	"testing"
)

// smallThresholds change no answer. They let a trial's few nodes and points reach code that otherwise runs only in
// a large cluster.
var smallThresholds = []edit{
	{"replication/member/pledgecache.go", " || stores < max(sharedFrom, 2*len(addrs))", ""},
	{"data/cluster/section.go", "sectionSize = 16", "sectionSize = 3"},
	{"role/control/editlog/shelve.go", "volumeBytes = MaxDeleteBytes / 4", "volumeBytes = 24"},
	{"role/control/editlog/shelve.go", "shelvedBytes = 80", "shelvedBytes = 0"},
	{"role/store/erase.go", "size > editlog.MaxDeleteBytes", "size > editlog.MaxDeleteBytes>>16"},
	{"storage/catalog/erasure_packed.go", "ManyErasures = 1024", "ManyErasures = 2"},
	{"storage/cold/merge.go", "minMergeRows = 1 << 26", "minMergeRows = 4"},
	{"storage/summary/writer.go", "28 << 10", "64"},
	{"storage/summary/writer.go", "bandRows, fanOut = 128, 16", "bandRows, fanOut = 2, 2"},
	{"storage/summary/writer.go", "LeafBytes: 4 << 10", "LeafBytes: 32"},
	{"storage/hot/sealed/limits.go", "StepRows: 1 << 12", "StepRows: 16"},
	{"storage/block/guides.go", "= 64 << 10\n\trosterShare, lastsShare = 4, 16", "= 0\n\trosterShare, lastsShare = 0, 0"},
	{"storage/hot/window/window.go", "SmallTable: 1 << 16, SmallFlush: 1 << 16, StepRows: 1 << 12", "SmallTable: 2, SmallFlush: 2, StepRows: 16"},
	{"storage/hot/window/cells.go", "maxWeight = run.MaxUnbroken - maxRoom", "maxWeight = run.MaxUnbroken / 64"},
	{"storage/hot/window/series.go", "leafWords = run.MaxUnbroken", "leafWords = run.MaxUnbroken / 128"},
	{"storage/hot/window/borrow.go", "maxLists = 512", "maxLists = 2"},
	{"storage/wal/outline.go", "outlineGain = 16 << 20, 16", "outlineGain = 0, 0"},
	{"role/store/replays.go", "minReplayPoints = 4", "minReplayPoints = 1"},
	{"role/store/gather.go", "maxGatheredBytes = 512 << 10", "maxGatheredBytes = 1 << 9"},
	{"replication/relay/roster.go", "crowdedGroups = 16, 64", "crowdedGroups = 2, 2"},
	{"role/router/parcel.go", "parcelLimit = 1 << 20", "parcelLimit = 1 << 10"},
	{"role/router/rhythm.go", "busyCalls = 6", "busyCalls = 0"},
	{"role/store/pace.go", "affordableCalls = 400", "affordableCalls = 2"},
	{"data/batch/answer.go", "LeastCredit = 48 << 10", "LeastCredit = 16"},
	{"replication/consensus/log.go", "cacheBytes = 8 << 20", "cacheBytes = 1 << 10"},
	{"replication/transfer/peer.go", "ChunkBytes = 1 << 20", "ChunkBytes = 1 << 9"},
	{"replication/consensus/standing.go", "caughtUpEntries = 256", "caughtUpEntries = 32"},
}

func TestPlantedSmallThresholdsBreakNothing(t *testing.T) {
	if !*withPlanted {
		t.Skip("it builds the tests again; ask for it with -planted")
	}
	t.Parallel()
	small := program{path: filepath.Join(builder(t, true)(t), "trial.test"), faults: aim}
	for _, kind := range []judge{ordinary, restful, crowded, {firstSeed: editingSeeds + 1}} {
		first := kind.firstSeed - 1 + *firstSeed
		t.Run(fmt.Sprint("from ", first), func(t *testing.T) {
			t.Parallel()
			small.requirePromises(t, first, *seedCount/4)
		})
	}
}
