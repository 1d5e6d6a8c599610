package breadth

import (
	_ "embed"
	"flag"
	"os"
	"runtime/debug"
	"slices"
	"strings"
)

// longList has a heading for each package, and under it the tests that take long beside its others. A subtest is named as TEST/SUBTEST.
//
//go:embed long.txt
var longList string

// LeaveOutLong has a plain run pass over the tests in long.txt, unless it chooses its tests with -run or -skip, or has the race detector.
// TestMain calls it before the flags are parsed.
func LeaveOutLong() {
	isChosen := slices.ContainsFunc(os.Args, func(arg string) bool { return strings.HasPrefix(arg, "-test.run") })
	if Full() || isChosen || detectsRaces() {
		return
	}
	var patterns []string
	for line := range strings.Lines(longList) {
		if name := strings.TrimSpace(line); strings.HasPrefix(name, "Test") {
			patterns = append(patterns, "^"+strings.ReplaceAll(name, "/", "$/^")+"$")
		}
	}
	if err := flag.Set("test.skip", strings.Join(patterns, "|")); err != nil {
		panic(err)
	}
}

func detectsRaces() bool {
	build, known := debug.ReadBuildInfo()
	return known && slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
