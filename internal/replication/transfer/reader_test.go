package transfer

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/internal/replication/durable"
	"github.com/veltra-grid/wattshed/internal/seam/sched"
)

const largeFiles, largeBytes = 6, 20*ChunkBytes + 5

var large = sync.OnceValue(func() (contents []string) {
	random := rand.NewChaCha8([32]byte{})
	for range largeFiles {
		content := make([]byte, largeBytes)
		_, _ = random.Read(content)
		contents = append(contents, string(content))
	}
	return contents
})

// shelvesOf returns sources that each have all the large files, behind a link of 131 MB/s.
func shelvesOf(f *Folder, names []string, n int) (shelves []*shelf, sources []Source) {
	for range n {
		s := &shelf{files: map[string]string{}, rt: f.Pace.Runtime, link: &sched.Pacer{}, perChunk: 8 * time.Millisecond}
		for i, name := range names {
			s.files[name] = large()[i]
		}
		shelves, sources = append(shelves, s), append(sources, s)
	}
	return shelves, sources
}

// complete copies the large files, checks them, and returns the megabytes a second.
func complete(t *testing.T, f *Folder, names []string, priority Priority, sources []Source) float64 {
	began := f.Pace.Runtime.Elapsed()
	err := f.Complete(names, Terms{Priority: priority}, sources...)
	took := f.Pace.Runtime.Elapsed() - began
	f.Distrust()
	lacking, _ := f.Lacking(names)
	if left, _ := f.FS.List(f.Dir); err != nil || len(lacking) > 0 || len(left) != len(names) {
		t.Errorf("it returns %v, lacks %v and leaves %v", err, lacking, left)
	}
	return largeFiles * largeBytes / 1e6 / took.Seconds()
}

func spoil(content string) string {
	spoilt := []byte(content)
	for i := 0; i < len(spoilt); i += ChunkBytes {
		spoilt[i]++
	}
	return string(spoilt)
}

func TestABadSourceCostsOnlyItsShare(t *testing.T) {
	for what, c := range map[string]struct {
		spoil    func(s *shelf, names []string)
		least    float64 // three links carry 393 MB/s, and two 262
		rejected bool
	}{
		"sound":           {func(*shelf, []string) {}, 320, false},
		"slow":            {func(s *shelf, _ []string) { s.perChunk = time.Second }, 200, false},
		"busy":            {func(s *shelf, _ []string) { s.held = 100 * time.Millisecond }, 200, false},
		"dead":            {func(s *shelf, _ []string) { s.fails = always }, 200, false},
		"silent":          {func(s *shelf, _ []string) { s.fails, s.held = always, Timeout }, 200, false},
		"dead in midfile": {func(s *shelf, _ []string) { s.fails = func(at int64) bool { return at > largeBytes/2 } }, 200, false},
		"empty":           {func(s *shelf, _ []string) { clear(s.files) }, 200, false},
		"cut short":       {func(s *shelf, names []string) { s.files[names[0]] = large()[0][:3*ChunkBytes] }, 200, true},
		// The two files that are under way when the damage shows are each copied three times.
		"damaged throughout": {func(s *shelf, names []string) {
			for _, name := range names {
				s.files[name] = spoil(s.files[name])
			}
		}, 100, true},
	} {
		t.Run(what, func(t *testing.T) {
			inFolder(t, large(), func(f *Folder, names []string) {
				shelves, sources := shelvesOf(f, names, 3)
				c.spoil(shelves[0], names)
				rate := complete(t, f, names, Urgent, sources)
				if t.Logf("%.0f MB/s", rate); rate < c.least {
					t.Errorf("it should copy %v MB/s", c.least)
				}
				if told := len(shelves[0].rejected); told > 0 != c.rejected || told > filesAtOnce || len(shelves[1].rejected)+len(shelves[2].rejected) > 0 {
					t.Errorf("it rejects %v, %v and %v", shelves[0].rejected, shelves[1].rejected, shelves[2].rejected)
				}
			})
		})
	}
}

func TestASourceWithOneDamagedFileStillGivesThoseThatNoOtherHas(t *testing.T) {
	inFolder(t, large(), func(f *Folder, names []string) {
		shelves, sources := shelvesOf(f, names, 2)
		last := len(names) - 1
		shelves[0].files[names[0]], shelves[1].files[names[last-1]] = spoil(large()[0]), spoil(large()[last-1])
		delete(shelves[1].files, names[last])
		complete(t, f, names, Urgent, sources)
		if !slices.Equal(shelves[0].rejected, names[:1]) || !slices.Equal(shelves[1].rejected, names[last-1:last]) {
			t.Errorf("it rejects %v and %v", shelves[0].rejected, shelves[1].rejected)
		}
	})
}

func TestACopyKeepsTheQueueOnItsOwnLinkShort(t *testing.T) {
	for _, perChunk := range []time.Duration{8 * time.Millisecond, 30 * time.Millisecond} {
		inFolder(t, large(), func(f *Folder, names []string) {
			shelves, sources := shelvesOf(f, names, 2)
			for _, s := range shelves {
				s.link, s.perChunk = shelves[0].link, perChunk
			}
			used := complete(t, f, names, Urgent, sources) * 1e6 / ChunkBytes * perChunk.Seconds()
			if queue := max(shelves[0].longestQueue, shelves[1].longestQueue); used < 0.5 || queue > 100*time.Millisecond {
				t.Errorf("at %v a chunk it uses %.2f of the link, with a queue of %v", perChunk, used, queue)
			}
		})
	}
}

func TestARoutineCopyKeepsToItsCeiling(t *testing.T) {
	inFolder(t, large(), func(f *Folder, names []string) {
		_, sources := shelvesOf(f, names, 3)
		if rate := complete(t, f, names, Routine, sources); rate < 110 || rate > 135 {
			t.Errorf("it copies %.0f MB/s", rate)
		}
	})
}

func TestFilesThatArriveTogetherShareOneAllowanceOfRoom(t *testing.T) {
	inFolder(t, large(), func(f *Folder, names []string) {
		const room = 3 * largeBytes / 2
		f.Fits = func(_ int, _ float64, whole int64) bool {
			if present, _ := f.FS.List(f.Dir); durable.SizeOf(f.FS, f.Dir, present) > room {
				t.Error("the copy has taken more than its room")
			}
			return whole <= room
		}
		if _, sources := shelvesOf(f, names, 3); !errors.Is(f.Complete(names[:2], Terms{Priority: Urgent}, sources...), ErrNoRoom) {
			t.Error("two files were copied into the room for one and a half")
		}
	})
}

func TestAllSourcesTogetherLeaveHalfOfASlowLink(t *testing.T) {
	inFolder(t, large(), func(f *Folder, names []string) {
		const perChunk = 84 * time.Millisecond // 100 Mbit/s
		shelves, sources := shelvesOf(f, names, 3)
		for _, s := range shelves {
			s.link, s.perChunk = shelves[0].link, perChunk
		}
		if used := complete(t, f, names, Urgent, sources) * 1e6 / ChunkBytes * perChunk.Seconds(); used < 0.3 || used > 0.6 {
			t.Errorf("it uses %.2f of the link", used)
		}
	})
}

func TestALargeFileOutlastsAFailedReadOfItsOnlySource(t *testing.T) {
	content := strings.Repeat(large()[0], 4)
	for failures, survives := range map[int]bool{2: true, 100: false} {
		inFolder(t, []string{content}, func(f *Folder, names []string) {
			source := &shelf{files: map[string]string{names[0]: content}, fails: func(at int64) bool {
				if at == 70*ChunkBytes {
					failures--
				}
				return at == 70*ChunkBytes && failures >= 0
			}}
			if err := f.Fetch(names[0], Terms{}, source); (err == nil) != survives || source.sent > len(content)+maxAhead*ChunkBytes {
				t.Errorf("it returns %v, after %d bytes", err, source.sent)
			}
		})
	}
}

func TestSmallFilesGetNoGapAfterASlowChunk(t *testing.T) {
	contents := []string{strings.Repeat("a", ChunkBytes+1), strings.Repeat("b", ChunkBytes+1)}
	for i := range 40 {
		contents = append(contents, strings.Repeat("c", i+1))
	}
	inFolder(t, contents, func(f *Folder, names []string) {
		source := &shelf{files: map[string]string{}, rt: f.Pace.Runtime, link: &sched.Pacer{}, perChunk: 900 * time.Millisecond}
		for i, name := range names {
			source.files[name] = contents[i]
		}
		began := f.Pace.Runtime.Elapsed()
		if err := f.Complete(names, Terms{Priority: Urgent}, source); err != nil || f.Pace.Runtime.Elapsed()-began > 10*time.Second {
			t.Errorf("the copy took %v: %v", f.Pace.Runtime.Elapsed()-began, err)
		}
	})
}
