package cluster

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzDecodeBundle(f *testing.F) {
	f.Add(EncodeBundle([][]byte{new(Report).Encode(NewestFormat), nil, {1}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reports, err := DecodeBundle(data)
		if err != nil {
			return
		}
		if again, err := DecodeBundle(EncodeBundle(reports)); err != nil || !slices.EqualFunc(again, reports, bytes.Equal) {
			t.Fatalf("%q does not survive encoding: %v", reports, err)
		}
	})
}
