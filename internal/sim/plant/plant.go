// Package plant builds test programs from edited sources that only the compiler sees, so the product needs no hooks.
// One program can hold many bugs, of which each run switches on one.
package plant

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

const switchVariable = "PLANTED_BUG"

// Edit replaces the one occurrence of Old in File.
type Edit struct{ File, Old, New string }

// Tree is a set of changes to the sources under a folder.
type Tree struct {
	root  string
	files map[string]*file
}

// file is a source with the edits made that hold for every run.
type file struct {
	source []byte
	syntax *ast.File
	// branches has the code that goes before the rest of a function's body, by the offset of that body.
	branches map[int][]byte
}

// NewTree reads sources from root. The given edits hold in every run, and may change anything.
func NewTree(root string, always []Edit) (*Tree, error) {
	t := &Tree{root: root, files: map[string]*file{}}
	for _, e := range always {
		f, err := t.load(e.File)
		if err != nil {
			return nil, err
		}
		f.source, err = e.apply(f.source)
		if err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *Tree) load(name string) (*file, error) {
	if t.files[name] == nil {
		source, err := os.ReadFile(filepath.Join(t.root, name))
		if err != nil {
			return nil, err
		}
		t.files[name] = &file{source: source, branches: map[int][]byte{}}
	}
	return t.files[name], nil
}

func (e Edit) apply(source []byte) ([]byte, error) {
	if n := bytes.Count(source, []byte(e.Old)); n != 1 {
		return nil, fmt.Errorf("%s has %q %d times, so the edit needs an update", e.File, e.Old, n)
	}
	return bytes.Replace(source, []byte(e.Old), []byte(e.New), 1), nil
}

// Plant adds a bug that acts only in runs with Switch(name) in their environment. Each edit must lie within the
// body of a function, which gains a branch to an edited copy of itself.
func (t *Tree) Plant(name string, edits []Edit) error {
	type site struct {
		*file
		function *ast.FuncDecl
	}
	bodies := map[site][]byte{}
	for _, e := range edits {
		f, err := t.load(e.File)
		if err != nil {
			return err
		}
		function, err := f.enclosing(e)
		if err != nil {
			return err
		}
		at := site{f, function}
		if bodies[at] == nil {
			bodies[at] = f.text(function.Body)
		}
		bodies[at], err = e.apply(bodies[at])
		if err != nil {
			return err
		}
	}
	for at, body := range bodies {
		// The line directive makes the compiler name the bug in its complaints.
		branch := fmt.Sprintf("/*line %s:1*/ func() %s(); return", name, body)
		if results := at.function.Type.Results; results != nil {
			branch = fmt.Sprintf("/*line %s:1*/ return func() %s %s()", name, at.text(results), body)
		}
		start := offset(at.function.Body.Lbrace) + 1
		at.branches[start] = fmt.Appendf(at.branches[start], "if plantedBug == %q { %s }; ", name, branch)
	}
	return nil
}

// Switch returns the entry of a program's environment that makes one of its bugs act.
func Switch(name string) string { return switchVariable + "=" + name }

// offset holds for a file that was parsed into a set of its own.
func offset(p token.Pos) int { return int(p) - 1 }

func (f *file) text(n ast.Node) []byte { return f.source[offset(n.Pos()):offset(n.End())] }

// enclosing returns the function whose body an edit changes.
func (f *file) enclosing(e Edit) (*ast.FuncDecl, error) {
	_, err := e.apply(f.source)
	if err == nil && f.syntax == nil {
		f.syntax, err = parser.ParseFile(token.NewFileSet(), e.File, f.source, parser.SkipObjectResolution)
	}
	if err != nil {
		return nil, err
	}
	for _, decl := range f.syntax.Decls {
		function, ok := decl.(*ast.FuncDecl)
		if ok && function.Body != nil && bytes.Contains(f.text(function.Body), []byte(e.Old)) {
			return function, nil
		}
	}
	return nil, fmt.Errorf("%s has %q outside the body of any function", e.File, e.Old)
}

// render returns the source with its branches. What follows a branch keeps its file name and line.
func (f *file) render(path string) []byte {
	var out []byte
	done := 0
	for _, start := range slices.Sorted(maps.Keys(f.branches)) {
		line := 1 + bytes.Count(f.source[:start], []byte("\n"))
		out = fmt.Appendf(out, "%s%s/*line %s:%d*/", f.source[done:start], f.branches[start], path, line)
		done = start
	}
	return append(out, f.source[done:]...)
}

// Build compiles the tests of the packages in the given folders into dir. Each program is named after the
// last element of its folder, followed by ".test".
func (t *Tree) Build(dir string, folders ...string) error {
	return t.compile([]string{"test", "-c", "-vet=off"}, dir, folders)
}

// BuildProgram compiles the command in a folder into dir.
func (t *Tree) BuildProgram(dir, folder string) error {
	return t.compile([]string{"build"}, dir, []string{folder})
}

func (t *Tree) compile(command []string, dir string, folders []string) error {
	contents := map[string][]byte{}
	for name, f := range t.files {
		path := filepath.Join(t.root, name)
		contents[name] = f.render(path)
		if len(f.branches) > 0 {
			contents[filepath.Join(filepath.Dir(name), "planted_switch.go")] = fmt.Appendf(nil,
				"package %s\nimport \"os\"\nvar plantedBug = os.Getenv(%q)\n", f.syntax.Name, switchVariable)
		}
	}
	replace := map[string]string{}
	for name, content := range contents {
		replace[name] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		if err := os.WriteFile(replace[name], content, 0o600); err != nil {
			return err
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": replace}) // Strings always encode.
	if err := os.WriteFile(overlay, list, 0o600); err != nil {
		return err
	}
	build := exec.Command("go", append(command, "-overlay", overlay, "-o", dir+"/")...)
	for _, folder := range folders {
		build.Args = append(build.Args, "./"+folder)
	}
	build.Dir = t.root
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}
