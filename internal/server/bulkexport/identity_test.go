package bulkexport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/role/query"
	"github.com/veltra-grid/wattshed/internal/role/query/querytest"
	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

// lake is a folder, and a cluster with a day of three meters.
type lake struct {
	*testing.T
	folder
	stores *querytest.Cluster
	view   *cluster.View
	reader *query.Reader
}

func newLake(t *testing.T) *lake {
	ids, rng := []string{"a", "b", "c"}, rand.New(rand.NewPCG(1, 1))
	c := querytest.New(querytest.Settings(5*time.Minute), querytest.Timeline(rng, 3, ids), querytest.Points(rng, ids, 10*day, 11*day, time.Hour))
	c.Current.Cluster, c.Current.Clock.Horizon, c.Current.Format = "c", 11*day, cluster.NewestFormat
	return &lake{t, folder{membucket.New()}, c, c.Current, query.NewReader(sched.Real{}, c)}
}

func (l *lake) plan() *exportPlan {
	return must(newPlan(Request{From: time.Unix(0, 10*day), To: time.Unix(0, 11*day)}, l.view, 0))
}

// write writes every part, and returns the last failure.
func (l *lake) write(p *exportPlan, fileBytes int64) (end *success, failure error) {
	steps, _, _ := p.Request.grouping(5 * time.Minute)
	end = &success{identity: p.identity}
	for i := range p.parts() {
		j := new(job[partState])
		if err := (&chain{p.part(i, steps), l.folder, l.reader, j, fileBytes}).write(l.Context()); err != nil {
			failure = err
		}
		end.Files = append(end.Files, j.state.Files...)
		end.Warnings = withWarnings(end.Warnings, j.state.Warnings...)
	}
	return end, failure
}

func (l *lake) names() (names []string) {
	must(0, l.List("", func(name string, _ int64) error { names = append(names, name); return nil }))
	return names
}

func (l *lake) replace(name string, data []byte) {
	must(0, l.Delete(name))
	must(0, l.PutNew(name, data))
}

func TestAnExportAdoptsOnlyItsOwnFiles(t *testing.T) {
	l := newLake(t)
	first := l.plan()
	must(l.write(first, fileBytes))
	must(l.write(first, fileBytes))
	if _, err := l.write(l.plan(), fileBytes); rpc.CodeOf(err) != rpc.Conflict {
		t.Errorf("another export of the same range gave %v", err)
	}
}

func TestAnExportIsWholeOnlyWithJustItsFiles(t *testing.T) {
	for name, change := range map[string]func(*lake, File){
		"nothing":         func(*lake, File) {},
		"a missing file":  func(l *lake, f File) { must(0, l.Delete(f.Path)) },
		"a replaced file": func(l *lake, f File) { l.replace(f.Path, []byte("x")) },
		"a further file":  func(l *lake, _ File) { l.replace("day=1970-01-01/part-00000-0000.parquet", []byte("x")) },
		"a new plan":      func(l *lake, _ File) { l.replace(planName, encode(l.plan())) },
		"another's end":   func(l *lake, _ File) { l.replace(successName, encode(success{identity: l.plan().identity})) },
	} {
		l := newLake(t)
		p, _, err := l.claim(l.plan())
		end := must(l.write(must(p, err), fileBytes))
		change(l, end.Files[0])
		err = l.finish(t.Context(), end, nil)
		if marked := l.owns(successName, p.identity) == nil; marked != (name == "nothing") || marked != (err == nil) || !marked && rpc.CodeOf(err) != rpc.Conflict {
			t.Errorf("with %s, finishing gave %v, and left %v", name, err, l.names())
		}
	}
}

func TestABadBitInAFooterFailsOnlyTheExport(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		l := newLake(t)
		p := l.plan()
		if !sealed {
			p.ID = "" // as before cluster format 4
		}
		file := must(l.write(p, fileBytes)).Files[0]
		sound, c := make([]byte, file.Bytes), chain{part: part{Export: p.ID}, folder: l.folder}
		must(0, l.ReadAt(file.Path, sound, 0))
		footer, refused := len(sound)-8-int(sound[len(sound)-8])-int(sound[len(sound)-7])<<8, 0
		for at := footer; at < len(sound); at++ {
			bad := bytes.Clone(sound)
			bad[at] ^= 1
			l.replace(file.Path, bad)
			if _, _, err := c.adopt(file.Path); rpc.CodeOf(err) == rpc.Conflict {
				refused++
			}
		}
		// A file without a seal shows only some damage.
		if refused == 0 || p.ID != "" && refused < len(sound)-footer {
			t.Errorf("sealed %v: %d of %d bad bits were refused", sealed, refused, len(sound)-footer)
		}
	}
}

func TestAFullFileIsNotPutOverAKnownLoss(t *testing.T) {
	l := newLake(t)
	before := l.plan()
	l.view.Groups = []cluster.Group{{}}
	for id := range timeline.GroupID(3) {
		l.view.Groups = append(l.view.Groups, cluster.Group{ID: id + 1, LossChangedAt: 11 * day, Losses: []cluster.KnownLoss{{From: 10 * day, Until: 11 * day}}})
	}
	if _, err := l.write(before, 1); rpc.CodeOf(err) != rpc.Conflict || len(l.names()) > 0 {
		t.Errorf("the export gave %v, and left %d files", err, len(l.names()))
	}
	if before.checkLosses(l.view) == nil || l.plan().checkLosses(l.view) != nil {
		t.Error("only a plan from before the loss should be refused")
	}
}

func TestAnExportKeepsTheDoubtsOfItsFilesWhenItIsResumed(t *testing.T) {
	l := newLake(t)
	p := l.plan()
	l.stores.Doubts = func(timeline.GroupID) []cluster.Doubt {
		return []cluster.Doubt{{Kind: cluster.Unverified, To: 11 * day}}
	}
	first := must(l.write(p, 1))
	l.stores.Doubts = nil
	if resumed := must(l.write(p, 1)); len(first.Warnings) == 0 || !slices.Equal(resumed.Warnings, first.Warnings) {
		t.Errorf("the warnings are %q, and then %q", first.Warnings, resumed.Warnings)
	}
}

func TestTheFoldersKeyIsNoFieldsName(t *testing.T) {
	l := newLake(t)
	l.view.Settings.Fields = []string{"Day", "night", "utc_day"}
	if path := must(l.write(l.plan(), fileBytes)).Files[0].Path; !strings.HasPrefix(path, "utc_utc_day=") || !fileName.MatchString(path) {
		t.Errorf("a file is %s", path)
	}
}

func TestABadURLIsRefusedBeforeAnyGroupIsAsked(t *testing.T) {
	s := Service{Open: func(string, bool) (bucket.Bucket, error) { return nil, rpc.Errorf(rpc.Invalid, "it holds a password") }}
	if _, err := s.coordinate(order{URL: "http://lake:password@host/lake"}); rpc.CodeOf(err) != rpc.Invalid || len(s.exports.running) > 0 {
		t.Errorf("got %v, and %d jobs", err, len(s.exports.running))
	}
}
