package groupcall

import (
	"bytes"
	"testing"
)

func FuzzOpenGroupCall(f *testing.F) {
	f.Add(append([]byte{groupCallVersion}, make([]byte, groupCallHead)...))
	f.Fuzz(func(t *testing.T, request []byte) {
		group, echo, body, err := Open(request)
		if err != nil {
			return
		}
		if again := append(appendHead(nil, group, echo, DoubtFrom(request)), body...); !bytes.Equal(again, request) {
			t.Fatalf("%x was read as %x", request, again)
		}
	})
}
