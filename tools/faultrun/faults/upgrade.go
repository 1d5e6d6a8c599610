package faults

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
)

// An upgrade has the cluster begin on an earlier release. Its processes all start through one link, which is turned for each.
type upgrade struct {
	link, from, to string
	done           map[*local.Process]bool
}

// prepareUpgrade returns the program that the cluster is to start.
func (b *breaker) prepareUpgrade() (program string, err error) {
	if b.From == "" {
		return b.Cluster.Binary, nil
	}
	link, linkErr := filepath.Abs(filepath.Join(b.Cluster.Dir, "wattshed"))
	from, fromErr := filepath.Abs(b.From)
	to, toErr := filepath.Abs(b.Cluster.Binary)
	b.upgrade = &upgrade{link, from, to, map[*local.Process]bool{}}
	return link, errors.Join(linkErr, fromErr, toErr, os.MkdirAll(b.Cluster.Dir, 0o750), os.Symlink(from, link))
}

// chooseProgram turns the link to the program that a process is to run.
func (u *upgrade) chooseProgram(p *local.Process) error {
	program := u.from
	if u.done[p] {
		program = u.to
	}
	return errors.Join(os.Remove(u.link), os.Symlink(program, u.link))
}

// upgradeInTurn restarts processes on the new program, between two faults, so that all have it when some share of the run is over.
func (b *breaker) upgradeInTurn(ctx context.Context) {
	const share = 0.7
	if b.upgrade == nil {
		return
	}
	all := b.cluster.Processes()
	deadline, _ := ctx.Deadline()
	over := 1 - float64(time.Until(deadline))/float64(b.Duration)
	for due := min(len(all), 1+int(over/share*float64(len(all)-1))); len(b.upgrade.done) < due; {
		left := slices.DeleteFunc(slices.Clone(all), func(p *local.Process) bool { return b.upgrade.done[p] })
		p := left[b.random.IntN(len(left))]
		b.upgrade.done[p] = true
		b.play(ctx, []kind{{name: "upgrade", brief: true, inject: func() string { return b.stop(p) }}})
	}
}
