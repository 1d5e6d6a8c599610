package catalog

import (
	"bytes"
	"testing"
)

func FuzzDecodeManifest(f *testing.F) {
	f.Add(byte(formatVersion), []byte(`{"revision":1,"backup":{"tail":{}},"cluster":{}}`))
	f.Add(byte(2), []byte(`{"revision":1,"intent":"a/1/000000000001"}`))
	f.Fuzz(func(t *testing.T, version byte, body []byte) {
		m, err := DecodeManifest(wrapBytes(int(version), body))
		if err != nil {
			return
		}
		if again, err := DecodeManifest(m.Encode()); err != nil || !bytes.Equal(again.Encode(), m.Encode()) || len(again.AllCopies()) != len(m.AllCopies()) {
			t.Fatalf("%s does not survive encoding: %v", m.Encode(), err)
		}
	})
}
