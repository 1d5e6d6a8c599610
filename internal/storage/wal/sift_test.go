package wal_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func TestDamageCostsOnlyTheRecordsThatItTouches(t *testing.T) {
	simulate(t, func(r *rig) {
		var written []wal.Position
		for range 6 {
			written = append(written, writeAndWait(r, r.log, slices.Repeat([]wal.Entry{{Data: make([]byte, 1500)}}, 3)...)...)
		}
		r.Sleep(3 * time.Second)
		r.CutPower()
		intact := r.Disk.Copy()
		for i, p := range written {
			r.Disk.Restore(intact)
			r.Disk.FlipBit(r.segmentFile(p.Segment), int(p.Offset)+100)
			if i%3 == 0 {
				r.Disk.FlipBit(r.segmentFile(p.Segment), int(p.Offset)-20) // the header of its batch
			}
			var found []wal.Position
			damaged := 0
			process := r.Boot()
			_, err := wal.Sift(process.FS(), "wal", func(_ wal.Entry, p wal.Position) { found = append(found, p) }, func() { damaged++ }, func(string) {})
			process.Kill()
			if want := slices.Delete(slices.Clone(written), i, i+1); err != nil || damaged == 0 || !slices.Equal(found, want) {
				t.Errorf("with entry %d damaged, %d of %d were found, and damage %d times: %v", i, len(found), len(written), damaged, err)
			}
		}
	})
}

func TestASegmentWithAnotherNameIsNeverWrittenOver(t *testing.T) {
	simulate(t, func(r *rig) {
		r.CutPower()
		p := r.Boot()
		cfg := wal.Config{Runtime: p, FS: p.FS(), Dir: "wal", Fatal: r.Fail, SegmentBytes: 16 << 10, Linked: func() bool { return true }}
		p.Go(func() { r.log, _ = wal.Open(cfg, func(wal.Entry, wal.Position) {}) })
		r.Sleep(time.Second)
		first := r.fill(12)[0].Segment
		if err := p.FS().MakeDir("kept"); err != nil || p.FS().Link(r.segmentFile(first), "kept"+r.segmentFile(first)[3:]) != nil {
			t.Fatal("cannot link the segment")
		}
		count := func() (entries int) {
			_, _ = wal.Sift(p.FS(), "kept", func(wal.Entry, wal.Position) { entries++ }, func() {}, func(string) {})
			return entries
		}
		before := count()
		r.log.Release(r.log.Segment())
		r.Sleep(time.Second)
		r.fill(24)
		if after := count(); after != before || before == 0 {
			t.Errorf("the link had %d entries, and has %d", before, after)
		}
	})
}

func TestASegmentThatWasMadeAheadIsNoDamage(t *testing.T) {
	simulate(t, func(r *rig) {
		r.fill(1)
		// The power fails once the next segment's file is durable, and before anything is written to it.
		r.CutPower()
		p := r.Boot()
		ahead, err := p.FS().Create(fmt.Sprintf("wal/%016x-00000001.log", r.log.Segment()+1))
		if err != nil {
			r.Fail(err)
			return
		}
		defer ahead.Close()
		if _, err := wal.Sift(p.FS(), "wal", func(wal.Entry, wal.Position) {}, func() { t.Error("it shows as damage") }, func(string) {}); err != nil {
			t.Error(err)
		}
	})
}
