package scenarios_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/veltra-grid/wattshed/client"
	"github.com/veltra-grid/wattshed/internal/command/local"
	"github.com/veltra-grid/wattshed/internal/command/local/localtest"
	"github.com/veltra-grid/wattshed/internal/data/cluster"
)

// The cases of this file take most of a group's disks at once.

type lostSpan struct {
	Start, End  string
	From, Until int64
}

func (s lostSpan) holds(k key) bool {
	return k.meter >= s.Start && (s.End == "" || k.meter < s.End) && k.time >= s.From && k.time < s.Until
}

// survey reads a range through r1. It fails if an acknowledged point is neither there nor declared lost.
func (r *rig) survey(from, to time.Time) (missing int, lost []lostSpan, err error) {
	response, err := http.Get(fmt.Sprintf("%s/v1/readings?precision=ns&prefix=&timeout=2s&from=%d&to=%d", r.RouterURLs()[0], from.UnixNano(), to.UnixNano()))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	var answer struct {
		Rows []struct {
			Meter   string
			Time    int64
			Voltage float64
		}
		Complete bool
		Lost     []lostSpan
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || answer.Complete == (len(answer.Lost) > 0) {
		return 0, nil, fmt.Errorf("the read got %s, with %d rows (%w)", response.Status, len(answer.Rows), err)
	}
	due := maps.Clone(r.acked)
	for _, row := range answer.Rows {
		k := key{row.Meter, row.Time}
		if !due[k] || row.Voltage != k.voltage() {
			r.Fatalf("the row %+v is doubled or wrong", row)
		}
		delete(due, k)
	}
	for k := range due {
		if k.time < from.UnixNano() || k.time >= to.UnixNano() {
			continue
		}
		missing++
		if !slices.ContainsFunc(answer.Lost, func(s lostSpan) bool { return s.holds(k) }) {
			r.Fatalf("%v is missing, and only %v is declared", k, answer.Lost)
		}
	}
	return missing, answer.Lost, nil
}

// awaitSurvey waits until everything reads back with all that is missing declared, and good accepts the result.
func (r *rig) awaitSurvey(good func(missing int, lost []lostSpan) bool) (missing int, lost []lostSpan) {
	r.Helper()
	localtest.Eventually(r.T, func() (err error) {
		missing, lost, err = r.survey(time.Now().Add(-time.Hour), time.Now())
		if err == nil && !good(missing, lost) {
			err = fmt.Errorf("%d of %d points are missing, and %v is declared", missing, len(r.acked), lost)
		}
		return err
	})
	return missing, lost
}

func nothingLost(missing int, lost []lostSpan) bool { return missing == 0 && len(lost) == 0 }

// writeFor writes live points for a while, and returns how many.
func (r *rig) writeFor(api *client.Client, length time.Duration) (points int) {
	r.Helper()
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		keys := spread(time.Now())
		r.must(r.send(api, keys))
		points += len(keys)
	}
	return points
}

// snapshot copies the folders of nodes at one moment, and returns what kills them and puts those back.
func (r *rig) snapshot(names ...string) (restore func()) {
	saved := r.TempDir()
	for _, name := range names {
		r.Process(name).Pause()
	}
	for _, name := range names {
		r.must(os.CopyFS(filepath.Join(saved, name), os.DirFS(r.Process(name).Dir())))
	}
	for _, name := range names {
		r.Process(name).Resume()
	}
	return func() {
		r.wipe(names...)
		for _, name := range names {
			r.must(os.CopyFS(r.Process(name).Dir(), os.DirFS(filepath.Join(saved, name))))
		}
	}
}

// fillLogs writes for a second, and on a busy machine for as many more as it takes to give zeroInLog enough batches.
func (r *rig) fillLogs() {
	r.Helper()
	for points := 0; points < 25*len(spread(time.Now())); {
		points += r.writeFor(r.api, time.Second)
	}
}

// fillLogsUnderOneLeader fills the logs of some stores and kills them. It starts again if the lead has moved meanwhile, as it does
// from a slow disk. A hole before a change of leader could hide replaced entries, so the group would rightly keep its known loss.
func (r *rig) fillLogsUnderOneLeader(stores ...string) {
	r.Helper()
	elections := func() int { return strings.Count(r.logsOf(stores...), " group=1 term=") }
	localtest.Eventually(r.T, func() error {
		before := elections()
		r.fillLogs()
		if r.kill(stores...); before > 0 && elections() == before {
			return nil
		}
		r.restart(stores...)
		r.write(spread(time.Now()))
		r.awaitStates("up", stores...)
		return errors.New("the lead keeps moving")
	})
}

// zeroInLog zeroes the first block of a batch near the end of a log, of those that hold points. It leaves the last skip.
func (r *rig) zeroInLog(name string, skip int) {
	const block, text = 4096, "z/1" // the last meter of a spread
	segments, _ := filepath.Glob(filepath.Join(r.Process(name).Dir(), "wal", "*.log"))
	for _, file := range slices.Backward(segments) {
		data, err := os.ReadFile(file)
		r.must(err)
		for at := len(data)&^(block-1) - block; at >= 0; at -= block {
			if part := data[at : at+block]; bytes.HasPrefix(part, []byte("WLOG")) && bytes.Contains(part, []byte(text)) {
				skip--
				if skip < 0 {
					clear(part)
					r.must(os.WriteFile(file, data, 0o600))
					return
				}
			}
		}
	}
	r.Fatalf("the log of %s has too few batches", name)
}

func (r *rig) plan(flags ...string) (plan cluster.Recovery, err error) {
	out, err := exec.Command(localtest.Binary(r.T), slices.Concat([]string{"recover", "--json", "--url", r.RouterURLs()[0]}, flags)...).Output()
	return plan, errors.Join(err, json.Unmarshal(out, &plan))
}

// awaitNoCopies waits until the cluster is settled, and no store keeps anything aside.
func (r *rig) awaitNoCopies() {
	r.Helper()
	r.awaitStates("up")
	localtest.Eventually(r.T, func() error {
		if kept, _ := filepath.Glob(filepath.Join(r.config.Dir, "*", "aside", "*")); len(kept) > 0 {
			return fmt.Errorf("these are still set aside: %v", kept)
		}
		return nil
	})
}

// acceptLoss gives up on what is missing, after which every read is complete and the copies go.
func (r *rig) acceptLoss(missing int) {
	r.Helper()
	if kept, _ := filepath.Glob(filepath.Join(r.config.Dir, "*", "aside", "*", "record.*")); len(kept) == 0 {
		r.Fatal("no copy was kept until the loss was accepted")
	}
	r.must(localtest.Contains(r.command("recover", "--accept-loss"), "The loss is accepted"))
	var found map[key]bool
	localtest.Eventually(r.T, func() error {
		rows, err := r.api.Readings(r.Context(), client.Query{From: time.Now().Add(-time.Hour), To: time.Now()})
		for found = map[key]bool{}; err == nil && rows.Next(); {
			found[key{rows.Row().Meter, rows.Row().Time.UnixNano()}] = true
		}
		if err == nil {
			err = rows.Err()
		}
		return err
	})
	if len(found) < len(r.acked)-missing {
		r.Fatalf("of %d points %d were missing, and now %d are there", len(r.acked), missing, len(found))
	}
	r.acked = found
	r.awaitNoCopies()
}

func TestDamageNearTheEndOfEveryLogCostsNoPointThatAnotherHolds(t *testing.T) {
	r := start(t, local.Config{}, "--lead=1s")
	r.fillLogsUnderOneLeader("s1", "s2", "s3")
	for i, name := range []string{"s1", "s2", "s3"} {
		r.zeroInLog(name, 3+5*i)
	}
	r.restart("s1", "s2", "s3")
	r.awaitSurvey(nothingLost)
	r.write(spread(time.Now()))
	r.awaitNoCopies()
	r.audit()
}

func TestDamageToTheOnlyLogCostsThePointsInItAndEveryReaderIsTold(t *testing.T) {
	r := start(t, local.Config{Stores: 1}, "--lead=1s", "--replicas=1")
	began := time.Now()
	r.fillLogs()
	r.kill("s1")
	r.zeroInLog("s1", 5)
	r.restart("s1")
	missing, lost := r.awaitSurvey(func(missing int, _ []lostSpan) bool { return missing > 0 })
	if missing > len(spread(began)) {
		t.Fatalf("one batch was damaged, and %d points are missing", missing)
	}
	r.checkReadersAreTold(began)

	// Time after the span is whole.
	after := time.Unix(0, slices.MaxFunc(lost, func(a, b lostSpan) int { return int(a.Until - b.Until) }).Until)
	time.Sleep(time.Until(after))
	r.write(spread(time.Now()))
	if missing, lost, err := r.survey(after, time.Now()); err != nil || !nothingLost(missing, lost) {
		t.Fatalf("a later read lacks %d points, and lists %v: %v", missing, lost, err)
	}
	if plan, err := r.plan("--dry-run", "--accept-loss"); err != nil || len(plan.Lost) == 0 || plan.Lost[0].Accepted || len(plan.SetAside) == 0 {
		t.Fatalf("the plan is %+v: %v", plan, err)
	}
	r.acceptLoss(missing)
}

// checkReadersAreTold reads a range that lacks points through each of the other interfaces.
func (r *rig) checkReadersAreTold(from time.Time) {
	r.Helper()
	rows, err := r.api.Readings(r.Context(), client.Query{From: from, To: time.Now()})
	r.must(err)
	count := 0
	for ; rows.Next(); count++ {
	}
	if !errors.Is(rows.Err(), client.ErrIncomplete) || count == 0 {
		r.Fatalf("the Go client read %d rows, and then %v", count, rows.Err())
	}
	for _, format := range []string{"table", "csv"} {
		query := exec.Command(localtest.Binary(r.T), "query", "readings", "--meter=a", "--from="+from.Format(time.RFC3339), "--format="+format, "--url", r.RouterURLs()[0])
		if out, err := query.CombinedOutput(); err == nil || !strings.Contains(string(out), "recover --dry-run") {
			r.Fatalf("a query for a %s ended with %v:\n%s", format, err, out[max(0, len(out)-600):])
		}
	}
	response, err := http.Get(r.RouterURLs()[0] + "/api/v1/query?query=count(voltage)")
	r.must(err)
	defer response.Body.Close()
	var answer struct{ Warnings []string }
	r.must(json.NewDecoder(response.Body).Decode(&answer))
	r.must(localtest.Contains(strings.Join(answer.Warnings, " "), "missing"))
	r.must(localtest.Contains(r.command("status"), "known to be missing"))
}

func TestStoresThatAreAllRolledBackServeWhatTheyHoldAndDeclareTheRest(t *testing.T) {
	r := start(t, local.Config{Stores: 3, Controls: 1}, "--lead=1s")
	r.writeFor(r.api, 500*time.Millisecond)
	restore := r.snapshot("s1", "s2", "s3")
	since := r.writeFor(r.api, 2*time.Second)
	restore()
	r.restart("s1", "s2", "s3")
	r.awaitSurvey(func(missing int, _ []lostSpan) bool { return missing == since })
	r.must(localtest.Contains(r.command("recover", "--group", "1"), "Group 1 is recovered"))
	r.write(spread(time.Now()))
	r.acceptLoss(since)
	r.audit()
}

func TestARouterTellsStoresThatWereRolledBackWithEveryWitness(t *testing.T) {
	r := start(t, local.Config{Stores: 1}, "--lead=1s", "--replicas=1")
	r.writeFor(r.api, 300*time.Millisecond)
	restore := r.snapshot("s1")
	since := r.writeFor(r.api, 300*time.Millisecond)
	restore()
	r.restart("s1")
	r.awaitSurvey(func(missing int, _ []lostSpan) bool { return missing == since })
	r.write(spread(time.Now()))
}

// forgetWhatS2Has stops s2, and has the other two stores go on from old copies of their disks.
func (r *rig) forgetWhatS2Has() {
	r.awaitStates("up", "s1", "s2", "s3") // so that the copies know their witnesses
	restore := r.snapshot("s1", "s3")
	r.writeFor(r.api, time.Second)
	r.kill("s2")
	time.Sleep(3 * time.Second) // until every group has recorded that those two are in sync, so that they prove each other
	restore()
	r.restart("s1", "s3")
}

func TestAMajorityThatForgetsGetsItsPointsBackFromTheStoreThatDidNot(t *testing.T) {
	r := start(t, local.Config{}, "--lead=1s")
	r.writeFor(r.api, 300*time.Millisecond)
	r.forgetWhatS2Has()
	// The two go on from where they were, and take points that s2 never sees.
	r.write(spread(time.Now()))
	r.restart("s2")
	r.awaitSurvey(nothingLost)
	r.awaitNoCopies()
	r.audit()
}

func TestAStoreThatReturnsAfterTheLateWindowStillGivesItsPointsBack(t *testing.T) {
	r := start(t, local.Config{}, "--lead=1s", "--late-window=6s")
	r.writeFor(r.api, 300*time.Millisecond)
	r.forgetWhatS2Has()
	// The two go on for longer than s2 had, so the group does not go back to its copy.
	localtest.Eventually(t, func() error { return r.send(r.api, spread(time.Now())) })
	r.writeFor(r.api, 10*time.Second)
	r.restart("s2")
	r.awaitSurvey(nothingLost)
	r.awaitNoCopies()
	r.audit()
	r.kill("s1", "s2", "s3")
	r.restart("s1", "s2", "s3")
	r.awaitStates("up", "s1", "s2", "s3")
	r.audit()
}

func TestAGroupThatWasGivenUpAndOnlyCutOffLosesNothing(t *testing.T) {
	r := start(t, local.Config{Stores: 2, Controls: 1, Routers: 2}, "--lead=1s", "--replicas=1")
	r.writeFor(r.api, 300*time.Millisecond)
	cutOff := []string{r.owner("a").Leader, "r2"}
	others := []string{map[string]string{"s1": "s2", "s2": "s1"}[cutOff[0]], "r1", "c1"}

	// The two sides of the cut take turns to run. This one is paused, since a store that starts without control pledges nothing.
	for _, name := range cutOff {
		r.Process(name).Pause()
	}
	localtest.Eventually(t, func() error {
		plan, err := r.plan("--dry-run")
		if err != nil || len(plan.Losses) == 0 {
			return fmt.Errorf("the plan is %+v: %w", plan, err)
		}
		var groups []string
		for _, loss := range plan.Losses {
			groups = append(groups, fmt.Sprint(loss.Group))
		}
		_, err = r.plan("--group", strings.Join(groups, ","))
		return err
	})
	localtest.Eventually(t, func() error { return r.send(r.via("r1"), spread(time.Now())) })
	r.awaitSurvey(func(missing int, _ []lostSpan) bool { return missing > 0 })
	others = append(others, local.ColdStore) // It would tell the store that it is dismissed.
	r.kill(others...)
	for _, name := range cutOff {
		r.Process(name).Resume()
	}
	late := spread(time.Now())
	localtest.Eventually(t, func() error { return r.send(r.via("r2"), late) })

	r.restart(others...)
	r.awaitSurvey(nothingLost)
	r.awaitNoCopies()
}

func TestAnEmptyTwinCannotTakeTheNameOfAStoreThatIsAway(t *testing.T) {
	r := start(t, local.Config{Stores: 1, Controls: 1}, "--lead=1s", "--replicas=1")
	r.write(spread(time.Now()))
	r.kill("s1")
	twin := exec.Command(localtest.Binary(t), "node", "--name=s1", "--roles=store", "--listen=127.0.0.2:"+port(r.Process("s1").Listen),
		"--http=127.0.0.2:"+port(r.Process("s1").HTTP), "--control", r.Process("c1").Listen, "--dir", t.TempDir())
	log := filepath.Join(t.TempDir(), "log")
	output, err := os.Create(log)
	r.must(err)
	defer output.Close()
	twin.Stdout, twin.Stderr = output, output
	r.must(twin.Start())
	defer func() { _, _ = twin.Process.Kill(), twin.Wait() }()
	localtest.Eventually(t, func() error {
		status, err := r.api.Status(t.Context())
		if err != nil || !slices.ContainsFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Name == "s1" && n.State == "down" }) {
			return fmt.Errorf("the status is %+v: %w", status, err)
		}
		text, _ := os.ReadFile(log)
		return localtest.Contains(string(text), "belongs to the disk")
	})
	r.restart("s1")
	r.awaitStates("up", "s1")
	r.checkReadings()
}

func TestAClusterWhoseNodesAllHaveNewAddressesFormsAgain(t *testing.T) {
	r := start(t, local.Config{}, "--lead=1s")
	r.write(spread(time.Now()))
	r.Close()
	file := filepath.Join(r.config.Dir, "cluster.json")
	plan, err := os.ReadFile(file)
	r.must(err)
	r.must(os.WriteFile(file, bytes.ReplaceAll(plan, []byte(`"Listen": "127.0.0.1:`), []byte(`"Listen": "127.0.0.2:`)), 0o600))
	r.resume()
	r.write(spread(time.Now()))
	r.audit()
}

func port(address string) string { return address[strings.LastIndex(address, ":")+1:] }
