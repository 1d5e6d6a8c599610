package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/tools/faultrun/load"
)

const (
	backupPause     = 15 * time.Second
	backupPatience  = 40 * time.Second
	restorePatience = 2 * time.Minute
)

// keepBackingUp makes backups among the faults, each to a place of its own. It restores every one that was called whole, and reads that
// cluster as if it had been asked when the backup began.
func (b *breaker) keepBackingUp(ctx context.Context) {
	vault := b.cluster.Process(local.ColdStore).URL()
	for turn := 1; load.Sleep(ctx, backupPause); turn++ {
		name, began := fmt.Sprint("backup-", turn), time.Now()
		limited, cancel := context.WithTimeout(context.Background(), backupPatience)
		said, err := exec.CommandContext(limited, b.Cluster.Binary, "backup", "--url", strings.Join(b.clients.Routers, ","), "--to", vault+"/"+name).CombinedOutput()
		cancel()
		fmt.Fprintf(b.Log, "%s %s, begun at %s: %v %.200q\n", time.Now().UTC().Format("15:04:05.000"), name, began.UTC().Format("15:04:05.000"), err, said)
		if err == nil {
			b.must(b.restoreAndRead(name, began))
		}
	}
}

// restoreAndRead serves the backup from a cold store that no fault strikes.
func (b *breaker) restoreAndRead(name string, began time.Time) error {
	ctx, cancel := context.WithTimeout(context.Background(), restorePatience)
	defer cancel()
	dir, address := filepath.Join(b.Cluster.Dir, name), b.freeAddress()
	vault := filepath.Join(dir, "vault")
	if err := os.CopyFS(filepath.Join(vault, name), os.DirFS(filepath.Join(b.cluster.Process(local.ColdStore).Dir(), name))); err != nil {
		return err
	}
	server := exec.CommandContext(ctx, b.Cluster.Binary, "cold-store", "--listen", address, "--dir", vault)
	if err := server.Start(); err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = server.Wait() // It was killed.
	}()
	restored, err := local.Start(ctx, local.Config{Binary: b.Cluster.Binary, Dir: filepath.Join(dir, "restored"), Stores: 1, RestoreFrom: "http://" + address + "/" + name})
	if err != nil {
		return fmt.Errorf("%s cannot be restored: %w", name, err)
	}
	defer restored.Close()
	if err := b.await(restorePatience, func() error { return b.clients.ReadRestored(restored.RouterURLs()[0], began) }); err != nil {
		return fmt.Errorf("%s cannot be read: %w", name, err)
	}
	return nil
}
