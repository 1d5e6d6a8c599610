package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

// These are ext4's EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, which drop all that was not synced.
const shutdownRequest, withoutFlush = 0x8004587d, 2

func command(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, args, err, output)
	}
	return nil
}

func image(dir string) string { return dir + ".img" }

// mount makes sure that the file system works. A mount namespace that is made during the run gets a copy of each mount, which keeps the
// file system that a power cut has shut down. Mounting its image again then gives that one back.
func mount(dir string) error {
	if err := command("mount", "-o", "loop", image(dir), dir); err != nil {
		return err
	}
	if _, err := os.ReadDir(dir); err != nil {
		return fmt.Errorf("another mount namespace may hold this disk, so run under `unshare --mount`: %w", err)
	}
	return nil
}

// mountDisks gives each process a small file system, if the run asks for that. Their images stay, for a look afterwards.
func (b *breaker) mountDisks() (unmount func(), err error) {
	var mounted []string
	unmount = func() {
		for _, dir := range mounted {
			_ = unix.Unmount(dir, unix.MNT_DETACH)
		}
	}
	if !b.SmallDisks {
		return unmount, nil
	}
	all := []string{local.ColdStore}
	for letter, count := range map[string]int{"s": b.Cluster.Stores, "c": b.Cluster.Controls, "r": b.Cluster.Routers} {
		for i := range count {
			all = append(all, fmt.Sprint(letter, i+1))
		}
	}
	for _, name := range all {
		dir := filepath.Join(b.Cluster.Dir, name)
		err := errors.Join(os.MkdirAll(dir, 0o700), command("mkfs.ext4", "-q", "-m", "0", "-b", "4096", image(dir), fmt.Sprint(b.DiskMiB, "m")))
		if err == nil {
			err = mount(dir)
		}
		if err != nil {
			return unmount, err
		}
		mounted = append(mounted, dir)
	}
	return unmount, nil
}

// openMount refuses a folder that is no mount point, since a fault there would strike the machine's own disk.
func openMount(dir string) (*os.File, error) {
	var own, parent unix.Stat_t
	if err := errors.Join(unix.Stat(dir, &own), unix.Stat(filepath.Dir(dir), &parent)); err != nil || own.Dev == parent.Dev {
		return nil, errors.Join(fmt.Errorf("%s has no file system of its own", dir), err)
	}
	return os.Open(dir)
}

// cutPower kills the processes at one moment, and leaves on their disks only what they had synced.
func (b *breaker) cutPower(processes ...*local.Process) string {
	b.kill(processes...)
	for _, p := range processes {
		root, err := openMount(p.Dir())
		if err == nil {
			err = errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdownRequest, withoutFlush), root.Close())
		}
		b.must(err)
	}
	for _, p := range processes {
		b.must(errors.Join(unix.Unmount(p.Dir(), 0), mount(p.Dir())))
	}
	return names(processes)
}

// fillDisks keeps up to three disks full, taking whatever room their nodes free.
func (b *breaker) fillDisks() string {
	nodes := b.nodes()
	nodes = slices.DeleteFunc(nodes, func(p *local.Process) bool { return !hasDisk(p) })[:1+b.random.IntN(3)]
	b.strike(nodes)
	ctx, stop := context.WithCancel(context.Background())
	var fillers sync.WaitGroup
	for _, p := range nodes {
		fillers.Go(func() { b.must(b.keepFull(ctx, p.Dir())) })
	}
	b.undo = append(b.undo, stop, fillers.Wait)
	return names(nodes)
}

func (b *breaker) keepFull(ctx context.Context, dir string) error {
	root, err := openMount(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	ballast, err := os.Create(filepath.Join(dir, ".ballast"))
	if err != nil {
		return err
	}
	for load.Sleep(ctx, stallPoll) {
		// It fails, having taken all the room that there is.
		_ = unix.Fallocate(int(ballast.Fd()), 0, 0, b.DiskMiB<<20)
	}
	return errors.Join(ballast.Close(), os.Remove(ballast.Name()))
}
