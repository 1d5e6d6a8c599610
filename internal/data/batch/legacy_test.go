package batch

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func spell(p *Points) string {
	var text strings.Builder
	for i, time := range p.Times {
		fmt.Fprintf(&text, "%d %q %d %x\n", p.Partitions[i], p.Meter(i), time, p.ValuesOf(i))
	}
	return text.String()
}

func readSample(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAReleasesSegmentsDecodeToTheirPoints(t *testing.T) {
	var p Points
	segments := readSample(t, "segments")
	if err := p.Decode(segments, 3); err != nil || spell(&p) != string(readSample(t, "segments.txt")) {
		t.Errorf("they decode to %s (%v)", spell(&p), err)
	}
	if p.Decode(segments[:len(segments)-1], 3) == nil || p.Decode(segments, 2) == nil {
		t.Error("segments pass that are cut short, or have other fields")
	}
}

func FuzzSegmentsNeverPanic(f *testing.F) {
	f.Add(readSample(f, "segments"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		var p Points
		if p.Decode(data, 3) == nil && p.Validate() == nil {
			new(Records).Set(p.AppendRecords(nil))
		}
	})
}
