package cold

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestManifestsStaySmallAndRestoreAllOfALongRecordOfEdits(t *testing.T) {
	t.Parallel()
	s, k := newStoried(t)
	failed := func(from, to uint64) (changes cluster.Edits) {
		for n := from; n <= to; n++ {
			edit := cluster.Edit{Number: n, State: cluster.EditFailed, Revision: to}
			edit.RequestID, edit.Kind = fmt.Sprint(n), cluster.EditImport
			changes.Records, changes.Last = append(changes.Records, edit), n
		}
		return changes
	}
	const many = maxCarriedEdits + 100
	first := failed(1, many)
	for step, edits := range []cluster.Edits{
		first,
		first.With(failed(many-5, many+5)).With(cluster.Edits{OthersDropped: 9, Spared: []uint64{3}}),
		failed(1, many-1), // as after control has lost some
	} {
		s.View.Edits = edits
		s.MustRun(k, 6*time.Second, time.Second)
		plan, err := backup.NewArchive(s, s.Objects).PlanRestore("", "", math.MaxInt64)
		if err != nil || !reflect.DeepEqual(plan.Portrait.Edits, edits) {
			t.Fatalf("after step %d a restore has another record: %v", step, err)
		}
		if err := s.Objects.List("", func(name string, size int64) error {
			if strings.Contains(name, objstore.ManifestPrefix) && size > maxCarriedTimeline {
				return fmt.Errorf("after step %d, %s has %d bytes", step, name, size)
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	}
}
