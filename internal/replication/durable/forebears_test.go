package durable

import (
	"encoding/binary"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func TestCheckpointsKeepTheLeadershipsThatALineageDrops(t *testing.T) {
	const last, unsaved = 5 * MaxLineage, 2 * MaxLineage // No checkpoint lists the 100 leaderships after unsaved.
	err := sim.Run(1, func(w *sim.World) {
		fsys := w.NewMachine("a").Boot().FS()
		var cp Checkpoint
		var lineage Lineage
		err := fsys.MakeDir("g")
		for i := uint64(2); i <= last && err == nil; i++ {
			lineage = lineage.Put(wal.Entry{Index: i, Term: i, Type: EntryLeadership, Data: binary.LittleEndian.AppendUint64(nil, i)})
			if i%128 == 0 && (i <= unsaved || i > unsaved+MaxLineage+100) {
				var name string
				name, err = cp.SaveForebears(fsys, "g", lineage)
				cp = Checkpoint{Index: i, Lineage: lineage, Files: []string{name}}
			}
		}
		whole, failure := cp.WholeLineage(fsys, "g", lineage)
		if err != nil || failure != nil {
			t.Error(err, failure)
		}
		for i, known := range map[uint64]bool{2: true, 1500: true, unsaved: true, unsaved + 1: false, unsaved + 100: false, 3000: true, last: true} {
			l, own, other := whole.Around(i), cluster.Stamp{Leadership: i, Index: i}, cluster.Stamp{Leadership: i - 1, Index: i}
			if l.Allows(own) != known || l.Allows(other) || l.Denies(own) || len(l) > 2*MaxLineage+2 || l.Newest().ID != last {
				t.Errorf("%d leaderships around %d allow its entry: %v, and another's: %v", len(l), i, l.Allows(own), l.Allows(other))
			}
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
