// Package model checks the Promela models of this folder with spin.
package model

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/test/breadth"
)

// sizes lists the configurations in which each model must hold. Its weakened variants run in the first.
var sizes = map[string][]string{
	"horizon.pml":     {""},
	"answers.pml":     {""},
	"doubts.pml":      {""},
	"clocks.pml":      {""},
	"rollback.pml":    {""},
	"orders.pml":      {""},
	"rollcall.pml":    {""},
	"floor.pml":       {""},
	"handover.pml":    {""},
	"catalog.pml":     {""},
	"layers.pml":      {""},
	"annex.pml":       {""},
	"annex_edits.pml": {""},
	"deposits.pml":    {""},
	"moves.pml":       {""},
	"pledges.pml":     {"-DFOUNDERS=2 -DSTORES=4", "-DFOUNDERS=3 -DSTORES=4", "-DFOUNDERS=1 -DSTORES=3"},
}

var (
	weakenings = regexp.MustCompile(`(?m)^\t([A-Z_]+),? *(/\*.*)?$`)
	explored   = regexp.MustCompile(`\S+ states, stored`)
)

func TestModels(t *testing.T) {
	if _, err := exec.LookPath("spin"); err != nil {
		t.Skip("needs spin and a C compiler")
	}
	for file, configurations := range sizes {
		for _, size := range configurations {
			t.Run(strings.TrimSpace(file+" holds "+size), func(t *testing.T) {
				if size != "" {
					breadth.FullOnly(t, "it has millions of states")
				}
				report := verify(t, file, breadth.Of("-O0", "-O2"), strings.Fields(size))
				if !strings.Contains(report, "errors: 0") || strings.Contains(report, "too small") || strings.Contains(report, "not completed") {
					t.Fatal(report)
				}
				t.Log(explored.FindString(report))
			})
		}
		for _, name := range variants(t, file) {
			t.Run(file+" fails with "+name, func(t *testing.T) {
				breadth.FullOnly(t, "each variant is compiled by itself")
				report := verify(t, file, "-O1", append(strings.Fields(configurations[0]), "-DWEAK="+name))
				if !strings.Contains(report, "assertion violated") || strings.Contains(report, "invalid array index") {
					t.Fatal(report)
				}
			})
		}
	}
}

func variants(t *testing.T, file string) []string {
	text, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, match := range weakenings.FindAllSubmatch(text, -1) {
		names = append(names, string(match[1]))
	}
	if len(names) == 0 {
		t.Fatalf("%s has no weakened variant", file)
	}
	return names
}

// verify explores every state of a model and returns the verifier's report.
func verify(t *testing.T, file, optimisation string, defines []string) string {
	t.Parallel()
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	var output []byte
	for _, command := range [][]string{
		slices.Concat([]string{"spin"}, defines, []string{"-a", file}),
		{"cc", optimisation, "-w", "-DSAFETY", "-o", "pan", "pan.c"},
		{"./pan", "-n", "-m1000000", "-w23"},
	} {
		cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
		cmd.Dir = dir
		var err error
		if output, err = cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", command, err, output)
		}
	}
	return string(output)
}
