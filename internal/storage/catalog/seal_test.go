package catalog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// withEarly is newGroup with early blocks of 10 points from 50 to 60 and from 60 to 70.
func withEarly(t *testing.T) (*memoryLog, *Editor) {
	log, ed := newGroup(t)
	for from := int64(50); from < 70; from += 10 {
		if err := ed.make(Sealing, Edit{Kind: SealEarly, From: from, To: from + 10, Blocks: []Block{blockOf(from, from+10, 10)}}); err != nil {
			t.Fatal(err)
		}
	}
	return log, ed
}

var layer = Edit{Kind: Layer, From: 50, To: 60, Inputs: []string{"50-60"}, Blocks: []Block{blockOf(52, 58, 2)}}

func TestASpanIsClosedOnlyWithAllItsEarlyBlocks(t *testing.T) {
	const void = "changed meanwhile"
	one, names := func(from, to, points int64) []Block { return []Block{blockOf(from, to, points)} }, strings.Fields
	mixed := Edit{Kind: SealEarly, From: 50, To: 60, Inputs: names("50-60"), Blocks: []Block{{Name: "50-60", From: 50, To: 60, Points: 11, Mixed: true}}}
	for name, c := range map[string]struct {
		edits   []Edit
		refusal string
	}{
		"a layer":                        {[]Edit{layer}, ""},
		"a layer on a mixed block":       {[]Edit{mixed, layer}, "mixed"},
		"a seal of all the points":       {[]Edit{{Kind: Seal, From: 50, To: 60, Inputs: names("50-60"), Blocks: one(50, 59, 12)}}, ""},
		"a seal that overlooks a block":  {[]Edit{{Kind: Seal, From: 50, To: 60, Blocks: one(50, 59, 12)}}, void},
		"a seal that loses a point":      {[]Edit{{Kind: Seal, From: 50, To: 60, Inputs: names("50-60"), Blocks: one(50, 59, 9)}}, "9 points"},
		"a layer under half a block":     {[]Edit{{Kind: Layer, From: 50, To: 55, Inputs: names("50-60")}}, "out of place"},
		"an early block after a gap":     {[]Edit{{Kind: SealEarly, From: 80, To: 90, Blocks: one(80, 90, 1)}}, void},
		"a second early block of a span": {[]Edit{{Kind: SealEarly, From: 60, To: 70, Blocks: one(61, 70, 1)}}, void},
		"a merge of open time":           {[]Edit{{Kind: Merge, Inputs: names("40-50 50-60"), Blocks: one(40, 60, 20)}}, "out of place"},
		"a merge of a stack":             {[]Edit{layer, {Kind: Merge, Inputs: names("40-50 50-60 52-58"), Blocks: one(40, 60, 22)}}, ""},
		"a merge without the layer":      {[]Edit{layer, {Kind: Merge, Inputs: names("40-50 50-60"), Blocks: one(40, 60, 20)}}, "out of place"},
		"a handover of open time": {[]Edit{
			{Kind: HandOver, From: 20, To: 60, Inputs: names("20-30 30-40 40-50 50-60"), Segment: segmentOf(20, 60, 40)}}, "out of order"},
		"a handover without the layer": {[]Edit{layer,
			{Kind: HandOver, From: 20, To: 60, Inputs: names("20-30 30-40 40-50 50-60"), Segment: segmentOf(20, 60, 40)}}, void},
		"handovers that cut a stack": {[]Edit{layer,
			{Kind: HandOver, From: 20, To: 55, Inputs: names("20-30 30-40 40-50 50-60 52-58"), Segment: segmentOf(20, 55, 36)},
			{Kind: HandOver, From: 55, To: 60, Inputs: names("50-60 52-58"), Segment: segmentOf(55, 60, 6)}}, ""},
	} {
		_, ed := withEarly(t)
		var err error
		for _, e := range c.edits {
			task := Sealing
			if e.Kind == HandOver {
				task = Uploading
			}
			err = errors.Join(err, ed.make(task, e))
		}
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}

func TestTheMirrorHoldsOnTimePointsBeforeTheirTimeCloses(t *testing.T) {
	log, ed := withEarly(t)
	require := func(err error, copies int, whole, onTime int64, blocks string) {
		t.Helper()
		for range copies {
			b := *log.catalog.NextToMirror()
			err = errors.Join(err, ed.make(Mirroring, Edit{Kind: Mirror, Copy: &Copy{Block: b, Object: "copy of " + b.Name}}))
		}
		m := Manifest{Catalog: *log.catalog}
		restored, failure := m.Restored(&cluster.Origin{Sealed: m.Mirrored, Early: m.MirroredOnTime()})
		if err != nil || failure != nil || restored.Sealed != whole || restored.Covered() != onTime ||
			!slices.Equal(Names(restored.BlocksIn(50, 70)), strings.Fields(blocks)) {
			t.Fatalf("got %v, %v and %+v", err, failure, restored)
		}
	}
	require(nil, 4, 50, 60, "50-60")
	require(nil, 1, 50, 70, "50-60 60-70")
	require(ed.make(Sealing, layer), 0, 50, 70, "50-60 60-70")
	require(nil, 1, 60, 70, "50-60 52-58 60-70")
	require(ed.make(Sealing, Edit{Kind: Seal, From: 60, To: 70, Inputs: []string{"60-70"}, Blocks: []Block{blockOf(60, 69, 11)}}), 0, 60, 70, "50-60 52-58 60-70")
	require(nil, 1, 70, 70, "50-60 52-58 60-69")
	require(ed.make(Uploading, Edit{Kind: Damaged, Inputs: []string{"copy of 52-58"}}), 0, 50, 50, "")
}
