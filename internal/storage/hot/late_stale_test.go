package hot

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

func TestAnAnnexWithTheBytesOfAnotherIsDamaged(t *testing.T) {
	for _, points := range []int64{1, 5000} {
		g := newLateTrio(t)
		g.now = 9000e9
		g.raiseFloor(8000e9)
		for _, meter := range []string{"a", "b"} {
			var rows []row
			for random, second := rand.New(rand.NewPCG(1, 1)), int64(1); second <= points; second++ {
				rows = append(rows, reading(meter, second, float64(random.Int32())))
			}
			g.send(rows)
		}
		g.leader.save()
		annexes := g.leader.Catalog().Annexes
		stale, err := os.ReadFile(filepath.Join(g.leader.dir, annexes[0].Name))
		if check(err); annexes[0].Bytes != annexes[1].Bytes {
			t.Fatalf("the annexes differ in size: %v", annexes)
		}
		check(os.WriteFile(filepath.Join(g.leader.dir, annexes[1].Name), stale, 0o600))

		var damage *disk.CorruptError
		snapshot := g.leader.Snapshot()
		if rows, err := readAll(snapshot.Scan(everything)); points == 1 && !errors.As(err, &damage) {
			t.Errorf("a scan gives %v and %v", rows, err)
		}
		snapshot.Release()
		g.raiseFloor(10000e9)
		if _, err := g.leader.MergeFreshAnnexes(); !errors.As(err, &damage) || len(g.leader.Catalog().Annexes) != 2 {
			t.Errorf("with %d points, a merge gives %v", points, err)
		}
	}
}
