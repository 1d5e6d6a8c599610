package scenarios_test

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
)

// With these settings data goes cold by the second and is merged by 12 s. What is replaced is deleted 4 s later.
var quicklyCold = []string{"--late-window=3s", "--hot-retention=3s", "--cold-bucket=1s", "--cold-retention=128s", "--keep-raw"}

// switchedStore is a cold store whose folder a test can exchange, and that it can fill or hang.
type switchedStore struct {
	*testing.T
	url     string
	dir     string
	serving atomic.Pointer[coldstore.Server]
	full    atomic.Bool
	refused atomic.Pointer[string] // it takes no object with this in its name
	hung    sync.RWMutex           // requests wait while a test holds it
}

func newSwitchedStore(t *testing.T) *switchedStore {
	s := &switchedStore{T: t}
	s.serve(s.emptyDir())
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.hung.RLock()
		defer s.hung.RUnlock()
		if text := s.refused.Load(); (s.full.Load() || text != nil && strings.Contains(r.URL.Path, *text)) && r.Method == http.MethodPut {
			http.Error(w, "no space left", http.StatusInsufficientStorage)
			return
		}
		s.serving.Load().ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	s.url = front.URL + "/wattshed"
	return s
}

func (s *switchedStore) emptyDir() string {
	dir := s.TempDir()
	localtest.Must(s, os.Mkdir(filepath.Join(dir, "wattshed"), 0o700))
	return dir
}

func (s *switchedStore) serve(dir string) {
	store, err := coldstore.Open(context.Background(), coldstore.Config{Dir: dir, Log: slog.New(slog.DiscardHandler)})
	localtest.Must(s, err)
	s.Cleanup(func() { store.Close() })
	s.dir = dir
	s.serving.Store(store)
}

// objects returns the names in the bucket that is being served which contain a text.
func (s *switchedStore) objects(containing string) (names []string) {
	_ = fs.WalkDir(os.DirFS(s.dir), "wattshed", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(name, containing) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// swept reports whether an object is gone, or has a blank in its place.
func (s *switchedStore) swept(name string) bool {
	info, err := os.Stat(filepath.Join(s.dir, name))
	return err != nil || info.Size() == 0
}

// backUp copies the bucket to another folder. Objects never change, so links will do.
func (s *switchedStore) backUp(containing string) string {
	dir := s.emptyDir()
	for _, name := range s.objects(containing) {
		localtest.Must(s, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		_ = os.Link(filepath.Join(s.dir, name), filepath.Join(dir, name)) // It may just have been swept.
	}
	return dir
}

func (s *switchedStore) await(what string, done func() bool) {
	s.Helper()
	localtest.Eventually(s, func() error {
		if !done() {
			return fmt.Errorf("waiting until %s; the bucket holds %v", what, s.objects(""))
		}
		return nil
	})
}

// awaitMore waits until the bucket has been given so many more segments.
func (s *switchedStore) awaitMore(count int) {
	s.Helper()
	seen, old := map[string]bool{}, s.objects(".raw.")
	for had := range count { // Each has its own patience, since a busy machine makes fewer and longer segments.
		s.await("it has more objects", func() bool {
			for _, name := range s.objects(".raw.") {
				if !slices.Contains(old, name) {
					seen[name] = true
				}
			}
			return len(seen) > had
		})
	}
}

func (r *rig) awaitProblem(kind string, present bool) {
	r.Helper()
	localtest.Eventually(r.T, func() error {
		status, err := r.api.Status(r.Context())
		if err == nil && slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == kind }) != present {
			err = fmt.Errorf("waiting for %s to be %v; the problems are %v", kind, present, status.Problems)
		}
		return err
	})
}

// checkCold requires check-cold to pass, or else to fail with a complaint.
func (r *rig) checkCold(complaint string, args ...string) {
	r.Helper()
	out, err := exec.Command(localtest.Binary(r.T), append([]string{"check-cold", "--deep"}, args...)...).CombinedOutput()
	if (err == nil) != (complaint == "") || !strings.Contains(string(out), complaint) {
		r.Errorf("check-cold %v gave %v, and should say %q:\n%s", args, err, complaint, out)
	}
}

func (r *rig) metrics(node string) string {
	r.Helper()
	out, err := http.Get(r.Process(node).URL() + "/metrics")
	r.must(err)
	defer out.Body.Close()
	text, err := io.ReadAll(out.Body)
	r.must(err)
	return string(text)
}

func TestOnlyTheClustersOwnBucketIsWrittenAndPassesTheCheck(t *testing.T) {
	store := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+store.url)...)
	stop := r.load(r.api)
	store.awaitMore(2)
	offline, online := []string{"--cold-url", store.url}, []string{"--url", r.RouterURLs()[0]}
	r.checkCold("", offline...)
	r.checkCold("", online...)

	own, withoutManifests := store.dir, store.backUp(".000000")
	store.serve(store.emptyDir())
	// An upload that was under way may have put an object into that one.
	r.checkCold("holds no cluster", "--cold-url", newSwitchedStore(t).url)
	r.checkCold("lacks the object wattshed-cluster-", online...)
	r.awaitProblem("wrong_bucket", true)
	if strings.Contains(r.metrics("s1"), "\nwattshed_cold_wrong_bucket_groups 0\n") {
		t.Error("no metric shows the wrong bucket")
	}
	if given := store.objects("wattshed-cluster-"); len(given) > 0 {
		t.Errorf("the empty bucket was given %v", given)
	}
	store.serve(withoutManifests)
	r.checkCold("no manifest", offline...)

	store.serve(own)
	r.awaitProblem("wrong_bucket", false)
	store.awaitMore(2)
	stop()
	r.checkReadings()
	r.checkCold("", online...)

	second := local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Stores: 1, Settings: []string{"--cold-url=" + store.url}}
	if c, err := local.Start(t.Context(), second); err == nil {
		c.Close()
		t.Error("a second cluster formed on the same bucket")
	} else {
		r.must(localtest.Contains(err.Error(), "holds the cluster"))
	}
	second.Settings[0] += "/another/cluster"
	localtest.Start(t, second)
}

func TestAnOldBucketIsNotSwept(t *testing.T) {
	store := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+store.url)...)
	defer r.load(r.api)()
	store.awaitMore(3)
	image, early := store.backUp(""), store.objects(".raw.")
	store.await("some have been merged and swept", func() bool {
		return slices.ContainsFunc(early, store.swept)
	})

	store.serve(image)
	restored := slices.DeleteFunc(store.objects(".raw."), store.swept)
	r.awaitProblem("cold_damaged", true)
	r.checkCold("of its", "--url", r.RouterURLs()[0])
	store.awaitMore(6) // By then a sweep has passed.
	for _, name := range restored {
		if store.swept(name) {
			t.Errorf("the restored %s was deleted", name)
		}
	}
}

func TestAFullBucketCanBeFreed(t *testing.T) {
	store := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+store.url)...)
	defer r.load(r.api)()
	store.awaitMore(3)
	earlyEnd := time.Now()
	store.awaitMore(24) // So that most of the data outlasts the shorter retention.

	store.full.Store(true)
	r.awaitProblem("cold_store_failing", true)
	r.command("settings", "--yes", "--cold-retention="+time.Since(earlyEnd).Round(time.Second).String())
	store.await("the oldest data is gone", func() bool {
		return !slices.ContainsFunc(slices.DeleteFunc(store.objects(".raw."), store.swept), func(name string) bool {
			stem, _, _ := strings.Cut(name, ".raw.")
			until, err := strconv.ParseInt(stem[strings.LastIndex(stem, "-")+1:], 10, 64)
			r.must(err)
			return until <= earlyEnd.Add(12*time.Second).UnixNano() // It may have been merged with that much more.
		})
	})
	if strings.Contains(r.metrics("s1"), "\nwattshed_cold_bytes 0\n") {
		t.Error("the full bucket was freed only once all its data had expired")
	}
}

// The two take turns at the same addresses, as they would run at once on networks of their own.
func TestADrillOnCopiedDisksCostsTheOriginalNothing(t *testing.T) {
	store := newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, append(quicklyCold, "--cold-url="+store.url)...)
	stop := r.load(r.api)
	store.awaitMore(2)
	stop()
	r.Close()

	drill := &rig{T: t, config: r.config, acked: maps.Clone(r.acked)}
	drill.config.Dir = filepath.Join(t.TempDir(), "drill")
	r.must(os.CopyFS(drill.config.Dir, os.DirFS(r.config.Dir)))
	inherited := slices.DeleteFunc(store.objects(".raw."), store.swept)
	drill.resume()
	stop = drill.load(drill.api)
	store.awaitMore(9)
	stop()
	drill.checkReadings()
	drill.Close()

	r.resume()
	r.write(spread(time.Now()))
	store.awaitMore(1)
	r.checkReadings()
	r.awaitProblem("bucket_rival", true)
	r.must(localtest.Contains(r.metrics("s1"), "\nwattshed_cold_rivalled_groups 1\n"))
	for _, name := range inherited {
		if store.swept(name) {
			t.Errorf("%s was deleted while two clusters needed it", name)
		}
	}
}

func TestAColdStoreCanBeAddedAndMovedAndIsBlamedWhenItHangs(t *testing.T) {
	first, second := newSwitchedStore(t), newSwitchedStore(t)
	r := start(t, local.Config{Stores: 1}, "--late-window=3s", "--hot-retention=3s", "--cold-bucket=1s", "--cold-url=")
	settings := func(args ...string) string {
		out, _ := exec.Command(localtest.Binary(t), append([]string{"settings", "--url", r.RouterURLs()[0]}, args...)...).CombinedOutput()
		return string(out)
	}
	r.write(spread(time.Now()))
	r.must(localtest.Contains(settings("--cold-url", first.url), "lose their full resolution", "nothing was changed"))
	r.command("settings", "--cold-url", first.url, "--yes")
	coldPoints := func(want int) {
		localtest.Eventually(t, func() error {
			return localtest.Contains(r.command("check-cold", "--deep", "--json"), fmt.Sprintf(`"points":%d,`, want))
		})
	}
	coldPoints(len(r.acked))

	r.must(localtest.Contains(settings("--cold-url", second.url), "not this cluster's"))
	r.must(localtest.Contains(settings("--cold-url", ""), "cold URL should look like"))
	second.serve(first.backUp(""))
	r.command("settings", "--cold-url", second.url)
	first.serve(first.emptyDir())
	r.write(spread(time.Now()))
	coldPoints(len(r.acked))
	rows, err := r.api.Readings(t.Context(), client.Query{From: time.Now().Add(-time.Hour), To: time.Now()})
	r.must(err)
	found := 0
	for rows.Next() {
		found++
	}
	r.must(rows.Err())
	if found != len(r.acked) {
		t.Errorf("%d points were written, and %d rows read back", len(r.acked), found)
	}

	second.hung.Lock()
	resume := sync.OnceFunc(second.hung.Unlock)
	defer resume()
	r.awaitProblem("cold_unreadable", true)
	_, err = r.via("r1").Readings(t.Context(), client.Query{From: time.Now().Add(-time.Hour), To: time.Now()})
	r.must(localtest.Contains(fmt.Sprint(err), "the cold store has given no answer"))
	resume()
	r.awaitProblem("cold_unreadable", false)
}
