package entry

import (
	"reflect"
	"testing"
)

// stored has each kind as released programs wrote it.
var stored = map[string]Entry{
	"\x01batch":                            Points{[]byte("batch")},
	"\x02\x01\x02\x00\x00\x00\x00\x00\x00": Floor{0x0201},
	"\x03{}":                               Edit{[]byte("{}")},
	"\x04":                                 Flush{},
	"\x04\x07\x00\x00\x00\x00\x00\x00\x00": Flush{new(int64(7))},
	"\x05\x09\x00\x00\x00\x00\x00\x00\x00\x08\x00\x00\x00\x00\x00\x00\x00\x00\x02\x80\x01": Refusals{9, 8, []uint64{0, 2, 130}},
}

func TestEntriesKeepTheirStoredLayout(t *testing.T) {
	for data, want := range stored {
		if got, err := Decode([]byte(data)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q is read as %+v (%v), and is %+v", data, got, err, want)
		}
		if got := string(want.Encode()); got != data {
			t.Errorf("%+v is written as %q, and is stored as %q", want, got, data)
		}
	}
	if got := string(PointsInPlace([]byte("?batch"))); got != "\x01batch" {
		t.Errorf("points are written in place as %q", got)
	}
}

func TestUnknownAndMalformedEntriesAreErrors(t *testing.T) {
	for _, data := range []string{"", "\x00", "\xc8", "\x02short", "\x04short", "\x05short", "\x050123456789abcdef\x80"} {
		if e, err := Decode([]byte(data)); err == nil {
			t.Errorf("%q passed for %+v", data, e)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for data := range stored {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := Decode(data)
		if err != nil {
			return
		}
		if second, err := Decode(first.Encode()); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v came back as %+v (%v)", first, second, err)
		}
	})
}
