package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"syscall"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/sim"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
	"github.com/veltra-grid/wattshed/test/breadth"
)

// history is what a log was asked to keep. Write i holds entriesPerWrite entries with Index i, and one note.
type history struct {
	*sim.World
	machine   *sim.Machine
	data      [][]byte
	notes     []wal.Note
	positions []wal.Position
	// The first acknowledged writes must survive, except those in segments below released.
	acknowledged int
	released     uint64
	synced       uint64
}

const entriesPerWrite = 2

func TestCrashesKeepEverySyncedWriteAndTearNone(t *testing.T) {
	for seed := range breadth.Of[uint64](50, 300) {
		err := sim.Run(seed, func(w *sim.World) {
			h := &history{World: w, machine: w.NewMachine("node")}
			for range 12 {
				h.liveOnce()
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func (h *history) liveOnce() {
	process := h.machine.Boot()
	process.Go(func() {
		if log := h.reopen(process); log != nil {
			for {
				h.write(log)
				h.Sleep(h.Between(0, 600*time.Microsecond))
			}
		}
	})
	h.Sleep(h.Between(0, 30*time.Millisecond))
	if h.Chance(0.3) {
		h.machine.Disk.Full = h.Chance(0.5)
		h.machine.Disk.FailSync = !h.machine.Disk.Full
		h.Sleep(h.Between(0, 5*time.Millisecond))
	}
	if process.Kill(); h.Chance(0.7) {
		h.machine.CutPower()
	}
	h.machine.Disk.Full, h.machine.Disk.FailSync = false, false
}

func (h *history) write(log *wal.Log) {
	i := len(h.data)
	data := bytes.Repeat([]byte{byte(h.Rand())}, h.Random.IntN(3000))
	note := wal.Note{Key: fmt.Sprint(h.Random.IntN(5))}
	if h.Chance(0.8) {
		note.Value = fmt.Append(nil, i)
	}
	var done func()
	if h.Chance(0.6) {
		done = func() {
			got, err := log.Read(h.positions[i])
			if i < h.acknowledged || !errors.Is(err, wal.ErrReleased) && (err != nil || !bytes.Equal(got, data)) {
				h.Fail(fmt.Errorf("write %d completed after write %d, and reading it gave: %w", i, h.acknowledged-1, err))
			}
			h.acknowledged, h.synced = i+1, log.Synced()
		}
	}
	entries := [entriesPerWrite]wal.Entry{{Index: uint64(i), Data: data}, {Index: uint64(i), Stream: 1, Data: data}}
	positions := log.Write(entries[:], []wal.Note{note}, done)
	h.data, h.notes, h.positions = append(h.data, data), append(h.notes, note), append(h.positions, positions[0])
	if h.Chance(0.05) {
		h.released = max(h.released, log.Segment()-uint64(h.Random.IntN(2)))
		log.Release(h.released)
	}
}

// reopen checks that the log holds a prefix of the writes, which from then on counts as acknowledged.
func (h *history) reopen(process *sim.Process) *wal.Log {
	replayed := map[int]int{}
	cfg := wal.Config{Runtime: process, FS: process.FS(), Dir: "wal", Fatal: func(error) { process.Kill() }, SegmentBytes: 40 << 10}
	log, err := wal.Open(cfg, func(e wal.Entry, p wal.Position) {
		replayed[int(e.Index)]++
		if !bytes.Equal(e.Data, h.data[e.Index]) || e.Stream == 0 && p != h.positions[e.Index] {
			h.Fail(fmt.Errorf("write %d came back changed", e.Index))
		}
	})
	if err != nil {
		if !errors.Is(err, syscall.EIO) {
			h.Fail(err)
		}
		return nil
	}
	kept, notes := int(log.Synced()), map[string][]byte{}
	if kept < h.acknowledged || log.Synced() < h.synced {
		h.Fail(fmt.Errorf("%d writes survived of %d acknowledged and %d synced", kept, h.acknowledged, h.synced))
	}
	for i, note := range h.notes {
		if i >= kept && replayed[i] > 0 || i < kept && h.positions[i].Segment >= h.released && replayed[i] != entriesPerWrite {
			h.Fail(fmt.Errorf("write %d, of %d kept, came back with %d entries", i, kept, replayed[i]))
		}
		if i < kept {
			notes[note.Key] = note.Value
		}
	}
	maps.DeleteFunc(notes, func(_ string, value []byte) bool { return value == nil })
	if !maps.EqualFunc(notes, log.Notes(), bytes.Equal) {
		h.Fail(fmt.Errorf("the notes are %q, want %q", log.Notes(), notes))
	}
	h.data, h.notes, h.positions, h.acknowledged = h.data[:kept], h.notes[:kept], h.positions[:kept], kept
	return log
}
