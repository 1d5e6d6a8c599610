package main

import (
	"log"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/node"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/rpc/tcp"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// clock is a Runtime whose clocks can be put forward together, which control takes for time that has passed. Stores and routers follow cluster time alone, so giving
// it to the only control member puts the whole cluster on it.
type clock struct {
	sched.Real
	skipped atomic.Int64
}

func (c *clock) Now() int64 { return c.Real.Now() + c.skipped.Load() }

func (c *clock) Elapsed() time.Duration { return c.Real.Elapsed() + time.Duration(c.skipped.Load()) }

func (c *clock) set(t time.Time) { c.skipped.Store(t.UnixNano() - c.Real.Now()) }

// takeOverControl stops the control member's process, and runs its node on the clock until this program ends.
func takeOverControl(p *local.Process, c *clock) (*node.Node, error) {
	p.Stop()
	network, err := tcp.Listen(p.Listen, p.Listen, nil)
	if err != nil {
		return nil, err
	}
	return node.Start(node.Config{
		Identity: cluster.Identity{Name: p.Name, Roles: p.Roles, Addr: p.Listen, HTTP: p.HTTP},
		Control:  []string{p.Listen}, Runtime: c, FS: disk.OS(p.Dir()), Endpoint: rpc.NewEndpoint(c, network),
		Log:   slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		Usage: func() cluster.Usage { return cluster.Usage{} }, Fatal: func(err error) { log.Fatal(err) },
	})
}
