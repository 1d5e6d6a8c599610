package hot

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/catalog"
)

// rebuiltTrio returns a group that has lost eight sealed seconds, whose blocks are stranded in its bucket.
func rebuiltTrio(t *testing.T) (g *trio, blocks []catalog.Block) {
	old := newTrio(t)
	old.write(8)
	old.requireAgreed()
	lost := *old.leader.Catalog()
	g = newTrio(t)
	g.rebuiltAt, g.model, g.bucket = 1, old.model, map[string][]byte{}
	for _, b := range lost.Blocks {
		content, err := os.ReadFile(filepath.Join(old.leader.dir, b.Name))
		check(err)
		lost.Copies, g.bucket[b.Name] = append(lost.Copies, catalog.Copy{Block: b, Object: b.Name}), content
	}
	_, err := g.leader.Editor().Propose(catalog.Edit{Kind: catalog.Resume, Lost: &lost})
	check(err)
	g.commit(func(m *member) []byte {
		m.RaiseFloor(20e9)
		return nil
	})
	g.each((*member).save)
	return g, lost.Blocks
}

// struggle lets every member work, whatever fails.
func (g *trio) struggle() {
	for range 100 {
		g.each(func(m *member) { _ = m.maintain() })
		g.each((*member).save)
	}
}

// struggleUntilStranded lets them work until only so many blocks are left in the bucket, and then as long as struggle does.
// A lane rests by the real clock after a failure, so no count of turns is sure to be enough.
func (g *trio) struggleUntilStranded(left int) {
	for end := time.Now().Add(time.Minute); len(g.leader.Catalog().Stranded) > left && time.Now().Before(end); {
		g.struggle()
	}
	g.struggle()
}

func TestNoMergeSpansABlockThatIsStillInTheBucket(t *testing.T) {
	g, blocks := rebuiltTrio(t)
	late := blocks[3]
	content := g.bucket[late.Name]
	delete(g.bucket, late.Name)
	g.struggleUntilStranded(1)
	if c := g.leader.Catalog(); len(c.Stranded) != 1 || c.Entangles(c.Stranded[0]) {
		t.Fatalf("the catalog is %+v", c)
	}
	g.bucket[late.Name] = content
	g.struggleUntilStranded(0)
	g.requireWhole()
}

func TestAReplicaKnowsThatItLacksReclaimedPoints(t *testing.T) {
	g, _ := rebuiltTrio(t)
	lacks := func(m *member) bool {
		snapshot := m.Snapshot()
		defer snapshot.Release()
		return snapshot.Lacks(0, math.MaxInt64)
	}
	g.members[2].cutOff = true
	g.struggle()
	if c := g.leader.Catalog(); len(c.Blocks) != 1 || lacks(g.leader) || !lacks(g.members[2]) {
		t.Fatalf("the leader and the one cut off say %v and %v of %+v", lacks(g.leader), lacks(g.members[2]), c)
	}
	g.members[2].cutOff = false
	if g.struggle(); slices.ContainsFunc(g.members, lacks) {
		t.Error("a replica still lacks points")
	}
	g.requireWhole()
}

func TestReclaimedPointsSurviveARestartOfEveryReplica(t *testing.T) {
	g, _ := rebuiltTrio(t)
	for range 100 {
		g.each(func(m *member) { _ = m.maintain() })
	}
	g.each((*member).restart)
	g.struggle()
	g.requireWhole()
}
