package summary

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/admit"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/block"
)

const crowdedFleet = 12_000

var shortWindow = Window{From: origin, To: origin + 2*minute, Bucket: minute}

// Only the even numbers have readings.
func crowdedID(n int) string { return fmt.Sprintf("m%x", 7919*n) }

func crowdedFile() []byte {
	rng, fleet := rand.New(rand.NewPCG(1, 1)), make([]point.Series, crowdedFleet)
	for m := range fleet {
		fleet[m] = point.Series{Meter: []byte(crowdedID(2 * m)), Times: []int64{origin + 5, origin + minute + 5}}
		for range fields {
			fleet[m].Values = append(fleet[m].Values, []point.Value{valueKinds[2](rng), valueKinds[2](rng)})
		}
	}
	slices.SortFunc(fleet, func(a, b point.Series) int { return bytes.Compare(a.Meter, b.Meter) })
	return summarized(fleet, nil, shortWindow, Sizes{})
}

func randomList(seed, meters int) point.Selector {
	sel := point.Selector{From: shortWindow.From, To: shortWindow.To, Fields: fields, Steps: every(minute, 0)}
	for _, n := range rand.New(rand.NewPCG(uint64(seed), 2)).Perm(2 * crowdedFleet)[:meters] {
		sel.Meters = append(sel.Meters, crowdedID(n))
	}
	slices.Sort(sel.Meters)
	return sel
}

// distant is a file whose reads take time, and of which some fail.
type distant struct {
	counted
	failures atomic.Int64
}

var errDistant = errors.New("the bucket is away")

func (d *distant) ReadAt(p []byte, offset int64) (int, error) {
	fails := d.failures.Add(-1) >= 0
	if time.Sleep(50 * time.Millisecond); fails {
		return 0, errDistant
	}
	return d.counted.ReadAt(p, offset)
}

// openShared returns a way to scan a file through a Cache that keeps so many bytes of its pages.
func openShared(file []byte, bytes int64) (*distant, func(point.Selector) point.Cursor[point.Summaries]) {
	source := &distant{counted: counted{newShelf(), file}}
	source.cache.ShareWithin(sched.Real{}, admit.NewBudget(sched.Real{}, "caches", bytes), "tiles", 1)
	f := must(Open(source, int64(len(file)), "test", source.cache))
	source.bytes.Store(0)
	return source, func(sel point.Selector) point.Cursor[point.Summaries] {
		return Scan([][]Source{{func() (*File, error) { return f, nil }}}, sel, inBubble)
	}
}

// inBubble starts plain goroutines, since those of sched.Real outlive a test.
var inBubble = ReadAhead{Bytes: 16 << 20, Gap: 64 << 10, Start: func(reads int, _ int64, read func(int) error) func() error {
	errs, all := make([]error, reads), new(sync.WaitGroup)
	for i := range reads {
		all.Go(func() { errs[i] = read(i) })
	}
	return func() error {
		all.Wait()
		return errors.Join(errs...)
	}
}}

func unshared(t *testing.T, file []byte, sel point.Selector) []row {
	return answer(t, Scan(newShelf().windows([][][]byte{{file}}), sel, inBubble), sel, false)
}

func TestSharedPagesGiveEachListItsOwnRows(t *testing.T) {
	file := crowdedFile()
	for _, kept := range []int64{1, 400 << 10, 100 << 20} {
		synctest.Test(t, func(t *testing.T) {
			source, scan := openShared(file, kept)
			source.cache.leastRoom = 0
			for seed, meters := range []int{1, 2, 30, 500, 3, 2 * crowdedFleet, 500, 1} {
				sel := randomList(seed, meters)
				sameRows(t, fmt.Sprint(meters, " meters"), answer(t, scan(sel), sel, false), unshared(t, file, sel))
			}
		})
	}
}

// askAtOnce reads some lists side by side, and returns the failure of each.
func askAtOnce(lists int, scan func(point.Selector) point.Cursor[point.Summaries]) []error {
	errs := make([]error, lists)
	var all sync.WaitGroup
	for i := range lists {
		all.Go(func() {
			sel, meters := randomList(i, 1000), 0
			errs[i] = block.Each(scan(sel), func(*point.Summaries) error { meters++; return nil })
			if errs[i] == nil && meters < 400 {
				errs[i] = fmt.Errorf("only %d meters came", meters)
			}
		})
	}
	all.Wait()
	return errs
}

func TestListsAtOnceReadACrowdedFileOnce(t *testing.T) {
	file := crowdedFile()
	synctest.Test(t, func(t *testing.T) {
		source, scan := openShared(file, 100<<20)
		if err := errors.Join(askAtOnce(16, scan)...); err != nil {
			t.Fatal(err)
		}
		if read := source.bytes.Load(); read > 2*int64(len(file)) {
			t.Errorf("16 lists read %d bytes of a file of %d", read, len(file))
		}
	})
}

func TestALaterListReadsNoPageThatIsKept(t *testing.T) {
	file := crowdedFile()
	synctest.Test(t, func(t *testing.T) {
		source, scan := openShared(file, 100<<20)
		all, some := randomList(0, 2*crowdedFleet), randomList(1, 500)
		answer(t, scan(all), all, false)
		before := source.requests.Load()
		if answer(t, scan(some), some, false); source.requests.Load() != before {
			t.Errorf("it made %d requests", source.requests.Load()-before)
		}
	})
}

func TestASmallCacheIsNotUsed(t *testing.T) {
	file := crowdedFile()
	synctest.Test(t, func(t *testing.T) {
		source, scan := openShared(file, leastRoom-1)
		sel := randomList(0, 500)
		answer(t, scan(sel), sel, false)
		first := source.bytes.Load()
		if answer(t, scan(sel), sel, false); source.bytes.Load() != 2*first {
			t.Errorf("a list read %d bytes, and then %d", first, source.bytes.Load()-first)
		}
	})
}

func TestAFailedRequestFailsOnlyItsOwnList(t *testing.T) {
	file := crowdedFile()
	synctest.Test(t, func(t *testing.T) {
		source, scan := openShared(file, 100<<20)
		source.failures.Store(1)
		failed := slices.DeleteFunc(askAtOnce(8, scan), func(err error) bool { return err == nil })
		if len(failed) != 1 || !errors.Is(failed[0], errDistant) {
			t.Errorf("the failures are %v", failed)
		}
	})
}

func TestADamagedPageIsNotShared(t *testing.T) {
	file := crowdedFile()
	synctest.Test(t, func(t *testing.T) {
		_, scan := openShared(file, 100<<20)
		file[len(file)/3] ^= 1
		for _, err := range askAtOnce(4, scan) {
			if _, damaged := errors.AsType[*disk.CorruptError](err); !damaged {
				t.Errorf("a list of a damaged file ends with %v", err)
			}
		}
		file[len(file)/3] ^= 1
		if err := errors.Join(askAtOnce(4, scan)...); err != nil {
			t.Errorf("once the page is sound again: %v", err)
		}
	})
}
