package wal_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/storage/wal"
)

func TestAStartTakesLargeSegmentsFromTheirOutlines(t *testing.T) {
	type placed struct {
		wal.Entry
		wal.Position
	}
	dir := t.TempDir()
	open := func() (log *wal.Log, replayed []placed) {
		cfg := wal.Config{Runtime: sched.Real{}, FS: disk.OS(dir), Dir: "wal", Fatal: func(err error) { panic(err) }, SegmentBytes: 16 << 20}
		log, err := wal.Open(cfg, func(e wal.Entry, at wal.Position) {
			if e.Data = bytes.Clone(e.Data); e.Type == 0 {
				e.Data = nil
			}
			replayed = append(replayed, placed{e, at})
		})
		if err != nil {
			t.Fatal(err)
		}
		return log, replayed
	}
	var want []placed
	for life := range uint64(5) { // so outlines have entries from before a restart
		log, _ := open()
		for i := range uint64(10) {
			large := wal.Entry{Stream: i % 3, Index: 10*life + i, Term: life, Data: bytes.Repeat([]byte{byte(i)}, 1<<20)}
			special := wal.Entry{Stream: 7, Index: i, Type: 3, Data: fmt.Append(nil, life, i)}
			at := log.Write([]wal.Entry{large, special}, []wal.Note{{Key: fmt.Sprint(life - 1)}, {Key: fmt.Sprint(life), Value: []byte("kept")}}, nil)
			large.Data = nil
			want = append(want, placed{large, at[0]}, placed{special, at[1]})
		}
		log.Close()
	}
	damaged := want[2].Position
	names, _ := filepath.Glob(filepath.Join(dir, "wal", "*.log"))
	content, _ := os.ReadFile(names[0])
	content[damaged.Offset+100]++
	if err := os.WriteFile(names[0], content, 0o600); err != nil {
		t.Fatal(err)
	}

	log, got := open()
	defer log.Close()
	if !reflect.DeepEqual(got, want) || !reflect.DeepEqual(log.Notes(), map[string][]byte{"4": []byte("kept")}) || log.Synced() != 50 {
		t.Fatalf("after %d writes, the notes are %q and the entries %v", log.Synced(), log.Notes(), got)
	}
	for _, p := range got {
		if data, err := log.Read(p.Position); isCorrupt(err) != (p.Position == damaged) || err == nil && p.Type == 0 && data[0] != byte(p.Index%10) {
			t.Errorf("reading %+v: %v", p, err)
		}
	}
}
