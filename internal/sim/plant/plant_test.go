package plant

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sample(t *testing.T) *Tree {
	root := t.TempDir()
	must(t, os.Mkdir(filepath.Join(root, "sum"), 0o700))
	for name, content := range map[string]string{
		"go.mod": "module sample\ngo 1.26\n",
		"sum/sum.go": `package sum
const base = 100
func sum(a, b int) (n int) {
	n, c := a+b, base
	defer func() { n += c }()
	return
}
func show(n int) { print(n) }`,
		"sum/sum_test.go": "package sum\nimport \"testing\"\nfunc TestMain(*testing.M) { show(sum(5, 3)) }",
	} {
		must(t, os.WriteFile(filepath.Join(root, name), []byte(content), 0o600))
	}
	tree, err := NewTree(root, []Edit{{"sum/sum.go", "base = 100", "base = 1000"}})
	must(t, err)
	return tree
}

func TestEachRunHasOnlyTheBugThatItSwitchesOn(t *testing.T) {
	tree, dir := sample(t), t.TempDir()
	must(t, tree.Plant("subtract", []Edit{{"sum/sum.go", "a+b", "a-b"}}))
	must(t, tree.Plant("three edits", []Edit{
		{"sum/sum.go", "a+b", "a*b"}, {"sum/sum.go", "n += c", "n += 2*c"}, {"sum/sum.go", "print(n)", "print(-n)"},
	}))
	must(t, tree.Build(dir, "sum"))
	for bug, want := range map[string]string{"": "1008", "subtract": "1002", "three edits": "-2015"} {
		run := exec.Command(filepath.Join(dir, "sum.test"))
		run.Env = []string{Switch(bug)}
		if got, err := run.CombinedOutput(); string(got) != want {
			t.Errorf("with %q it prints %s, not %s (%v)", bug, got, want, err)
		}
	}
}

func TestAnEditThatDoesNotFitIsRefused(t *testing.T) {
	for old, want := range map[string]string{"a/b": "0 times", "int": "times", "base = 1000": "outside"} {
		err := sample(t).Plant("bug", []Edit{{"sum/sum.go", old, ""}})
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("an edit of %q gave %v", old, err)
		}
	}
}
