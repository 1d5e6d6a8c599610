// Package layers holds the code to the layering in internal/README.md.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/veltra-grid/wattshed/"

// layers lists the folders from the bottom up. The client stands above the server, which therefore cannot lean on it.
var layers = []string{
	"internal/seam", "internal/data", "internal/storage", "internal/replication", "internal/role", "internal/node",
	"internal/server", "client", "internal/command", "cmd", "internal/sim",
}

// outside lists the packages that would take simulated code around the seams.
var outside = []string{"os", "net", "net/http", "crypto/rand"}

func layerOf(name string) int {
	return slices.IndexFunc(layers, func(layer string) bool { return strings.HasPrefix(name+"/", layer+"/") })
}

// allowed reports whether a package may import another.
func allowed(from, imported string) bool {
	name, ours := strings.CutPrefix(imported, module)
	if !ours {
		simulated := layerOf(from) > layerOf("internal/seam") && layerOf(from) <= layerOf("internal/node")
		return !simulated || !slices.Contains(outside, imported)
	}
	if from == "client" {
		return false
	}
	return layerOf(name) >= 0 && layerOf(name) <= layerOf(from)
}

func TestImportsRunOneWay(t *testing.T) {
	for _, top := range []string{"client", "cmd", "internal"} {
		err := fs.WalkDir(os.DirFS("../.."), top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
				return err
			}
			if layerOf(name) < 0 {
				t.Errorf("%s is in no layer", name)
			}
			file, err := parser.ParseFile(token.NewFileSet(), path.Join("../..", name), nil, parser.ImportsOnly)
			if err != nil {
				return err
			}
			for _, spec := range file.Imports {
				if !allowed(path.Dir(name), strings.Trim(spec.Path.Value, `"`)) {
					t.Errorf("%s may not import %s", name, spec.Path.Value)
				}
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
