package breadth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// A name that is left behind would hide any new test that is given it.
func TestEachLongTestIsInItsPackage(t *testing.T) {
	var source string
	for line := range strings.Lines(longList) {
		line = strings.TrimSpace(line)
		if folder, isHeading := strings.CutPrefix(line, "# "); isHeading {
			source = testSource(t, folder)
		} else if name, _, _ := strings.Cut(line, "/"); name != "" && !strings.Contains(source, "\nfunc "+name+"(") {
			t.Errorf("long.txt has %s under a package that lacks it", name)
		}
	}
}

func testSource(t *testing.T, folder string) (source string) {
	files, _ := filepath.Glob(filepath.Join("../..", folder, "*_test.go"))
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		source += string(text)
	}
	return source
}
