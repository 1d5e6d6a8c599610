package sqlserver

import (
	"bufio"
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestMessagesArePassedWholeHoweverTheyArrive(t *testing.T) {
	var stream []byte
	ends := map[int]bool{0: true}
	for _, size := range []int{0, 1, 30, 0, 11, 100} {
		stream, _ = (&pgproto3.CopyData{Data: bytes.Repeat([]byte{'Z'}, size)}).Encode(stream)
		ends[len(stream)] = true
	}
	for cut := range len(stream) + 1 {
		for _, in := range []*bufio.Reader{bufio.NewReaderSize(bytes.NewReader(stream[:cut]), 16), bufio.NewReader(iotest.OneByteReader(bytes.NewReader(stream[:cut])))} {
			var out, kinds bytes.Buffer
			between, _ := passMessages(&out, in, func(kind byte) { kinds.WriteByte(kind) })
			lacksOnlyPartOfAHead := bytes.HasPrefix(stream, out.Bytes()) && cut-out.Len() < 5
			if !lacksOnlyPartOfAHead || between != ends[out.Len()] || cut == len(stream) && kinds.String() != "dddddd" {
				t.Fatalf("of %d bytes, %d were passed with the kinds %q, and between is %v", cut, out.Len(), &kinds, between)
			}
		}
	}
}
