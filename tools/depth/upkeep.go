package main

import (
	"context"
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

// upkeep shows what a forged cluster does when it is left alone, what a deep check takes, and how large its manifests are.
func upkeep(ctx context.Context, o options, s *served, _ *forgery) error {
	check := exec.CommandContext(ctx, o.binary, "check-cold", "--deep", "--url", s.cluster.RouterURLs()[0])
	check.Stderr = os.Stderr
	idle := func() error {
		bench.Sleep(ctx, o.lasts)
		return nil
	}
	fmt.Println(costHead)
	for i, job := range []func() error{idle, check.Run} {
		cost, err := s.timed(ctx, o, func(*os.File) (func() error, error) { return ctx.Err, job() })
		if err != nil {
			return err
		}
		fmt.Printf("| %s | | | %s |\n", []string{"left alone", "a deep check"}[i], cost)
	}
	var largest int64
	err := filepath.Walk(s.cluster.Process(local.ColdStore).Dir(), func(_ string, file fs.FileInfo, err error) error {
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
