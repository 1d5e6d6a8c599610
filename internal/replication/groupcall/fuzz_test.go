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

func FuzzReadQuestion(f *testing.F) {
	f.Add(Question{Group: 7, Waits: true, Doubted: "s1:7086"}.encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		q, ok := ReadQuestion(body)
		if again, _ := ReadQuestion(q.encode()); ok && again != q {
			t.Fatalf("%x was read as %+v, and then as %+v", body, q, again)
		}
	})
}
