package scenarios_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
)

// checkExport compares the files in a folder of the cold store with the points that were acknowledged with a stamp before a time.
func (r *rig) checkExport(folder string, to time.Time) {
	dir, want := filepath.Join(r.Process(local.ColdStore).Dir(), folder), maps.Clone(r.acked)
	maps.DeleteFunc(want, func(k key, _ bool) bool { return k.time >= to.UnixNano() })
	total := len(want)
	var end struct {
		Rows  int
		Files []struct {
			Path string
			Rows int
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, "_SUCCESS"))
	r.must(err)
	r.must(json.Unmarshal(text, &end))
	for _, file := range end.Files {
		rows, err := parquet.ReadFile[struct {
			Meter   string  `parquet:"meter,optional"`
			Time    int64   `parquet:"time,optional,timestamp(nanosecond)"`
			Voltage float64 `parquet:"voltage,optional"`
		}](filepath.Join(dir, file.Path))
		r.must(err)
		for _, row := range rows {
			k := key{row.Meter, row.Time}
			if !want[k] || row.Voltage != k.voltage() || len(rows) != file.Rows {
				r.Fatalf("%+v has %d rows, and %+v is wrong or came before", file, len(rows), row)
			}
			delete(want, k)
		}
	}
	if files, _ := filepath.Glob(dir + "/day=*/*"); len(want) > 0 || end.Rows != total || len(files) != len(end.Files) {
		r.Fatalf("%d of %d points are missing from %d files, which are listed as %s", len(want), total, len(files), text)
	}
	if _, err := exec.LookPath("duckdb"); err != nil {
		r.Log("DuckDB is not installed, and so has not read the files")
		return
	}
	sql := "select count(*), count(distinct (meter, epoch_ns(time))), count(voltage), count(load) " +
		"from read_parquet('" + dir + "/*/*.parquet', hive_partitioning = true) where day = make_timestamp(epoch_us(time))::date"
	out, err := exec.Command("duckdb", "-csv", "-noheader", "-c", sql).CombinedOutput()
	if string(out) != fmt.Sprintf("%d,%[1]d,%[1]d,0\n", total) {
		r.Errorf("of %d points, DuckDB counts %s: %v", total, out, err)
	}
}

func TestAnExportHasEachRowOnceThroughKillsAndACutover(t *testing.T) {
	r := start(t, local.Config{})
	stop := r.load(r.api)
	r.split("c", "e", "g", "i", "k", "m", "o", "q", "s", "u")
	time.Sleep(time.Until(r.changedAt) + time.Second)
	stop()
	to := time.Now()
	defer r.load(r.api)()

	// Each file waits at the bucket until the test lets it pass, even if its store has died by then.
	pass, proxy := make(chan struct{}), httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: r.Process(local.ColdStore).HTTP})
	lake := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, ".parquet") {
			body, _ := io.ReadAll(request.Body)
			<-pass
			request = request.WithContext(t.Context())
			request.Body = io.NopCloser(bytes.NewReader(body))
		}
		proxy.ServeHTTP(w, request)
	}))
	defer lake.Close()
	open := sync.OnceFunc(func() { close(pass) })
	defer open()
	args := []string{"export", lake.URL + "/lake/grid", "--from", to.Add(-49 * time.Hour).Format(time.RFC3339), "--to", to.Format(time.RFC3339Nano), "--url", r.RouterURLs()[0]}
	first := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	r.must(first.Start())
	pass <- struct{}{}
	r.must(first.Process.Kill())
	_ = first.Wait()

	var said strings.Builder
	second := exec.CommandContext(t.Context(), localtest.Binary(t), args...)
	second.Stdout, second.Stderr = &said, &said
	r.must(second.Start())
	r.split("w")
	for _, name := range []string{"s1", "s2", "s3"} {
		r.Process(name).Kill()
		pass <- struct{}{}
		r.must(r.Process(name).Start())
		r.must(r.WaitReady(t.Context()))
	}
	open()
	if err := second.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &said)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.checkExport("lake/grid", to)

	if out, err := exec.Command(localtest.Binary(t), args...).CombinedOutput(); err != nil {
		t.Errorf("repeating a whole export gave %v: %s", err, out)
	}
	if out, err := exec.Command(localtest.Binary(t), append(args, "--step", "15m")...).CombinedOutput(); err == nil || !strings.Contains(string(out), "another export") {
		t.Errorf("another export to the same URL gave %v: %s", err, out)
	}
}

func TestASecureClusterExportsForAnAdmin(t *testing.T) {
	r := start(t, local.Config{Secure: true})
	r.write(spread(time.Now()))
	q := client.Query{From: time.Now().Add(-time.Hour), To: time.Now()}
	_, err := r.api.ExportTo(t.Context(), r.Process(local.ColdStore).URL()+"/lake", q, client.ExportOptions{})
	r.must(err)
	r.checkExport("lake", q.To)
}
