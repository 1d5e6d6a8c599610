package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"regexp"
	"time"

	"github.com/veltra-grid/wattshed/internal/command/bench"
	"github.com/veltra-grid/wattshed/internal/command/bench/testbed"
)

// fileKinds are the forms in which a point is written after the log. A file is of the first kind that its name matches.
var fileKinds = []struct {
	name  string
	files *regexp.Regexp
}{
	{"Runs", regexp.MustCompile(`^run-.*\.[0-9a-f]{16}$`)},
	{"Histories", regexp.MustCompile(`^history\.[0-9a-f]{16}$`)},
	{"Rosters and dictionaries", regexp.MustCompile(`^(roster|dictionary)\.[0-9a-f]{16}$`)},
	{"Layers", regexp.MustCompile(`^block-.*-late\.[0-9a-f]{16}$`)},
	{"Blocks", regexp.MustCompile(`^block-.*\.[0-9a-f]{16}$`)},
	{"Annexes", regexp.MustCompile(`^annex.*\.[0-9a-f]{16}$`)},
	{"Uploads", regexp.MustCompile(`\.[0-9]{6}$`)},
}

// newFileBytes returns the bytes of the files of each kind that appear until the context ends, over all processes. Each but the leader's
// has crossed the network.
func newFileBytes(ctx context.Context, bed *testbed.Testbed) map[string]float64 {
	const pause = 200 * time.Millisecond // No file is gone sooner.
	seen, sizes := map[string]bool{}, map[string]float64{}
	look := func() {
		for _, p := range bed.Processes() {
			_ = filepath.WalkDir(p.Dir(), func(path string, entry fs.DirEntry, err error) error {
				if err == nil && !seen[path] {
					seen[path] = true
					if info, err := entry.Info(); err == nil {
						sizes[kindOf(entry.Name())] += float64(info.Size())
					}
				}
				return nil // Files come and go meanwhile.
			})
		}
	}
	look()
	clear(sizes)
	for bench.Sleep(ctx, pause) {
		look()
	}
	return sizes
}

func kindOf(file string) string {
	for _, kind := range fileKinds {
		if kind.files.MatchString(file) {
			return kind.name
		}
	}
	return ""
}
