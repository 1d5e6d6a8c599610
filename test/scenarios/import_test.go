package scenarios_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

const day = 24 * time.Hour

// today is read once, so that a test's dates stay the same if it runs across midnight.
var today = time.Now().UTC().Truncate(day)

// daysAgo returns the start of a UTC day.
func daysAgo(n int) time.Time { return today.AddDate(0, 0, -n) }

// file writes a temporary file. Each COLD in the text stands for a date that is cold, and each HOT for one that is not.
func (r *rig) file(name, text string) string {
	path := filepath.Join(r.TempDir(), name)
	text = strings.NewReplacer("COLD", daysAgo(40).Format(time.DateOnly), "HOT", daysAgo(2).Format(time.DateOnly)).Replace(text)
	r.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (r *rig) importing(args ...string) *exec.Cmd {
	return exec.Command(localtest.Binary(r.T), append([]string{"import", "--url", r.RouterURLs()[0]}, args...)...)
}

// expectImport requires an import to exit with a status, and to print some texts.
func (r *rig) expectImport(args []string, status int, said ...string) {
	r.Helper()
	cmd := r.importing(args...)
	out, _ := cmd.CombinedOutput()
	if err := localtest.Contains(string(out), said...); err != nil || cmd.ProcessState.ExitCode() != status {
		r.Fatalf("import %v ended with %v:\n%s", args, cmd.ProcessState, out)
	}
}

// call makes one request of the first router, and returns the answer's status and body.
func (r *rig) call(method, path, body string) (int, string) {
	request, err := http.NewRequest(method, r.RouterURLs()[0]+path, strings.NewReader(body))
	r.must(err)
	response, err := http.DefaultClient.Do(request)
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	return response.StatusCode, string(text)
}

type totals struct {
	Count         int
	Load, Voltage struct{ Sum float64 }
}

// expectTotals requires the last years of the meters with a prefix to have a count, and sums of loads and voltages.
func (r *rig) expectTotals(prefix string, count int, load, voltage float64) {
	r.Helper()
	_, text := r.call(http.MethodGet, fmt.Sprintf("/v1/aggregate?prefix=%s&precision=s&from=%d&to=%d", prefix, daysAgo(1000).Unix(), daysAgo(0).Unix()), "")
	var answer struct{ Rows []totals }
	r.must(json.Unmarshal([]byte(text), &answer))
	if got := append(answer.Rows, totals{})[0]; got.Count != count || got.Load.Sum != load || got.Voltage.Sum != voltage {
		r.Fatalf("want %d points with the sums %v and %v, got %s", count, load, voltage, text)
	}
}

func TestAnImportJudgesEachColdBucketWhole(t *testing.T) {
	r := start(t, local.Config{})
	loads := func(meter string, firstMinute int, loads ...int) string {
		text := "meter,time,load\n"
		for i, load := range loads {
			text += fmt.Sprintf("%s,COLDT12:0%d:00Z,%d\n", meter, firstMinute+i, load)
		}
		return r.file("loads.csv", text)
	}
	both := r.file("both.csv", "meter,time,load,voltage\nb,COLDT12:00:00Z,10,230\nb,COLDT12:01:00Z,20,231\n")
	for range 2 {
		r.expectImport([]string{loads("a", 0, 10, 20), both}, 0, "4 stored")
	}
	r.expectImport([]string{loads("a", 1, 20, 30)}, 1, "2 conflict", "line 2", "line 3", `meter "a"`, "T12:00:00Z to", "T12:05:00Z")
	r.expectImport([]string{"--replace", loads("a", 0, 10, 20, 30)}, 1, "--yes")
	r.expectTotals("a", 2, 30, 0)
	r.expectImport([]string{"--replace", "--yes", loads("a", 0, 10, 20, 30), loads("b", 0, 10, 20, 30)}, 1, "3 stored", "3 conflict", `meter "b"`)
	r.expectTotals("a", 3, 60, 0)
	r.expectImport([]string{"--replace", "--yes", loads("b", 0, 11, 21)}, 0, "2 stored")
	r.expectTotals("b", 2, 32, 461)
	r.expectImport([]string{both}, 1, "2 conflict")
	r.command("check-cold", "--deep")
}

func TestABadRowOfAnImportCostsNoOther(t *testing.T) {
	r := start(t, local.Config{})
	// The delete comes before any group but the first has that time.
	r.command("delete", "--yes", "--meter", "gone")
	rows := r.file("rows.csv", `meter,time,load
a,HOTT12:00:00Z,1
a,COLDT12:00:00Z,2
a,COLDT13:00:00Z,broken
a,1999-01-01T00:00:00Z,3
a,2200-01-01T00:00:00Z,3
a,COLDT12:00:00Z,3
gone,COLDT12:00:00Z,3
a,COLDT12:00:00Z,2
b,COLDT12:00:00Z,4
`)
	lines := r.file("more.lp", fmt.Sprintf("r,meter=c load=8 %d\n\nr,meter=c weight=1 %[1]d\n", daysAgo(400).Unix()))
	refused := filepath.Join(t.TempDir(), "refused")
	r.expectImport([]string{rows, lines, "--precision", "s", "--refused", refused}, 1, "4 stored")
	listed, err := os.ReadFile(refused)
	r.must(err)
	want := []string{rows + ":4: invalid", rows + ":5: too_old", rows + ":6: future", rows + ":7: conflict", rows + ":8: conflict", lines + ":3: invalid"}
	if got := strings.Split(strings.TrimSpace(string(listed)), "\n"); !slices.Equal(slices.Sorted(slices.Values(got)), want) {
		t.Errorf("the refused lines are %q", got)
	}
	r.expectTotals("", 4, 15, 0)
	r.expectImport([]string{r.file("new.csv", "meter,time,load\nd,COLDT12:00:00Z,1\n"), r.file("unsure.csv", "meter,time,load\nd,COLD 13:00,1\n")}, 1, "--tz", "nothing was imported")
	r.expectImport([]string{"--replace", "--yes", r.file("back.csv", "meter,time,load\ngone,COLDT12:00:00Z,16\n")}, 0)
	r.expectTotals("", 5, 31, 0)
}

func TestWithoutAColdStoreAnImportStaysHot(t *testing.T) {
	r := start(t, local.Config{}, "--cold-url=")
	r.expectImport([]string{r.file("old.csv", "meter,time,load\na,COLDT12:00:00Z,1\na,2001-02-03T04:05:06Z,2\n")}, 0, "2 stored")
	if _, text := r.call(http.MethodGet, "/v1/readings?meter=a&from=2001-01-01T00:00:00Z&to=2002-01-01T00:00:00Z", ""); !strings.Contains(text, `"2001-02-03T04:05:06Z","load":2`) {
		t.Error(text)
	}
}

func TestTheCallsOfAnImportCanBeRepeated(t *testing.T) {
	r := start(t, local.Config{})
	expect := func(path, body string, status int, said string) {
		t.Helper()
		if got, text := r.call(http.MethodPost, path, body); got != status || !strings.Contains(text, said) {
			t.Fatalf("%s gave %d %s", path, got, text)
		}
	}
	expect("/v1/edits", `{"request_id":"x","kind":"import"}`, 200, `{"edit":1}`)
	const points, commit = "/v1/edits/1/points?precision=s&piece=", "/v1/edits/1/commit"
	body := fmt.Sprintf("r,meter=a load=1 %d\nr,meter=a load=2 %d\nr,meter=b load=4 %d\n", daysAgo(1).Unix(), daysAgo(50).Unix(), daysAgo(150).Unix())
	expect(points+"1", body, 200, `{"accepted":1,"accepted_rows":[[1,1]],"staged":2,"refused":[]}`)
	expect(commit, `{"piece":1,"staged":3}`, 409, "again")
	r.expectTotals("", 1, 1, 0)
	for range 2 {
		expect(points+"1", body, 200, `{"accepted":1,"accepted_rows":[[1,1]],"staged":2,"refused":[]}`)
	}
	for range 2 {
		expect(commit, `{"piece":1,"staged":2}`, 200, `"refused":[]`)
		done, err := r.api.CommitPiece(t.Context(), client.Piece{Edit: 1, Number: 1}, 2, false)
		if err != nil || done.Accepted != 2 {
			t.Fatal(done, err)
		}
	}
	other := strings.ReplaceAll(body, "load=", "load=1") + "broken\n"
	expect(points+"2", other, 422, `"lines":[1]`)
	done, err := r.api.ImportLines(t.Context(), client.Piece{Edit: 1, Number: 2}, []byte(other), client.Seconds, true)
	if err != nil || done.Accepted != 0 || len(done.Refused) != 4 {
		t.Fatal(done, err)
	}
	expect(commit, `{"piece":2,"staged":2,"last":true}`, 200, `"meter":"b","time":"`+daysAgo(150).Format(time.RFC3339)+`","end":"`)
	expect(points+"3", body, 409, "")
	expect("/v1/edits/9/points?piece=1", body, 404, "")
	expect("/v1/edits/1/points", body, 400, "piece")
	r.expectTotals("", 3, 7, 0)
}

// history writes a year of some meters as a gzipped file in no order, and returns it with its count and its sum of loads.
func (r *rig) history(meters int) (path string, count int, load float64) {
	const hours = 365 * 24
	var packed bytes.Buffer
	text, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed)
	fmt.Fprintln(text, "meter,time,load")
	for _, row := range rand.Perm(meters * hours) {
		fmt.Fprintf(text, "m%03d,%d,%d\n", row/hours, daysAgo(370).Unix()+int64(row%hours*3600), row%1009)
		load += float64(row % 1009)
	}
	r.must(text.Close())
	path = filepath.Join(r.TempDir(), "year.csv.gz")
	r.must(os.WriteFile(path, packed.Bytes(), 0o600))
	return path, meters * hours, load
}

// stagingStore waits for a store to have staged points.
func (r *rig) stagingStore() *local.Process {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for _, store := range r.WithRole(cluster.Store) {
			if files, _ := os.ReadDir(filepath.Join(store.Dir(), "staging")); len(files) > 0 {
				return store
			}
		}
	}
	r.Fatal("no store has staged any point")
	return nil
}

// awaitSegments waits until the cold store has more files of summaries than so many, and returns how many it has.
func (r *rig) awaitSegments(over int) (found int) {
	localtest.Eventually(r.T, func() error {
		files, _ := filepath.Glob(filepath.Join(r.Process(local.ColdStore).Dir(), "*/*/*/*.sum.000000"))
		if found = len(files); found <= over {
			return fmt.Errorf("there are %d segments", found)
		}
		return nil
	})
	return found
}

func TestAnImportOutlivesItsProcessAndALeader(t *testing.T) {
	r := start(t, local.Config{ColdDelay: 50 * time.Millisecond})
	path, count, load := r.history(60)
	stopLoad := r.load(r.api)

	first := r.importing(path)
	r.must(first.Start())
	r.stagingStore()
	r.must(first.Process.Kill())
	if err := first.Wait(); err == nil {
		t.Fatal("the import had ended already")
	}

	var said bytes.Buffer
	second := r.importing(path)
	second.Stdout, second.Stderr = &said, &said
	r.must(second.Start())
	r.awaitSegments(1)
	leader := r.stagingStore()
	leader.Kill()
	if err := second.Wait(); err != nil || !strings.Contains(said.String(), humanize.Comma(int64(count))+" stored") {
		t.Fatalf("%v: %s", err, &said)
	}
	r.must(leader.Start())
	stopLoad()
	r.expectTotals("m", count, load, 0)
	r.checkReadings()
	if edits, err := r.api.Edits(t.Context()); err != nil || len(edits) != 1 || edits[0].State != "done" {
		t.Errorf("the edits are %+v: %v", edits, err)
	}
	folders, _ := filepath.Glob(filepath.Join(r.Process(local.ColdStore).Dir(), "*/*/*/*.sum.000000"))
	for i := range folders {
		folders[i] = filepath.Dir(folders[i])
	}
	if groups := slices.Compact(folders); len(groups) != 6 {
		t.Errorf("the year lies in %v", groups)
	}
	r.command("check-cold", "--deep")
	localtest.Eventually(t, func() error {
		if left, _ := filepath.Glob(filepath.Join(r.config.Dir, "*/staging/*")); len(left) > 0 {
			return fmt.Errorf("%v are left", left)
		}
		return nil
	})
}

func TestALongerRetentionAdmitsOlderHistory(t *testing.T) {
	r := start(t, local.Config{})
	old := []string{r.file("old.csv", "meter,time,load\na,COLDT12:00:00Z,1\na,2001-02-03T04:05:00Z,2\n")}
	r.expectImport(old, 1, "1 stored", "1 too_old", "line 3", "--cold-retention")
	r.command("settings", "--cold-retention", "30000d")
	r.expectImport(old, 0, "2 stored")
	if _, text := r.call(http.MethodGet, "/v1/readings?meter=a&from=2001-01-01T00:00:00Z&to=2002-01-01T00:00:00Z", ""); !strings.Contains(text, "2001-02-03T04:05:00Z") {
		t.Error(text)
	}
}

func TestAReleasesClusterTakesHistoryAndItsBackupKeepsIt(t *testing.T) {
	withEach(t, releases, func(t *testing.T, release string) {
		own, backups := newSwitchedStore(t), newSwitchedStore(t)
		r := startAs(t, release, append(slices.Clone(coldSoon), "--cold-url="+own.url, "--cold-retention=20000h")...)
		stop := r.load(r.api)
		r.commandOf(release, "split", "1", "--at", "m")
		own.awaitMore(4)
		stop()
		r.killAll()
		r.install(localtest.Binary(t))
		r.startAll()
		r.awaitStates("up", "s1", "s2", "s3", "r1", "r2")

		path, count, load := r.history(3)
		r.expectImport([]string{path}, 0)
		r.expectTotals("m0", count, load, 0)
		r.checkReadings()
		r.command("backup", "--to", backups.url+"/grid")
		r.Close()

		target, _ := r.restored(backups.url + "/grid")
		target.expectImport([]string{target.file("more.csv", "meter,time,load\nm001,COLDT12:34:56Z,5\n")}, 0, "1 stored")
		target.expectTotals("m0", count+1, load+5, 0)
	})
}

func TestTheClustersOwnBucketRestoresAnImportWhole(t *testing.T) {
	own := newSwitchedStore(t)
	r := start(t, local.Config{}, "--cold-url="+own.url, "--late-window=3s") // A restore waits for some beats of silence.
	r.expectImport([]string{r.file("old.csv", "meter,time,load\na,COLDT12:00:00Z,1\n")}, 0)
	r.Close()
	target, _ := r.restored(own.url)
	path := fmt.Sprintf("/v1/readings?meter=a&precision=s&from=%d&to=%d", daysAgo(400).Unix(), daysAgo(20).Unix())
	if _, text := target.call(http.MethodGet, path, ""); !strings.Contains(text, `"count":1`) || !strings.Contains(text, `"complete":true`) || strings.Contains(text, "lost") {
		t.Error(text)
	}
}

func TestTwoRunsOfOneImportAtOnceBothSucceed(t *testing.T) {
	r := start(t, local.Config{ColdDelay: 20 * time.Millisecond})
	path, count, load := r.history(10)
	first := r.importing(path)
	r.must(first.Start())
	r.stagingStore()
	r.must(first.Process.Signal(syscall.SIGSTOP))
	defer first.Process.Kill() //nolint:errcheck // It has mostly ended.
	r.expectImport([]string{path}, 0)
	r.must(first.Process.Signal(syscall.SIGCONT))
	r.must(first.Wait())
	r.expectTotals("m", count, load, 0)
}

func TestAnExportInParquetComesBackAsItWas(t *testing.T) {
	r := start(t, local.Config{})
	stamp := daysAgo(2).UnixNano()
	r.expectImport([]string{r.file("odd.lp", fmt.Sprintf(
		"r,meter=\\ 'null load=-0,voltage=1e300 %d\nr,meter=b load=0.30000000000000004 %[1]d\nr,meter=b voltage=230.1 %d\nr,meter=meter-c load=-1e-7 %[2]d\n", stamp, stamp+1))}, 0)
	read := fmt.Sprintf("/v1/readings?prefix=&precision=ns&from=%d&to=%d", stamp, stamp+2)
	_, want := r.call(http.MethodGet, read, "")
	_, exported := r.call(http.MethodGet, read+"&format=parquet", "")
	r.command("delete", "--yes", "--meter", " 'null", "--meter", "b", "--meter", "meter-c")
	back := r.importing("--replace", "--yes")
	back.Stdin = strings.NewReader(exported)
	said, err := back.CombinedOutput()
	if _, got := r.call(http.MethodGet, read, ""); err != nil || got != want {
		t.Errorf("%v: %s\nThe points are %s, and were %s", err, said, got, want)
	}
}
