package lines

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"slices"
	"testing"
)

func TestZerosMayFollowOnlyTheLastMemberOfGzip(t *testing.T) {
	var member bytes.Buffer
	if err := gzip.NewWriter(&member).Close(); err != nil {
		t.Fatal(err)
	}
	for want, rest := range map[error][]byte{nil: nil, ErrDamaged: member.Bytes()} {
		text, _, err := Unpack(bufio.NewReader(bytes.NewReader(slices.Concat(member.Bytes(), make([]byte, 40), rest))))
		if err == nil {
			_, err = io.ReadAll(text)
		}
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}
