// Package breadth says how wide the tests cast their net. A plain `go test` runs a share of the seeds and sizes, and fits
// two cores. It leaves out the tests in long.txt. With WATTSHED_TEST_FULL=1, as in CI, it runs them all. No limit or check differs between the two.
package breadth

import (
	"os"
	"testing"
)

const variable = "WATTSHED_TEST_FULL"

// Full reports whether every seed and size is asked for.
func Full() bool { return os.Getenv(variable) == "1" }

// Of returns the value for a plain run or the one for a full run.
func Of[T any](plain, full T) T {
	if Full() {
		return full
	}
	return plain
}

// FullOnly skips a test in a plain run, and says what it would cost.
func FullOnly(t testing.TB, cost string) {
	t.Helper()
	if !Full() {
		t.Skipf("%s; ask for it with %s=1", cost, variable)
	}
}
