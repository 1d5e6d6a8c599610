package hot

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// trio is three engines that share a log. They seal by the second, and merge by 9 s.
type trio struct {
	*testing.T
	members []*member
	leader  *member
	log     []func(*member) []byte
	model   *model
	second  int

	rebuiltAt int64
	bucket    map[string][]byte // the stranded blocks
}

// member is a sealed.Group.
type member struct {
	*onDisk
	trio    *trio
	saved   int  // the length of the log at its last checkpoint
	cutOff  bool // it follows the log, and neither gives nor gets files
	fetched int
}

func newTrio(t *testing.T) *trio {
	g := &trio{T: t, model: newModel()}
	for range 3 {
		g.join(newOnDisk(t))
	}
	return g
}

func (g *trio) join(b *onDisk) {
	m := &member{onDisk: b, trio: g}
	b.cfg.Log = m
	b.restartWith(180 * time.Second)
	g.members = append(g.members, m)
	g.leader = g.members[0]
}

func (m *member) Leading() bool    { return m.trio.leader == m }
func (m *member) RebuiltAt() int64 { return m.trio.rebuiltAt }
func (m *member) Alone() bool      { return len(m.trio.members) == 1 }

func (m *member) Format() cluster.Format { return cluster.NewestFormat }

func (m *member) Commit(edit []byte) ([]byte, error) {
	return m.trio.commit(func(m *member) []byte {
		answer, err := m.Edit(edit)
		check(err)
		return answer
	}), nil
}

func (m *member) Obtain(name string) bool {
	if content := m.trio.bucket[name]; content != nil && !m.cutOff {
		check(os.WriteFile(filepath.Join(m.dir, name), content, 0o600))
		return true
	}
	for _, peer := range m.trio.members {
		if content, err := os.ReadFile(filepath.Join(peer.dir, name)); err == nil && !m.cutOff && !peer.cutOff {
			check(os.WriteFile(filepath.Join(m.dir, name), content, 0o600))
			m.fetched++
			return true
		}
	}
	return false
}

// HeldByMajority gives the followers a turn. A leader that none of them answers loses the lead.
func (m *member) HeldByMajority(names []string) bool {
	for _, peer := range m.trio.members {
		if peer == m {
			continue
		}
		check(peer.maintain())
		if !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(peer.onDiskBlocks(), name) }) {
			return true
		}
	}
	m.trio.leader = nil
	return false
}

func (b *onDisk) onDiskBlocks() []string {
	names, err := b.cfg.FS.List(".")
	check(err)
	return held.Keep(names, func(name string) bool { return strings.HasPrefix(name, "block") })
}

func (m *member) save() {
	m.checkpoint()
	m.saved = len(m.trio.log)
}

// restart drops the files that the last checkpoint lacks, and replays the log.
func (m *member) restart() {
	m.Close()
	for _, name := range m.onDiskBlocks() {
		if !slices.Contains(m.files, name) {
			check(os.Remove(filepath.Join(m.dir, name)))
		}
	}
	check(m.open())
	for _, entry := range m.trio.log[m.saved:] {
		entry(m)
	}
}

func (g *trio) commit(entry func(*member) []byte) (answer []byte) {
	g.log = append(g.log, entry)
	for _, m := range g.members {
		answer = entry(m)
	}
	return answer
}

// write stores, closes and flushes some seconds.
func (g *trio) write(seconds int) {
	for range seconds {
		rows, floor := round(g.second, 2), int64(g.second+1)*1e9
		for _, r := range rows {
			g.model.apply(r)
		}
		g.commit(func(m *member) []byte {
			check(m.apply(rows, point.Stored))
			m.RaiseFloor(floor)
			return nil
		})
		g.second++
	}
	g.each((*member).save)
}

func (g *trio) each(do func(*member)) {
	for _, m := range g.members {
		do(m)
	}
}

func (g *trio) work() {
	for range 2 {
		g.each(func(m *member) { check(m.maintain()) })
	}
}

func (g *trio) requireWhole() {
	g.Helper()
	for i, m := range g.members {
		got, err := m.read(everything)
		if err := errors.Join(err, difference(got, g.model.scan(everything))); err != nil {
			g.Fatalf("replica %d: %v", i, err)
		}
	}
}

// requireAgreed requires every point to be sealed, and each folder to hold the catalog's blocks and no others.
func (g *trio) requireAgreed() {
	g.Helper()
	g.work()
	g.each((*member).save)
	g.requireWhole()
	for i, m := range g.members {
		c := m.Catalog()
		if want := slices.Sorted(slices.Values(catalog.Names(c.Blocks))); !slices.Equal(m.onDiskBlocks(), want) || c.Sealed != int64(g.second)*1e9 {
			g.Fatalf("replica %d has %v, and its catalog is %+v", i, m.onDiskBlocks(), c)
		}
		if points := m.Stats().Points; points != int64(len(g.model.rows)) {
			g.Fatalf("replica %d counts %d points", i, points)
		}
	}
}

func TestTheLeaderBuildsEachBlockAndTheOthersFetchIt(t *testing.T) {
	g := newTrio(t)
	g.write(20)
	g.requireAgreed()
	if blocks := len(g.leader.Catalog().Blocks); blocks != 4 || g.members[1].fetched != 22 || g.members[2].fetched != blocks {
		t.Errorf("there are %d blocks, and the followers fetched %d and %d", blocks, g.members[1].fetched, g.members[2].fetched)
	}
}

func TestABlockThatOnlyTheLeaderHasIsNotCommitted(t *testing.T) {
	g := newTrio(t)
	g.write(3)
	first := g.leader
	first.cutOff = true
	g.work()
	if c := first.Catalog(); len(c.Blocks) > 0 || len(first.onDiskBlocks()) != 1 {
		t.Fatalf("the leader has %v, and the catalog is %+v", first.onDiskBlocks(), c)
	}
	first.cutOff, g.leader = false, g.members[1]
	g.requireAgreed()
}

func TestAReplicaKeepsItsInputsUntilItHasTheOutput(t *testing.T) {
	g := newTrio(t)
	g.write(5)
	g.requireAgreed()
	last := g.members[2]
	last.cutOff = true
	for range 3 {
		g.write(5)
		g.work()
		last.save()
		last.restart()
		g.requireWhole()
	}
	last.cutOff = false
	g.requireAgreed()
}

func TestACommittedBlockThatNoReplicaHasIsMadeAgain(t *testing.T) {
	for _, sealedBefore := range []int{0, 4, 9} {
		g := newTrio(t)
		g.write(sealedBefore)
		g.requireAgreed()
		g.write(12 - sealedBefore)
		g.work()
		g.each((*member).restart)
		g.requireWhole()
		g.leader = g.members[2]
		g.requireAgreed()
	}
}

// asOfTheRelease returns an engine that has sealed and merged by itself up to some second, and has no catalog.
func asOfTheRelease(t *testing.T, retention time.Duration, sealed, stored int, m *model) *onDisk {
	b := newOnDisk(t)
	b.restartWith(retention)
	b.live(0, sealed, m)
	for second := sealed; second < stored; second++ {
		check(b.apply(round(second, 2), point.Stored))
	}
	b.RaiseFloor(int64(stored) * 1e9)
	b.checkpoint()
	saved, err := decodeManifest(b.state, ".")
	check(err)
	saved.Catalog = new(catalog.Catalog).Encode()
	b.state, err = saved.encode()
	check(err)
	return b
}

func TestReplicasThatSealedApartTakeTheBlocksOfTheirFirstLeaders(t *testing.T) {
	for first := range 3 {
		g := &trio{T: t, model: newModel(), second: 26}
		g.join(asOfTheRelease(t, 160*time.Second, 26, 26, g.model))
		g.join(asOfTheRelease(t, 240*time.Second, 25, 26, newModel()))
		g.join(asOfTheRelease(t, 60*time.Second, 14, 26, newModel()))
		g.leader = g.members[first]
		_, err := g.leader.Seal()
		check(err)
		g.requireWhole()
		g.leader = g.members[(first+1)%3]
		g.requireAgreed()
	}
}

func TestABlockWithPointsThatTheCatalogLacksIsKept(t *testing.T) {
	g := &trio{T: t, model: newModel()}
	g.join(newOnDisk(t))
	g.join(newOnDisk(t))
	g.join(asOfTheRelease(t, 180*time.Second, 3, 3, g.model))
	g.commit(func(m *member) []byte {
		m.RaiseFloor(3e9)
		return nil
	})
	check(g.leader.maintain())
	richer := g.members[2]
	if err := richer.maintain(); err == nil || richer.Catalog().Sealed != 3e9 {
		t.Errorf("the replica reports %v, with the catalog %+v", err, richer.Catalog())
	}
	got, err := richer.read(everything)
	if err := errors.Join(err, difference(got, g.model.scan(everything))); err != nil {
		t.Error(err)
	}
}
