package hot

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

// countingFS counts the reads of the files that it opens.
type countingFS struct {
	disk.FS
	reads int
}

type countedFile struct {
	disk.File
	fs *countingFS
}

func (c *countingFS) Open(path string) (disk.File, error) {
	f, err := c.FS.Open(path)
	return countedFile{f, c}, err
}

func (f countedFile) ReadAt(into []byte, offset int64) (int, error) {
	f.fs.reads++
	return f.File.ReadAt(into, offset)
}

// lagging is the group of a replica that is behind, and whose meters may all have moved.
type lagging struct {
	alone
	moved, follows bool
}

func (g *lagging) Leading() bool             { return !g.follows }
func (*lagging) Behind() bool                { return true }
func (g *lagging) Moved([]byte, uint32) bool { return g.moved }

const siftedMeters, siftedBatch, newestSecond = 20_000, 500, 20

// newLagging returns an engine whose one run has two points of each meter, with a gap between them.
func newLagging(t *testing.T) (*onDisk, *countingFS) {
	b := newOnDisk(t)
	b.Close()
	fsys := &countingFS{FS: b.cfg.FS}
	b.cfg.FS, b.cfg.Group = fsys, &lagging{}
	check(b.open())
	check(b.apply(slices.Concat(round(0, siftedMeters), round(newestSecond, siftedMeters)), point.Stored))
	b.checkpoint()
	return b, fsys
}

func (b *onDisk) restart() {
	b.Close()
	check(b.open())
}

func (b *onDisk) forgetMeters() {
	b.cfg.Group.(*lagging).moved = true
	b.tableStale, b.limits.flushPeriod = true, 0
	b.checkpoint()
	b.limits.flushPeriod = defaultLimits(b.cfg).flushPeriod
	check(b.maintain())
}

func (b *onDisk) applyInBatches(rows []row, want point.Outcome) {
	for batch := range slices.Chunk(rows, siftedBatch) {
		check(b.apply(batch, want))
		check(b.maintain())
	}
}

// scattered returns a round in which neighbours share no page.
func scattered(second int) []row {
	rows := round(second, siftedMeters)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return rows
}

func (b *onDisk) hasSieve() bool {
	return slices.ContainsFunc(b.current.runs, func(r *runFile) bool { return r.sieve.Load() != nil })
}

func TestABacklogThatTheTableCannotVouchForIsNotLookedUpPointByPoint(t *testing.T) {
	for name, blind := range map[string]func(*onDisk){"after a restart": (*onDisk).restart, "of meters that moved": (*onDisk).forgetMeters} {
		t.Run(name, func(t *testing.T) {
			const seconds = 10
			b, fsys := newLagging(t)
			blind(b)
			fsys.reads = 0
			for second := 1; second <= seconds; second++ {
				b.applyInBatches(scattered(second), point.Stored)
				if second%4 == 0 {
					b.checkpoint()
				}
			}
			if points := seconds * siftedMeters; fsys.reads > points/50 {
				t.Errorf("%d points took %d reads", points, fsys.reads)
			}
			for _, second := range []int{0, newestSecond, 1, 7, seconds} {
				b.applyInBatches(round(second, siftedMeters), point.Repeat)
			}
			for second := range 15 {
				b.applyInBatches(round(newestSecond+1+second, siftedMeters), point.Stored)
			}
			if b.hasSieve() {
				t.Error("a sieve outlives the backlog")
			}
		})
	}
}

func TestATrickleOfLatePointsMakesNoSieve(t *testing.T) {
	b, _ := newLagging(t)
	b.restart()
	late := round(1, siftedMeters)
	for second := range 10 {
		for batch := range slices.Chunk(round(newestSecond+1+second, siftedMeters), siftedBatch) {
			b.applyInBatches(batch, point.Stored)
			b.applyInBatches(late[:1], point.Stored)
			if late = late[1:]; b.hasSieve() {
				t.Fatal("one late point in a batch made a sieve")
			}
		}
	}
}

func TestAFollowerThatIsBehindKeepsItsTable(t *testing.T) {
	b, _ := newLagging(t)
	group := b.cfg.Group.(*lagging)
	b.RaiseFloor(1e9)
	for _, follows := range []bool{true, false} {
		group.moved, group.follows = true, follows
		if check(b.maintain()); b.tableStale == follows {
			t.Errorf("following is %v, and so is the wish for a new table", follows)
		}
	}
}
