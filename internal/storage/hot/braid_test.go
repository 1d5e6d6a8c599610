package hot

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/point"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
)

const braidedMeters, braidedRuns = 20_000, 13

// newWindow returns an engine with a run for each second, on a disk whose reads take the given time.
func newWindow(t *testing.T, readTime time.Duration) (*onDisk, *countingFS) {
	b, clock := newOnDisk(t), &fastForward{}
	b.Close()
	fsys := &countingFS{FS: b.cfg.FS, delay: func() { clock.elapsed += readTime }}
	b.cfg.FS, b.cfg.Runtime = fsys, clock
	check(b.open())
	for second := range braidedRuns {
		check(b.apply(round(second, braidedMeters), point.Stored))
		b.checkpoint()
	}
	return b, fsys
}

// ask checks the answers for some meters, one at a time, and returns the reads that each took.
func (b *onDisk) ask(fsys *countingFS, meters int) (int, error) {
	before := fsys.reads
	for i := range meters {
		meter := i * 7919 % braidedMeters
		got, err := b.read(point.Selector{Meters: []string{fmt.Sprintf("m%06d", meter)}, To: math.MaxInt64})
		var want []row
		for second := range braidedRuns {
			want = append(want, reading(second, meter))
		}
		if err = errors.Join(err, difference(got, want)); err != nil {
			return 0, err
		}
	}
	return (fsys.reads - before) / meters, nil
}

func (b *onDisk) readsOfAQuery(fsys *countingFS) int {
	_, err := b.ask(fsys, 60)
	check(errors.Join(err, b.maintain()))
	reads, err := b.ask(fsys, 60)
	check(err)
	return reads
}

func TestRunsAreBraidedOnlyWhenLookUpsWaitForTheDisk(t *testing.T) {
	// One read is the roster's.
	for readTime, want := range map[time.Duration]int{time.Microsecond: 1 + braidedRuns, time.Millisecond: 1 + 2 + braidedRuns%6} {
		if b, fsys := newWindow(t, readTime); b.readsOfAQuery(fsys) != want {
			t.Errorf("with reads of %v, a query takes %d, want %d", readTime, b.readsOfAQuery(fsys), want)
		}
	}
}

func TestADamagedBraidIsGivenUpAndADamagedRunIsReported(t *testing.T) {
	b, fsys := newWindow(t, time.Millisecond)
	b.readsOfAQuery(fsys)
	fsys.broken = "braid"
	if reads := b.readsOfAQuery(fsys); reads != 1+braidedRuns {
		t.Errorf("a query takes %d reads", reads)
	}
	fsys.broken = "run-2-"
	if _, err := b.ask(fsys, 1); !errors.As(err, new(*disk.CorruptError)) {
		t.Errorf("a damaged run gave %v", err)
	}
}

func TestABraidLeavesNoFileAndGoesWithItsParts(t *testing.T) {
	b, fsys := newWindow(t, time.Millisecond)
	before := b.Stats().DiskBytes
	b.readsOfAQuery(fsys)
	if names, _ := fsys.List("."); !slices.Equal(names, b.files) || b.Stats().DiskBytes <= before {
		t.Errorf("the folder has %v, and the engine counts %d bytes after %d", names, b.Stats().DiskBytes, before)
	}
	b.RaiseFloor(int64(time.Minute))
	check(b.maintain())
	if _, err := b.ask(fsys, 5); err != nil || fsys.open != len(b.current.blocks) {
		t.Errorf("%d files are open for %d blocks (%v)", fsys.open, len(b.current.blocks), err)
	}
}
