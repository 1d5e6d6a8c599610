package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

// rig is a log of small segments on a simulated machine.
type rig struct {
	process *sim.Process
	*sim.World
	*sim.Machine
	log      *wal.Log
	replayed int
}

func simulate(t *testing.T, script func(r *rig)) {
	t.Helper()
	err := sim.Run(1, func(w *sim.World) {
		r := &rig{World: w, Machine: w.NewMachine("node")}
		if err := r.restart(); err != nil {
			t.Fatal(err)
		}
		script(r)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func (r *rig) restart() (err error) {
	r.CutPower()
	p := r.Boot()
	r.replayed, r.process = 0, p
	cfg := wal.Config{Runtime: p, FS: p.FS(), Dir: "wal", Fatal: r.Fail, SegmentBytes: 16 << 10}
	p.Go(func() { r.log, err = wal.Open(cfg, func(wal.Entry, wal.Position) { r.replayed++ }) })
	r.Sleep(time.Second)
	return err
}

func (r *rig) fill(entries int) (positions []wal.Position) {
	for range entries {
		positions = append(positions, writeAndWait(r, r.log, wal.Entry{Data: make([]byte, 1000)})...)
	}
	return positions
}

func (r *rig) segmentFile(number uint64) string {
	names := slices.Collect(maps.Keys(r.Disk.Files()))
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, fmt.Sprintf("wal/%016x-", number)) })]
}

func isCorrupt(err error) bool {
	_, ok := errors.AsType[*disk.CorruptError](err)
	return ok
}

func TestAFlippedBitIsNeverTakenForATornTail(t *testing.T) {
	simulate(t, func(r *rig) {
		positions := r.fill(12)
		r.Sleep(3 * time.Second)
		intact := r.Disk.Copy()
		for _, p := range positions {
			// These offsets cover the header of the batch, and the header and the data of the entry.
			for _, offset := range []int{-32, -20, -1, 0, 5, 20, 500} {
				r.Disk.Restore(intact)
				if err := r.restart(); err != nil || r.replayed != len(positions) {
					t.Fatalf("replayed %d entries of the intact log: %v", r.replayed, err)
				}
				r.Disk.FlipBit(r.segmentFile(p.Segment), int(p.Offset)+offset)
				if _, err := r.log.Read(p); offset >= 0 && !isCorrupt(err) {
					t.Errorf("reading %+v damaged at %d: %v", p, offset, err)
				}
				if err := r.restart(); !isCorrupt(err) {
					t.Errorf("opening with %+v damaged at %d: %v", p, offset, err)
				}
			}
		}
	})
}

func TestEveryMissingSegmentIsNoticed(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fill(22)
		r.log.Release(2)
		r.Sleep(time.Minute)
		intact, last := r.Disk.Copy(), r.log.Segment()
		for number := uint64(2); number <= last; number++ {
			r.CutPower()
			r.Disk.Restore(intact)
			p := r.Boot()
			if err := errors.Join(p.FS().Remove(r.segmentFile(number)), p.FS().SyncDir("wal")); err != nil {
				t.Fatal(err)
			}
			if err := r.restart(); !isCorrupt(err) {
				t.Errorf("opening without segment %d of %d: %v", number, last, err)
			}
		}
	})
}

func TestAFullDiskOnlyDelaysWrites(t *testing.T) {
	simulate(t, func(r *rig) {
		r.Disk.Full = true
		done := false
		r.log.Write([]wal.Entry{{Data: make([]byte, 100)}}, nil, func() { done = true })
		r.Sleep(5 * time.Second)
		if size, oldest := r.log.Backlog(); done || size < 100 || oldest != 5*time.Second {
			t.Errorf("on a full disk: done %v, with %d bytes waiting for %v", done, size, oldest)
		}
		r.Disk.Full = false
		r.Sleep(time.Second)
		if size, _ := r.log.Backlog(); !done || size != 0 {
			t.Errorf("with room again: done %v, with %d bytes waiting", done, size)
		}
	})
}

func TestAQuietLogGivesItsSpaceBackAndKeepsItsNotes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.log.Write(nil, []wal.Note{{Key: "vote", Value: []byte("a")}}, nil)
		positions := r.fill(10)
		r.Sleep(20 * time.Second)
		r.log.Release(r.log.Segment())
		r.Sleep(40 * time.Second)
		if _, err := r.log.Read(positions[9]); !errors.Is(err, wal.ErrReleased) {
			t.Errorf("reading the last entry: %v", err)
		}
		if files := r.Disk.Files(); len(files) != 2 || r.log.Bytes() > 2*disk.BlockBytes {
			t.Errorf("the log takes %d bytes: %v", r.log.Bytes(), files)
		}
		if err := r.restart(); err != nil || r.replayed != 0 || string(r.log.Notes()["vote"]) != "a" || r.log.Synced() != 11 {
			t.Errorf("after a restart: %d entries, notes %q, error %v", r.replayed, r.log.Notes(), err)
		}
	})
}

func TestABarrierWaitsOnlyForEarlierWrites(t *testing.T) {
	simulate(t, func(r *rig) {
		r.Disk.Stall(time.Minute)
		before := r.Elapsed()
		if writeAndWait(r, r.log); r.Elapsed() != before {
			t.Error("a barrier with nothing before it waited for the disk")
		}
		r.log.Write([]wal.Entry{{}}, nil, nil)
		if writeAndWait(r, r.log); r.log.Synced() != 1 {
			t.Error("a barrier passed an unsynced write")
		}
	})
}

func TestConcurrentWritesComeBackFromARealDisk(t *testing.T) {
	const writes = 300
	dir := t.TempDir()
	data := func(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(i*i)) }
	log := openReal(t, dir, nil)
	err := sched.Parallel(sched.Real{}, writes, 8, func(i int) error {
		entry := wal.Entry{Index: uint64(i), Data: data(uint64(i))}
		got, err := log.Read(writeAndWait(sched.Real{}, log, entry)[0])
		if err == nil && !bytes.Equal(got, entry.Data) {
			err = fmt.Errorf("entry %d reads back changed", i)
		}
		return err
	})
	log.Close()
	intact := 0
	openReal(t, dir, func(e wal.Entry, _ wal.Position) {
		if bytes.Equal(e.Data, data(e.Index)) {
			intact++
		}
	}).Close()
	if err != nil || intact != writes {
		t.Errorf("%d of %d entries came back: %v", intact, writes, err)
	}
}
