package varint

import (
	"encoding/binary"
	"math"
	"testing"
)

func TestAReaderReadsWhatTheStandardLibraryWrote(t *testing.T) {
	for _, n := range []int64{0, 1, -1, 63, -64, 64, math.MaxInt64, math.MinInt64} {
		data := binary.AppendVarint(binary.AppendVarint(nil, n), n)
		r := Reader{Rest: append(data, 2, 'a', 'b')}
		if r.Int() != n || r.Uint() != Zigzag(n) || string(r.Bytes()) != "ab" || r.Bad || len(r.Rest) > 0 {
			t.Errorf("%d was misread, leaving %+v", n, r)
		}
	}
}

func TestAFailureIsFinal(t *testing.T) {
	for name, read := range map[string]func(*Reader){
		"a number at the limit": func(r *Reader) { r.Below(3) },
		"a negative limit":      func(r *Reader) { r.Below(-1) },
		"too many bytes":        func(r *Reader) { r.Take(4) },
		"a negative length":     func(r *Reader) { r.Take(-1) },
		"a length past the end": func(r *Reader) { r.Bytes() },
		"a cut number":          func(r *Reader) { r.Take(2); r.Uint() },
	} {
		r := Reader{Rest: []byte{3, 1, 0x80}}
		if read(&r); !r.Bad || r.Uint() != 0 || r.Bytes() != nil {
			t.Errorf("after %s the reader is %+v", name, r)
		}
	}
}
