package tcp

import (
	"bytes"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/veltra-grid/wattshed/internal/seam/rpc"
)

func encoded(frames ...frame) []byte { return bytes.Join(new(encoder).encode(frames), nil) }

var sample = frame{rpc.Header{Kind: rpc.KindWrite, Role: rpc.Answer, Code: rpc.Unsure, Call: 1 << 60, Beat: 1 << 50, Strike: rpc.Struck}, [][]byte{[]byte("de"), []byte("tail")}}

func TestEveryFlippedBitOfAFrameIsNoticed(t *testing.T) {
	for bit := range 8 * len(encoded(sample)) {
		b := encoded(sample)
		b[bit/8] ^= 1 << (bit % 8)
		if _, _, err := (&decoder{source: bytes.NewReader(b)}).next(); err == nil {
			t.Errorf("bit %d went unnoticed", bit)
		}
	}
}

func TestFramesSurviveArrivingByteByByte(t *testing.T) {
	large := frame{sample.header, [][]byte{make([]byte, copyBelowBytes), []byte("x"), make([]byte, 3*copyBelowBytes)}}
	frames := []frame{sample, large, {header: sample.header}, large}
	d := decoder{source: iotest.OneByteReader(bytes.NewReader(encoded(frames...)))}
	for i, want := range frames {
		if header, body, err := d.next(); err != nil || header != want.header || !bytes.Equal(body, bytes.Join(want.body, nil)) {
			t.Fatalf("frame %d came back as %+v with %d bytes: %v", i, header, len(body), err)
		}
	}
}

func TestAnotherWireVersionIsRefused(t *testing.T) {
	b := hello{addr: "a:1"}.encode()
	b[4]++
	if _, err := readHello(bytes.NewReader(b)); err == nil || !strings.Contains(err.Error(), "version 4") {
		t.Errorf("got %v", err)
	}
}

func FuzzConnection(f *testing.F) {
	f.Add(append(hello{"a:1", true}.encode(), encoded(sample, sample)...))
	f.Fuzz(func(t *testing.T, stream []byte) {
		source := bytes.NewReader(stream)
		if _, err := readHello(source); err != nil {
			return
		}
		rest, d := stream[len(stream)-source.Len():], decoder{source: source}
		for header, body, err := d.next(); err == nil; header, body, err = d.next() {
			var found bool
			if rest, found = bytes.CutPrefix(rest, encoded(frame{header, [][]byte{body}})); !found {
				t.Fatalf("%+v is not what the stream holds", header)
			}
		}
	})
}
