package catalog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const floor = 100

// memoryLog applies each edit at once.
type memoryLog struct {
	catalog   *Catalog
	rebuiltAt int64
}

func (l *memoryLog) Leading() bool          { return true }
func (l *memoryLog) RebuiltAt() int64       { return l.rebuiltAt }
func (l *memoryLog) Format() cluster.Format { return cluster.NewestFormat }
func (l *memoryLog) Catalog() *Catalog      { return l.catalog }

func (l *memoryLog) Commit(edit []byte) (answer []byte, err error) {
	before := l.catalog.Encode()
	next, answer, err := l.catalog.Apply(edit, floor)
	if !bytes.Equal(l.catalog.Encode(), before) {
		return nil, errors.New("an edit changed the catalog that it was applied to")
	}
	if err == nil {
		l.catalog, err = Decode(next.Encode())
	}
	return answer, err
}

// make commits an edit with new files, after an intent of its own.
func (ed *Editor) make(task Task, e Edit) (err error) {
	if e.Intent, err = ed.Propose(Edit{Kind: Intend, Task: task}); err == nil {
		e.Task = task
		_, err = ed.Propose(e)
	}
	return err
}

func blockOf(from, to, points int64) Block {
	return Block{Name: fmt.Sprint(from, "-", to), From: from, To: to, Points: points}
}

func segmentOf(from, to, points int64) *Segment {
	return &Segment{Name: fmt.Sprint("s", from, "-", to), From: from, To: to, Points: points, SummaryBytes: 1}
}

// newGroup has two cold segments up to 20, and three blocks from there up to 50. Each has 10 points.
func newGroup(t *testing.T) (*memoryLog, *Editor) {
	log := &memoryLog{catalog: new(Catalog)}
	ed := NewEditor(log, 2)
	var err error
	for from := int64(0); from < 50; from += 10 {
		b := blockOf(from, from+10, 10)
		err = errors.Join(err, ed.make(Sealing, Edit{Kind: Seal, From: from, To: b.To, Blocks: []Block{b}}))
		if from < 20 {
			err = errors.Join(err, ed.make(Uploading, Edit{Kind: HandOver, From: from, To: b.To, Inputs: []string{b.Name}, Segment: segmentOf(from, b.To, 10)}))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return log, ed
}

func TestAnEditNeedsLiveInputsAndAllTheirPoints(t *testing.T) {
	const void = "changed meanwhile"
	one, names := func(from, to, points int64) []Block { return []Block{blockOf(from, to, points)} }, strings.Fields
	for name, c := range map[string]struct {
		task    Task
		edit    Edit
		refusal string
	}{
		"a seal":                   {Sealing, Edit{Kind: Seal, From: 50, To: 60, Blocks: one(52, 58, 3)}, ""},
		"a seal that skips time":   {Sealing, Edit{Kind: Seal, From: 60, To: 70}, void},
		"a seal of sealed time":    {Sealing, Edit{Kind: Seal, From: 50, To: 60, Blocks: one(49, 58, 3)}, "sealed already"},
		"a seal of open time":      {Sealing, Edit{Kind: Seal, From: 50, To: floor + 1}, "still open"},
		"a merge":                  {Merging, Edit{Kind: Merge, Inputs: names("20-30 30-40"), Blocks: one(20, 40, 20)}, ""},
		"a merge that loses one":   {Merging, Edit{Kind: Merge, Inputs: names("20-30 30-40"), Blocks: one(20, 40, 19)}, "19 points"},
		"a merge that gains one":   {Merging, Edit{Kind: Merge, Inputs: names("20-30 30-40"), Blocks: one(20, 40, 21)}, "21 points"},
		"a merge of a cold block":  {Merging, Edit{Kind: Merge, Inputs: names("10-20 20-30"), Blocks: one(10, 30, 20)}, void},
		"a merge around a block":   {Merging, Edit{Kind: Merge, Inputs: names("20-30 40-50"), Blocks: one(20, 50, 20)}, void},
		"a merge into a neighbour": {Merging, Edit{Kind: Merge, Inputs: names("20-30 30-40"), Blocks: one(20, 41, 20)}, "out of place"},
		"a handover":               {Uploading, Edit{Kind: HandOver, From: 20, To: 35, Inputs: names("20-30 30-40"), Segment: segmentOf(20, 35, 14)}, ""},
		"one that omits a block":   {Uploading, Edit{Kind: HandOver, From: 20, To: 35, Inputs: names("20-30"), Segment: segmentOf(20, 35, 10)}, void},
		"one that loses a point":   {Uploading, Edit{Kind: HandOver, From: 20, To: 30, Inputs: names("20-30"), Segment: segmentOf(20, 30, 9)}, "9 points"},
		"one with no segment":      {Uploading, Edit{Kind: HandOver, From: 20, To: 30, Inputs: names("20-30")}, "0 points"},
		"one of unsealed time": {Uploading,
			Edit{Kind: HandOver, From: 20, To: 60, Inputs: names("20-30 30-40 40-50"), Segment: segmentOf(20, 60, 30)}, "out of order"},
		"a join":                 {Uploading, Edit{Kind: Join, Inputs: names("s0-10 s10-20"), Segment: segmentOf(0, 20, 20)}, ""},
		"a join that loses one":  {Uploading, Edit{Kind: Join, Inputs: names("s0-10 s10-20"), Segment: segmentOf(0, 20, 19)}, "19 points"},
		"a join that omits some": {Uploading, Edit{Kind: Join, Inputs: names("s0-10"), Segment: segmentOf(0, 20, 10)}, void},
		"an expiry of hot time":  {Uploading, Edit{Kind: Expire, To: 30}, "out of order"},
	} {
		log, ed := newGroup(t)
		before := *log.catalog
		err := ed.make(c.task, c.edit)
		unchanged := slices.Equal(log.catalog.Blocks, before.Blocks) && slices.Equal(log.catalog.Segments, before.Segments)
		if (err == nil) != (c.refusal == "") || unchanged != (err != nil) || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s gave %v, and %+v", name, err, log.catalog)
		}
	}
}

func TestABlockThatIsCutByAHandoverIsAccountedForAtTheNext(t *testing.T) {
	_, ed := newGroup(t)
	cut := func(from, to, points int64) error {
		return ed.make(Uploading, Edit{Kind: HandOver, From: from, To: to, Inputs: []string{"20-30"}, Segment: segmentOf(from, to, points)})
	}
	if first, short, rest := cut(20, 24, 4), cut(24, 30, 5), cut(24, 30, 6); first != nil || short == nil || rest != nil {
		t.Errorf("the handovers gave %v, %v and %v", first, short, rest)
	}
}

func TestAnIntentOutlivesOtherTasksEditsAndEndsWithItsLeader(t *testing.T) {
	for _, deposed := range []bool{false, true} {
		log, ed := newGroup(t)
		intent, err := ed.Propose(Edit{Kind: Intend, Task: Uploading})
		other := ed
		if deposed {
			other = NewEditor(log, 4)
		}
		err = errors.Join(err, other.make(Sealing, Edit{Kind: Seal, From: 50, To: 60}),
			other.make(Merging, Edit{Kind: Merge, Inputs: []string{"30-40", "40-50"}, Blocks: []Block{blockOf(30, 50, 20)}}))
		if err != nil {
			t.Fatal(err)
		}
		handover := Edit{Kind: HandOver, Intent: intent, From: 20, To: 30, Inputs: []string{"20-30"}, Segment: segmentOf(20, 30, 10)}
		if _, err := ed.Propose(handover); errors.Is(err, ErrOvertaken) != deposed {
			t.Errorf("with deposed %v, the handover gave %v", deposed, err)
		}
		if _, err := ed.Propose(handover); !errors.Is(err, ErrOvertaken) {
			t.Errorf("its repeat gave %v", err)
		}
	}
}

func TestASurvivorSealsOnAndTakesOnlyItsOwnLostHistory(t *testing.T) {
	log, ed := newGroup(t)
	survived := log.catalog
	if err := ed.make(Uploading, Edit{Kind: HandOver, From: 20, To: 35, Inputs: []string{"20-30", "30-40"}, Segment: segmentOf(20, 35, 15)}); err != nil {
		t.Fatal(err)
	}
	lost, stranger := log.catalog, *log.catalog
	stranger.Lineage = []Era{{Writer: 9, First: 1, Last: lost.Revision}}
	log.catalog, log.rebuiltAt = survived, 1
	ed = NewEditor(log, 4)
	sealing, expiring := ed.make(Sealing, Edit{Kind: Seal, From: 50, To: 60}), ed.make(Uploading, Edit{Kind: Expire, To: 10})
	_, strange := ed.Propose(Edit{Kind: Resume, Lost: &stranger})
	_, own := ed.Propose(Edit{Kind: Resume, Lost: lost})
	if sealing != nil || !errors.Is(expiring, ErrOvertaken) || strange == nil || own != nil {
		t.Fatalf("the edits gave %v, %v, %v and %v", sealing, expiring, strange, own)
	}
	if c := log.catalog; c.Below != 35 || c.Sealed != 60 || !c.Continues(lost.Stamp()) || len(c.Blocks) != 2 {
		t.Fatalf("the catalog is %+v", c)
	}
	if err := ed.make(Uploading, Edit{Kind: HandOver, From: 35, To: 50, Inputs: []string{"30-40", "40-50"}, Segment: segmentOf(35, 50, 15)}); err != nil {
		t.Error(err)
	}
}

func TestTheMirrorAlwaysHoldsAllThePointsBelowItsBound(t *testing.T) {
	log, ed := newGroup(t)
	mirror := func(b Block) error {
		return ed.make(Mirroring, Edit{Kind: Mirror, Copy: &Copy{Block: b, Object: "copy of " + b.Name}})
	}
	require := func(err error, bound, points int64) {
		t.Helper()
		m := Manifest{Catalog: *log.catalog}
		restored, failure := m.Restored(&cluster.Origin{URL: "source", Sealed: m.Mirrored})
		if _, held := pointsOf(restored.Blocks); err != nil || failure != nil || m.Mirrored != bound || held != points {
			t.Fatalf("got %v and %v, and %d points in %+v", err, failure, held, log.catalog)
		}
	}
	if err := mirror(log.catalog.Blocks[1]); !errors.Is(err, ErrOvertaken) {
		t.Errorf("a copy that leaves a gap gave %v", err)
	}
	require(nil, 20, 0)
	require(mirror(*log.catalog.NextToMirror()), 30, 10)
	require(ed.make(Merging, Edit{Kind: Merge, Inputs: []string{"20-30", "30-40"}, Blocks: []Block{blockOf(20, 40, 20)}}), 30, 10)
	require(mirror(*log.catalog.NextToMirror()), 40, 20)
	require(mirror(*log.catalog.NextToMirror()), 50, 30)
	require(ed.make(Sealing, Edit{Kind: Seal, From: 50, To: 60}), 60, 30)
	require(ed.make(Uploading, Edit{Kind: Damaged, Inputs: []string{"copy of 40-50"}}), 40, 20)
}

func TestTheOpsThatTheFirstReleaseLeftInTheLogStillApply(t *testing.T) {
	segment := func(revision, from, to int) string {
		return fmt.Sprintf(`{"name":"c/1/%012d-ab","from":%d,"to":%d,"points":1,"summary_bytes":1}`, revision, from, to)
	}
	c, err := Decode(wrapBytes(2, []byte(`{"revision":3,"edition":2,"below":10,"intent":"c/1/000000000003-ab","segments":[`+segment(1, 0, 10)+`]}`)))
	for _, op := range []string{
		`{"follows":3,"below":20,"add":` + segment(3, 10, 20) + `}`,
		`{"follows":3,"below":90}`, // overtaken
		`{"follows":4,"intent":"c/1/000000000005-ab"}`,
		`{"follows":5,"damaged":"c/1/000000000003-ab"}`,
		`{"follows":6,"below":30,"add":` + segment(5, 20, 30) + `}`, // its intent has fallen
		`{"follows":6,"retained_from":10}`,
	} {
		if err == nil {
			c, _, err = c.Apply(wrapBytes(2, []byte(op)), floor)
		}
	}
	if err != nil || c.Revision != 7 || c.Edition != 7 || c.Below != 20 || c.Sealed != 20 || c.Usage().Damaged != 1 || len(c.Segments) != 1 ||
		!c.Committed(Stamp{Revision: 7}) {
		t.Errorf("got %+v and %v", c, err)
	}
}

func FuzzEdit(f *testing.F) {
	f.Add(byte(3), []byte(`{"kind":"seal","to":9,"writer":"1"}`))
	f.Add(byte(3), []byte(`{"kind":"merge","inputs":["a"],"writer":"1"}`))
	f.Add(byte(2), []byte(`{"follows":0,"below":9}`))
	f.Fuzz(func(t *testing.T, version byte, body []byte) {
		_, _ = Decode(wrapBytes(int(version), body))
		log, _ := newGroup(t)
		next, _, err := log.catalog.Apply(wrapBytes(int(version), body), floor)
		if err != nil {
			return
		}
		if again, err := Decode(next.Encode()); err != nil || !bytes.Equal(again.Encode(), next.Encode()) {
			t.Fatalf("%s does not survive encoding: %v", next.Encode(), err)
		}
	})
}
