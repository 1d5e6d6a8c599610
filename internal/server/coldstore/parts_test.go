package coldstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/veltra-grid/wattshed/internal/seam/bucket"
	"github.com/veltra-grid/wattshed/internal/seam/bucket/membucket"
	"github.com/veltra-grid/wattshed/internal/server/coldstore"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

var partsKey = coldstore.Key{ID: "id", Secret: "secret"}

// process is an address at which a test can serve one folder and then another.
type process struct {
	dir, address string
	handler      atomic.Pointer[http.Handler]
	requests     atomic.Int64
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, dir string, isPart bool, parts ...string) (*coldstore.Server, error) {
	store, err := coldstore.Open(t.Context(), coldstore.Config{
		Dir: dir, Key: partsKey, Log: slog.New(slog.DiscardHandler),
		IsPart: isPart, Parts: parts, PartsScheme: "http", PartsTransport: bucket.PartsTransport(nil, nil),
	})
	if err == nil {
		t.Cleanup(func() { store.Close() })
	}
	return store, err
}

func (p *process) serve(t *testing.T, dir string, isPart bool, parts ...string) {
	store, err := open(t, dir, isPart, parts...)
	check(t, err)
	p.handler.Store(new(http.Handler(store)))
}

func startProcess(t *testing.T, dir string, isPart bool, parts ...string) *process {
	p := &process{dir: dir}
	p.serve(t, dir, isPart, parts...)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p.requests.Add(1)
		(*p.handler.Load()).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	p.address = server.Listener.Addr().String()
	return p
}

func (p *process) client(t *testing.T) *bucket.S3 {
	t.Setenv("AWS_ACCESS_KEY_ID", partsKey.ID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", partsKey.Secret)
	b, err := bucket.OpenS3("http://"+p.address+"/cold", nil)
	check(t, err)
	return b
}

func startSpread(t *testing.T) (first *process, parts []*process, addresses []string) {
	for range 3 {
		part := startProcess(t, t.TempDir(), true)
		parts, addresses = append(parts, part), append(addresses, part.address)
	}
	first = startProcess(t, t.TempDir(), false, addresses...)
	check(t, first.client(t).Create())
	return first, parts, addresses
}

func stripe(group, index int) string {
	suffixes := []string{objstore.SummarySuffix, objstore.RawSuffix, objstore.CopySuffix}
	return objstore.File{Name: fmt.Sprintf("c/%d/a b%s", group, suffixes[index%3])}.Stripe(int64(index))
}

func listAll(b bucket.Bucket, prefix string) (map[string]int64, []string, error) {
	sizes, order := map[string]int64{}, []string(nil)
	err := b.List(prefix, func(name string, size int64) error {
		sizes[name], order = size, append(order, name)
		return nil
	})
	return sizes, order, err
}

// A new client knows no parts, as any other S3 client, so its first request is passed on.
func TestASpreadColdStoreAnswersAsOneBucket(t *testing.T) {
	first, _, _ := startSpread(t)
	direct, model, random := first.client(t), membucket.New(), rand.New(rand.NewPCG(1, 2))
	for step := range 300 {
		b, name := direct, stripe(random.IntN(3), random.IntN(12))
		if random.IntN(2) == 0 {
			b = first.client(t)
		}
		if random.IntN(4) == 0 {
			name += ".late"
		}
		content := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(100_000))
		switch random.IntN(4) {
		case 0:
			if got, want := b.PutNew(name, content), model.PutNew(name, content); !errors.Is(got, bucket.ErrExists) != (want == nil) || want == nil && got != nil {
				t.Fatalf("putting %s gave %v, and not %v", name, got, want)
			}
		case 1:
			check(t, errors.Join(b.Delete(name), model.Delete(name)))
		case 2:
			got, want := make([]byte, 1), make([]byte, 1)
			gotErr, wantErr := b.ReadAt(name, got, 0), model.ReadAt(name, want, 0)
			if got[0] != want[0] || errors.Is(gotErr, bucket.ErrNotFound) != (wantErr != nil) {
				t.Fatalf("reading %s gave %v, %v, and not %v, %v", name, got, gotErr, want, wantErr)
			}
		case 3:
			prefix := name[:random.IntN(8)]
			got, order, err := listAll(b, prefix)
			if want, _, _ := listAll(model, prefix); err != nil || !maps.Equal(got, want) || len(order) != len(want) || !slices.IsSorted(order) {
				t.Fatalf("listing %q gave %v, %v, and not %v", prefix, order, err, want)
			}
		}
	}
}

func TestStripesGoStraightToEveryPart(t *testing.T) {
	first, parts, _ := startSpread(t)
	b := first.client(t)
	check(t, b.PutNew("c/1/manifest-1", nil))
	before := first.requests.Load()
	for i := range 90 {
		check(t, errors.Join(b.PutNew(stripe(1, i), []byte("x")), b.ReadAt(stripe(1, i), make([]byte, 1), 0)))
	}
	if passed := first.requests.Load() - before; passed > 5 { // A few are the pings that pace uploads.
		t.Errorf("%d requests went to the first process", passed)
	}
	for i, p := range append(parts, first) {
		files, _ := os.ReadDir(filepath.Join(p.dir, "cold/c/1"))
		if p == first && len(files) != 1 || p != first && len(files) < 15 {
			t.Errorf("process %d has %d objects", i, len(files))
		}
	}
}

// A part's page can end further on than the joined one. What it had read for an older listing must not then serve a newer.
func TestALongListingHasAllThatWasPutBeforeIt(t *testing.T) {
	first, parts, _ := startSpread(t)
	holders := bucket.Parts{{Address: parts[0].dir}, {Address: parts[1].dir}, {Address: parts[2].dir}}
	fileOf := func(name string) string {
		holder, _ := holders.Holder(name)
		return filepath.Join(holder.Address, "cold", name)
	}
	plant := func(group, from, to int) (names []string) {
		for i := from; i < to; i++ {
			file := fileOf(stripe(group, i))
			check(t, errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, nil, 0o600)))
			names = append(names, stripe(group, i))
		}
		return names
	}
	expect := func(want []string) {
		if _, got, err := listAll(first.client(t), "c/"); err != nil || !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Fatalf("the listing has %d of %d objects: %v", len(got), len(want), err)
		}
	}
	staying, leaving := plant(1, 0, 1500), plant(1, 1500, 3300)
	expect(slices.Concat(staying, leaving))
	for _, name := range leaving {
		check(t, os.Remove(fileOf(name)))
	}
	expect(slices.Concat(staying, plant(1, 4000, 4030), plant(2, 0, 30)))
}

func TestAStripeIsDeletedOnlyBesideTheRequiredObject(t *testing.T) {
	first, _, _ := startSpread(t)
	b, name := first.client(t), stripe(1, 0)
	check(t, errors.Join(b.PutNew("c/1/manifest-1", nil), b.PutNew(name, []byte("x"))))
	if b.DeleteBeside(name, "c/1/manifest-2") == nil || b.BlankBeside(name, "c/1/manifest-2") == nil {
		t.Error("a missing manifest did not stop the change")
	}
	check(t, errors.Join(b.ReadAt(name, make([]byte, 1), 0), b.DeleteBeside(name, "c/1/manifest-1")))
	if err := b.ReadAt(name, make([]byte, 1), 0); !errors.Is(err, bucket.ErrNotFound) || !b.HonoursRequired() {
		t.Errorf("after the deletion a read gave %v", err)
	}
}

func TestAnotherFolderAtAPartsAddressMakesNoObjectPassForMissing(t *testing.T) {
	for name, replace := range map[string]func(t *testing.T, parts []*process){
		"an emptied disk":    func(t *testing.T, parts []*process) { parts[0].serve(t, t.TempDir(), true) },
		"another part":       func(t *testing.T, parts []*process) { parts[0].handler.Store(parts[1].handler.Load()) },
		"a whole cold store": func(t *testing.T, parts []*process) { parts[0].serve(t, t.TempDir(), false) },
	} {
		t.Run(name, func(t *testing.T) {
			first, parts, addresses := startSpread(t)
			b, held := first.client(t), ""
			for i := 0; held == ""; i++ {
				check(t, b.PutNew(stripe(1, i), []byte("x")))
				if _, err := os.Stat(filepath.Join(parts[0].dir, "cold", stripe(1, i))); err == nil {
					held = stripe(1, i)
				}
			}
			replace(t, parts)
			_, _, listErr := listAll(b, "c/")
			for _, err := range []error{b.ReadAt(held, make([]byte, 1), 0), b.Delete(held), b.PutNew(held, nil), listErr} {
				if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, io.ErrUnexpectedEOF) {
					t.Errorf("a call gave %v", err)
				}
			}
			// The cluster's records need no part.
			check(t, b.PutNew("wattshed-orders-1", nil))
			if _, got, err := listAll(b, "wattshed-orders-"); err != nil || len(got) != 1 {
				t.Errorf("the records are %v: %v", got, err)
			}
			// The folder comes back at another address, which the client learns.
			addresses[0] = startProcess(t, parts[0].dir, true).address
			first.serve(t, first.dir, false, addresses...)
			check(t, b.ReadAt(held, make([]byte, 1), 0))
		})
	}
}

func TestAFolderIsServedOnlyAsItWasLaidOut(t *testing.T) {
	first, parts, addresses := startSpread(t)
	whole := startProcess(t, t.TempDir(), false)
	check(t, whole.client(t).Create())
	for _, c := range []struct {
		dir, cause string
		isPart     bool
		parts      []string
	}{
		{dir: first.dir, cause: "has 3 parts"},
		{dir: first.dir, parts: addresses[:2], cause: "has 3 parts"},
		{dir: first.dir, isPart: true, cause: "has 3 parts"},
		{dir: parts[0].dir, cause: "start it with --part"},
		{dir: whole.dir, parts: addresses, cause: "has buckets already"},
		{dir: whole.dir, isPart: true, cause: "has buckets already"},
		{dir: t.TempDir(), parts: []string{whole.address}, cause: "is no part"},
		{dir: t.TempDir(), parts: []string{addresses[0], addresses[0]}, cause: "listed before"},
	} {
		if _, err := open(t, c.dir, c.isPart, c.parts...); err == nil || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%+v gave %v", c, err)
		}
	}
	if err := parts[0].client(t).PutNew("x", nil); err == nil || !strings.Contains(err.Error(), "is a part") {
		t.Errorf("a part's own URL gave %v", err)
	}
}
