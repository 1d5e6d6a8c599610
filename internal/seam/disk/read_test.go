package disk

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAReadAsideGivesTheFilesBytesHoweverMuchIsCached(t *testing.T) {
	fsys, body, rng := OS(t.TempDir()), make([]byte, 1<<20), rand.NewChaCha8([32]byte{1})
	_, _ = rng.Read(body)
	if err := WriteFile(fsys, "file", body); err != nil {
		t.Fatal(err)
	}
	file, err := OpenSealed(fsys, "file")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	StopReadAhead(file)
	f, _ := realFile(file)
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
	// The later rounds find more and more of their pages cached, and some reads only a part of theirs.
	now := func(read func()) { read() }
	for range 8 {
		if ReadAside(file, make([]byte, 11), int64(len(body))-10, now) {
			t.Fatal("a read beyond the end succeeded")
		}
		for range 40 {
			offset, got := int64(rng.Uint64()%1e6), make([]byte, rng.Uint64()%20_000)
			if !ReadAside(file, got, offset, now) || !bytes.Equal(got, body[offset:][:len(got)]) {
				t.Fatalf("%d bytes at %d are misread", len(got), offset)
			}
		}
	}
}

func TestOnlyAReadThatThePageCacheCannotFillWaitsAside(t *testing.T) {
	file, err := OS(t.TempDir()).Create("file")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteAt([]byte("cached"), 0); err != nil {
		t.Fatal(err)
	}
	got, waits := make([]byte, 6), 0
	wait := func(read func()) {
		waits++
		read()
	}
	if !TryReadAt(file, make([]byte, 1), 0) {
		t.Skip("this file system has no reads that do not wait")
	}
	if !ReadAside(file, got, 0, wait) || string(got) != "cached" || waits != 0 {
		t.Errorf("a cached read gave %q after %d waits", got, waits)
	}
	if ReadAside(file, got, 1, wait) || waits != 1 {
		t.Errorf("a read beyond the end was filled, or took %d waits", waits)
	}
}
