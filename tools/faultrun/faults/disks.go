package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/veltra-grid/wattshed/internal/cluster"
	"github.com/veltra-grid/wattshed/internal/local"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

const (
	smallDisk = "size=256m"
	// copyAge is how long a node runs on between the copy of its disk and the restoring.
	copyAge = 2 * time.Second
)

func hasDisk(p *local.Process) bool { return p.Has(cluster.Store) || p.Has(cluster.Control) }

// victim returns a node whose disk may be harmed. It stays the same until the last harm has been mended.
func (b *breaker) victim() *local.Process {
	if b.damaged == nil || time.Now().After(b.damageEnds) && b.clients.Settled() == nil {
		nodes := b.nodes()
		b.damaged = nodes[slices.IndexFunc(nodes, hasDisk)]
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

func (b *breaker) wipe() string {
	p := b.victim()
	b.kill(p)
	b.must(empty(p.Dir()))
	b.start(p)
	return p.Name
}

func (b *breaker) restore() string {
	p := b.victim()
	backup := p.Dir() + ".copy"
	b.kill(p)
	b.must(os.CopyFS(backup, os.DirFS(p.Dir())))
	b.start(p)
	time.Sleep(copyAge)
	b.kill(p)
	b.must(errors.Join(empty(p.Dir()), os.CopyFS(p.Dir(), os.DirFS(backup)), os.RemoveAll(backup)))
	b.start(p)
	return p.Name
}

// flipBits harms one or two kinds of file, and sets how far it goes by the seed.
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

// mountDisks gives each store and control member a small disk of its own.
func (b *breaker) mountDisks() (unmount func(), err error) {
	var mounted []string
	unmount = func() {
		for _, dir := range mounted {
			_ = syscall.Unmount(dir, syscall.MNT_DETACH)
		}
	}
	for letter, count := range map[string]int{"s": b.Cluster.Stores, "c": b.Cluster.Controls} {
		for i := 1; i <= count && b.SmallDisks; i++ {
			dir := filepath.Join(b.Cluster.Dir, fmt.Sprint(letter, i))
			if err := errors.Join(os.MkdirAll(dir, 0o700), syscall.Mount("tmpfs", dir, "tmpfs", 0, smallDisk)); err != nil {
				return unmount, fmt.Errorf("mounting a tmpfs on %s: %w", dir, err)
			}
			mounted = append(mounted, dir)
		}
	}
	return unmount, nil
}

// fillDisks keeps up to three disks full, taking whatever room their nodes free.
func (b *breaker) fillDisks() string {
	nodes := slices.DeleteFunc(b.nodes(), func(p *local.Process) bool { return !hasDisk(p) })[:1+b.random.IntN(3)]
	for _, p := range nodes {
		ballast, err := os.Create(filepath.Join(p.Dir(), ".ballast"))
		if b.must(err); err != nil {
			continue
		}
		ctx, stop := context.WithCancel(context.Background())
		go func() {
			for zeros := make([]byte, 1<<20); load.Sleep(ctx, stallPoll); {
				for _, err := ballast.Write(zeros); err == nil; {
					_, err = ballast.Write(zeros)
				}
			}
		}()
		b.undo = append(b.undo, func() {
			stop()
			b.must(errors.Join(ballast.Close(), os.Remove(ballast.Name())))
		})
	}
	return names(nodes)
}
