package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

// copyAge is how long a node runs on between the copy of its disk and the restoring.
const copyAge = 2 * time.Second

func hasDisk(p *local.Process) bool { return p.Has(cluster.Store) || p.Has(cluster.Control) }

// victim returns a node whose disk may be harmed. It stays the same until the last harm has been mended.
func (b *breaker) victim() *local.Process { return b.victimAmong() }

// victimAmong is victim, with a new one taken from the preferred nodes if there are any.
func (b *breaker) victimAmong(preferred ...*local.Process) *local.Process {
	if b.damaged == nil || time.Now().After(b.damageEnds) && b.clients.Settled() == nil {
		b.damaged = slices.Concat(preferred, slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return !hasDisk(p) }))[0]
	}
	b.damageEnds = time.Now().Add(b.Longest + 2*b.Load.Settings.HotRetention)
	return b.damaged
}

// empty keeps the folder itself, which may be a mount point.
func empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

func (b *breaker) wipe() string { return b.wipeDisk(b.victim()) }

func (b *breaker) wipeDisk(p *local.Process) string {
	b.kill(p)
	b.must(empty(p.Dir()))
	b.start(p)
	return p.Name
}

func (b *breaker) restore() string { return b.rollBack(b.victim()) }

// rollBack copies the processes' folders, lets them run on, and puts the copies back.
func (b *breaker) rollBack(processes ...*local.Process) string {
	b.noteForgetting(processes)
	b.kill(processes...)
	for _, p := range processes {
		b.copyAside(p)
	}
	b.startAll(processes)
	time.Sleep(copyAge)
	if b.fault.Ruinous {
		// A majority that has just started needs a while to take points.
		time.Sleep(copyAge + b.upTo(b.Longest))
	}
	b.kill(processes...)
	for _, p := range processes {
		b.putBack(p)
	}
	b.startAll(processes)
	return names(processes)
}

func (b *breaker) startAll(processes []*local.Process) {
	for _, p := range processes {
		b.start(p)
	}
}

// flipBits harms up to three files, and draws the kind of each first, so that rare kinds get their turn.
func (b *breaker) flipBits(stopped bool) string {
	p := b.victim()
	if stopped {
		b.kill(p)
		defer b.start(p)
	}
	byKind := map[string][]string{}
	// Files come and go on a running node, so errors only mean fewer choices.
	_ = filepath.WalkDir(p.Dir(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			kind := entry.Name()[:strings.IndexAny(entry.Name()+".", ".-0123456789")]
			byKind[kind] = append(byKind[kind], path)
		}
		return nil
	})
	if len(byKind) == 0 {
		return missed
	}
	done := p.Name
	for range 1 + b.random.IntN(3) {
		path := load.Pick(b.random, byKind[load.Pick(b.random, slices.Sorted(maps.Keys(byKind)))])
		if flip(path, b.random.Uint64()) == nil {
			done += " " + strings.TrimPrefix(path, p.Dir())
		}
	}
	return done
}

// flipColdBit puts the bit back afterwards, since cold data has no other copy. Meanwhile, queries must fail and not lie.
func (b *breaker) flipColdBit() string {
	objects := b.coldObjects()
	if len(objects) == 0 {
		return missed
	}
	path, draw := load.Pick(b.random, objects), b.random.Uint64()
	if flip(path, draw) != nil {
		return missed
	}
	// The object may have been merged away by then.
	b.undo = append(b.undo, func() { _ = flip(path, draw) })
	return filepath.Base(path)
}

// flip inverts one bit of a file in place, short of any zeros that pad its end.
func flip(path string, draw uint64) error {
	content, err := os.ReadFile(path)
	if len(content) == 0 {
		return errors.Join(err, errors.New("the file is empty"))
	}
	if !strings.Contains(path, ".sum.") {
		content = content[:max(1, len(bytes.TrimRight(content, "\x00")))]
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	offset := draw / 8 % uint64(len(content))
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<(draw%8)}, int64(offset))
	return errors.Join(err, file.Close())
}
