package transfer

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/disk"
	"github.com/veltra-grid/wattshed/internal/seam/rpc"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
	"github.com/veltra-grid/wattshed/internal/sim"
)

var errRejected, errBroken, errStopped = errors.New("rejected"), errors.New("broken"), errors.New("stopped")

// shelf is a Source behind a link of its own.
type shelf struct {
	files    map[string]string
	rt       sched.Runtime
	link     *sched.Pacer
	perChunk time.Duration // on the link
	held     time.Duration // before each answer
	fails    func(offset int64) bool

	asked, rejected []string
	sent            int
	longestQueue    time.Duration
}

func (s *shelf) Read(name string, offset int64, size int) ([]byte, time.Duration, error) {
	s.asked = append(s.asked, name)
	content, ok := s.files[name]
	if !ok {
		return nil, 0, rpc.Errorf(rpc.NotFound, "no such file")
	}
	chunk := content[min(len(content), int(offset)):min(len(content), int(offset)+size)]
	if s.rt != nil {
		length := s.perChunk * time.Duration(len(chunk)) / ChunkBytes
		queue, _ := s.link.Book(s.rt.Elapsed(), length, sched.Forever)
		s.longestQueue = max(s.longestQueue, queue)
		sched.Sleep(s.rt, s.held+queue+length+time.Millisecond)
	}
	if s.fails != nil && s.fails(offset) {
		return nil, 0, errBroken
	}
	s.sent += len(chunk)
	return []byte(chunk), s.held, nil
}

func (s *shelf) Reject(name string) error {
	s.rejected = append(s.rejected, name)
	return errRejected
}

func always(int64) bool { return true }

// inFolder runs a test on an empty folder, with the sealed names of some contents. They all have the same label.
func inFolder(t *testing.T, contents []string, test func(f *Folder, names []string)) {
	err := sim.Run(1, func(w *sim.World) {
		f := &Folder{Live: func() []string { return nil }, Full: func() bool { return false }}
		f.Fetcher = Fetcher{FS: w.FS(), Dir: "own", Pace: &Pace{Runtime: w}, Fits: func(int, float64, int64) bool { return true }}
		err := errors.Join(f.FS.MakeDir("own"), f.FS.MakeDir("other"))
		var names []string
		for _, content := range contents {
			name, failure := durable.WriteSealed(f.FS, "other", "block", []byte(content))
			names, err = append(names, name), errors.Join(err, failure)
		}
		if err != nil {
			w.Fail(err)
		}
		test(f, names)
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFetchLeavesTheWholeFileOrNothing(t *testing.T) {
	const sound, damaged, broken, absent = "sound", "damaged", "broken", "absent"
	for what, c := range map[string]struct {
		sources []string
		stopAt  int   // the call of Stopped that fails, or 0
		room    int64 // bytes, or 0 for any
		want    error
		asked   int
	}{
		"the first source has it":        {sources: []string{sound, sound}, asked: 1},
		"only the last has it whole":     {sources: []string{absent, damaged, broken, sound}, asked: 4},
		"the only copy is damaged":       {sources: []string{absent, damaged}, want: errRejected, asked: 2},
		"the source breaks off":          {sources: []string{broken}, want: errBroken, asked: 1},
		"it is stopped in mid-file":      {sources: []string{sound, sound}, stopAt: 2, want: errStopped, asked: 1},
		"it is stopped between sources":  {sources: []string{absent, sound}, stopAt: 3, want: errStopped, asked: 1},
		"the disk is a byte short":       {sources: []string{sound}, room: 4, want: ErrNoRoom, asked: 1},
		"a failed attempt takes no room": {sources: []string{damaged, sound}, room: 5, asked: 2},
	} {
		inFolder(t, []string{"block"}, func(f *Folder, names []string) {
			shelves := map[string]*shelf{
				sound: {files: map[string]string{names[0]: "block"}}, damaged: {files: map[string]string{names[0]: "black"}},
				broken: {files: map[string]string{names[0]: "block"}, fails: always}, absent: {},
			}
			var sources []Source
			for _, kind := range c.sources {
				sources = append(sources, shelves[kind])
			}
			calls, asked := 0, 0
			f.Fits = func(_ int, _ float64, whole int64) bool { return c.room == 0 || whole <= c.room }
			err := f.Fetch(names[0], Terms{Stopped: func() error {
				if calls++; c.stopAt != 0 && calls >= c.stopAt {
					return errStopped
				}
				return nil
			}}, sources...)
			for _, s := range shelves {
				asked += len(s.asked)
			}
			left, _ := f.FS.List(f.Dir)
			whole := slices.Equal(left, names) && disk.ReadSealed(f.FS, f.Dir+"/"+names[0], io.Discard) == nil
			if !errors.Is(err, c.want) || asked != c.asked || err == nil && !whole || err != nil && len(left) > 0 {
				t.Errorf("if %s, it asks %d sources, returns %v and leaves %v", what, asked, err, left)
			}
		})
	}
}

func TestAFetchWithNoSourceFails(t *testing.T) {
	inFolder(t, nil, func(f *Folder, _ []string) {
		if err := f.Fetch("block", Terms{}); rpc.CodeOf(err) != rpc.NotFound {
			t.Errorf("it returns %v", err)
		}
	})
}

func TestACopyOfManyFilesResumesFromAnotherSource(t *testing.T) {
	inFolder(t, []string{"a", "b", "c"}, func(f *Folder, names []string) {
		first := &shelf{files: map[string]string{names[0]: "a", names[2]: "c"}}
		if err := f.Complete(names, Terms{}, first); rpc.CodeOf(err) != rpc.NotFound {
			t.Errorf("without one of the files it returns %v", err)
		}
		second := &shelf{files: map[string]string{names[1]: "b"}}
		if err := f.Complete(names, Terms{}, second); err != nil || !slices.Equal(second.asked, names[1:2]) {
			t.Errorf("it asks the second source for %v, and returns %v", second.asked, err)
		}
	})
}

func TestALiveFileIsTrustedUntilItIsReported(t *testing.T) {
	inFolder(t, []string{"a", "b"}, func(f *Folder, names []string) {
		source := &shelf{files: map[string]string{names[0]: "a", names[1]: "b"}}
		f.Live = func() []string { return names }
		if err := errors.Join(f.Complete(names, Terms{}, source), disk.WriteFile(f.FS, f.Dir+"/"+names[0], []byte("x"))); err != nil {
			t.Fatal(err)
		}
		if lacking, _ := f.Lacking(names); len(lacking) > 0 {
			t.Errorf("it has read %v again for no reason", lacking)
		}
		// Of these reports only the first is true.
		for _, name := range []string{names[0], names[1], "stray"} {
			f.Report(name)
		}
		if lacking, _ := f.Lacking(names); !slices.Equal(lacking, names[:1]) || !slices.Equal(f.Damaged(), names[:1]) {
			t.Errorf("it lacks %v, and takes %v for damaged", lacking, f.Damaged())
		}
		if err := f.Complete(names, Terms{}, source); err != nil || f.HasDamage() {
			t.Errorf("mending returns %v, and leaves %v damaged", err, f.Damaged())
		}
	})
}
