package hot

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/hot/held"
)

// onDisk is an engine on real files, with a late window of 30 s.
type onDisk struct {
	*Engine
	cfg   Config
	dir   string
	state []byte
	files []string
}

func newOnDisk(t *testing.T) *onDisk {
	b := &onDisk{dir: t.TempDir()}
	b.cfg = testConfig(sched.Real{}, disk.OS(b.dir), ".", 30*time.Second, time.Hour)
	check(b.open())
	t.Cleanup(func() { b.Close() })
	return b
}

func (b *onDisk) open() error {
	e, err := Open(b.cfg, b.state)
	if err == nil {
		b.Engine = e
	}
	return err
}

func (b *onDisk) checkpoint() {
	c := b.Freeze()
	var err error
	b.state, b.files, err = c.Write()
	check(err)
	c.Commit()
}

func (b *onDisk) maintain() error {
	for {
		if worked, err := b.upkeep(); !worked || err != nil {
			return err
		}
	}
}

func (b *onDisk) apply(rows []row, want point.Outcome) error {
	outcomes := make([]point.Outcome, len(rows))
	if err := b.Apply(batchOf(rows), outcomes); err != nil {
		return err
	}
	if i := slices.IndexFunc(outcomes, func(got point.Outcome) bool { return got != want }); i >= 0 {
		return fmt.Errorf("%v is %v, want %v", rows[i], outcomes[i], want)
	}
	return nil
}

func (b *onDisk) read(sel point.Selector) ([]row, error) {
	snapshot := b.Snapshot()
	defer snapshot.Release()
	return readAll(snapshot.Scan(sel))
}

// round returns one point, at the given second, for each of some meters.
func round(second, meters int) (rows []row) {
	for meter := range meters {
		value := point.FromDecimal(int64(meter%1000+second), 1)
		rows = append(rows, row{pointKey{fmt.Sprintf("m%06d", meter), int64(second) * 1e9}, uint32(meter / 9000), [...]point.Value{value, value, value}})
	}
	return rows
}

func TestReadersAndUpkeepRunBesideApplyAndClose(t *testing.T) {
	const meters, rounds = 70_000, 30
	b := newOnDisk(t)
	var applied atomic.Int64
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for !b.closed.Load() {
			check(b.maintain())
			time.Sleep(time.Millisecond)
		}
	})
	tasks.Go(func() {
		for random := rand.New(rand.NewPCG(1, 1)); ; {
			seconds, first := int(applied.Load()), random.IntN(1000)*10
			sel := point.Selector{Keys: point.PrefixRange(fmt.Sprintf("m%05d", first/10)), To: int64(seconds) * 1e9}
			got, err := b.read(sel)
			if errors.Is(err, ErrClosed) {
				return
			}
			if err != nil || len(got) != 10*seconds {
				t.Errorf("%d rows after %d rounds (%v)", len(got), seconds, err)
				return
			}
		}
	})
	writing := make(chan bool, 1)
	for second := range rounds {
		check(b.apply(round(second, max(meters>>(second/8), 10_000)), point.Stored))
		check(b.apply(round(max(second-3, 0), 50), point.Repeat))
		applied.Add(1)
		if b.RaiseFloor(int64(second-3) * 1e9); second%4 == 3 {
			writing <- true
			c := b.Freeze()
			tasks.Go(func() {
				if _, _, err := c.Write(); !errors.Is(err, ErrClosed) {
					check(err)
				}
				c.Commit()
				<-writing
			})
		}
	}
	snapshot := b.Snapshot()
	b.Close()
	tasks.Wait()
	if got, err := readAll(snapshot.Scan(point.Selector{Meters: []string{"m000007"}, To: 1e18})); len(got) != rounds {
		t.Errorf("a snapshot has %d rows after Close, want %d (%v)", len(got), rounds, err)
	}
	snapshot.Release()
	if kept := b.cfg.Shared.windows.Unflushed(); kept != 0 {
		t.Errorf("%d bytes of memtables are still held", kept)
	}
}

func TestDamageIsNeverServed(t *testing.T) {
	b := newOnDisk(t)
	for second := range 20 {
		check(b.apply(round(second, 300), point.Stored))
	}
	b.RaiseFloor(10e9)
	b.checkpoint()
	check(b.maintain())
	b.checkpoint()
	b.Close()
	if len(b.files) != 5 {
		t.Fatalf("the files are %v, want a block, a dictionary, a history, a roster and a run", b.files)
	}
	for _, name := range b.files {
		file := filepath.Join(b.dir, name)
		sound, err := os.ReadFile(file)
		check(err)
		damaged := slices.Clone(sound)
		damaged[20] ^= 4
		hint := strings.HasPrefix(name, "dictionary") || strings.HasPrefix(name, "history")
		check(os.WriteFile(file, damaged, 0o600))
		if err = b.open(); err == nil {
			_, err = b.read(everything)
			if name[0] == 'r' && !errors.As(b.apply(round(15, 300), point.Repeat), new(*disk.CorruptError)) {
				t.Errorf("Apply did not report the damage in %s", name)
			}
			if hint { // the window does without it
				check(errors.Join(err, b.apply(round(15, 300), point.Repeat)))
			}
			b.Close()
		}
		check(os.Remove(file))
		reports := []error{b.open()}
		if !hint || err != nil {
			reports = append(reports, err)
		}
		for _, err := range reports {
			if corrupt := new(disk.CorruptError); !errors.As(err, &corrupt) || corrupt.Path != name {
				t.Errorf("damage to %s gave %v", name, err)
			}
		}
		check(os.WriteFile(file, sound, 0o600))
	}
	b.state[5] ^= 1
	if err := b.open(); !errors.As(err, new(*disk.CorruptError)) {
		t.Errorf("a damaged state gave %v", err)
	}
}

func TestNewcomersDoNotRewriteTheMainRoster(t *testing.T) {
	b := newOnDisk(t)
	b.Close()
	l := defaultLimits(b.cfg)
	l.window.SmallTable = 0
	var err error
	b.Engine, err = open(b.cfg, l, nil)
	check(err)
	for second := range 4 {
		check(b.apply(round(second, 5000+second), point.Stored))
		b.checkpoint()
	}
	large := held.Keep(b.files, func(name string) bool {
		info, err := os.Stat(filepath.Join(b.dir, name))
		check(err)
		return disk.LabelOf(name) == "roster" && info.Size() > 1000
	})
	if len(large) != 1 {
		t.Errorf("the large rosters are %v, want one", large)
	}
}

func TestSpansKeepTheNumberOfBlocksBounded(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		window, retention time.Duration
		want              []time.Duration
	}{
		{15 * time.Minute, 7 * day, []time.Duration{5 * time.Minute, time.Hour, 8 * time.Hour}},
		{15 * time.Minute, 90 * day, []time.Duration{5 * time.Minute, time.Hour, 12 * time.Hour, 4 * day}},
		{21 * time.Second, time.Minute, []time.Duration{7 * time.Second}},
	} {
		got := defaultLimits(Config{LateWindow: c.window, HotRetention: c.retention}).sealed.Spans
		if !slices.EqualFunc(got, c.want, func(a int64, b time.Duration) bool { return a == int64(b) }) {
			t.Errorf("%v and %v give %v, want %v", c.window, c.retention, got, c.want)
		}
	}
}
