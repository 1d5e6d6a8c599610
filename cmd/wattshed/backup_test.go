package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
	"github.com/veltra-grid/wattshed/internal/data/timeline"
	"github.com/veltra-grid/wattshed/internal/storage/backup"
	"github.com/veltra-grid/wattshed/internal/storage/catalog"
	"github.com/veltra-grid/wattshed/internal/storage/objstore"
)

func TestABackupThatLacksATableNamesItAndNoLostPoints(t *testing.T) {
	var run backup.Run
	for _, table := range []string{"labels", "exchanges"} {
		var said strings.Builder
		run.Parts = map[timeline.GroupID]cluster.BackupPart{1: {Lacks: []cluster.Lack{{ID: 1, Until: catalog.LabelsUntil, Exchanges: table == "exchanges"}}}}
		if describeBackup(&said, &run); strings.Count(said.String(), table) != 2 || strings.Contains(said.String(), "points") {
			t.Errorf("without the %s it said %q", table, &said)
		}
	}
}

func TestABackupGivesUpOnlyWhenFailuresGoOn(t *testing.T) {
	for every, status := range map[int64]int{3: 1, 100: 0} {
		var rounds atomic.Int64
		router := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/v1/backup" {
				_, _ = w.Write([]byte(`{"ticket":"t"}`))
				return
			}
			var run backup.Run
			round := rounds.Add(1)
			if run.ID, run.Whole = "id", round == 12; round%every == 1 {
				run.Trouble = "the bucket refuses"
			}
			_ = json.NewEncoder(w).Encode(run)
		}))
		expect(t, "backup --patience 500ms --to http://bucket/backups --url "+router.URL, "", status)
		router.Close()
	}
}

func TestABackupFreesAFullBucketOfOutdatedOnes(t *testing.T) {
	for _, status := range []int{http.StatusInsufficientStorage, http.StatusForbidden} {
		t.Run(http.StatusText(status), func(t *testing.T) { freeAFullBucket(t, status) })
	}
}

func freeAFullBucket(t *testing.T, status int) {
	source := localtest.Start(t, local.Config{Stores: 1})
	reading := client.Point{Meter: "a", Time: time.Now(), Values: []client.Value{{Field: "load", Value: 1.5}}}
	_, err := localtest.Client(t, source).Write(t.Context(), []client.Point{reading})
	localtest.Must(t, err)
	store := source.Process(local.ColdStore)
	records := func() int {
		names, _ := filepath.Glob(filepath.Join(store.Dir(), "backups/*/backup-*"))
		return len(names)
	}
	const room = 4
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.HTTP})
	vault := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.HasPrefix(strings.TrimSuffix(r.URL.Path, "/"), "/backups/") && records() >= room {
			w.WriteHeader(status)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer vault.Close()
	backUp := "backup --url " + source.RouterURLs()[0] + " --to " + vault.URL + "/backups"
	for range room {
		expect(t, backUp, "", 0)
	}
	if expect(t, backUp+" --patience 1ms", "", 1); records() != room {
		t.Errorf("%d of the young backups are left", records())
	}
	expect(t, backUp+" --keep 1ms", "", 0, "is whole")
	expect(t, "check-cold --deep --cold-url "+vault.URL+"/backups", "", 0)
}

func TestABucketThatCannotKeepItsObjectsIsRefused(t *testing.T) {
	source := localtest.Start(t, local.Config{Stores: 1})
	store, router := source.Process(local.ColdStore), " --url "+source.RouterURLs()[0]
	t.Run("a folder of the cold store", func(t *testing.T) {
		marks, _ := filepath.Glob(filepath.Join(store.Dir(), "wattshed", objstore.MarkPrefix+"*"))
		id := strings.TrimPrefix(filepath.Base(marks[0]), objstore.MarkPrefix)
		expect(t, "backup --to "+store.URL()+"/wattshed/"+id+"/1"+router, "", 1, "cluster's cold store")
		expect(t, "backup --to "+store.URL()+"/wattshed/backups"+router, "", 0)
	})
	t.Run("a service that ignores conditions", func(t *testing.T) {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.HTTP})
		careless := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.Header.Del("If-None-Match")
			proxy.ServeHTTP(w, r)
		}))
		defer careless.Close()
		for _, command := range []string{"backup --to", "export --from 2020-01-01 --to 2020-01-02"} {
			expect(t, command+" "+careless.URL+"/wattshed/new-"+command[:1]+router, "", 1, "If-None-Match")
		}
	})
}

func TestACommandOutwaitsARouterThatIsSlowToRefuse(t *testing.T) {
	var asked atomic.Bool
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path != "/v1/backup":
			_, _ = w.Write([]byte(`{"ticket":"t"}`))
		case !asked.Swap(true):
			time.Sleep(manageRetry)
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			_, _ = w.Write([]byte(`{"id":"id","whole":true}`))
		}
	})
	first, second := httptest.NewServer(handler), httptest.NewServer(handler)
	defer first.Close()
	defer second.Close()
	expect(t, "backup --to http://bucket/backups --url "+first.URL+","+second.URL, "", 0)
}
