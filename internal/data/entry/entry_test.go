package entry

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/batch"
	"github.com/veltra-grid/wattshed/internal/data/point"
)

// stored has each kind as released programs wrote it.
var stored = map[string]Entry{
	"\x07sheets":                           Points{[]byte("sheets")},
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
}

func TestAnEarlierReleasesPointsBecomeSheets(t *testing.T) {
	// Two points of partition 5, a millisecond apart, of which the second lacks the first field.
	const released = "\x01\x03\x02\x01\x01\x00\x0a\x03\x0e\x00\x01\x05\x1e\xc2\x8f\x00\x00\x01\x40\x00\x04mab\x00\x00\x00\x00\x00\x00\x00"
	want := batch.Points{Fields: 2}
	want.Add(5, []byte("ma"), 7e6, []point.Value{point.FromFloat(230.1), point.FromFloat(2)})
	want.Add(5, []byte("mb"), 8e6, []point.Value{point.Missing, point.FromFloat(2)})
	sheets, _ := EncodePoints(&want)
	if got, err := Decode([]byte(released)); err != nil || !bytes.Equal(got.Encode(), sheets) {
		t.Errorf("they are read as %+v (%v)", got, err)
	}
}

func TestUnknownAndMalformedEntriesAreErrors(t *testing.T) {
	for _, data := range []string{"", "\x00", "\xc8", "\x01x", "\x01batch", "\x02short", "\x04short", "\x05short", "\x050123456789abcdef\x80"} {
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
