package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/local"
)

// upkeep shows what a forged cluster does when it is left alone, what a deep check and a backup take, and how large its manifests are.
func upkeep(ctx context.Context, o options, s *served, _ *forgery) error {
	command := func(arguments ...string) func() error {
		c := exec.CommandContext(ctx, o.binary, append(arguments, "--url", s.cluster.RouterURLs()[0])...)
		return func() error {
			if said, err := c.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, said)
			}
			return nil
		}
	}
	objects, backup := s.cluster.Process(local.ColdStore), "backup-"+strings.ToLower(rand.Text())
	defer os.RemoveAll(filepath.Join(objects.Dir(), backup))
	idle := func() error {
		bench.Sleep(ctx, o.lasts)
		return nil
	}
	fmt.Println(costHead)
	for i, job := range []func() error{idle, command("check-cold", "--deep"), command("backup", "--to", objects.URL()+"/"+backup)} {
		cost, err := s.timed(ctx, o, func(*os.File) (func() error, error) { return ctx.Err, job() })
		if err != nil {
			return err
		}
		fmt.Printf("| %s | | | %s |\n", []string{"left alone", "a deep check", "a first backup"}[i], cost)
	}
	var largest int64
	err := filepath.Walk(objects.Dir(), func(_ string, file fs.FileInfo, err error) error {
		if err == nil && strings.HasPrefix(file.Name(), "manifest-") {
			largest = max(largest, file.Size())
		} else if errors.Is(err, fs.ErrNotExist) {
			return nil // A sweep has removed it.
		}
		return err
	})
	fmt.Printf("The largest manifest has %d kB.\n", largest/1000)
	return err
}
