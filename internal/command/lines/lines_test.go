package lines

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

func TestEachLineEndCountsOnceWhereverReadsEnd(t *testing.T) {
	const text = "a\rb\r\n\r\nc\n\rd\r"
	for _, in := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
		var got []string
		r := NewReader(in)
		for line, err := r.Next(); err == nil; line, err = r.Next() {
			got = append(got, string(line))
		}
		if want := []string{"a", "b", "", "c", "", "d"}; !slices.Equal(got, want) || r.Unended {
			t.Errorf("got %q, want %q; unended is %t", got, want, r.Unended)
		}
	}
}
