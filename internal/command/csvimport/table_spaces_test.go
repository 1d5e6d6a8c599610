package csvimport

import (
	"strings"
	"testing"
)

func TestAnIDThatKeepsItsSpacesIsCopiedInQuotes(t *testing.T) {
	var out strings.Builder
	err := CopyLabels(&out, strings.NewReader("meter,feeder\na ,F1\n=\"b \",F2\nc,F3\n"), Options{})
	if want := "meter,from,feeder\na,,F1\n\"b \",,F2\nc,,F3\n"; err != nil || out.String() != want {
		t.Errorf("got %q and %v, want %q", out.String(), err, want)
	}
}
