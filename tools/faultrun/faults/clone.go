package faults

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/seam/ports"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

// runClone starts a drill on snapshots of every node's disk, at other addresses and with its own --control. It can reach the
// cluster and its bucket. It gets points of the run's meters that are in no record, so any that leaks shows as never sent.
func (b *breaker) runClone() string {
	nodes, dir := b.nodes(), filepath.Join(b.Cluster.Dir, fmt.Sprint("clone-", time.Now().Unix()))
	b.kill(nodes...)
	listen, web := map[*local.Process]string{}, map[*local.Process]string{}
	for _, p := range nodes {
		b.must(os.CopyFS(filepath.Join(dir, p.Name), os.DirFS(p.Dir())))
		listen[p], web[p] = b.freeAddress(), b.freeAddress()
	}
	b.startAll(nodes)
	var control []string
	for _, p := range b.cluster.WithRole(cluster.Control) {
		control = append(control, listen[p])
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for _, p := range nodes {
		args := []string{"node", "--name", p.Name, "--dir", filepath.Join(dir, p.Name), "--listen", listen[p], "--http", web[p], "--control", strings.Join(control, ",")}
		for _, role := range p.Roles {
			args = append(args, "--roles", string(role))
		}
		running.Go(func() {
			output, _ := exec.CommandContext(ctx, b.Cluster.Binary, args...).CombinedOutput()
			b.must(errors.Join(os.WriteFile(filepath.Join(dir, p.Name+".log"), output, 0o600), os.RemoveAll(filepath.Join(dir, p.Name))))
		})
	}
	running.Go(func() { b.feedClone(ctx, "http://"+web[b.cluster.WithRole(cluster.Router)[0]]) })
	b.undo = append(b.undo, stop, running.Wait)
	return ""
}

func (b *breaker) feedClone(ctx context.Context, router string) {
	web, stored := http.Client{Timeout: handoverWait}, 0
	for load.Sleep(ctx, 300*time.Millisecond) {
		var body strings.Builder
		for _, meter := range b.clients.Meters() {
			fmt.Fprintf(&body, "reading,meter=%s voltage=1,load=3 %d\n", meter, time.Now().UnixNano())
		}
		if response, err := web.Post(router+"/write", "text/plain", strings.NewReader(body.String())); err == nil {
			if response.Body.Close(); response.StatusCode == http.StatusNoContent {
				stored++
			}
		}
	}
	fmt.Fprintf(b.Log, "%s the clone stored %d batches\n", time.Now().UTC().Format("15:04:05.000"), stored)
}

func (b *breaker) freeAddress() string {
	address, err := ports.Reserve()
	b.must(err)
	return address
}
