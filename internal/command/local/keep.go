package local

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"
)

// A process that dies is started again after firstRestart. The pause doubles, up to lastRestart, while its runs are
// shorter than that.
const (
	firstRestart = time.Second
	lastRestart  = 30 * time.Second
)

// KeepUp restarts each process that ends, and says so, until the context ends.
func (c *Cluster) KeepUp(ctx context.Context, out io.Writer) {
	var keepers sync.WaitGroup
	for _, p := range c.Processes() {
		keepers.Go(func() { p.keepUp(ctx, out) })
	}
	keepers.Wait()
}

func (p *Process) keepUp(ctx context.Context, out io.Writer) {
	for pause := firstRestart; ; pause = min(2*pause, lastRestart) {
		started := time.Now()
		select {
		case <-p.Exited():
		case <-ctx.Done():
			return
		}
		if time.Since(started) > lastRestart {
			pause = firstRestart
		}
		fmt.Fprintf(out, "%v\nStarting %s again in %v.\n", p.ExitError(), p.Name, pause)
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if err := p.Start(); err != nil {
			fmt.Fprintln(out, err)
		}
	}
}
