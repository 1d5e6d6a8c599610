package groupcall

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzOpenGroupCall(f *testing.F) {
	f.Add(append([]byte{groupCallVersion}, make([]byte, groupCallHead)...))
	f.Fuzz(func(t *testing.T, request []byte) {
		group, echo, body, err := Open(request)
		again := append(echo.Append(binary.LittleEndian.AppendUint32([]byte{groupCallVersion}, uint32(group))), body...)
		if err == nil && !bytes.Equal(again, request) {
			t.Fatalf("%x was read as %x", request, again)
		}
	})
}
